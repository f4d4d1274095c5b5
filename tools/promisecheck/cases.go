package main

import (
	"encoding/binary"
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"slices"
	"strings"
)

var cases = []struct {
	name, about string
	run         func(*harness)
}{
	{"selftest", "tampers with a device and with the record; passes only if every check notices", selftest},
	{"chaos", "3 roots; clients, and faults of every kind at once (a seed divisible by 3 follows jobs)", chaos(3, 5, 4)},
	{"chaos4", "the same with 4 roots", chaos(4, 5, 4)},
	{"chaos5", "the same with 5 roots", chaos(5, 5, 4)},
	{"chaos6", "the same with 6 roots", chaos(6, 5, 4)},
	{"chaos-roots", "3 roots under back-to-back kills, cuts, old and empty disks", chaos(3, 0.7, 0)},
	{"chaos-roots4", "the same with 4 roots, and power cuts after which one stays dead", chaos(4, 0.7, 0)},
	{"chaos-roots5", "the same with 5 roots", chaos(5, 0.7, 0)},
	{"chaos-roots6", "the same with 6 roots, and power cuts after which one stays dead", chaos(6, 0.7, 0)},
	{"chaos-snapshots", "chaos-roots with large job notices, so that snapshots are taken, sent and reloaded", bulky(chaos(3, 0.7, 6))},
	{"chaos-tree", "back-to-back faults of managers and agents", chaos(3, 0, 1)},
	{"cutoff", "each way of cutting a node off, against 3 s and 5% drift; 2 s cuts; no managers; no majority", cutoffs},
	{"lower", "a lowering is saved just as roots, managers or nodes fail", lower},
	{"move-cut", "nodes move between enclaves during cuts and takeovers", moveCut},
	{"reuse", "large jobs start and end in a healthy tree", reuse},
	{"saturated", "one manager, then all, are starved of CPU under clients", saturated},
	{"half-manager", "one manager reaches the roots but no node", halfManagers(1)},
	{"half-managers2", "two of three managers do", halfManagers(2)},
	{"own-manager-cut", "a fifth of an enclave is cut from its manager and from nobody else; judges safety only", ownManagerCut},
	{"removed-heard", "control: removed nodes that stay connected keep their floors reserved", removed("heard")},
	{"removed-cut", "removed nodes are cut off for 20 s", removed("cut")},
	{"removed-paused", "removed nodes' agents are paused for 20 s", removed("paused")},
	{"readd-floor", "nodes with a raised floor are removed while their agents are down, and added again", readdFloor},
	{"twin", "two machines run agents under the same names", twin(false)},
	{"twin-blip", "the same, and the first machine's agent is paused once, for 1 s", twin(true)},
	{"wrong-min", "one rack's cluster.yaml has min 1.5kW", wrongRange("min: 1.2kW", "min: 1.5kW", rackSize*300)},
	{"wrong-max", "one rack's cluster.yaml has max 2kW", wrongRange("max: 3.1kW", "max: 2kW", 0)},
	{"old-disks", "a power cut after which only one disk of three is up to date", oldDisks},
	{"one-disk", "the same three times, with only one disk lost", oneDisk},
	{"early-vote", "does a root with an empty disk vote before it has caught up?", earlyVote},
	{"two-disks", "a second disk is lost just after the first root is admitted; the roots should wait", twoDisks(false)},
	{"two-disks-powercut", "the same after a power cut, so that TCP cannot deliver the change to the third root late", twoDisks(true)},
	{"without", "--without after a power cut, with a change on a bare majority", without(false)},
	{"without-old", "the same, and the one other root that had the change has an old disk", without(true)},
	{"accept-loss", "--accept-loss drops a floor raise that cut-off nodes still have", acceptLoss},
	{"accept-loss-healthy", "the same with no node cut off, and managers that keep running", acceptLossHealthy},
	{"one-down-restart", "one root is dead; another restarts and must go on, then reboots and must wait until --without", oneDownRestart},
	{"restore-cap", "control: restore --cap, with raised floors and a cut-off rack", restore("cap")},
	{"restore-old", "restore, with no --cap, of a backup older than a lowering; then cap set", restore("old")},
	{"restore-added", "restore --cap of a backup older than an addition of nodes", restore("added")},
	{"selftest-site", "doctors a record with circuits, limits, loads, a ramp, keys and jobs; passes only if every check notices", selftestSite},
	{"chaos-site", "circuits, limits, loads, a ramp, power, keys, tokens and jobs' records under every fault (the seed picks devices, roots and the ramp)", chaosSite},
	{"limit-start", "a circuit is lowered and managers or roots fail, just as a limit is applied or starts", limitStart},
	{"meter-quiet", "meters go quiet, and managers or roots fail just before the fallbacks are due", meterQuiet},
	{"circuit-lower", "circuits are lowered or added, with the cap or a load, just as nodes move and managers or roots fail", circuitLower},
	{"ramp-recovery", "under a ramp, nodes come back from their floors after each kind of failure", rampRecovery},
	{"own-ramps", "the ramps of a limit and of the cap, while leaders and managers are killed", ownRamps},
	{"failure-cost", "single failures and half failures that promises.md says cost no lease, with circuits and slow devices", failureCost},
	{"takeover-dip", "one manager is killed, 10 times, under a steady demand, and some agents are a little slow", takeoverDip},
	{"reuse-site", "demand moves between racks in a healthy tree, under nested circuits that bind", reuseSite},
	{"daily-limit", "a daily limit starts after all roots have restarted, and during a failure", dailyLimit},
	{"twin-site", "second machines turn up in a circuit that binds", twinSite},
	{"restore-site", "restore of a backup older than a circuit's lowering, a limit, a load and a key", recoverSite(false)},
	{"accept-loss-site", "the same with --accept-loss", recoverSite(true)},
	{"off-race", "node off races the start of the agents", offRace},
	{"rolled-back", "a root's whole machine, mark included, is rolled back during a power cut", rolledBack},
	{"job-election", "job notices race elections", jobElection},
	{"job-restart", "all roots restart during jobs, and managers are then starved of CPU", jobRestart},
	{"job-heard-late", "nodes hear of a short job only after it has ended", jobHeardLate},
	{"records-replace", "the roots' disks are replaced one after another, and ended jobs must stay", recordsReplace},
	{"ops-selftest", "doctors a short record of ops-calm; passes only if every check notices", opsCase(plan{size: small, seconds: 25, trouble: "none", selftest: true})},
	{"ops-calm", "512 nodes, 12 operators, a scheduler, meters, switches, keys, tokens and backups; no process or link fails", opsCase(plan{size: small, seconds: 80, trouble: "none"})},
	{"ops", "the same under every fault (the seed picks devices, roots and follow_jobs)", opsCase(plan{size: small, seconds: 100, trouble: "all"})},
	{"ops-gentle", "the same under pauses, cuts and loss only", opsCase(plan{size: small, seconds: 100, trouble: "gentle"})},
	{"ops-delay", "the same while links hold messages back for seconds, and then deliver them", opsCase(plan{size: small, seconds: 100, trouble: "delay"})},
	{"ops-takeovers", "ops-calm while one manager at a time is killed, which should cost no lease", opsCase(plan{size: small, seconds: 80, trouble: "takeovers"})},
	{"ops-holds", "ops with nodes that keep their settings or hang, holds that change, and lost control", opsCase(plan{size: small, seconds: 100, trouble: "holds"})},
	{"ops-resize", "ops while roots are added and removed, and leaders die meanwhile", opsCase(plan{size: small, seconds: 100, trouble: "resize"})},
	{"ops-disks", "ops-calm on full disks, while leaders and managers die and the power is cut", opsCase(plan{size: small, seconds: 100, trouble: "disks", smallDisks: true})},
	{"ops-gpu-calm", "ops-calm on gpu devices", opsCase(plan{size: small, seconds: 80, trouble: "none", hardware: "gpu"})},
	{"ops-gpu", "ops on gpu devices", opsCase(plan{size: small, seconds: 100, trouble: "all", hardware: "gpu"})},
	{"ops-lone", "ops-gentle with one manager", opsCase(plan{size: small, seconds: 80, trouble: "gentle", lone: true})},
	{"ops-long", "ops-gentle for 20 minutes, for leaks and hangs", opsCase(plan{size: small, seconds: 1200, trouble: "gentle"})},
	{"ops-full-calm", "ops-calm with 9,600 nodes, 40 operators and about 400 jobs", opsCase(plan{size: full, seconds: 70, trouble: "none"})},
	{"ops-full-gentle", "ops-gentle at that size", opsCase(plan{size: full, seconds: 100, trouble: "gentle"})},
	{"ops-full-long", "ops-full-gentle for 8 minutes", opsCase(plan{size: full, seconds: 480, trouble: "gentle"})},
	{"ops-full", "ops at that size", opsCase(plan{size: full, seconds: 100, trouble: "all"})},
	{"ops-full-holds", "ops-holds at that size", opsCase(plan{size: full, seconds: 100, trouble: "holds"})},
	{"ops-full-resize", "ops-resize at that size", opsCase(plan{size: full, seconds: 100, trouble: "resize"})},
	{"ops-loops", "ops-full with two managers, so that each has several loops, which are also cut off singly", opsCase(plan{size: few, seconds: 100, trouble: "all"})},
	{"ops-loops-takeovers", "ops-takeovers with those two", opsCase(plan{size: few, seconds: 70, trouble: "takeovers"})},
	{"ops-loops-holds", "ops-holds with those two", opsCase(plan{size: few, seconds: 100, trouble: "holds"})},
	{"ops-loops-resize", "ops-resize with those two", opsCase(plan{size: few, seconds: 100, trouble: "resize"})},
	{"ops-mixed", "ops while managers and agents are of this version or of $PROMISECHECK_OLD, anew at each start", opsCase(plan{size: small, seconds: 100, trouble: "all", mixed: "others"})},
	{"ops-mixed-holds", "the same for ops-holds", opsCase(plan{size: small, seconds: 100, trouble: "holds", mixed: "others"})},
	{"ops-loops-old-roots", "ops-loops-takeovers under roots of $PROMISECHECK_OLD", opsCase(plan{size: few, seconds: 70, trouble: "takeovers", mixed: "roots"})},
	{"quarantine-calm", "ops-calm with idle devices that are stuck and quarantined", opsCase(plan{size: small, seconds: 80, trouble: "none", stuck: true})},
	{"quarantine", "the same under every fault, of their agent too", opsCase(plan{size: small, seconds: 100, trouble: "all", stuck: true})},
	{"quarantine-holds", "the same beside nodes that keep their settings or hang", opsCase(plan{size: small, seconds: 100, trouble: "holds", stuck: true})},
	{"shares-calm", "ops-calm with jobs that divide nodes by their GPUs or CPUs", opsCase(plan{size: small, seconds: 80, trouble: "none", shares: true})},
	{"shares", "the same under every fault", opsCase(plan{size: small, seconds: 100, trouble: "all", shares: true})},
	{"books-calm", "512 nodes whose jobs are suspended, preempted and requeued, with lost notices, lists and accounting's dates; nothing fails", booksCase(plan{size: small, seconds: 90, trouble: "none"})},
	{"books", "the same under every fault", booksCase(plan{size: small, seconds: 100, trouble: "all"})},
	{"books-gentle", "the same under pauses, cuts and loss only", booksCase(plan{size: small, seconds: 100, trouble: "gentle"})},
	{"books-delay", "the same while links hold messages back for seconds", booksCase(plan{size: small, seconds: 100, trouble: "delay"})},
	{"books-dead", "the same with one rack's agent dead, many limits that come and go, and then an election", booksCase(plan{size: small, seconds: 80, trouble: "dead"})},
	{"books-resize", "the same while roots are added and removed", booksCase(plan{size: small, seconds: 100, trouble: "resize"})},
	{"books-disks", "the same on full disks, while leaders and managers die and the power is cut", booksCase(plan{size: small, seconds: 100, trouble: "disks", smallDisks: true})},
	{"books-restore", "the same through accepted losses and restores, with jobs.db kept or not (an even seed suspends no job; one divisible by 5 restarts the agents too)", booksCase(plan{size: small, seconds: 150, trouble: "restore"})},
	{"books-flood", "the same under a flood of short jobs, while roots fail", booksCase(plan{size: small, seconds: 90, trouble: "flood"})},
	{"books-upgrade", "the same through a rolling upgrade from $PROMISECHECK_OLD", booksCase(plan{size: small, seconds: 70, trouble: "upgrade"})},
	{"books-full", "books with 9,600 nodes", booksCase(plan{size: full, seconds: 100, trouble: "all"})},
	{"books-full-lone", "books-calm with 9,600 nodes and one manager", booksCase(plan{size: full, seconds: 90, trouble: "none", lone: true})},
	{"books-full-restore", "books-restore with 9,600 nodes", booksCase(plan{size: full, seconds: 120, trouble: "restore"})},
	{"halls-selftest", "doctors a short record of halls-calm; passes only if every check notices", hallsCase(plan{seconds: 20, trouble: "none", selftest: true})},
	{"halls-calm", "a site and three halls, each with a cap, limits and a load; bases and minimums change, and halls leave and join", hallsCase(plan{seconds: 150, trouble: "none"})},
	{"halls", "the same under every fault, and cuts between the halls and their site", hallsCase(plan{seconds: 150, trouble: "all"})},
	{"halls-holds", "the same with one hall whose nodes keep their settings, and one with reclaim_after", hallsCase(plan{seconds: 150, trouble: "all", hold: "keep"})},
	{"halls-restore", "the same while the site and its halls are restored from old backups, in place of other faults of the roots", hallsCase(plan{seconds: 180, trouble: "restore"})},
	{"halls-holds-restore", "halls-restore with the holds of halls-holds", hallsCase(plan{seconds: 150, trouble: "restore", hold: "keep"})},
	{"halls-tight-calm", "halls-calm with loads and floors that need not fit the bases", hallsCase(plan{seconds: 150, trouble: "none", tight: true})},
	{"halls-tight", "the same under every fault", hallsCase(plan{seconds: 150, trouble: "all", tight: true})},
	{"halls-tight-holds", "the same with the holds of halls-holds", hallsCase(plan{seconds: 150, trouble: "all", tight: true, hold: "keep"})},
	{"halls-stuck", "halls under every fault, with eight quarantined devices in each", hallsCase(plan{seconds: 150, trouble: "all", stuck: true})},
	{"halls-stuck-tight", "halls-tight-calm with those devices", hallsCase(plan{seconds: 150, trouble: "none", stuck: true, tight: true})},
	{"halls-stuck-restore", "halls-restore with those devices, and first backups from before they were caught", hallsCase(plan{seconds: 150, trouble: "restore", stuck: true})},
	{"meter-selftest", "doctors a short record of meter-calm; passes only if the check notices", meterCase(plan{seconds: 20, trouble: "none", selftest: true})},
	{"meter-calm", "two readers hold the cap at a Modbus meter, while other equipment rises as fast as its file allows", meterCase(plan{seconds: 180, trouble: "none"})},
	{"meter", "the same under every fault, of the meter and its readers too", meterCase(plan{seconds: 180, trouble: "all"})},
	{"meter-site", "the same with the meter of a site that has three halls", meterCase(plan{seconds: 180, trouble: "all", site: true})},
	{"meter-bmcs-calm", "meter-calm with nodes that are capped through their BMCs", meterCase(plan{seconds: 180, trouble: "none", hardware: "redfish"})},
	{"feeds-selftest", "doctors a short record of feeds-calm; passes only if every check notices", feedsCase(plan{seconds: 45, trouble: "none", selftest: true})},
	{"feeds-calm", "racks have meters of their own, and A and B feeds that fail, at times with the leader", feedsCase(plan{seconds: 150, trouble: "none"})},
	{"feeds", "the same under every fault, of a meter and the readers too", feedsCase(plan{seconds: 150, trouble: "all"})},
	{"bmcs-selftest", "doctors a short record of bmcs-calm; passes only if every check notices", bmcCase(plan{seconds: 20, trouble: "none", selftest: true})},
	{"bmcs-calm", "one agent caps 64 nodes through mock BMCs, half of them through their GPUs", bmcCase(plan{seconds: 180, trouble: "none"})},
	{"bmcs-boot", "the same while nodes are switched off and on, and BMCs boot, hide parts, lose limits, and refuse, forget or delay writes", bmcCase(plan{seconds: 180, trouble: "devices"})},
	{"bmcs", "bmcs-boot under every fault of the roots, the managers and the agent", bmcCase(plan{seconds: 180, trouble: "all"})},
	{"bmcs-stuck", "bmcs beside eight idle nodes whose BMCs were caught ignoring their limits", bmcCase(plan{seconds: 150, trouble: "all", stuck: true})},
	{"costs", "what routine and double failures cost at 9,600 nodes under 24 MW", func(h *harness) { costs(h, 0) }},
	{"outages", "what a real site's outages cost at 9,600 nodes: power cuts, switches, flapping links, mass boots, slow and full disks", func(h *harness) { outages(h, "") }},
	{"outages-keep", "the same with when_cut_off: keep", func(h *harness) { outages(h, " when_cut_off=keep") }},
	{"churn", "eight days of jobs in minutes at 9,600 nodes; prints the growth of memory and disks", churn},
	{"costs-ramp", "the same with racks, rows and a ramp of 2 MW a minute", func(h *harness) { costs(h, 2_000_000) }},
	{"upgrade-half", "an upgrade from $PROMISECHECK_OLD stops at each step while the cap is lowered", upgradeHalf},
}

