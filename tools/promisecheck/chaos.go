package main

import (
	"fmt"
	"math/rand"
	"os/exec"
	"sync"
	"syscall"
)

func between(r *rand.Rand, lo, hi float64) float64 { return lo + r.Float64()*(hi-lo) }
func pick[T any](r *rand.Rand, l []T) T            { return l[r.Intn(len(l))] }
func some(r *rand.Rand, l []*machine, n int) (s []*machine) {
	for _, i := range r.Perm(len(l))[:min(n, len(l))] {
		s = append(s, l[i])
	}
	return s
}

// crew runs loops until a deadline, each with its own stream of the seed.
type crew struct {
	h         *harness
	end       int64
	wg        sync.WaitGroup
	onlyRoots bool // no other loop has faults, so those of the roots may take the managers too
}

func (c *crew) loop(f func(r *rand.Rand)) {
	r := rand.New(rand.NewSource(c.h.rng.Int63()))
	c.wg.Go(func() {
		for now() < c.end {
			f(r)
		}
	})
}

func (h *harness) randomTrace(int) (t []step) {
	for at := int64(0); at < 200*sec; at += int64(between(h.rng, 0.3, 5) * 1e9) {
		t = append(t, step{at, pick(h.rng, []int64{1200, 1500, 2200, 2800, 3100, 3100, 3100})})
	}
	return t
}

func span(r *rand.Rand, most int) string {
	n := 1 + r.Intn(most)
	from := r.Intn(nNodes - nSpare - n)
	return hosts(from, from+n)
}

// clients change the cap, floors, membership and jobs, and read from every root.
func (c *crew) clients() {
	h := c.h
	send := func(r *rand.Rand, path string, b body) *change {
		ch := h.do(path, b, r.Intn(3) == 0)
		if ch.Outcome == "saved" && (path == "/v1/cap" || path == "/v1/floors") {
			go h.await(ch, 15)
		}
		if wait := between(r, 0, 6); ch.Revision != 0 && r.Intn(6) == 0 { // a late duplicate gets the first answer
			go func() {
				sleep(wait)
				var a answer
				if h.call(h.anyRoot(), path, b, 3, &a); a.Revision != 0 && a.Revision != ch.Revision {
					h.broke("cap_change", "a retry of %s got revision %d after %d", ch.Tag, a.Revision, ch.Revision)
				}
			}()
		}
		return ch
	}
	for range 2 {
		c.loop(func(r *rand.Rand) {
			if sleep(between(r, 0, 0.8)); (now()-h.t0)%(16*sec) > 8*sec {
				return // the cap rests half of the time, so that lowerings run to their deadlines
			}
			b := body{"cap_w": int64(between(r, 600_000, 1_200_000))}
			if r.Intn(3) == 0 {
				if got := h.get(h.anyRoot(), "/v1/cap", 1); got != nil {
					if b["if_revision"] = got.Cap.Revision; r.Intn(3) == 0 {
						b["cap_w"] = got.Cap.LowestW + int64(r.Intn(3)-1)
					}
					sleep(between(r, 0, 0.1))
				}
			}
			send(r, "/v1/cap", b)
		})
		c.loop(func(r *rand.Rand) {
			sleep(between(r, 0, 1))
			send(r, "/v1/floors", body{"nodes": span(r, 120), "floor_w": pick(r, []int64{1200, 1200, 1200, 1200, 1300, 1700, 2400, 3100})})
		})
		c.loop(func(r *rand.Rand) {
			sleep(between(r, 0, 0.2))
			if id := fmt.Sprint("j", r.Intn(12)); r.Intn(2) == 0 {
				send(r, "/v1/jobs/end", body{"id": id})
			} else {
				send(r, "/v1/jobs/start", body{"id": id, "nodes": span(r, 150) + h.padding, "priority": pick(r, []string{"high", "normal", "normal", "low"})})
			}
		})
	}
	c.loop(func(r *rand.Rand) {
		sleep(between(r, 0, 0.4))
		list := h.enclaves()
		for i := 0; i < 4 && len(list) > 0; i++ {
			a, b, fresh := pick(r, list).Name, pick(r, list).Name, fmt.Sprint("x", r.Intn(6))
			switch r.Intn(12) {
			case 0, 1, 2:
				send(r, "/v1/enclaves/split", body{"enclave": a, "to": fresh})
			case 3:
				if len(list) > 4 {
					send(r, "/v1/enclaves/merge", body{"enclaves": []string{a}, "to": b})
				}
			case 4:
				if len(list) > 4 {
					send(r, "/v1/enclaves/end", body{"enclave": a})
				}
			case 5:
				from := r.Intn(nNodes - nSpare - 70)
				send(r, "/v1/enclaves/create", body{"nodes": hosts(from, from+70), "to": fresh})
			default:
				send(r, "/v1/nodes/move", body{"nodes": span(r, 16), "to": a})
			}
			sleep(between(r, 0, 0.2))
		}
	})
	c.spares(send)
	for _, root := range h.roots {
		c.loop(func(r *rand.Rand) { sleep(between(r, 0, 0.04)); h.get(root, "/v1/cap", 6) })
		c.loop(func(r *rand.Rand) {
			sleep(between(r, 0, 0.2))
			h.get(root, pick(r, []string{"/v1/floors", "/v1/jobs"}), 6)
		})
	}
}

