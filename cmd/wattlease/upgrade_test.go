package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/testutil/punctual"
)

// lastRelease is the commit from which a cluster is upgraded while it runs.
const lastRelease = "7d1bbada"

// The roots go first in the manual's order, and last in its reverse. Between them, the two have every pair of versions.
func TestAnUpgradeLosesNoLeaseAndNoRecord(t *testing.T) {
	released := buildLastRelease(t)
	t.Run("roots first", func(t *testing.T) {
		u := beginUpgrade(t, released)
		u.upgradeRoots()
		u.awaitHeldUpBy("restart manager")
		u.upgradeEach(u.managers)
		u.upgradeEach(u.agents)
		u.finish()
	})
	t.Run("roots last", func(t *testing.T) {
		u := beginUpgrade(t, released)
		u.upgradeEach(u.agents)
		u.upgradeEach(u.managers)
		u.upgradeRoots()
		u.finish()
	})
	t.Run("a dead root", func(t *testing.T) {
		u := beginUpgrade(t, released)
		dead := u.roots[2]
		u.upgrade(u.roots[0])
		u.upgrade(u.roots[1])
		dead.stop(os.Kill)
		u.awaitHeldUpBy("start root 3")
		u.endJobAfter(u.lowerCap)
		must(0, os.RemoveAll(u.disk(2)))
		u.upgrade(dead)
		u.awaitHeldUpBy("restart manager")
		u.checkRecords()
		u.expectReleaseShutOut()
		for _, d := range slices.Concat(u.roots[2:], u.managers, u.agents) {
			u.upgrade(d)
		}
		u.finish()
	})
}

func buildLastRelease(t *testing.T) (binary string) {
	if exec.Command("git", "cat-file", "-e", lastRelease+"^{commit}").Run() != nil {
		if shallow, _ := exec.Command("git", "rev-parse", "--is-shallow-repository").Output(); string(shallow) == "false\n" && os.Getenv("CI") != "" {
			t.Fatalf("the history lacks the last release, %s", lastRelease)
		}
		t.Skipf("it needs a clone that has commit %s", lastRelease)
	}
	const script = `set -eo pipefail; git -C ../.. archive "$0" | tar -xC "$1"; go build -C "$1" -trimpath -o released ./cmd/wattlease`
	dir := t.TempDir()
	if out, err := exec.Command("bash", "-c", script, lastRelease, dir).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", lastRelease, err, out)
	}
	return filepath.Join(dir, "released")
}

// daemon is a root, a manager or the agent of some nodes, through its restarts.
type daemon struct {
	*program
	binary string
	args   []string
}

func (d *daemon) stop(signal os.Signal) {
	d.signal(signal)
	d.exitCode()
}

// upgradingSite has 128 nodes that all want more than the cap gives them. One job runs on half of them throughout.
type upgradingSite struct {
	*site
	released, devices       string
	roots, managers, agents []*daemon

	limit       power.Watts
	stopGuard   func()
	longJobEnds atomic.Bool
	jobs        []string // that have ended
}

func beginUpgrade(t *testing.T, released string) *upgradingSite {
	t.Parallel()
	u := &upgradingSite{released: released, devices: t.TempDir(), limit: 300 * power.Kilowatt}
	u.site = newSite(t, "n1", "2kW") // only for its ports, since the release writes its own cluster directory
	must(0, os.RemoveAll(u.dir))
	startBinary(t, released, "init", u.dir, "--nodes", "n[001-128]", "--cap", u.limit.String(), "--enclave-size", "64", "--roots", strings.Join(u.addrs, ",")).finish(0)
	launch := func(args ...string) *daemon { return &daemon{u.startAs(released, args...), released, args} }
	for i := range u.addrs {
		args := words("root", "--id", fmt.Sprint(i+1), "--data", u.disk(i))
		u.roots = append(u.roots, launch(append(args, "--create")...))
		u.roots[i].args = args
	}
	for i, nodes := range words("n[001-032,065-096]", "n[033-064,097-128]") { // so each enclave and each job has both agents
		u.managers = append(u.managers, launch("manager", "--id", fmt.Sprint(i+1), "--listen", "127.0.0.1:0"))
		u.agents = append(u.agents, launch("node", "--name", nodes, "--devices", u.devices, "--listen", "127.0.0.1:0"))
	}
	u.awaitWhole()
	u.awaitTaken(u.limit, u.devices)
	u.tell("job start long n[001-064] --account upgrade")
	u.stopGuard = u.guard(u.limit, u.devices)
	var watching sync.WaitGroup
	watching.Go(u.watchLeases)
	t.Cleanup(watching.Wait) // which comes before the daemons are stopped
	u.endJobAfter(u.lowerCap)
	return u
}