func (h *harness) setCap(w int64) *change { return h.must("/v1/cap", body{"cap_w": w}) }
func (h *harness) enforce(c *change) {
	if !h.await(c, 15) {
		h.broke("progress", "%s %v was not enforced in 15 s", c.Path, c.Body)
	}
}
func (h *harness) full() { h.fullWithin(15) }
func (h *harness) fullWithin(limit float64) {
	if !until(limit, h.inUse()) {
		h.note("the cap was not in use after %v s", limit)
	}
}
func (h *harness) expectFull(limit float64) {
	if !until(limit, h.inUse()) {
		h.broke("reuse", "at t=%.1f watts were still not in use; %s", h.at(now()), h.status())
	}
}
func (h *harness) expectLost(c *change) {
	var p struct{ Enforced, Lost bool }
	if h.fetch(fmt.Sprint("/v1/revisions/", c.Revision), &p); p.Enforced || !p.Lost {
		h.broke("wrong_answer", "revision %d, a %s that a recovery lost, answers %+v", c.Revision, c.Path, p)
	}
}

// confirm gives a recovery's three confirmations. Until the last, no node may have had a lease since the roots went down.
func (h *harness) confirm(down int64) {
	h.must("/v1/tokens/confirm", body{})
	h.must("/v1/circuits/confirm", body{})
	if now() > down+4600*ms {
		h.expectNoHeadroom(0, nNodes, down, down+4600*ms, "recovery", "a confirmation was missing")
	}
	h.must("/v1/limits/confirm", body{})
}
func (h *harness) managerOf(node int) *machine { return h.managers[max(h.device(node).manager, 1)-1] }