func (c *crew) spares(send func(*rand.Rand, string, body) *change) {
	h := c.h
	c.loop(func(r *rand.Rand) { // spares are never out for long: removed-* are the cases for that
		sleep(between(r, 1, 4))
		spares := hosts(nNodes-nSpare, nNodes)
		if send(r, "/v1/nodes/remove", body{"nodes": spares}).Outcome != "saved" {
			return
		}
		for n := nNodes - nSpare; n < nNodes; n++ {
			for end := now() + 20*sec; now() < end; sleep(0.3) {
				if h.do("/v1/nodes/add", body{"nodes": hosts(n, n+1)}, false).Outcome == "saved" {
					break
				}
			}
		}
	})
}

func (c *crew) rootFaults(rest float64) {
	h := c.h
	saved := copies{map[*machine][][]byte{}, map[*machine][]func(){}}
	minority, even := (len(h.roots)-1)/2, len(h.roots)%2 == 0 && h.roots[0].bin == ""
	c.loop(func(r *rand.Rand) {
		sleep(between(r, 0, rest))
		if !h.rootsReady(15) { // so at most a minority of disks is ever lost
			h.broke("progress", "at t=%.1f the roots had been up and connected for 15 s, and were not all ready", h.at(now()))
			return
		}
		saved.take(h, r)
		victims := some(r, h.roots, 1+r.Intn(minority))
		if leader := h.leader(); r.Intn(3) > 0 {
			victims = append(except(victims, leader), leader)
			victims = victims[max(len(victims)-minority, 0):]
		}
		others, d := except(h.roots, victims...), between(r, 0.05, 3)
		spoil := func() { saved.spoil(h, r, victims) }
		kinds := 12
		if even {
			kinds = 19
		}
		switch r.Intn(kinds) {
		case 12, 13, 14: // a power cut, before which changes were saved on a bare majority. Of that, one stays dead and others forget
			c.cutPowerAfterBareMajority(r, victims, others, spoil, d)
		case 16, 17, 18: // the leader hangs with acknowledgements on their way to it. Some who sent those forget them, and it wakes after the others have gone on
			c.pauseLeaderOverRollBack(r, d)
		case 15: // half of the roots are no majority
			half := some(r, h.roots, len(h.roots)/2)
			heal := h.cut(half, except(h.roots, half...), true)
			sleep(d * 2)
			heal()
		case 0, 1, 2:
			h.kill(victims...)
			spoil()
			sleep(d / 2)
			h.startAll(victims...)
		case 3:
			h.pause(victims...)
			sleep(d * 2)
			h.resume(victims...)
		case 4: // a deposed leader that managers and clients still reach
			heal := h.cut(victims, others, true)
			sleep(d * 2)
			heal()
		case 5:
			sides := [][]*machine{victims, join(others, some(r, h.managers, min(r.Intn(4), len(h.managers))))}
			k := r.Intn(2)
			heal := h.cut(sides[k], sides[1-k], false)
			sleep(d)
			heal()
		case 6:
			heal := h.cut(victims, one(others[0]), true)
			sleep(d)
			heal()
		case 7: // a power cut
			h.kill(h.roots...)
			if spoil(); r.Intn(3) > 0 {
				h.reboot(h.roots...)
			}
			for _, m := range some(r, h.roots, len(h.roots)) {
				sleep(d / 6)
				h.start(m)
			}
		case 8, 9: // changes are saved on a bare majority, part of which then forgets them and meets the laggards
			lagging := others[:minority]
			heal := h.cut(lagging, except(h.roots, lagging...), true)
			sleep(1 + d/3)
			witness := except(others, lagging...)
			h.pause(witness...)
			h.kill(victims...)
			spoil()
			heal()
			h.startAll(victims...)
			sleep(1.5)
			h.resume(witness...)
		case 10:
			h.stop(victims[0])
			h.start(victims[0])
		case 11:
			heal := h.cut(victims, h.managers, true)
			sleep(d * 2)
			heal()
		}
	})
}

// copies has earlier states of the roots' disks, and what rolls their machines back.
type copies struct {
	disks    map[*machine][][]byte
	machines map[*machine][]func()
}

