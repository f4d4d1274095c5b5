package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/rootd"
	"wattlease/internal/testutil/poll"
	"wattlease/internal/testutil/punctual"
)

func (s *runningSite) killRoots(indexes ...int) {
	for _, i := range indexes {
		s.roots[i].signal(syscall.SIGKILL)
		s.roots[i].finish(-1)
	}
}

func (s *site) disk(i int) string { return filepath.Join(s.disks, fmt.Sprint(i+1)) }

// loseRoots kills roots, and empties their disks.
func (s *runningSite) loseRoots(indexes ...int) {
	s.killRoots(indexes...)
	for _, i := range indexes {
		must(0, os.RemoveAll(s.disk(i)))
	}
}

func (s *runningSite) progress(revision uint64) api.Progress {
	c := s.client()
	defer c.Close()
	return must(c.Progress(s.t.Context(), revision, 0))
}

func (s *site) backUp() (file string) {
	file = filepath.Join(s.t.TempDir(), "backup")
	s.run(0, words("backup", file))
	return file
}

func (s *runningSite) restore(file string, flags ...string) {
	s.loseRoots(0, 1, 2)
	for i := range s.roots {
		s.roots[i] = s.startRestore(i, file, flags...)
	}
}

// confirm says `wattlease NOUN confirm` for each noun, or for all that a recovery waits for.
func (s *site) confirm(nouns ...string) {
	if nouns == nil {
		nouns = words("token", "circuit", "limit")
	}
	for _, noun := range nouns {
		s.run(0, words(noun, "confirm", "--timeout", poll.Patience.String()))
	}
}

func (s *site) startRestore(i int, file string, flags ...string) *program {
	return s.start(append(words("restore", file, "--live", "--id", fmt.Sprint(i+1), "--data", s.disk(i)), flags...)...)
}

func TestRootsThatRebootWithTheThirdDeadGoOnAtTheOperatorsWord(t *testing.T) {
	s := startRunningSite(t)
	s.leader()
	s.killRoots(2)
	s.run(0, words("cap", "set", "150kW"))
	s.guard(150*power.Kilowatt, s.mostDevices, s.fewDevices)
	for _, restarted := range [][]int{{0}, {0, 1}} {
		s.killRoots(restarted...)
		for _, i := range restarted {
			must(0, os.Remove(rootd.TicketPath(s.disk(i)))) // as a reboot does
			s.roots[i] = s.startRoot(i)
		}
		s.roots[0].await(`waiting for roots \[3\], since .* --without`)
		s.killRoots(0)
		s.roots[0] = s.startRoot(0, "--without", "3")
		s.run(0, words("cap"), "150kW")
	}
	s.run(0, words("cap", "set", "140kW"))
	s.awaitTaken(140*power.Kilowatt, s.mostDevices, s.fewDevices)
}

func TestRestoringABackupFromBeforeALoweringRaisesNothing(t *testing.T) {
	const lowered, floors = 150 * power.Kilowatt, 96 * 1200
	s := startRunningSite(t)
	file := s.backUp()
	s.run(0, words("cap", "set", lowered.String()))
	s.guard(lowered, s.mostDevices, s.fewDevices)

	s.restore(file)
	s.confirm()
	s.awaitStatus("the recovery waits only for a cap", func(status api.Status) bool {
		warns := func(code string) bool {
			return slices.ContainsFunc(status.Warnings, func(w api.Warning) bool { return w.Code == code })
		}
		return status.Answering == 96 && warns("cap_unnamed") && !warns("hold_off")
	})
	if sum := sumOfSettings(s.mostDevices, s.fewDevices); sum != floors {
		t.Errorf("with no cap named, the devices are set to %v", sum)
	}
	s.run(0, words("cap", "set", lowered.String()))
	s.awaitTaken(lowered, s.mostDevices, s.fewDevices)
}

func TestRestoringABackupFromBeforeACircuitsLoweringRaisesNothing(t *testing.T) {
	const lowered = 25 * power.Kilowatt // their even share of the cap is 33 kW
	s := startRunningSite(t)
	s.run(0, words("circuit", "add", "rack", fewNodes, "40kW"))
	file := s.backUp()
	s.run(0, words("circuit", "set", "rack", lowered.String()))
	s.guard(lowered, s.fewDevices)

	s.restore(file, "--cap", "200kW")
	s.confirm("token", "limit")
	s.awaitStatus("the recovery waits only for the circuits", func(status api.Status) bool {
		inDoubt := slices.ContainsFunc(status.Warnings, func(w api.Warning) bool { return w.Code == "circuits_in_doubt" })
		return status.Answering == 96 && inDoubt && !status.Recovering
	})
	s.run(0, words("circuit", "set", "rack", lowered.String()), "wattlease confirm")
	if sum := sumOfSettings(s.mostDevices, s.fewDevices); sum != 96*1200 {
		t.Errorf("before the circuits are confirmed, the devices are set to %v", sum)
	}
	s.run(0, words("circuit", "confirm"))
	s.awaitTaken(lowered, s.fewDevices)
}