func cutoffs(h *harness) {
	h.boot(options{})
	for kind := range 6 {
		sleep(between(h.rng, 0, 0.4))
		h.rackFault(some(h.rng, h.racks, 2), kind, 4)
		h.full()
		sleep(1)
	}
	for range 2 { // cut from their own manager only
		rack := h.rng.Intn(nRacks)
		m := h.managerOf(rack * rackSize)
		heal := h.cut(one(m), one(h.racks[rack]), true)
		end := h.expectFloor(one(h.racks[rack]), m.id, 3, "cut from its own manager")
		sleep(4)
		end()
		heal()
		sleep(2)
	}
	sleep(4)
	for range 6 { // promises.md: "A cut of up to 2 s: those nodes keep their settings"
		rack, began := h.rng.Intn(nRacks), now()
		heal := h.cut(one(h.racks[rack]), join(h.managers, h.roots), true)
		sleep(1.95 - secs(now()-began))
		heal()
		length := secs(now() - began)
		sleep(1.5)
		if worst, node, n := h.longestAtFloor(rack*rackSize, (rack+1)*rackSize, began); worst > 0 && length <= 2 {
			h.broke("failure_cost", "a cut of %.2f s at t=%.1f sent %d nodes to their floors, %s for %.3f s", length, h.at(began), n, node, secs(worst))
		}
	}
	h.kill(h.managers...)
	end := h.expectFloor(h.racks, 0, 3, "no manager is left")
	sleep(4)
	end()
	h.startAll(h.managers...)
	h.full()
	leader := h.leader()
	h.kill(except(h.roots, leader)...)
	end = h.expectFloor(h.racks, 0, 4.6, "no majority is left")
	sleep(6)
	end()
	h.startAll(except(h.roots, leader)...)
	h.settle()
}