func (c copies) take(h *harness, r *rand.Rand) {
	m := pick(r, h.roots)
	if image := h.image(m); len(image) > 0 {
		c.disks[m] = append(c.disks[m], image)
	}
	for _, m := range h.roots {
		if len(c.machines[m]) == 0 || r.Intn(4) == 0 {
			c.machines[m] = append(c.machines[m], h.machineImage(m))
		}
	}
}

// spoil does to dead roots what can happen to a machine.
func (c copies) spoil(h *harness, r *rand.Rand, victims []*machine) {
	for _, v := range victims {
		if r.Intn(2) == 0 {
			h.reboot(v)
		}
		switch k, old := r.Intn(4), r.Intn(1000); {
		case k == 0:
			h.wipe(v)
		case k == 1 && len(c.disks[v]) > 0:
			h.rollBack(v, c.disks[v][old%len(c.disks[v])])
		case k == 2:
			c.machines[v][old%len(c.machines[v])]()
		case h.damage != nil && old%2 == 0:
			h.damage(v, r)
		}
	}
}

func (c *crew) cutPowerAfterBareMajority(r *rand.Rand, victims, others []*machine, spoil func(), d float64) {
	h, minority := c.h, (len(c.h.roots)-1)/2
	lagging, dead := others[1:][:minority], others[0]
	if r.Intn(2) == 0 && len(victims) == 1 {
		dead, victims[0] = victims[0], dead
	}
	heal := h.cut(lagging, except(h.roots, lagging...), true)
	sleep(0.5 + d/3)
	forget := c.onlyRoots && r.Intn(3) > 0 // running managers would remind the roots of the last change
	h.outlastPowerCut(h.roots, dead, func() {
		if spoil(); forget {
			h.kill(h.managers...)
			h.startAll(h.managers...)
		}
		heal()
	}, d)
}

func (c *crew) pauseLeaderOverRollBack(r *rand.Rand, d float64) {
	h, minority := c.h, (len(c.h.roots)-1)/2
	leader := h.leader()
	rest := some(r, except(h.roots, leader), len(h.roots)-1)
	victims := rest[:minority]
	back := []func(){}
	for _, v := range victims {
		back = append(back, h.machineImage(v))
	}
	heal := h.cut(rest[len(rest)-minority:], except(h.roots, rest[len(rest)-minority:]...), true)
	sleep(0.3 + d/6)
	h.pause(leader)
	down := rest[:pick(r, []int{minority, len(rest)})]
	h.powerCut(down...)
	for _, rollBack := range back {
		rollBack()
	}
	if c.onlyRoots {
		h.kill(h.managers...)
		h.startAll(h.managers...)
	}
	heal()
	h.startAll(down...)
	sleep(0.9 + d/2)
	h.resume(leader)
}

// outlastPowerCut: four or six roots go on once all but one are back. That one returns some seconds after they have answered.
func (h *harness) outlastPowerCut(roots []*machine, dead *machine, meanwhile func(), seconds float64) {
	h.powerCut(roots...)
	meanwhile()
	for _, i := range rand.Perm(len(roots)) {
		if sleep(seconds / 10); roots[i] != dead {
			h.start(roots[i])
		}
	}
	if !until(15, func() bool { sleep(0.05); return h.call(h.anyRoot(), "/v1/cap", nil, 1.5, new(capView)) == 200 }) {
		out, _ := exec.Command(h.bin, "root", "list", "--cluster", h.dir+"/cluster").CombinedOutput()
		h.broke("even_roots", "at t=%.1f all roots but %s had been back for 15 s after a power cut, and none answered:\n%s", h.at(now()), dead.name, out)
	}
	h.count("power cut with one dead", dead.name)
	sleep(seconds)
	h.start(dead)
}

func (c *crew) managerFaults(rest float64) {
	h := c.h
	c.loop(func(r *rand.Rand) {
		sleep(between(r, 0, rest))
		victims, d := some(r, h.managers, min(pick(r, []int{1, 1, 1, 1, 2, 2, 3}), len(h.managers))), between(r, 0.1, 5)
		expect := func(racks []*machine, why string) func() {
			var ends []func()
			for _, m := range victims {
				ends = append(ends, h.expectFloor(racks, m.id, 3, m.name+" "+why))
			}
			return func() {
				for _, end := range ends {
					end()
				}
			}
		}
		switch r.Intn(6) {
		case 0:
			h.kill(victims...)
			end := expect(h.racks, "killed")
			sleep(d)
			end()
			h.startAll(victims...)
		case 1:
			h.pause(victims...)
			end := expect(h.racks, "paused")
			sleep(d)
			end()
			h.resume(victims...)
		case 2: // deposed, and still talking to its nodes
			heal := h.cut(victims, h.present(), true)
			sleep(d)
			heal()
		case 3:
			sides, k := [][]*machine{victims, h.present()}, r.Intn(2)
			heal := h.cut(sides[k], sides[1-k], false)
			sleep(d)
			heal()
		case 4:
			racks := some(r, h.racks, 1+r.Intn(8))
			heal := h.cut(victims, racks, true)
			end := expect(racks, "cut from racks")
			sleep(d)
			end()
			heal()
		case 5:
			h.stutter(victims, d, between(r, 0.1, 0.7), 0.03)
		}
	})
}