func (u *upgradingSite) startAs(binary string, args ...string) *program {
	return startBinary(u.t, binary, slices.Concat(args, words("--cluster", u.dir))...)
}

// tell gives a command with the release's program and with this version's by turns, a job at a time.
func (u *upgradingSite) tell(command string) {
	u.startAs(words(u.released, os.Args[0])[len(u.jobs)%2], strings.Fields(command)...).finish(0)
}

// watchLeases reports a lease that runs out, or a node that is at its floor while it runs the
// long job. A node whose job has just ended is rightly given nothing more.
func (u *upgradingSite) watchLeases() {
	least := lease.NodeTerm
	for ; u.t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, d := range readDevices(u.devices) {
			if d.LeftUS == 0 || d.Node <= "n064" && d.Setting <= d.Floor && !u.longJobEnds.Load() {
				punctual.Errorf(u.t, "at %s a node is at its floor: %+v", time.Now().Format(time.StampMilli), d)
				return
			}
			least = min(least, time.Duration(d.LeftUS)*time.Microsecond)
		}
	}
	u.t.Logf("no lease had less than %v left", least)
}

// awaitWhole waits until every daemon takes part, and every lease has been renewed since.
func (u *upgradingSite) awaitWhole() {
	u.leader()
	u.awaitStatus("all managers and nodes answer", func(s api.Status) bool { return len(s.Managers) == len(u.managers) && s.Answering == s.Nodes })
	before, renewed := readDevices(u.devices), map[string]bool{}
	eventually(u.t, "every lease is renewed", func() bool {
		for i, d := range readDevices(u.devices) {
			if d.LeftUS > before[i].LeftUS {
				renewed[d.Node] = true
			}
			before[i] = d
		}
		return len(renewed) == len(before)
	})
}

func (u *upgradingSite) restart(d *daemon, signal os.Signal, binary string) {
	u.t.Logf("%s %v: %v, then %s", time.Now().Format(time.StampMilli), d.args[:3], signal, filepath.Base(binary))
	d.stop(signal)
	d.program, d.binary = u.startAs(binary, d.args...), binary
	d.await("started")
	u.awaitWhole()
}

func (u *upgradingSite) upgrade(d *daemon) { u.restart(d, syscall.SIGTERM, os.Args[0]) }

func (u *upgradingSite) killLeader() {
	leader := u.roots[u.leader()]
	u.restart(leader, os.Kill, leader.binary)
}

func (u *upgradingSite) lowerCap() {
	u.limit -= 10 * power.Kilowatt
	u.tell("cap set " + u.limit.String())
	u.stopGuard()
	u.stopGuard = u.guard(u.limit, u.devices)
}

// endJobAfter runs a job for as long as some action takes, and for long enough to be measured.
func (u *upgradingSite) endJobAfter(action func()) {
	id, shortest := fmt.Sprint(len(u.jobs)), time.After(time.Second)
	u.tell("job start " + id + " n[065-128] --account upgrade")
	action()
	<-shortest
	u.tell("job end " + id)
	u.jobs = append(u.jobs, id)
}

// disturb kills the leader straight after a job's end and a lowering.
func (u *upgradingSite) disturb() {
	u.endJobAfter(u.lowerCap)
	u.killLeader()
}

func (u *upgradingSite) upgradeEach(daemons []*daemon) {
	u.upgrade(daemons[0])
	u.disturb()
	u.endJobAfter(func() { u.upgrade(daemons[1]) })
}