func lower(h *harness) {
	h.boot(options{})
	for kind := range 10 {
		h.rootsReady(15)
		h.enforce(h.setCap(1_300_000))
		h.full()
		sleep(1 + between(h.rng, 0, 0.5))
		leader, m := h.leader(), pick(h.rng, h.managers)
		var undo []func()
		switch kind { // before the change
		case 0, 1, 2:
			undo = append(undo, h.cut(h.roots, h.managers, kind == 0))
		case 3:
			undo = append(undo, h.cut(one(m), h.roots, true), h.cut(except(h.managers, m), h.racks, true))
		case 4:
			undo = append(undo, h.cut(h.managers, h.racks[:7], false))
		case 5:
			h.pause(h.managers...)
		case 6: // the managers stay with a deposed leader
			undo = append(undo, h.cut(join(one(leader), h.managers), except(h.roots, leader), true))
			leader = except(h.roots, leader)[0]
		}
		c := h.doAt(leader, "/v1/cap", body{"cap_w": int64(between(h.rng, 580_000, 700_000))})
		go h.await(c, 5.5)
		switch kind { // after it
		case 2, 7:
			h.powerCut(h.roots...)
			undo = append(undo, func() { h.startAll(h.roots...) })
		case 5:
			sleep(2.2)
			undo = append(undo, h.cut(h.roots, h.managers, true))
			h.resume(h.managers...)
		case 8:
			h.kill(join(one(leader), h.managers)...)
			h.wipe(leader)
			h.startAll(join(one(leader), h.managers)...)
		case 9:
			h.pause(leader, m)
			undo = append(undo, func() { h.resume(leader, m) })
		}
		sleep(5.6 - secs(now()-c.Got))
		for _, f := range undo {
			f()
		}
		h.capNow()
	}
	h.settle()
}

