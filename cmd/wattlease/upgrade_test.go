package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/testutil/poll"
)

var soakUpgrade = flag.Bool("soak-upgrade", false, "upgrade 768 nodes in every order, with every fault at every step, and excuse no lost lease; it needs a quiet machine")

// The roots go first in the manual's order, and last in its reverse. Between them those two have every pair of versions.
func TestAnUpgradeIsRolling(t *testing.T) {
	t.Parallel()
	old, nodes, orders := buildLastRelease(t), 128, words("root-manager-node", "node-manager-root")
	if *soakUpgrade {
		nodes, orders = 768, append(orders, "root-node-manager", "manager-root-node", "manager-node-root", "node-root-manager", "shuffled")
	}
	for _, order := range orders {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			u := beginUpgrade(startMixedSite(t, old, nodes))
			for _, d := range u.inOrder(order) {
				d.upgraded = true
				u.step("upgrading", func() { u.restart(d, syscall.SIGTERM) })
				if *soakUpgrade || d == u.daemons[d.args[0]][1] { // that role is half way
					u.shake()
				}
			}
			u.step("at the end", func() { time.Sleep(lease.NodeTerm) })
			u.checkJobs()
		})
	}
}

// upgrade runs jobs on a mixedSite, and watches its devices. The first half of the nodes has one job throughout.
type upgrade struct {
	*mixedSite
	jobs int // short ones, that have been saved as started and as ended

	limit, rowLimit atomic.Int64 // the cap and row0's limit: lowered once enforced, and raised before that is asked
	dropped         sync.Map     // the nodes whose leases have run out, or that were at their floors under the long job
	late            atomic.Int64 // nanoseconds by which the watcher was held up
	leastLeft       atomic.Int64 // microseconds
}

func beginUpgrade(s *mixedSite) *upgrade {
	u := &upgrade{mixedSite: s}
	u.limit.Store(int64(s.nodes * capPerNode))
	u.rowLimit.Store(rowNodes * rowPerNode)
	for _, command := range []string{"job start long " + nodeRange(0, s.nodes/2), "ramp set 20MW/min", "limit add later 3MW --from 2090-01-01T12:00Z"} {
		s.startAs(false, strings.Fields(command)...).finish(0)
	}
	u.awaitShared()
	var watching sync.WaitGroup
	watching.Go(u.watch)
	s.t.Cleanup(watching.Wait) // before the daemons are stopped
	return u
}

func (u *upgrade) inOrder(order string) (all []*daemon) {
	if order == "shuffled" {
		all = u.inOrder("root-manager-node")
		rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		return all
	}
	for role := range strings.SplitSeq(order, "-") {
		all = append(all, u.daemons[role]...)
	}
	return all
}

func (u *upgrade) watch() {
	const period, stall = 50 * time.Millisecond, 50 * time.Millisecond
	for u.t.Context().Err() == nil {
		limit, rowLimit := u.limit.Load(), u.rowLimit.Load()
		devices, again := readDevices(u.devices), readDevices(u.devices)
		limit, rowLimit = max(limit, u.limit.Load()), max(rowLimit, u.rowLimit.Load())
		for i, d := range devices {
			devices[i].Setting = min(d.Setting, again[i].Setting) // as in sumOfSettings
			u.leastLeft.Store(min(u.leastLeft.Load(), d.LeftUS))
			if d.LeftUS == 0 || i < u.nodes/2 && d.Setting == d.Floor {
				u.dropped.Store(d.Node, true)
			}
		}
		within := u.within(devices, limit) && u.within(devices[:rowNodes], rowLimit)
		for rack := range slices.Chunk(devices, rackNodes) {
			within = within && u.within(rack, rackNodes*rackPerNode)
		}
		if !within {
			return
		}
		slept := time.Now()
		time.Sleep(period)
		if late := time.Since(slept) - period; late > stall {
			u.late.Add(int64(late))
		}
	}
}

func (u *upgrade) within(devices []hardware.State, limit int64) bool {
	var sum power.Watts
	for _, d := range devices {
		sum += d.Setting
	}
	if int64(sum) > limit {
		u.t.Errorf("%d devices from %s are set to %v under a limit of %d W", len(devices), devices[0].Node, sum, limit)
	}
	return int64(sum) <= limit
}

// awaitShared waits until every node has a lease, the long job has watts, and few are left over.
func (u *upgrade) awaitShared() {
	var sum power.Watts
	shared := poll.Until(func() bool {
		devices := readDevices(u.devices)
		lapsed := slices.ContainsFunc(devices, func(d hardware.State) bool { return d.LeftUS == 0 })
		starved := slices.ContainsFunc(devices[:u.nodes/2], func(d hardware.State) bool { return d.Setting == d.Floor })
		sum = sumOfSettings(u.devices)
		return !lapsed && !starved && int64(sum) > min(u.limit.Load(), int64(u.nodes*rowPerNode))*90/100
	})
	if !shared {
		u.t.Fatalf("with %s upgraded, the devices have only %v, or some have nothing:\n%s", u.versions(), sum, u.start("status").finish(0))
	}
}