// upgradeRoots disturbs a leader of each version, and takes one root back to the release on the way.
func (u *upgradingSite) upgradeRoots() {
	for i, leading := range words(u.released, os.Args[0]) {
		u.upgrade(u.roots[i])
		for u.roots[u.leader()].binary != leading {
			u.killLeader()
		}
		if i == 1 {
			u.awaitHeldUpBy("restart root 3")
		}
		u.disturb()
	}
	u.restart(u.roots[0], syscall.SIGTERM, u.released)
	u.upgrade(u.roots[2])
	u.endJobAfter(func() { u.upgrade(u.roots[0]) })
}

func (u *upgradingSite) awaitHeldUpBy(step string) {
	u.awaitStatus("the upgrade's next step is to "+step, func(s api.Status) bool {
		return slices.ContainsFunc(s.Warnings, func(w api.Warning) bool {
			return w.Code == "upgrade_unfinished" && strings.Contains(w.Text, ": "+step)
		})
	})
}

// expectReleaseShutOut starts root 3 with the release after the switch, on its own disk and then on an empty one.
func (u *upgradingSite) expectReleaseShutOut() {
	d := u.roots[2]
	d.stop(syscall.SIGTERM)
	u.startAs(u.released, d.args...).await("run a newer wattlease")
	must(0, os.RemoveAll(u.disk(2)))
	d.program = u.startAs(u.released, d.args...)
	u.awaitWarning("root_other_version", "")
	u.lowerCap()
	d.signal(syscall.SIGTERM)
	d.finish(0) // it would have panicked at an entry that it cannot read
}

func (u *upgradingSite) finish() {
	u.awaitNoWarning()
	u.longJobEnds.Store(true)
	u.tell("job end long")
	u.jobs = append(u.jobs, "long")
	u.checkRecords()
	u.awaitTaken(u.limit, u.devices)
}

// checkRecords demands one record of each job, whose time is either measured or shown as a gap, and a bill that is their sum.
// A stalled agent's tallies may mend a gap between the two questions.
func (u *upgradingSite) checkRecords() {
	var joules, billed int64
	if !punctual.Holds(func() bool {
		joules, billed = u.sumOfRecords(), u.billed()
		return billed >= joules*99/100 && billed <= joules*101/100
	}) {
		u.t.Errorf("the jobs have %d J, and their account %d J", joules, billed)
	}
}

func (u *upgradingSite) sumOfRecords() (joules int64) {
	const nodes, floor, highest = 64, 1200, 3100
	for _, id := range u.jobs {
		job := ask[api.JobReport](u.site, "job", "show", id)
		length := job.Ended.Sub(job.Started).Seconds()
		u.t.Logf("job %s: %.2f s, of which %.2f measured and %.2f a gap", id, length, job.MeasuredS, job.GapS)
		unexplained := length - job.MeasuredS - job.GapS
		if job.Running || job.EndGuessed || len(job.Earlier) > 0 || job.Nodes != nodes || max(unexplained, -unexplained) > 0.5 {
			u.t.Errorf("job %s has the record %+v", id, job)
		}
		if job.EnergyJ == nil {
			if id == "long" {
				u.t.Error("nothing of the long job was measured")
			}
			continue
		}
		joules += *job.EnergyJ
		if draw := *job.MeanDrawW / nodes; draw < floor || draw > highest {
			u.t.Errorf("job %s drew %d W a node", id, draw)
		}
	}
	return joules
}

func (u *upgradingSite) billed() int64 {
	usage := ask[api.UsageReport](u.site, "usage", "--since", "2020-01-01")
	if len(usage.Rows) != 1 || usage.Rows[0].Jobs != int64(len(u.jobs)) || len(usage.Lost) > 0 {
		u.t.Fatalf("after %d jobs, the usage is %+v", len(u.jobs), usage)
	}
	return *cmp.Or(usage.Rows[0].EnergyJ, new(int64)) // unknown if a stall has made gaps of all the short jobs
}