func moveCut(h *harness) {
	h.boot(options{trace: h.randomTrace})
	for round := range 18 {
		list := h.enclaves()
		slices.SortFunc(list, func(a, b enclaveView) int { return len(expand(b.Members)) - len(expand(a.Members)) })
		members := expand(list[0].Members)
		slices.Sort(members)
		first := h.rng.Intn(len(members) - 12)
		var nodes []string
		var racks []*machine
		for _, n := range members[first : first+12] {
			nodes = append(nodes, fmt.Sprintf("n%03d", n+1))
			racks = append(except(racks, h.racks[n/rackSize]), h.racks[n/rackSize])
		}
		old := h.managerOf(members[first])
		var heal func()
		switch round % 6 {
		case 0:
			heal = h.cut(racks, one(old), true)
		case 1:
			heal = h.cut(one(old), racks, false)
		case 2:
			heal = h.cut(racks, h.managers, false)
		case 3, 4:
			heal = h.cut(one(old), h.roots, true)
		case 5:
			h.pause(old)
			heal = func() { h.resume(old) }
		}
		c := h.must("/v1/nodes/move", body{"nodes": strings.Join(nodes, ","), "to": list[1+h.rng.Intn(len(list)-1)].Name})
		if round%6 == 4 { // the agents forget the fence while the old manager still calls them
			sleep(0.6)
			h.kill(racks...)
			h.startAll(racks...)
		}
		sleep(pick(h.rng, []float64{2, 2, 3.5}))
		heal()
		h.enforce(c)
		sleep(1)
	}
	h.settle()
}

func reuse(h *harness) {
	busy := make([][]int, 8)
	for i := range busy {
		busy[i] = h.rng.Perm(nRacks)[:pick(h.rng, []int{2, 6, 7, 9, 15})]
	}
	h.boot(options{cap: 950_000, followJobs: h.seed%3 == 0, trace: func(rack int) (t []step) {
		for i, racks := range busy {
			w := int64(minW)
			if slices.Contains(racks, rack) {
				w = pick(h.rng, []int64{2600, 3100, 3100})
			}
			t = append(t, step{int64(i) * 12 * sec, w})
		}
		return append(t, step{})
	}})
	began := now()
	for i, racks := range busy[1:] { // every other change of demand is announced
		sleep(secs(h.racks[0].started.Load() + int64(i+1)*12*sec - now()))
		if h.must("/v1/jobs/end", body{"id": "big"}); i%2 == 0 {
			var list []string
			for _, r := range racks {
				list = append(list, hosts(r*rackSize, min((r+1)*rackSize, nNodes-nSpare)))
			}
			h.must("/v1/jobs/start", body{"id": "big", "nodes": strings.Join(list, ","), "priority": pick(h.rng, []string{"high", "low"})})
		}
	}
	sleep(12)
	h.healthy = append(h.healthy, [2]int64{began, now()})
	h.settle()
}

func saturated(h *harness) {
	h.boot(options{trace: h.randomTrace})
	c := &crew{h: h, end: now() + 72*sec}
	c.clients()
	h.stutter(h.managers[:1], 12, 0.25, 0.002)
	h.stutter(h.managers[:1], 12, 0.45, 0.01)
	h.stutter(h.managers, 12, 0.25, 0.002)
	h.stutter(h.managers, 12, 1.1, 0.005)
	for _, m := range h.managers {
		c.loop(func(r *rand.Rand) { h.stutter(one(m), 3, between(r, 0.1, 1.5), 0.003) })
	}
	c.wg.Wait()
	h.settle()
}

// halfManagers: architecture.md lets an enclave leave a manager that its nodes do not hear once in 30 s. With a sound
// manager up all the time, no node should be at its floor for twice that long.
func halfManagers(n int) func(*harness) {
	return func(h *harness) {
		h.boot(options{})
		bad := some(h.rng, h.managers, n)
		heal := h.cut(bad, h.racks, true)
		began := now()
		sleep(120)
		worst, node, nodes := h.longestAtFloor(0, nNodes, began)
		atFloor := 0
		for i := range nNodes {
			if w := h.device(i); w.at(now()) == w.floor {
				atFloor++
			}
		}
		h.note("%d nodes fell to their floors, %s for %.1f s on end; %d are there after 120 s; %s", nodes, node, secs(worst), atFloor, h.status())
		if worst > 60*sec {
			h.broke("progress", "%s was at its floor for %.1f s on end, and %d nodes still are, though a sound manager was up", node, secs(worst), atFloor)
		}
		h.mu.Lock()
		for _, m := range bad {
			h.cutoffs = append(h.cutoffs, &cutoff{h.racks, m.id, began, now(), 3 * sec, "half-connected"})
		}
		h.mu.Unlock()
		heal()
		h.settle()
	}
}

func ownManagerCut(h *harness) {
	h.boot(options{})
	sleep(2)
	m, rack := h.managerOf(64), h.racks[2:3] // n[065-080] are 16 of the 80 nodes of e001
	heal := h.cut(one(m), rack, true)
	began, end := now(), h.expectFloor(rack, m.id, 3, "cut from its own manager")
	sleep(45)
	worst, node, nodes := h.longestAtFloor(64, 96, began)
	h.note("%d nodes fell to their floors, %s for %.1f s of 45; %s", nodes, node, secs(worst), h.status())
	end()
	heal()
	h.settle()
}

func removed(how string) func(*harness) {
	return func(h *harness) {
		h.boot(options{})
		racks, undo := h.racks[:3], func() {}
		h.enforce(h.must("/v1/nodes/remove", body{"nodes": hosts(0, 80)}))
		switch how {
		case "cut":
			undo = h.cut(racks, h.roots, true)
		case "paused":
			h.pause(racks...)
			undo = func() { h.resume(racks...) }
		}
		h.note("n[001-080] are removed and still powered; fault: %s", how)
		sleep(20)
		undo()
		h.note("the fault has ended")
		sleep(20)
		h.capNow()
		h.note("%s", h.status())
	}
}