// step runs a short job across some action, after which the cluster must be whole. No node may drop to its floor meanwhile.
// A busy host may cause that in any version, so it is excused if this process was held up or the step was slow.
func (u *upgrade) step(what string, action func()) {
	id, newCommand := fmt.Sprint(u.jobs), u.jobs%2 == 0
	u.startAs(newCommand, "job", "start", id, nodeRange(u.nodes/2+u.jobs%4*u.nodes/8, u.nodes/8), "--account", "short").finish(0)
	u.leastLeft.Store(lease.NodeTerm.Microseconds())
	began := time.Now()
	action()
	u.awaitWhole()
	u.awaitShared()
	took := time.Since(began).Round(time.Millisecond)
	if *soakUpgrade {
		time.Sleep(lease.NodeTerm) // so a lease that is no longer renewed runs out in this step
	}
	u.startAs(!newCommand, "job", "end", id).finish(0)
	u.jobs++

	var dropped []string
	for node := range u.dropped.Range {
		dropped = append(dropped, node.(string))
		u.dropped.Delete(node)
	}
	late := time.Duration(u.late.Swap(0))
	said := fmt.Sprintf("%s, %s: took %v, least lease left %d ms, at their floors %q, held up for %v", u.versions(), what, took, u.leastLeft.Load()/1000, hostlist.Compress(dropped), late)
	if calm := late == 0 && took < lease.NodeTerm/2; len(dropped) > 0 && (calm || *soakUpgrade) {
		u.t.Error(said)
	} else {
		u.t.Log(said)
	}
}

// shake moves the lead and some enclaves, and so between the versions if their roles are mixed. Operators go on meanwhile.
func (u *upgrade) shake() {
	leader := func() *daemon { return u.daemons["root"][u.leader()] }
	busiest := func() *daemon {
		most := slices.MaxFunc(u.awaitWhole().Managers, func(a, b api.Manager) int { return a.Enclaves - b.Enclaves })
		return u.daemons["manager"][most.ID-1]
	}
	u.step("killing the leader", func() { u.restart(leader(), syscall.SIGKILL) })
	u.step("lowering", func() { u.lower(true) })
	u.step("killing a manager", func() { u.restart(busiest(), syscall.SIGKILL) })
	u.step("pausing the leader", func() { pause(leader()) })
	u.step("pausing a manager", func() { pause(busiest()) })
	u.step("raising", u.raise)
	if *soakUpgrade {
		u.step("killing an agent", func() { u.restart(u.daemons["node"][rand.N(4)], syscall.SIGKILL) })
		u.step("lowering by the old command", func() { u.lower(false) })
		u.step("raising", u.raise)
	}
	for _, read := range []string{"status", "node list", "circuit list", "job list", "job show long", "why long", "usage", "history"} {
		u.startAs(true, strings.Fields(read)...).finish(0)
		u.startAs(false, strings.Fields(read)...).finish(0)
	}
}

func pause(d *daemon) {
	d.signal(syscall.SIGSTOP)
	time.Sleep(700 * time.Millisecond) // long enough to be replaced
	d.signal(syscall.SIGCONT)
}

func (u *upgrade) lower(newCommand bool) {
	const perNode = 1800
	u.startAs(newCommand, "circuit", "set", "row0", fmt.Sprint(rowNodes*perNode, "W"), "--wait", poll.Patience.String()).finish(0)
	u.rowLimit.Store(rowNodes * perNode)
	u.startAs(newCommand, "cap", "set", fmt.Sprint(u.nodes*perNode, "W"), "--wait", poll.Patience.String()).finish(0)
	u.limit.Store(int64(u.nodes * perNode))
}

func (u *upgrade) raise() {
	u.limit.Store(int64(u.nodes * capPerNode))
	u.rowLimit.Store(rowNodes * rowPerNode)
	u.run(0, words("circuit", "set", "row0", fmt.Sprint(u.rowLimit.Load(), "W")))
	u.run(0, words("cap", "set", fmt.Sprint(u.limit.Load(), "W")))
}

// checkJobs wants each short job to have ended once, any energy to be what its nodes can have drawn, and a backup to have them all.
func (u *upgrade) checkJobs() {
	c := u.client()
	defer c.Close()
	unmeasured := 0
	for id := range u.jobs {
		job := must(c.Job(u.t.Context(), fmt.Sprint(id)))
		if job.Ended.IsZero() || job.Total != nil || !plausible(job.JobRun, job.Ended) {
			u.t.Errorf("the record of job %d is %+v", id, job)
		}
		if job.EnergyJ == nil {
			unmeasured++
		}
	}
	long := must(c.Job(u.t.Context(), "long"))
	if !long.Running || long.Total != nil || long.EnergyJ == nil || !plausible(long.JobRun, time.Now()) {
		u.t.Errorf("the record of the long job is %+v", long)
	}
	u.t.Logf("%d of %d short jobs have no energy; the long one has %.0f s measured and a gap of %.0f s", unmeasured, u.jobs, long.MeasuredS, long.GapS)
	u.run(0, words("backup", filepath.Join(u.t.TempDir(), "backup")), fmt.Sprint(" ", u.jobs, " job records"))
}

// plausible allows for the sensors' error, and for a second that is counted in part.
func plausible(run api.JobRun, end time.Time) bool {
	if run.EnergyJ == nil {
		return true
	}
	perNode := float64(*run.EnergyJ) / float64(run.Nodes)
	return run.MeasuredS <= end.Sub(run.Started).Seconds()+1 && perNode >= (run.MeasuredS-1)*1100 && perNode <= (run.MeasuredS+1)*3300
}
