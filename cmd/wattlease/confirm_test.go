package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

// startConfirm returns once `confirm` has asked its question, with the function that answers it.
func (s *site) startConfirm(flags ...string) (p *program, answer func(string)) {
	cmd := exec.Command(os.Args[0], append(words("confirm", "--cluster", s.dir, "--wait", "1m"), flags...)...)
	cmd.Env = append(os.Environ(), programEnv...)
	input := must(cmd.StdinPipe())
	p = startCommand(s.t, cmd)
	p.await(`\[y/N\]`)
	return p, func(text string) { must(input.Write([]byte(text + "\n"))) }
}

func TestARecoveryIsOneCommandAndOneConfirmation(t *testing.T) {
	const lowered = 150 * power.Kilowatt
	s := startRunningSite(t)
	for _, command := range []string{
		"feed set 250kW", "circuit add rack " + fewNodes + " 40kW", "limit add repairs 190kW", "load set pumps 1kW",
		"job start done n[01-08] --account climate", "job end done",
	} {
		s.run(0, strings.Fields(command))
	}
	s.run(1, words("confirm", "--yes"), "no recovery")
	file := s.backUp()
	s.run(0, words("cap", "set", lowered.String()))
	s.guard(lowered, s.mostDevices, s.fewDevices)

	s.loseRoots(0, 1, 2)
	s.roots[0], s.roots[2] = s.startRoot(0), s.startRoot(2)
	time.Sleep(3500 * time.Millisecond) // after which they ask the third for records only every 3 s
	s.startRestore(1, file, "--exit").finish(0)
	s.run(0, words("job", "show", "done"), "climate") // although the root that had the backup has left
	s.roots[1] = s.startRoot(1)
	s.awaitStatus("one warning asks for the confirmation", func(status api.Status) bool {
		pages := slices.DeleteFunc(status.Warnings, func(w api.Warning) bool { return w.Severity != "page" })
		return status.Answering == 96 && !status.Recovering && len(pages) == 1 && pages[0].Code == "hold_off"
	})
	s.run(1, words("confirm"), `circuit +rack: 40kW on n\[81-96\]`, `limit +repairs: 190kW`, `load +pumps takes 1kW`, `cap +200kW`, `feed +250kW`, "nothing was confirmed")
	s.run(1, words("confirm", "--yes", "--cap", "300kW"), "above the feed")

	asking, answer := s.startConfirm("--cap", lowered.String())
	s.run(0, words("circuit", "set", "rack", "41kW", "--no-wait"))
	answer("y")
	asking.finish(1) // it has not shown that limit
	if sum := sumOfSettings(s.mostDevices, s.fewDevices); sum != 96*1200 {
		t.Errorf("before the confirmation, the devices are set to %v", sum)
	}

	asking, answer = s.startConfirm("--cap", lowered.String())
	answer("y")
	asking.finish(0)
	s.awaitTaken(lowered-power.Kilowatt, s.mostDevices, s.fewDevices)
	s.run(0, words("feed"), `feed +250kW`)
}

func TestARestoreReplacesOnlyWhenToldAndAnOperatorRaisesNoFeed(t *testing.T) {
	t.Parallel()
	s := &runningSite{site: newSite(t, "n[01-64]", "160kW", "--feed", "250kW")}
	s.roots = s.createRoots()
	token := filepath.Join(s.dir, "ana.token")
	must(0, os.WriteFile(token, []byte(ask[struct{ Token string }](s.site, "token", "create", "ana", "--role", "operator").Token), 0o600))
	s.run(0, words("cap", "set", "100kW", "--ramp", "1kW/min"))
	file := s.backUp()
	if out := s.startRestore(0, file, "--replace").finish(2); !strings.Contains(out, "another root is using it") {
		t.Errorf("beside a root that runs, it says %s", out)
	}
	s.killRoots(0, 1, 2)
	if out := s.startRestore(0, file).finish(2); !strings.Contains(out, "add --replace") {
		t.Errorf("over a cluster, it says %s", out)
	}
	for i := range s.roots {
		s.roots[i] = s.startRestore(i, file, "--replace", "--exit")
	}
	for _, restoring := range s.roots {
		restoring.finish(0)
	}
	for i := range s.roots {
		s.roots[i] = s.startRoot(i)
	}
	s.run(6, words("confirm", "--yes", "--feed", "250kW", "--token-file", token), "only an admin")
	s.run(0, words("confirm", "--yes", "--no-wait", "--token-file", token), `cap +100kW`, `feed +100kW, since only an admin may confirm the 250kW`)
	if status := s.status(); status.CapW != 100_000 || status.FeedW != 100_000 || len(status.Unconfirmed) > 0 {
		t.Errorf("afterwards the cap is %+v", status.Cap)
	}
}