func readdFloor(h *harness) {
	h.boot(options{})
	nodes, racks := hosts(0, 16), h.racks[:1]
	h.enforce(h.must("/v1/floors", body{"nodes": nodes, "floor_w": int64(3100)}))
	h.kill(racks...)
	h.enforce(h.must("/v1/nodes/remove", body{"nodes": nodes}))
	sleep(19) // nobody has said node off, so they count all along
	add := h.must("/v1/nodes/add", body{"nodes": nodes, "to": "e001"})
	h.enforce(add)
	add.Floors = nil // an addition is enforced before power-up, so the old floors must be counted instead
	var listed []struct {
		SettingW int64 `json:"setting_w"`
	}
	if h.fetch("/v1/nodes?nodes=n001", &listed); len(listed) != 1 || listed[0].SettingW < h.device(0).floor {
		h.broke("wrong_answer", "n001 has a floor of %d W in its device, and is listed as %+v", h.device(0).floor, listed)
	}
	h.note("n[001-016] are registered again, and the addition is called enforced")
	sleep(8)
	h.capNow()
	h.note("%s", h.status())
	h.startAll(racks...)
	if !until(5, func() bool { return h.device(0).floor == minW }) {
		h.broke("wrong_answer", "5 s after its agent came back, n001 still had a floor of %d W", h.device(0).floor)
	}
	h.full()
}

// turnOff says node off until the roots believe it.
func (h *harness) turnOff(nodes string) {
	for end := now() + 20*sec; now() < end; sleep(0.5) {
		if c := h.do("/v1/nodes/off", body{"nodes": nodes}, false); c.Outcome == "saved" {
			h.enforce(c)
			return
		}
	}
	h.broke("progress", "node off was refused for 20 s for %s, which are powered down", nodes)
}

func twin(blip bool) func(*harness) {
	return func(h *harness) {
		h.boot(options{})
		m := h.newMachine("twin", 0)
		m.nodes, m.trace, m.devices = rackHosts(0), h.racks[0].trace, "/run/twin"
		for n := range rackSize {
			h.watch(m, n, true)
		}
		h.start(m)
		h.count("twin")
		if blip {
			sleep(3)
			h.pause(h.racks[0])
			sleep(1)
			h.resume(h.racks[0])
		}
		sleep(secs(m.started.Load() + 5*sec - now()))
		h.smu.Lock()
		for _, d := range h.devices[nNodes:] { // they have been heard, so their floors count from now on
			d.twin = false
		}
		h.smu.Unlock()
		sleep(24)
		h.capNow()
		h.note("%s", h.status())
	}
}

func wrongRange(old, next string, foundFloors int64) func(*harness) {
	return func(h *harness) {
		h.foundFloors = foundFloors
		h.boot(options{cap: 1_200_000, before: func() {
			dir := h.dir + "/cluster-wrong"
			must(exec.Command("cp", "-a", h.dir+"/cluster", dir).Run())
			file, _ := os.ReadFile(dir + "/cluster.yaml")
			must(os.WriteFile(dir+"/cluster.yaml", []byte(strings.Replace(string(file), old, next, 1)), 0o644))
			h.racks[0].cluster = dir
			h.count("wrong range", next)
		}})
		began := now()
		sleep(15)
		log, _ := os.ReadFile(h.dir + "/rack0.log")
		w := h.device(0)
		h.note("n001 is set to %d W, its agent logged %d lines; %s", w.at(now()), strings.Count(string(log), "\n")-1, h.status())
		var s struct{ Warnings []body }
		if h.fetch("/v1/status", &s); len(s.Warnings) == 0 && !h.racks[0].dead() { // the product itself calls the tree healthy
			h.healthy = append(h.healthy, [2]int64{began, now()})
		}
		if c := h.do("/v1/cap", body{"cap_w": int64(580_000)}, false); c.Outcome == "saved" {
			h.enforce(c)
		} else {
			h.enforce(h.setCap(c.Lowest))
		}
		sleep(12)
		h.capNow()
		h.note("%s", h.status())
	}
}

// bareMajority saves a lowering on the leader and one follower only.
func (h *harness) bareMajority(path string, b body) (leader, holder, laggard *machine, heal func(), image []byte) {
	leader = h.leader()
	others := some(h.rng, except(h.roots, leader), 2)
	holder, laggard = others[0], others[1]
	image = h.image(holder)
	heal = h.cut(one(laggard), one(leader, holder), true)
	sleep(0.3)
	c := h.doAt(leader, path, b)
	h.enforce(c)
	return
}

func (h *harness) expectCap(w int64) {
	if c, ok := h.capWithin(12); !ok {
		h.note("the roots wait")
	} else if c.CapW != w {
		h.broke("cap_change", "a saved cap of %d W was lost: the roots now answer %d W", w, c.CapW)
	}
	sleep(8)
}

func oldDisks(h *harness) { loseDisks(h, 0, 1, 2) }

// oneDisk needs no recovery, so the order of its requests is checked too.
func oneDisk(h *harness) { loseDisks(h, 1, 1, 1) }