func TestRestoringABackupFromBeforeAnAdditionCountsTheNewNodes(t *testing.T) {
	const added = "n[101-132]"
	s, devices := startRunningSite(t), t.TempDir()
	file := s.backUp()
	s.run(0, words("node", "add", added, "--no-wait"))
	s.run(0, words("node-key", added))
	s.startAgents(added, devices)
	s.awaitStatus("the new nodes answer", func(status api.Status) bool { return status.Answering == 128 })
	s.guard(siteCap, s.mostDevices, s.fewDevices, devices)

	s.restore(file, "--cap", siteCap.String())
	s.confirm()
	eventually(t, "the new nodes' leases have ended", func() bool { return sumOfSettings(devices) == 32*1200 })
	s.awaitTaken(siteCap, s.mostDevices, s.fewDevices, devices)

	s.run(0, words("node", "add", added))
	eventually(t, "the new nodes have leases again", func() bool { return sumOfSettings(devices) > 32*1200 })
}

// The few have floors that the surviving root has never heard of, and their agents stand still.
func TestAcceptingTheLossOfAFloorRaiseStartsANewEpoch(t *testing.T) {
	s := startRunningSite(t)
	s.leader()
	s.killRoots(2)
	raise := ask[api.Progress](s.site, "floor", "set", fewNodes, "3.1kW")
	s.guard(siteCap, s.mostDevices, s.fewDevices)
	s.few.signal(syscall.SIGSTOP)
	defer s.few.signal(syscall.SIGCONT)

	s.loseRoots(0, 1)
	s.roots = []*program{s.startRoot(0, "--accept-loss", "--cap", siteCap.String()), s.startRoot(1), s.startRoot(2)}
	s.confirm()
	eventually(t, "the others' leases have ended", func() bool { // a test that stalls can miss their seconds at the floor
		return sumOfSettings(s.mostDevices) == 80*1200 || !punctual.Host() && !s.status().Recovering
	})
	s.awaitTaken(siteCap, s.mostDevices, s.fewDevices)
	if lost := s.progress(raise.Revision); lost.Enforced {
		t.Errorf("the lost change is shown as %+v", lost)
	}

	s.few.signal(syscall.SIGCONT)
	s.awaitStatus("every node follows the new epoch", func(status api.Status) bool { return status.Answering == 96 && len(status.Pending) == 0 })
	s.run(0, words("cap", "set", "150kW"))
	s.awaitTaken(150*power.Kilowatt, s.mostDevices, s.fewDevices)
}

// The files are put back in place, so the mark still matches the data.
func TestARootsMachineThatIsRolledBackRaisesNothing(t *testing.T) {
	s := startRunningSite(t)
	s.leader()
	s.killRoots(1, 2)
	image := map[string][]byte{}
	for _, file := range []string{filepath.Join(s.disk(1), "root.db"), filepath.Join(s.dir, "roots", "mark-2")} {
		image[file] = must(os.ReadFile(file))
	}
	s.roots[1] = s.startRoot(1, "--without", "3")
	s.run(0, words("cap", "set", "150kW"))
	s.guard(150*power.Kilowatt, s.mostDevices, s.fewDevices)
	s.run(0, words("cap", "set", "140kW")) // by the end of which the manager has heard of the first

	s.killRoots(0, 1)
	for file, content := range image {
		must(0, os.WriteFile(file, content, 0o600))
	}
	s.roots[1] = s.startRoot(1)
	eventually(t, "the leases have run out", func() bool { return sumOfSettings(s.mostDevices) == 80*1200 })
	s.roots[2] = s.startRoot(2)
	s.roots[2].await(`waiting for roots \[1\], since entry \d+ was saved`)
	s.roots[0] = s.startRoot(0)
	s.run(0, words("cap"), "140kW")
	s.awaitTaken(140*power.Kilowatt, s.mostDevices, s.fewDevices)
}