// stutter starves processes: they run for a moment now and then.
func (h *harness) stutter(list []*machine, length, stopped, running float64) {
	h.count("starve "+list[0].kind, names(list))
	for end := now() + int64(length*1e9); now() < end; {
		h.signal(syscall.SIGSTOP, list...)
		sleep(stopped)
		h.signal(syscall.SIGCONT, list...)
		sleep(running)
	}
}

func (c *crew) rackFaults(racks []*machine, rest float64) {
	h := c.h
	c.loop(func(r *rand.Rand) {
		sleep(between(r, 0, rest))
		h.rackFault(some(r, racks, min(1+r.Intn(2), len(racks))), r.Intn(6), pick(r, []float64{0.1, 0.5, 2, 2, 2.9, 3.3, 4, 5}))
	})
}

func (h *harness) rackFault(racks []*machine, kind int, length float64) {
	var undo func()
	switch kind {
	case 0:
		h.kill(racks...)
		undo = func() { h.startAll(racks...) }
	case 1:
		h.pause(racks...)
		undo = func() { h.resume(racks...) }
	case 2:
		undo = h.cut(racks, join(h.managers, h.present()), true)
	case 3:
		undo = h.cut(racks, h.managers, false)
	case 4:
		undo = h.cut(h.managers, racks, false)
	case 5: // paused, cut off, and resumed with old grants in its socket
		h.pause(racks...)
		sleep(0.3)
		undo = h.cut(racks, h.managers, true)
	}
	end := h.expectFloor(racks, 0, 3, fmt.Sprint("fault ", kind, " of ", names(racks)))
	if sleep(length / 2); kind == 5 {
		h.resume(racks...)
	}
	sleep(length / 2)
	end()
	undo()
}

// settle is for after the last fault: 10 s for the tree to be healthy, and the promised 10 s for the watts.
func (h *harness) settle() {
	began := now()
	if !h.rootsReady(20) {
		h.broke("progress", "the roots were not ready 20 s after the last fault")
		return
	}
	inUse := h.inUse()
	if until(20, inUse) {
		h.note("watts were in use again %.1f s after the last fault", secs(now()-began))
	} else {
		s := h.latest()
		h.broke("reuse", "20 s after the last fault %d W were in use and %d W wanted; %s", s.useful, s.wanted, h.status())
	}
	var pending struct{ Pending []body }
	if !until(15, func() bool { sleep(0.2); return h.fetch("/v1/status", &pending) && len(pending.Pending) == 0 }) {
		h.broke("progress", "changes are still not enforced 15 s later: %v", pending.Pending)
	}
	if !h.followJobs {
		sleep(1.5)
		h.final = h.enclaves()
		for _, e := range h.final {
			for _, n := range expand(e.Members) {
				if w := h.device(n); w.enclave != e.Name && w.at(now()) > w.floor {
					h.broke("one_enclave", "n%03d is in %s, and draws from %s", n+1, e.Name, w.enclave)
				}
			}
		}
	}
	for _, path := range []string{"/v1/cap", "/v1/floors", "/v1/jobs"} {
		for _, root := range h.roots {
			h.get(root, path, 3)
		}
	}
	if !h.fetch("/v1/history?limit=25000", &h.history) {
		h.broke("progress", "the history could not be read")
	}
}

func chaos(roots int, rootRest, otherRest float64) func(*harness) {
	return func(h *harness) {
		h.boot(options{roots: roots, followJobs: h.seed%3 == 0, trace: h.randomTrace})
		c := &crew{h: h, end: now() + 90*sec, onlyRoots: otherRest == 0}
		c.clients()
		if rootRest > 0 {
			c.rootFaults(rootRest)
		}
		if otherRest > 0 {
			c.managerFaults(otherRest)
			c.rackFaults(h.racks[:7], otherRest*2)
			c.rackFaults(h.racks[7:], otherRest*2)
		}
		c.wg.Wait()
		h.settle()
	}
}

// bulky pads job notices with names that are not registered, which a start skips but the log keeps.
func bulky(run func(*harness)) func(*harness) {
	return func(h *harness) {
		for i := range 2000 {
			h.padding += fmt.Sprintf(",z%050d", i)
		}
		run(h)
	}
}