func loseDisks(h *harness, kinds ...int) {
	h.boot(options{})
	for round, kind := range kinds {
		saved := 900_000 - 40_000*int64(round)
		answers := func(limit float64) bool {
			c, ok := h.capWithin(limit)
			if ok && c.CapW != saved {
				h.broke("cap_change", "the roots answered %d W after %d W was saved", c.CapW, saved)
			}
			return ok
		}
		laggardImage := map[*machine][]byte{}
		for _, m := range h.roots {
			laggardImage[m] = h.image(m)
		}
		leader, holder, laggard, heal, image := h.bareMajority("/v1/cap", body{"cap_w": saved})
		h.powerCut(h.roots...)
		down := now()
		heal()
		switch kind {
		case 0:
			h.rollBack(holder, image)
			h.rollBack(laggard, laggardImage[laggard])
		case 1:
			h.wipe(holder)
		case 2:
			h.rollBack(holder, image)
			h.wipe(laggard)
		}
		h.startAll(holder, laggard)
		if answers(3) {
			h.broke("cap_change", "two roots answered before the one with the change was back")
		}
		h.start(leader)
		// The laggard may have written nothing since its image, so only the last round surely loses most disks.
		if ok := answers(6); ok && kind == 2 {
			h.broke("cap_change", "the roots went on with most disks lost and no flag")
		} else if !ok && kind == 1 {
			h.broke("progress", "the roots waited with one disk lost")
		} else if !ok {
			h.kill(leader)
			h.newEra()
			h.start(leader, "--accept-loss", "--cap", fmt.Sprint(saved, "W"))
			h.confirm(down)
		}
		h.rootsReady(15)
		h.expectCap(saved)
		h.expectFull(20)
	}
	h.settle()
}

func earlyVote(h *harness) {
	h.boot(options{})
	h.enforce(h.setCap(700_000))
	sleep(0.5)
	good, absent, empty := h.roots[0], h.roots[1], h.roots[2]
	h.powerCut(h.roots...)
	h.wipe(empty)
	h.startAll(h.roots...)
	first := now() // the last time when no root had been admitted; an election takes 144 ms more
	until(10, func() bool {
		t, a, b, c := now(), h.admitted(good), h.admitted(empty), h.admitted(absent)
		if !a && !b && !c {
			first = t
		}
		return a && b
	})
	h.pause(absent)
	window, behind := now()-first, !h.health(empty).Ready
	led := until(5, func() bool { return h.health(good).Leading })
	h.note("root 2 was paused %.0f ms after the first admission; root 3 had not caught up: %v; root 1 then led: %v", secs(window)*1e3, behind, led)
	if led && behind && window < 140*ms {
		h.broke("catch_up_before_vote", "root 1 was elected on its own vote and that of root 3, whose disk was empty")
	}
	h.resume(absent)
	h.settle()
}

func twoDisks(powerCut bool) func(*harness) {
	return func(h *harness) {
		h.boot(options{})
		leader, holder, _, heal, _ := h.bareMajority("/v1/cap", body{"cap_w": int64(700_000)})
		down := one(leader, holder)
		if powerCut {
			down = h.roots
		}
		h.powerCut(down...)
		h.wipe(holder)
		heal()
		h.startAll(down...)
		until(15, func() bool { return h.admitted(holder) })
		caughtUp := h.health(holder).Ready
		h.kill(leader)
		h.wipe(leader)
		h.start(leader)
		h.note("the first empty root had caught up when the second disk was lost: %v; no flag was given", caughtUp)
		h.expectCap(700_000)
		h.note("%s", h.status())
	}
}

func without(old bool) func(*harness) {
	return func(h *harness) {
		h.boot(options{})
		leader, holder, laggard, heal, image := h.bareMajority("/v1/cap", body{"cap_w": int64(700_000)})
		h.powerCut(h.roots...)
		heal()
		if old {
			h.rollBack(holder, image)
		}
		h.start(holder)
		h.start(laggard, "--without", fmt.Sprint(leader.id))
		h.expectCap(700_000)
		h.start(leader)
		h.rootsReady(15)
		h.expectCap(700_000)
		h.note("with all three back, %s", h.status())
	}
}

// newEra notes that revisions start again, so that the order of changes is no longer checked by them.
func (h *harness) newEra() { h.amu.Lock(); h.era++; h.amu.Unlock() }

func acceptLoss(h *harness) {
	h.boot(options{})
	leader, holder, laggard, heal, _ := h.bareMajority("/v1/floors", body{"nodes": hosts(0, 64), "floor_w": int64(3100)})
	healRacks := h.cut(h.racks[:2], join(h.roots, h.managers), true)
	h.powerCut(h.roots...)
	down := now()
	heal()
	h.wipe(leader)
	h.wipe(holder)
	h.startAll(h.roots...)
	if _, ok := h.capWithin(6); ok {
		h.broke("cap_change", "the roots went on with most disks empty and no flag")
	}
	h.kill(laggard)
	h.newEra()
	h.start(laggard, "--accept-loss", "--cap", "1MW")
	h.capNow()
	sleep(20)
	h.confirm(down)
	sleep(5)
	h.capNow()
	h.note("%s", h.status())
	healRacks()
	sleep(10)
	h.note("after the racks are back, %s", h.status())
}

func acceptLossHealthy(h *harness) {
	h.boot(options{})
	leader, holder, laggard, heal, _ := h.bareMajority("/v1/floors", body{"nodes": hosts(0, 64), "floor_w": int64(3100)})
	h.powerCut(h.roots...)
	down := now()
	heal()
	h.wipe(leader)
	h.wipe(holder)
	h.newEra()
	h.startAll(leader, holder)
	h.start(laggard, "--accept-loss", "--cap", "1MW")
	h.capNow()
	sleep(20)
	h.confirm(down)
	sleep(10)
	h.expectFull(1)
	var floors []body
	h.fetch("/v1/floors", &floors)
	h.note("%s; the roots list the floors %v, and n001 has %d W", h.status(), floors, h.device(0).floor)
}

func oneDownRestart(h *harness) {
	h.boot(options{})
	h.enforce(h.setCap(800_000))
	order := some(h.rng, h.roots, 3)
	h.kill(order[0])
	sleep(2)
	h.kill(order[1])
	h.start(order[1])
	if _, ok := h.capWithin(3); !ok {
		h.broke("progress", "a root whose process restarted did not take part at once")
	}
	h.powerCut(order[1])
	h.start(order[1])
	end := h.expectFloor(h.racks, 0, 4.6, "a root rebooted while another was down")
	if _, ok := h.capWithin(15); ok {
		h.broke("cap_change", "a rebooted root went on with neither a leader nor all its peers")
	}
	end()
	h.kill(order[1])
	h.start(order[1], "--without", fmt.Sprint(order[0].id))
	if c, ok := h.capWithin(10); !ok || c.CapW != 800_000 {
		h.broke("progress", "10 s after --without the roots answer %+v", c)
	}
	h.expectFull(10)
	h.start(order[0])
	h.settle()
}

