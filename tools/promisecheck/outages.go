package main

import (
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// meter keeps the sum of all settings every 20 ms. Every node wants its highest setting, so the draw follows that sum within the settle time.
type meter struct {
	mu   sync.Mutex
	sums []step
}

func (m *meter) run(w *watch) {
	for ; ; sleep(0.02) {
		w.mu.Lock()
		var sum int64
		for i := range w.nodes {
			spells := w.nodes[i].spells
			if s := spells[len(spells)-1]; s.expires > s.last {
				sum += int64(s.cap)
			} else {
				sum += int64(s.floor)
			}
		}
		w.mu.Unlock()
		m.mu.Lock()
		m.sums = append(m.sums, step{now(), sum})
		m.mu.Unlock()
	}
}

func (m *meter) since(t int64) []step {
	m.mu.Lock()
	defer m.mu.Unlock()
	i := len(m.sums) - 1
	for i > 0 && m.sums[i].at > t {
		i--
	}
	return slices.Clone(m.sums[i:])
}

// outages measures what failures of a real site cost a busy machine of 9,600 nodes under 24 MW. $PROMISECHECK_ONLY picks some by a pattern.
func outages(h *harness, hold string) {
	o := &ops{harness: h, plan: plan{size: size{racks: 30, rack: 320, managers: 6, enclave: 256, tick: 80 * ms}, cap: 2500, trouble: "all", hold: hold}}
	o.trace = func(int) []step { return []step{{0, maxW}, {never / 2, maxW}} }
	h.deadline.Reset(25 * time.Minute)
	h.judge = func() { o.judgeCosts(nil, 0) }
	o.smallDisks = true
	o.boot()
	var m meter
	go m.run(&o.watch)
	for n := 0; n < o.nodeCount(); n += 24 {
		h.must("/v1/jobs/start", body{"id": fmt.Sprint("j", n), "nodes": nodeList(n, n+24)})
	}
	full := o.firstCap - o.firstCap/100
	steady := func(limit float64) bool {
		return until(limit, func() bool {
			sleep(0.1)
			return !slices.ContainsFunc(m.since(now()-3*sec), func(s step) bool { return s.watts < full })
		})
	}
	steady(30)
	only := regexp.MustCompile(os.Getenv("PROMISECHECK_ONLY"))
	everyone := join(h.roots, h.managers, h.racks)
	fmt.Println("deepest loss, MW | under 99%, s | lost, kWh | steepest fall, rise in 1 s, MW | the same in 100 ms | from the repair to 99%, s | to an enforced change, s | failure")
	measure := func(name string, fault func()) {
		if !only.MatchString(name) {
			return
		}
		from := now()
		fault()
		repaired := now()
		if c := h.do("/v1/cap", body{"cap_w": o.firstCap}, false); c.Outcome != "saved" || !h.await(c, 40) {
			h.broke("progress", "%s: no change was enforced 40 s after the repair", name)
		}
		control := now() - repaired
		if sleep(3); !steady(45) {
			out, _ := o.cli("status")
			h.broke("progress", "%s: the cap was not in use 45 s after the repair\n%s", name, out)
		}
		h.rootsReady(20)
		sums := m.since(from)
		var under, back, lowest int64 = 0, 0, sums[0].watts
		var lost float64
		var fall, rise [2]int64
		for i, s := range sums[1:] {
			if lowest = min(lowest, s.watts); s.watts < full {
				under, back = under+s.at-sums[i].at, max(s.at-repaired, 0)
				lost += float64(sums[0].watts-s.watts) * secs(s.at-sums[i].at)
			}
			for k, span := range []int64{sec, 100 * ms} {
				for j := i; j >= 0 && s.at-sums[j].at <= span; j-- {
					fall[k], rise[k] = max(fall[k], sums[j].watts-s.watts), max(rise[k], s.watts-sums[j].watts)
				}
			}
		}
		mw := func(w int64) float64 { return float64(w) / 1e6 }
		fmt.Printf("%5.2f | %6.1f | %6.1f | %5.2f %5.2f | %5.2f %5.2f | %5.1f | %5.1f | %s (t=%.0f)\n", mw(sums[0].watts-lowest), secs(under), lost/3.6e6,
			mw(fall[0]), mw(rise[0]), mw(fall[1]), mw(rise[1]), secs(back), secs(control), name, o.at(from))
	}
	// callOperator waits, and then does what the manual says for a root that cannot come back.
	callOperator := func(dead, other *machine) {
		if _, ok := h.capWithin(20); !ok {
			out, _ := o.cli("root", "list")
			fmt.Printf("an operator was needed:\n%s", out)
			h.stop(other)
			h.start(other, "--without", fmt.Sprint(dead.id))
		}
	}
	revive := func(list ...*machine) {
		for _, m := range list {
			if m.dead() {
				h.start(m)
			}
		}
		h.rootsReady(20)
	}
	// forget restarts the root that was given --without.
	forget := func() {
		revive(h.roots...)
		h.stop(h.roots[1])
		revive(h.roots...)
		steady(20)
	}
	measure("nothing", func() { sleep(3) })
	measure("the leader and half of the managers lose power", func() { h.powerCut(append(one(h.leader()), h.managers[:3]...)...) })
	revive(join(h.roots, h.managers)...)
	sleep(3)
	measure("one root is dead and another reboots in 10 s", func() {
		h.powerCut(h.roots[0])
		sleep(2)
		h.stop(h.roots[1])
		h.reboot(h.roots[1])
		sleep(10)
		h.start(h.roots[1])
		callOperator(h.roots[0], h.roots[1])
	})
	forget()
	measure("the control rack loses power for 10 s, and one root stays dead", func() {
		h.powerCut(join(h.roots, h.managers)...)
		sleep(10)
		h.startAll(join(h.roots[1:], h.managers)...)
		callOperator(h.roots[0], h.roots[1])
	})
	forget()
	for _, length := range []float64{5, 30, 120} {
		measure(fmt.Sprintf("the core switch is out for %v s", length), func() { heal := h.lose(everyone, everyone, 100); sleep(length); heal() })
	}
	flap := func(a, b []*machine, down, up float64, times int) {
		for i := range times {
			sleep(up * float64(min(i, 1)))
			heal := h.lose(a, b, 100)
			sleep(down)
			heal()
		}
	}
	measure("the control rack's uplink flaps 10 times, 1 s down and 1 s up", func() { flap(join(h.roots, h.managers), h.racks, 1, 1, 10) })
	measure("the control rack's uplink flaps 5 times, 4 s down and 2 s up", func() { flap(join(h.roots, h.managers), h.racks, 4, 2, 5) })
	measure("the link of the leader and two managers flaps 6 times, 2 s down and 1 s up", func() {
		host := append(one(h.leader()), h.managers[:2]...)
		flap(host, except(everyone, host...), 2, 1, 6)
	})
	measure("every agent restarts at once", func() { h.stop(h.racks...); h.startAll(h.racks...) })
	measure("every agent is down for 5 s", func() { h.kill(h.racks...); sleep(5); o.startAtOldPorts() })
	measure("all nodes lose power and boot at once", func() {
		h.kill(h.racks...)
		o.watch.powerDown(expand(nodeList(0, o.nodeCount())))
		must(os.RemoveAll("/run/devices"))
		sleep(5)
		o.startAtOldPorts()
	})
	for _, delay := range []string{"200ms", "1s", "3s"} {
		measure("every root's disk takes "+delay+" to sync, for 20 s", func() { o.withNotices(func() { heal := h.slowDisks(delay, h.roots...); sleep(20); heal() }) })
	}
	measure("the leader's disk takes 3s to sync, for 10 s", func() { o.withNotices(func() { heal := h.slowDisks("3s", h.leader()); sleep(10); heal() }) })
	measure("every root's disk is full for 20 s", func() { o.withNotices(func() { heal := h.fillDisks(h.roots...); sleep(20); heal() }) })
}

// startAtOldPorts starts the agents as a unit would, each at the port that it had.
func (o *ops) startAtOldPorts() {
	for _, m := range o.racks {
		m.runs = 0
		o.start(m)
	}
}

// withNotices announces about 10 jobs a second meanwhile, so that the roots have something to write.
func (o *ops) withNotices(fault func()) {
	var done, saved, failed atomicInt
	go func() {
		for ; done.Load() == 0; sleep(0.1) {
			id := fmt.Sprint("short", now())
			for _, path := range []string{"/v1/jobs/start", "/v1/jobs/end"} {
				b := body{"id": id}
				if strings.HasSuffix(path, "start") {
					b["nodes"] = nodeName(0)
				}
				map[bool]*atomicInt{true: &saved, false: &failed}[o.call(o.anyRoot(), path, b, 5, new(answer)) == 200].Add(1)
			}
		}
	}()
	fault()
	done.Store(1)
	fmt.Printf("%d notices were saved, and %d were not\n", saved.Load(), failed.Load())
}

// slowDisks delays each sync of some roots. It needs strace.
func (h *harness) slowDisks(delay string, roots ...*machine) (heal func()) {
	var tracers []*exec.Cmd
	for _, m := range roots {
		cmd := exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit="+delay, "-p", fmt.Sprint(m.cmd.Process.Pid))
		must(cmd.Start())
		tracers = append(tracers, cmd)
		h.count("slow disk", m.name, delay)
	}
	return func() {
		for _, cmd := range tracers {
			_ = cmd.Process.Signal(syscall.SIGTERM) // it may have ended
		}
		for _, cmd := range tracers {
			_ = cmd.Wait() // it ends by that signal
		}
	}
}

// fillDisks leaves no room on the small file systems that plan.smallDisks gives the roots.
func (h *harness) fillDisks(roots ...*machine) (heal func()) {
	for _, m := range roots {
		filler, err := os.OpenFile(h.data(m)+"/filler", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
		must(err)
		_, _ = filler.Write(make([]byte, 128<<20)) // it fails once the disk is full
		filler.Close()
		h.count("full disk", m.name)
	}
	return func() {
		for _, m := range roots {
			must(os.Remove(h.data(m) + "/filler"))
		}
	}
}

// diskFaults keeps every root's disk full, while leaders and managers die and the power is cut. No change may wait for room.
func (o *ops) diskFaults(c *crew) {
	c.loop(func(r *rand.Rand) {
		c.rest(between(r, 2, 9))
		heal := o.fillDisks(o.roots...) // again, since whatever fills a disk takes each block that is freed
		victims := pick(r, [][]*machine{one(o.leader()), one(o.leader()), some(r, o.managers, 1), some(r, o.managers, 1), o.roots})
		if o.kill(victims...); victims[0].kind == "root" && r.Intn(2) == 0 {
			o.reboot(victims...)
		}
		sleep(between(r, 0, 2))
		o.startAll(victims...)
		if sent := now(); !o.rootsReady(15) || o.send("op6", "/v1/cap", body{"cap_w": o.perNode(between(r, 1900, 2400))}).Got > sent+15*sec {
			o.broke("full_disk", "at t=%.2f the roots saved no change for 15 s on full disks", o.at(sent))
		}
		if c.rest(1); now() > c.end-sec {
			sleepUntil(c.end)
			heal()
		}
	})
}
