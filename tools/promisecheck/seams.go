package main

import (
	"fmt"
	"maps"
	"math"
	"math/rand"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

func sleepUntil(t int64) { sleep(secs(t - now())) }

// spoil starts one of the failures that a deadline must outlast, and returns its cure.
func (h *harness) spoil(kind int) (undo func()) {
	leader, m := h.leader(), h.managerOf(h.rng.Intn(nNodes))
	killed := func(list ...*machine) func() { h.kill(list...); return func() { h.startAll(list...) } }
	paused := func(list ...*machine) func() { h.pause(list...); return func() { h.resume(list...) } }
	switch kind % 11 {
	case 0:
		return killed(h.roots...)
	case 1:
		return killed(leader, m)
	case 2:
		return h.cut(h.roots, h.managers, false)
	case 3: // the managers stay with a deposed leader
		return h.cut(join(one(leader), h.managers), except(h.roots, leader), true)
	case 4: // a deposed manager keeps its nodes, and its successors reach none
		a, b := h.cut(one(m), h.roots, true), h.cut(except(h.managers, m), h.racks, true)
		return func() { a(); b() }
	case 5:
		return h.cut(h.managers, h.racks[:8], false)
	case 6:
		return paused(h.roots...)
	case 7: // a power cut that is soon over, while the managers can no longer hear
		heal := h.cut(h.roots, h.managers, false)
		killed(h.roots...)()
		return heal
	case 9: // no root can write to its disk
		h.limitFiles(0)
		h.count("unwritable disks")
		return func() { h.limitFiles(math.MaxUint64) }
	case 8:
		a, b := h.lose(h.managers, join(h.roots, h.racks), 50), paused(leader)
		return func() { a(); b() }
	}
	return paused(join(one(leader), h.managers)...)
}

func (h *harness) limitFiles(size uint64) {
	for _, m := range h.roots {
		limit := syscall.Rlimit{Cur: size, Max: math.MaxUint64}
		if _, _, err := syscall.RawSyscall6(syscall.SYS_PRLIMIT64, uintptr(m.cmd.Process.Pid), syscall.RLIMIT_FSIZE, uintptr(unsafe.Pointer(&limit)), 0, 0, 0); err != 0 {
			fatal("prlimit: %v", err)
		}
	}
}

func (h *harness) setCircuit(name string, perNode float64) *change {
	return h.send("/v1/circuits/set", body{"name": name, "limit_w": h.circuit(name).limit(perNode)}, false)
}

// moment draws a time before a start: around when the roots apply it, or later.
func (h *harness) moment(start int64) int64 {
	applied := 8 + secs(h.longestSettle()+sec-1)
	return start - int64(1e9*pick(h.rng, []float64{float64(int(applied)) + between(h.rng, -0.3, 0.9), between(h.rng, 4.5, 8.3)}))
}

func limitStart(h *harness) {
	h.bootSite(options{cap: 1_250_000})
	for round := range 8 {
		h.rootsReady(15)
		until(10, func() bool { sleep(0.1); return h.capNow().CeilingW == h.firstCap })
		h.fullWithin(10)
		b := limitBody(fmt.Sprint("l", round), 800_000, 10.2, 1)
		h.send("/v1/limits/add", b, false)
		start, name := h.uptime(b["from"].(time.Time)), pick(h.rng, h.circuits[:7]).name
		sleepUntil(h.moment(start))
		if h.rng.Intn(2) == 0 { // the circuit's lowering finds a takeover under way
			m := pick(h.rng, h.managers)
			h.kill(m)
			sleep(between(h.rng, 0.25, 0.4))
			h.start(m)
		}
		h.setCircuit(name, 1400)
		undo := h.spoil(round + 3*int(h.seed))
		sleepUntil(start + pick(h.rng, []int64{sec, sec, -sec, -3 * sec})) // a cure can come at a bad time too
		undo()
		sleepUntil(start + sec)
		h.setCircuit(name, 2900)
	}
	h.settle()
}

func meterQuiet(h *harness) {
	h.bootSite(options{cap: 1_250_000})
	least := h.shortestTTL()
	if c := h.do("/v1/loads/set", body{"name": "cooling", "load_w": int64(20_000), "ttl_s": least - 1, "fallback_w": int64(400_000)}, false); c.Outcome == "saved" {
		h.broke("ceiling", "a fallback was taken with a TTL of %d s", least-1)
	}
	for round, ttl := range []int64{22, least, least + 3, 22, 21, least + 1} {
		h.rootsReady(15)
		h.must("/v1/loads/set", body{"name": "cooling", "load_w": int64(20_000), "ttl_s": ttl, "fallback_w": int64(400_000)})
		h.fullWithin(10)
		due := h.must("/v1/loads/set", body{"name": "cooling", "load_w": int64(21_000)}).Got + ttl*sec
		sleepUntil(h.moment(due))
		undo := h.spoil(round + 6*int(h.seed))
		sleepUntil(due + sec)
		undo()
	}
	h.settle()
}

func circuitLower(h *harness) {
	h.bootSite(options{cap: 1_400_000})
	h.must("/v1/loads/set", body{"name": "cooling", "load_w": int64(1000), "ttl_s": int64(0)})
	for round := range 12 {
		h.rootsReady(15)
		h.setCap(1_400_000)
		h.must("/v1/loads/set", body{"name": "cooling", "load_w": int64(1000)})
		h.fullWithin(10)
		k, list := pick(h.rng, h.circuits[:22]), h.enclaves()
		if round%3 == 1 {
			h.must("/v1/circuits/remove", body{"name": k.name})
			sleep(1.5)
		}
		var undo func()
		if round == 11 || round == 2 || round == 4 || round == 5 { // these leave the roots able to save
			undo = h.spoil([]int{2, 4, 5}[h.rng.Intn(3)])
		}
		from := k.blocks[0]*blockSize + 4
		h.do("/v1/nodes/move", body{"nodes": hosts(from, from+10), "to": pick(h.rng, list).Name}, false)
		c := h.send("/v1/circuits/import", body{"circuits": []body{k.row(1300)}}, false)
		switch (round + int(h.seed)) % 3 {
		case 0:
			c = h.send("/v1/cap", body{"cap_w": int64(900_000)}, false)
		case 1:
			c = h.send("/v1/loads/set", body{"name": "cooling", "load_w": int64(500_000)}, false)
		}
		if undo == nil {
			undo = h.spoil(round)
		}
		sleepUntil(c.Got + 5500*ms + h.longestSettle())
		undo()
		h.setCircuit(k.name, 2900)
	}
	h.settle()
}

func rampRecovery(h *harness) {
	h.bootSite(options{cap: 900_000})
	h.rampDip = 600 * ms
	for round, length := range []float64{8, 8, 8, 3.5, 4.2, 5} {
		h.must("/v1/ramp", body{"ramp_w_per_min": int64(0)})
		h.fullWithin(10)
		h.must("/v1/ramp", body{"ramp_w_per_min": int64(300_000)})
		sleep(6)
		var undo func()
		switch (round + int(h.seed)) % 3 {
		case 0:
			h.kill(h.roots...)
			undo = func() { h.startAll(h.roots...) }
		case 1:
			h.kill(h.managers...)
			undo = func() { h.startAll(h.managers...) }
		case 2:
			undo = h.cut(h.racks, h.managers, true)
		}
		sleep(length)
		undo()
		sleep(8)
	}
	h.must("/v1/ramp", body{"ramp_w_per_min": int64(0)})
	h.settle()
}

// recoverSite loses changes in a recovery. The operator makes them again and confirms, so all of them hold throughout.
func recoverSite(accept bool) func(*harness) {
	return func(h *harness) {
		h.bootSite(options{cap: 1_250_000})
		h.must("/v1/loads/set", body{"name": "lights", "load_w": int64(5_000), "ttl_s": int64(0)})
		j := h.startJob(0, 2, "normal")
		sleep(3)
		h.endJob(j)
		rack := h.racks[powerRack]
		h.powerDown(rack)
		h.turnOff(rack.nodes)
		h.show(j, 10)
		file, leader, heal := h.backup(), h.leader(), func() {}
		kept := except(h.roots, leader)[0]
		if accept {
			heal = h.cut(one(kept), h.roots, true)
		}
		again := []struct {
			path string
			body body
		}{
			{"/v1/circuits/set", body{"name": "row0", "limit_w": h.circuit("row0").limit(1400)}},
			{"/v1/circuits/add", h.circuit("pdu20").row(1300)},
			{"/v1/limits/add", limitBody("heat", 950_000, -2, 300)},
			{"/v1/loads/set", body{"name": "cooling", "load_w": int64(50_000), "ttl_s": int64(0), "fallback_w": int64(0)}},
		}
		var lost []*change
		for _, a := range again {
			c := h.doAt(leader, a.path, maps.Clone(a.body))
			h.enforce(c)
			lost = append(lost, c)
		}
		h.enforce(h.doAt(leader, "/v1/nodes/on", body{"nodes": rack.nodes})) // lost too, and then the rack is cut off
		h.powerUp(rack)
		h.enforce(h.doAt(leader, "/v1/floors", body{"nodes": rack.nodes, "floor_w": int64(2500)}))
		h.rotate(keyRack*rackSize, false, false)
		sleep(2)
		healRack := h.cut(one(rack), join(h.roots, h.managers), true)
		deposed := h.cut(h.managers[:1], h.roots, true)
		h.kill(h.roots...)
		down := now()
		heal()
		h.newEra()
		for _, m := range h.roots {
			switch {
			case !accept:
				h.wipe(m)
				h.start(m, "restore", file, "--cap", "1250kW")
			case m == kept:
				h.start(m, "--accept-loss", "--cap", "1250kW")
			default:
				h.wipe(m)
				h.start(m)
			}
		}
		sleep(20)
		deposed()
		for _, c := range lost {
			h.expectLost(c)
		}
		confirms := []string{"/v1/tokens/confirm", "/v1/circuits/confirm", "/v1/limits/confirm"}
		confirms = slices.Concat(confirms[h.seed%3:], confirms[:h.seed%3]) // the seed picks the one that is held back
		for _, a := range again {
			h.must(a.path, maps.Clone(a.body))
		}
		h.must(confirms[0], body{})
		h.must(confirms[1], body{})
		undo := h.spoil(1)
		sleep(2)
		undo()
		sleep(3)
		h.expectNoHeadroom(0, nNodes, down, down+4600*ms, "recovery", "a confirmation was missing")
		h.must(confirms[2], body{})
		sleep(7)
		healRack()
		sleep(6)
		h.note("with the rack back, %s", h.status())
		h.do("/v1/nodes/on", body{"nodes": rack.nodes}, false)
		h.expectFull(15)
		if !until(10, func() bool { w := h.device(keyRack * rackSize); return w.at(now()) > w.floor }) {
			h.broke("key", "a key that was rotated after the backup got no lease; %s", h.status())
		}
		sleep(6)
		h.showAll()
	}
}

// offRace breaks the rule that node off comes after power-down. If the roots believe it, leases make room within 5 s.
func offRace(h *harness) {
	h.bootSite(options{cap: 1_100_000})
	h.setCircuit("row1", 2000)
	rack, outcomes := h.racks[powerRack], map[string]int{}
	h.powerDown(rack)
	sleep(8)
	control := h.must("/v1/nodes/off", body{"nodes": rack.nodes})
	h.enforce(h.must("/v1/nodes/on", body{"nodes": rack.nodes}))
	h.powerUp(rack)
	sleep(2)
	for round := range 9 {
		h.powerDown(rack)
		sleep(8)
		done := make(chan *change)
		go func() { done <- h.do("/v1/nodes/off", body{"nodes": rack.nodes}, false) }()
		sleep(secs(control.Got-control.Sent) + between(h.rng, -0.2, 0.2))
		up := now()
		rack.runs = 0 // a new device at another port would be a second machine
		h.powerUp(rack)
		if round%3 == 2 {
			leader := h.leader()
			h.kill(leader)
			h.start(leader)
		}
		off := <-done
		if outcomes[off.Outcome]++; off.Outcome == "saved" {
			h.excused = append(h.excused, [2]int64{up, up + 5*sec + h.longestSettle()})
			h.log("node off was saved %.3f s after the agent started", secs(off.Got-up))
			if off.Got > up+1500*ms {
				h.broke("node_off", "node off was saved %.2f s after the agent had started", secs(off.Got-up))
			}
			sleepUntil(up + 7*sec)
			if s := h.status(); !strings.Contains(s, "node_heard_off") {
				h.broke("node_off", "7 s after nodes that are off started, %s", s)
			}
			h.enforce(h.must("/v1/nodes/on", body{"nodes": rack.nodes}))
		}
		if !until(12, func() bool { w := h.device(powerRack * rackSize); return w.at(now()) > w.floor }) {
			h.broke("progress", "the nodes got no lease 12 s after the race; %s", h.status())
		}
	}
	var longest int64
	for _, e := range h.excused {
		h.smu.Lock()
		for _, s := range h.samples[h.sampleAt(e[0]):h.sampleAt(e[1])] {
			if row := h.circuit("row1"); s.bounds > 1_100_000 || row.sum(&s.blocks.bound) > row.limit(2000) {
				longest = max(longest, s.t-e[0])
			}
		}
		h.smu.Unlock()
	}
	h.note("node off: %v; bounds were over until at most %.2f s after a start", outcomes, secs(longest))
	h.settle()
}

// rolledBack: a change is on two disks, and one of those machines goes back in time whole while the other stays down.
// The two must wait for the third, even if the mark is rolled back too and no manager remembers the change.
func rolledBack(h *harness) {
	h.bootSite(options{cap: 1_250_000})
	for round := range 6 {
		h.rootsReady(15)
		h.fullWithin(10)
		leader := h.leader()
		others := some(h.rng, except(h.roots, leader), 2)
		holder, laggard := others[0], others[1]
		files := []string{h.data(holder) + "/root.db", fmt.Sprint(h.dir, "/cluster/roots/mark-", holder.id)}
		var images [2][]byte
		h.pause(holder)
		sleep(0.05)
		for i, f := range files {
			images[i], _ = os.ReadFile(f)
		}
		h.resume(holder)
		sleep(0.5)
		heal := h.cut(one(laggard), h.roots, true)
		sleep(0.3)
		c := h.doAt(leader, "/v1/circuits/set", body{"name": fmt.Sprint("row", round%5), "limit_w": h.circuit("row0").limit(1600 - 50*float64(round))})
		sleep(0.1)
		h.kill(h.roots...)
		heal()
		for i, f := range files {
			must(os.WriteFile(f, images[i], 0o600)) // in place
		}
		h.count("machine rolled back", holder.name)
		switch round % 3 {
		case 1:
			h.kill(h.managers[1:]...)
			h.startAll(h.managers[1:]...)
		case 2:
			h.kill(h.managers...)
			h.startAll(h.managers...)
		}
		h.startAll(holder, laggard)
		for now() < c.Got+8*sec {
			if r := h.get(pick(h.rng, others), "/v1/circuits", 1); r != nil {
				h.broke("cap_change", "round %d: two roots answered before the one with the change was back", round)
				sleep(2)
			}
			sleep(0.1)
		}
		h.start(leader)
	}
	h.settle()
}

func jobElection(h *harness) {
	h.bootSite(options{cap: 1_100_000, trace: steady})
	c := &crew{h: h, end: now() + 75*sec}
	c.readers()
	running := make([]*job, 12)
	for round := 0; now() < c.end; round++ {
		h.rootsReady(15)
		leader, slot, done := h.leader(), round%len(running), make(chan bool)
		lead := between(h.rng, -0.01, 0.01)
		go func() {
			if sleep(lead); running[slot] != nil {
				h.endJob(running[slot])
			}
			running[slot] = h.startJob(2*slot, 2, "normal")
			done <- true
		}()
		sleep(-lead)
		switch h.rng.Intn(4) {
		case 0, 1:
			h.kill(leader)
			h.start(leader)
		case 2:
			h.pause(leader)
			sleep(0.6)
			h.resume(leader)
		case 3:
			heal := h.cut(except(h.roots, leader), one(leader), false)
			sleep(0.8)
			heal()
		}
		<-done
		sleep(0.4)
	}
	for _, j := range running {
		h.endJob(j)
	}
	c.wg.Wait()
	sleep(11)
	h.settle()
	h.showAll()
}

// recordsReplace never has more than one root that is down or has not caught up.
func recordsReplace(h *harness) {
	h.bootSite(options{cap: 1_100_000, trace: steady})
	for round := range 4 {
		var jobs []*job
		for slot := range 6 {
			jobs = append(jobs, h.startJob(2*slot, 2, "normal"))
		}
		sleep(11)
		for _, j := range jobs {
			h.endJob(j)
		}
		victims := one(h.leader())
		if round < 2 { // only the leader, just after it has shown the records
			sleep(1.5 * float64(1+round))
		} else {
			sleep(12)
			victims = some(h.rng, h.roots, len(h.roots))
		}
		for _, j := range jobs {
			h.show(j, 10)
		}
		for _, m := range victims {
			h.kill(m)
			h.wipe(m)
			h.start(m)
			h.rootsReady(15)
		}
		sleep(8)
		for _, j := range h.jobs {
			h.show(j, 10)
		}
	}
	h.settle()
	h.showAll()
}

// upgradeHalf follows "Upgrading" in docs/deploying.md, but waits after each part of each step.
func upgradeHalf(h *harness) {
	h.boot(options{bin: oldBinary(), cap: 1_200_000})
	h.enforce(h.must("/v1/floors", body{"nodes": hosts(0, 48), "floor_w": int64(2000)}))
	h.must("/v1/jobs/start", body{"id": "old", "nodes": hosts(100, 200)})
	watts := int64(1_200_000)
	lower := func() {
		watts -= 40_000
		go h.await(h.setCap(watts), 10)
	}
	upgrade := func(list ...*machine) {
		for _, m := range list {
			h.kill(m)
			m.bin = ""
			h.start(m)
		}
		h.count("upgrade", names(list))
	}
	roots := some(h.rng, h.roots, 3)
	if h.seed%2 == 1 { // out of order: some others go first
		upgrade(join(h.managers[:1], h.racks[:3])...)
		lower()
		sleep(6)
	}
	upgrade(roots[0])
	lower() // on the two old roots only
	sleep(6)
	upgrade(roots[1])
	if _, ok := h.capWithin(7); !ok {
		h.broke("progress", "two new roots and an old one did not answer")
	}
	upgrade(roots[2])
	lower()
	sleep(6)
	h.note("new roots: %s", h.status())
	upgrade(h.managers[:2]...)
	upgrade(h.racks[:7]...)
	sleep(7)
	lower()
	undo := h.spoil(1)
	sleep(6)
	undo()
	h.note("half done: %s", h.status())
	upgrade(join(h.managers[2:], h.racks[7:])...)
	h.settle()
}

func selftestSite(h *harness) {
	h.bootSite(options{cap: 1_250_000, hardware: func(rack int) string { return []string{"inband", "bmc"}[min(rack, 1)] }})
	j := h.startJob(0, 2, "normal")
	h.full()
	circuit := h.setCircuit("row2", 1500)
	h.enforce(circuit)
	load := h.must("/v1/loads/set", body{"name": "cooling", "load_w": int64(20_000), "ttl_s": h.shortestTTL(), "fallback_w": int64(50_000)})
	limit := h.must("/v1/limits/add", limitBody("l", 800_000, 10.2, 6))
	h.rotate(keyRack*rackSize, false, false)
	sleepUntil(h.uptime(limit.Body["until"].(time.Time)) - 8*sec)
	h.endJob(j)
	ramp := h.must("/v1/ramp", body{"ramp_w_per_min": int64(1_200_000)})
	h.rampDip = 600 * ms
	sleep(26)
	h.must("/v1/ramp", body{"ramp_w_per_min": int64(0)})
	h.settle()
	h.showAll()
	view := h.get(h.leader(), "/v1/circuits", 3)
	sleep(0.1)
	h.stopSampling()
	h.recheck("the true record")
	doctor := func(c *change, field string, value any, what string, want ...string) {
		was := c.Body[field]
		c.Body[field] = value
		h.recheck(what, want...)
		c.Body[field] = was
	}
	doctor(circuit, "limit_w", circuit.watts("limit_w")-2000, "a circuit 2 kW lower", "circuit", "cap_change")
	doctor(limit, "limit_w", int64(790_000), "a limit 10 kW lower", "ceiling")
	doctor(limit, "until", limit.Body["until"].(time.Time).Add(9*time.Second), "a limit that ends early", "ceiling")
	doctor(load, "fallback_w", int64(60_000), "a fallback 10 kW higher", "ceiling")
	doctor(ramp, "ramp_w_per_min", int64(400_000), "a ramp a third as steep", "ramp")
	enforced := circuit.Enforced
	for _, s := range h.samples[h.sampleAt(circuit.Got):] {
		if circuit.Enforced = s.t + 100*ms; h.circuit("row2").sum(&s.blocks.setting) <= circuit.watts("limit_w") {
			break
		}
	}
	h.recheck("enforced once the settings fit, but not the bounds", "circuit")
	circuit.Enforced = enforced
	view.Circuits[0].EnforcedW /= 2
	h.recheck("too low an enforced_w", "wrong_answer")
	view.Circuits[0].EnforcedW = never
	h.floored[0].from -= 6 * sec
	h.recheck("a lease on an ended key", "key")
	h.floored[0].from += 6 * sec
	v := &j.views[len(j.views)-1]
	samples, findings, unjudged := h.samples, h.findings, h.unjudged
	stall := h.sampleAt(j.start.Got + sec)
	h.samples, h.findings, h.unjudged = slices.Concat(samples[:stall], samples[h.sampleAt(samples[stall].t+2*sec):]), nil, nil
	h.checkJobs()
	h.checkStalls()
	broken, open := h.findings, h.unjudged
	if h.samples, h.findings, h.unjudged = samples, findings, unjudged; len(broken) > 0 || len(open) != 2 {
		h.broke("selftest", "a stall of 2 s: wanted the bill and the run not judged, got %v and %v", broken, open)
	}
	v.EnergyJ *= 1.02
	h.recheck("2% too much energy", "job_energy")
	v.Missing = true
	h.recheck("a lost record", "job_lost")
}

// jobRestart: all roots restart in the middle of some jobs, and busy managers then delay their tallies.
func jobRestart(h *harness) {
	h.bootSite(options{cap: 1_480_000, trace: steady, hardware: func(int) string { return "ideal" }})
	for slot := range nRacks {
		h.startJob(2*slot, 2, "normal")
		sleep(0.33)
	}
	sleep(8)
	h.kill(h.roots...)
	h.startAll(h.roots...)
	h.rootsReady(15)
	h.stutter(h.managers, 5.5, 0.5, 0.05)
	h.enforce(h.setCap(600_000))
	sleep(1)
	for _, j := range h.jobs {
		h.endJob(j)
	}
	h.stutter(h.managers, 1, 0.5, 0.05)
	sleep(15)
	h.showAll()
}

// jobHeardLate: nodes hear of a job's start only after it has ended, from managers that are cut from the roots.
func jobHeardLate(h *harness) {
	h.bootSite(options{cap: 1_480_000, trace: steady, hardware: func(int) string { return "ideal" }})
	healRack := h.cut(h.managers, h.racks[:1], false)
	j := h.startJob(0, 2, "normal")
	sleep(0.1)
	healRoots := h.cut(h.roots, h.managers, false)
	sleep(0.2)
	h.endJob(j)
	sleep(1.5)
	healRack()
	sleep(0.7)
	healRoots()
	sleep(12)
	h.showAll()
}

// ownRamps: a limit's ramp and the cap's are followed both ways, while leaders and managers are killed.
func ownRamps(h *harness) {
	h.bootSite(options{cap: 1_250_000})
	h.full()
	const rate, high, low = 20_000, 1_250_000, 850_000 // 20 s each way
	c := &crew{h: h, end: now() + 112*sec}
	c.loop(func(r *rand.Rand) {
		sleep(between(r, 1, 5))
		h.rootsReady(15)
		m := pick(r, one(h.leader(), h.leader(), pick(r, h.managers)))
		h.kill(m)
		sleep(between(r, 0, 1))
		h.start(m)
	})
	under := func(what string, from, to int64, line func(t int64) float64) {
		h.smu.Lock()
		defer h.smu.Unlock()
		worst, at := math.Inf(-1), int64(0)
		for _, s := range h.samples[h.sampleAt(from):h.sampleAt(to)] {
			if over := float64(s.sum) - min(max(line(s.t), low), high+rate); over > worst && line(s.t) > low && line(s.t) < high {
				worst, at = over, s.t
			}
		}
		if h.note("%s: at most %+.1f s worth above the line", what, worst/rate); worst > 2*rate {
			h.broke("ramp", "%s: at t=%.2f the settings were %.0f W above the line", what, h.at(at), worst)
		}
	}
	b := limitBody("dr", low, 32, 2)
	b["ramp_w_per_min"] = int64(rate * 60)
	h.send("/v1/limits/add", b, false)
	start, end := h.uptime(b["from"].(time.Time)), h.uptime(b["until"].(time.Time))
	sleepUntil(end + 26*sec)
	under("before a limit", start-20*sec, start, func(t int64) float64 { return low + rate*secs(start-t) })
	under("after a limit", end, now(), func(t int64) float64 { return low + rate*secs(t-end) })
	down := h.must("/v1/cap", body{"cap_w": int64(low), "ramp_w_per_min": int64(rate * 60)})
	sleep(26)
	under("a falling cap", down.Got+5*sec, now(), func(t int64) float64 { return high - rate*secs(t-down.Got-5*sec) })
	if got := h.capNow(); got.CapW != low {
		h.broke("cap_change", "6 s after a ramp should have arrived at %d W, the roots answer %+v", low, got)
	}
	up := h.must("/v1/cap", body{"cap_w": int64(high), "ramp_w_per_min": int64(rate * 60)})
	sleep(24)
	under("a rising cap", up.Sent, now(), func(t int64) float64 { return low + rate*secs(t-up.Sent) })
	c.wg.Wait()
	h.expectFull(10)
	down.Got += 20 * sec // its deadline runs from its arrival
	h.newEra()           // a cap that changes on arrival is outside the model of the order
}

func failureCost(h *harness) {
	h.bootSite(options{cap: 1_100_000})
	h.setCircuit("row1", 1900)
	h.setCircuit("rack7", 1600)
	for slot := range nRacks { // long enough for 100 readings of any device
		h.startJob(2*slot, 2, "normal")
	}
	for kind := range 14 {
		h.rootsReady(15)
		h.full()
		sleep(3.5)
		leader, m, rack, began := one(h.leader()), one(h.managerOf(h.rng.Intn(nNodes))), some(h.rng, h.racks, 1), now()
		var undo func()
		length := 4.0
		switch kind {
		case 0, 1:
			victim := [][]*machine{m, leader}[kind]
			h.kill(victim...)
			undo = func() { h.startAll(victim...) }
		case 2, 3:
			victim := [][]*machine{m, leader}[kind-2]
			h.pause(victim...)
			undo = func() { h.resume(victim...) }
		case 4:
			undo = h.cut(m, h.racks, false)
		case 5:
			undo = h.cut(h.racks, m, false)
		case 6:
			undo = h.cut(m, h.roots, false)
		case 7:
			undo = h.cut(leader, h.managers, false)
		case 8:
			undo = h.cut(h.managers, leader, false)
		case 9:
			undo = h.lose(m, join(h.racks, h.roots), 50)
		case 10:
			undo = h.lose(leader, join(h.managers, h.roots), 50)
		case 11:
			undo = h.cut(m, h.racks[:7], true)
		case 12:
			undo, length = h.cut(rack, join(h.managers, h.roots), true), 1.9
		case 13:
			h.kill(rack...)
			undo, length = func() { h.startAll(rack...) }, 0.7
		}
		sleepUntil(began + int64(length*1e9))
		undo()
		sleep(1.5)
		if worst, node, n := h.longestAtFloor(0, nNodes, began); worst > 50*ms {
			h.broke("failure_cost", "failure %d at t=%.1f sent %d nodes to their floors, %s for %.2f s", kind, h.at(began), n, node, secs(worst))
			h.logWrites(expand(node)[0], began-sec)
		}
	}
	for _, j := range h.jobs {
		h.endJob(j)
	}
	h.settle()
	sleep(5)
	h.showAll()
}

func reuseSite(h *harness) {
	const phases, length = 7, 14 * sec
	h.bootSite(options{cap: 950_000, trace: func(int) (t []step) {
		for i := int64(0); i <= phases; i++ {
			t = append(t, step{i * length, pick(h.rng, []int64{1200, 1200, 2400, 3100, 3100})})
		}
		return append(t, step{})
	}})
	for _, k := range h.circuits[:22] {
		h.setCircuit(k.name, between(h.rng, 1800, 2900))
	}
	if h.call(h.leader(), "/v1/cap", body{"cap_w": 10_000_001}, 3, new(body)) != 409 {
		h.broke("cap", "a cap above the feed was not refused")
	}
	var slowest int64
	for i := int64(1); i <= phases; i++ {
		change := h.racks[0].started.Load() + i*length
		sleepUntil(change - sec)
		inUse, last := h.inUse(), change
		for sleepUntil(change + 100*ms); now() < change+length-2*sec && !inUse(); sleep(0.002) {
			last = now()
		}
		if slowest = max(slowest, last-change); last-change > 10*sec {
			h.broke("reuse", "watts that were freed at t=%.1f were not in use 10 s later; %s", h.at(change), h.status())
		}
	}
	fmt.Printf("reuse: %d changes of demand, slowest %.2f s\n", phases, secs(slowest))
	h.settle()
}

func dailyLimit(h *harness) {
	h.bootSite(options{cap: 1_250_000})
	from := time.Now().Add(80 * time.Second).Truncate(time.Minute).In(time.FixedZone("", (5*60+45)*60))
	end := from.Add(time.Minute)
	c := h.must("/v1/limits/add", body{"name": "night", "limit_w": int64(800_000), "daily": from.Format("15:04-") + end.Format("15:04"), "zone": "Asia/Kathmandu"})
	c.Body["from"], c.Body["until"] = from, end // what it comes to today
	h.kill(h.roots...)
	h.wipe(h.roots[0])
	h.startAll(h.roots...)
	sleepUntil(h.moment(h.uptime(from)))
	undo := h.spoil(int(h.seed))
	sleepUntil(h.uptime(from) + sec)
	undo()
	sleepUntil(h.uptime(end) + 4*sec)
	if got := h.capNow(); got.CeilingW != got.CapW {
		h.broke("progress", "4 s after a daily limit's end the roots answer %+v", got)
	}
	h.settle()
}

func twinSite(h *harness) {
	h.bootSite(options{cap: 1_300_000})
	h.enforce(h.setCircuit("rack0", 2700))
	h.enforce(h.setCircuit("row0", 2300))
	m := h.newMachine("twin", 0)
	m.nodes, m.trace, m.devices, m.hardware = rackHosts(0), h.racks[0].trace, "/run/twin", h.racks[0].hardware
	h.excused = append(h.excused, [2]int64{now(), now() + 5*sec + h.longestSettle()}) // nobody said that they were powered
	for n := range rackSize {
		h.watch(m, n, false)
	}
	h.start(m)
	sleep(10)
	for _, length := range []float64{1, 5} { // after the second, the leases may pass to the twins
		h.pause(h.racks[0])
		sleep(length)
		h.resume(h.racks[0])
		sleep(12)
	}
	h.note("%s", h.status())
}

// takeoverDip: demand is steady, so a takeover should change no setting by much. An odd seed has no circuits.
func takeoverDip(h *harness) {
	o := options{cap: 1_100_000, hardware: func(int) string { return hardwareMixes[h.seed%5][0] }}
	if h.seed%2 == 1 {
		h.boot(o)
	} else {
		h.bootSite(o)
		h.setCircuit("row1", 1900)
		h.setCircuit("rack7", 1600)
	}
	sleep(5)
	for range 10 {
		m, began := h.managerOf(h.rng.Intn(nNodes)), now()
		h.kill(m)
		h.stutter(some(h.rng, h.racks, 7), 1, 0.05, 0.005) // some agents answer up to 50 ms late
		sleep(1.5)
		h.start(m)
		sleep(3)
		if worst, node, n := h.longestAtFloor(0, nNodes, began); n > 0 {
			h.broke("failure_cost", "the death of %s at t=%.1f sent %d nodes to their floors, %s for %.3f s", m.name, h.at(began), n, node, secs(worst))
			h.logWrites(expand(node)[0], began-sec)
		}
	}
}