func (h *harness) backup() string {
	file := h.dir + "/backup"
	if out, err := exec.Command(h.bin, "backup", file, "--cluster", h.dir+"/cluster").CombinedOutput(); err != nil {
		fatal("backup: %v: %s", err, out)
	}
	return file
}

func restore(how string) func(*harness) {
	return func(h *harness) {
		h.boot(options{})
		if how == "added" { // as if these had not been delivered yet
			h.kill(h.racks[:5]...)
			h.enforce(h.must("/v1/nodes/remove", body{"nodes": hosts(0, 160)}))
			h.power(0, 160, false)
			h.turnOff(hosts(0, 160))
		}
		file := h.backup()
		var lost *change
		args, watts, heal := []string{"restore", file}, int64(1_000_000), func() {}
		if how == "added" {
			h.enforce(h.must("/v1/nodes/add", body{"nodes": hosts(0, 160)}))
			h.power(0, 160, true)
			h.startAll(h.racks[:5]...)
			sleep(3)
		} else {
			watts = 750_000
			lost = h.setCap(watts)
			h.enforce(lost)
		}
		if how == "cap" {
			h.enforce(h.must("/v1/floors", body{"nodes": hosts(0, 64), "floor_w": int64(3100)}))
			heal = h.cut(h.racks[:1], join(h.roots, h.managers), true)
		}
		if how != "old" {
			args = append(args, "--cap", fmt.Sprint(watts, "W"))
		}
		h.powerCut(h.roots...)
		down := now()
		h.newEra()
		for _, m := range h.roots {
			h.wipe(m)
			h.start(m, args...)
		}
		h.confirm(down)
		if how == "old" { // with no cap named, every node stays at its floor until cap set
			sleep(22)
			h.expectNoHeadroom(0, nNodes, down, down+4600*ms, "recovery", "no cap had been named")
			h.setCap(watts)
		}
		h.expectCap(watts)
		sleep(12)
		if lost != nil {
			h.expectLost(lost)
		}
		h.capNow()
		h.note("%s", h.status())
		if heal(); how == "added" {
			h.enforce(h.must("/v1/nodes/add", body{"nodes": hosts(0, 160)}))
		}
		h.expectFull(20)
	}
}

// recheck runs every check on the record as it is now, and demands these findings, or none.
func (h *harness) recheck(what string, want ...string) {
	before, unjudged := h.findings, h.unjudged
	h.findings, h.unjudged = nil, nil
	stdout := os.Stdout
	os.Stdout, _ = os.Open(os.DevNull)
	h.smu.Lock()
	h.check()
	h.smu.Unlock()
	os.Stdout = stdout
	found, open := h.findings, h.unjudged
	if h.findings, h.unjudged = before, unjudged; len(want) == 0 {
		h.unjudged = append(h.unjudged, open...)
	}
	ok := len(want) > 0 || len(found) == 0
	for _, key := range want {
		has := func(f finding) bool { return f.key == key }
		if !slices.ContainsFunc(found, has) && slices.ContainsFunc(open, has) {
			h.cannotJudge("selftest", "%s: a stall left %s open", what, key)
			return
		}
		ok = ok && slices.ContainsFunc(found, has)
	}
	if h.note("%s: wanted %v, noticed: %v", what, want, ok); !ok {
		h.broke("selftest", "%s: wanted %v, got %v", what, want, found)
	}
}

func selftest(h *harness) {
	h.boot(options{})
	a := h.setCap(900_000)
	h.enforce(a)
	b := h.setCap(800_000)
	h.enforce(b)
	h.settle()
	run := h.recheck
	run("the true record")
	r := h.reads[len(h.reads)-1]
	for _, x := range h.reads {
		if x.Path == "/v1/cap" {
			r = x
		}
	}
	true1 := r.Cap
	r.Cap.CapW, r.Cap.Revision = 900_000, a.Revision
	run("a stale read", "cap_change")
	r.Cap = true1
	a.Revision, b.Revision = b.Revision, a.Revision
	run("two changes out of order", "cap_change")
	a.Revision, b.Revision = b.Revision, a.Revision
	history := h.history
	h.history = history[1:]
	run("a lost change", "cap_change")
	h.history = append(slices.Clone(history), history[0])
	run("a change applied twice", "cap_change")
	h.history = history

	h.pause(h.racks[0])
	h.expectFloor(h.racks[:1], 0, 3, "paused")
	sleep(0.1)
	for n := range 2 { // two devices hold 3.1 kW for too long, under another enclave's name
		f, err := os.OpenFile(h.devices[n].path, os.O_RDWR, 0)
		must(err)
		w, flips, slot := h.device(n), h.devices[n].word(8)+1, make([]byte, 128)
		for i, v := range []int64{maxW, minW, now() + 5*sec, now() + 5*sec, w.serial + 1, w.manager} {
			binary.NativeEndian.PutUint64(slot[8*i:], uint64(v))
		}
		copy(slot[64:], "other")
		_, err = f.WriteAt(slot, 128+128*(flips%2))
		must(err)
		_, err = f.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(flips)), 8)
		must(err)
	}
	sleep(4)
	run("two tampered devices", "cap", "floor_on_cutoff", "one_enclave")
	h.kill(h.managers...)
	began := now()
	sleep(14)
	h.healthy = append(h.healthy, [2]int64{began, now()})
	run("no managers, called healthy", "reuse")
}
