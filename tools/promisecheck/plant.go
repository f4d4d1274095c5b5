package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// A plant is what the cases of halls, meters and BMCs share: some clusters, their operators, and samples of their nodes' power.
type plant struct {
	*harness
	clusters []*cluster
	parts    []*cluster             // other sets of nodes, whose sums follow the clusters'
	bmcs     *bmcs                  // nil if the nodes are simulated
	settle   int64                  // the longest of any device
	holds    bool                   // nodes keep their settings under faults, so a change binds only once it is called enforced
	ahead    *cluster               // its limits may start later even so
	from     int64                  // nothing is judged before this
	moments  []moment               // guarded by smu
	onSample func(now moment)       // if set, it sees each moment, under smu
	measure  func() (int64, []sums) // returns a time, and each cluster's sums at that time
}

type sums struct{ settings, bounds, draw int64 }

type moment struct {
	t  int64
	of []sums // by cluster
}

// A cluster has a harness of its own, so that faults and calls pick among its processes alone.
type cluster struct {
	*ops
	index, first, count int // its place in the plant, and its nodes
}

const plantRack = 32

func newPlant(h *harness, seconds float64) *plant {
	h.enterNamespaces()
	h.wall = time.Now().UnixNano() - now()
	h.deadline.Reset(time.Duration((seconds + 400) * 1e9))
	p := &plant{harness: h, from: never}
	p.measure = p.readDevices
	return p
}

// addCluster writes a cluster's directory with some arguments, and starts its roots and managers.
func (p *plant) addCluster(name string, managers int, firstCap int64, args ...string) *cluster {
	k := len(p.clusters)
	h := &harness{bin: p.bin, dir: p.dir + "/" + name, prefix: name + "-", seed: p.seed + int64(k), t0: p.t0, rng: p.rng, journal: p.journal,
		faults: map[string]int{}, starts: map[*machine][]*atomicInt{}, nextIP: 40 * k, nextRule: 5000 * k, firstCap: firstCap}
	h.wall = p.wall
	var addrs []string
	for i := range h.rootCount() {
		h.roots = append(h.roots, h.newMachine("root", i+1))
		addrs = append(addrs, h.roots[i].ip)
	}
	for i := range managers {
		h.managers = append(h.managers, h.newMachine("manager", i+1))
	}
	must(os.Mkdir(h.dir, 0o700))
	args = append(args, h.dir+"/cluster", "--cap", fmt.Sprint(firstCap, "W"), "--feed", "10MW", "--roots", strings.Join(addrs, ","))
	if out, err := exec.Command(h.bin, args...).CombinedOutput(); err != nil {
		fatal("init: %v: %s", err, out)
	}
	h.connect()
	for _, m := range h.roots {
		h.create(m)
	}
	h.startAll(h.managers...)
	if !h.rootsReady(30) {
		fatal("%s did not start; see %s", name, h.dir)
	}
	c := &cluster{ops: &ops{harness: h, plan: plan{seconds: 300}, tokens: map[string]string{"admin": h.token, "viewer": h.token, "meter": h.token}}, index: k}
	p.clusters = append(p.clusters, c)
	return c
}

// addSimulated adds a cluster of some racks of simulated nodes, whose demand keeps changing.
func (p *plant) addSimulated(name string, racks int, perNode int64, hardware string, more ...string) *cluster {
	first, count := len(p.devices), racks*plantRack
	c := p.addCluster(name, 2, perNode*int64(count), append([]string{"init", "--nodes", nodeList(first, first+count), "--enclave-size", "64", "--device", hardware}, more...)...)
	c.first, c.count, p.settle = first, count, max(p.settle, sheets[hardware].settle)
	for i := range racks {
		m := c.newMachine("rack", i)
		m.nodes, m.hardware = nodeList(first+i*plantRack, first+(i+1)*plantRack), hardware
		for at := int64(0); at < 700*sec; at += int64(between(p.rng, 2, 14) * 1e9) {
			m.trace = append(m.trace, step{at, pick(p.rng, []int64{1300, 2200, 2800, 3100, 3100, 3100, 3100})})
		}
		c.racks = append(c.racks, m)
		c.start(m)
		for _, n := range expand(m.nodes) {
			p.devices = append(p.devices, &device{path: m.devices + "/" + nodeName(n) + ".device", node: n, settle: sheets[hardware].settle, rack: m, flips: -1})
		}
	}
	return c
}

func (c *cluster) times(perNode float64) int64 { return int64(perNode * float64(c.count)) }

// need makes a change that the case depends on, and waits until it is enforced.
func (c *cluster) need(path string, b body) *ask {
	a := c.send("admin", path, b)
	if !a.saved() || !c.outcome(a, 90).Enforced {
		fatal("%s got %d %q and %+v; see %s", path, a.Status, a.Cause, a.Progress, c.dir)
	}
	return a
}

// demand returns what each node of a rack wants.
func (m *machine) demand(t int64) (watts int64) {
	for _, s := range m.trace[:len(m.trace)-1] {
		if s.at > max(t-m.started.Load(), 0) {
			break
		}
		watts = s.watts
	}
	return watts
}

// readDevices takes an atomic snapshot of the simulated devices.
func (p *plant) readDevices() (t int64, all []sums) {
	for changed := true; changed; {
		t, changed = now(), false
		for _, d := range p.devices {
			if d.mem == nil {
				d.open()
			}
			changed = d.refresh() || changed
		}
	}
	for _, c := range slices.Concat(p.clusters, p.parts) {
		var s sums
		for _, d := range p.devices[c.first:][:c.count] {
			setting, bound := d.cur.at(t), d.bound(t)
			if d.stuck {
				setting, bound = maxW, maxW
			}
			d.lastSeen, d.writes = t, nil
			s.settings, s.bounds, s.draw = s.settings+setting, s.bounds+bound, s.draw+min(bound, d.rack.demand(t))
		}
		all = append(all, s)
	}
	return t, all
}

func (p *plant) sampleForEver() {
	for ; ; sleep(0.005) {
		p.smu.Lock()
		if p.stopped {
			p.smu.Unlock()
			return
		}
		t, all := p.measure()
		p.moments, p.samples = append(p.moments, moment{t, all}), append(p.samples, sample{t: t})
		if p.onSample != nil {
			p.onSample(moment{t, all})
		}
		p.smu.Unlock()
	}
}

// crew returns loops that pick among this cluster's processes.
func (c *cluster) crew(end int64) *crew { return &crew{h: c.harness, end: end} }

// setCap changes the cap, which nobody else does, so any root must then give it back.
func (c *cluster) setCap(watts int64) {
	var seen capView
	if a := c.send("admin", "/v1/cap", body{"cap_w": watts}); a.saved() && c.read("viewer", "/v1/cap", &seen).Status == 200 && seen.CapW != watts {
		c.broke("S2", "%s%s set the cap to %d W, and it then read %d W", c.prefix, a.Tag, watts, seen.CapW)
	}
}

// addLimits keeps adding limits of some watts. Those that start later are left out if nodes keep their settings.
func (p *plant) addLimits(c *cluster, w *crew, least, most int64) {
	w.loop(func(r *rand.Rand) {
		w.rest(between(r, 5, 25))
		lead := pick(r, []float64{-1, 2, 10.3, 10.3, 14})
		if p.holds && c != p.ahead {
			lead = -1
		}
		c.send("admin", "/v1/limits/add", limitBody(fmt.Sprint("l", r.Int31()), least+r.Int63n(most-least), lead, 8+r.Intn(14)+int(2*p.settle/sec)))
	})
}

// loadTTL is that of the loads that sendLoad sends.
const loadTTL = 24 * sec

// sendLoad keeps sending readings of up to a fallback, and now and then goes quiet for longer than the TTL.
func (c *cluster) sendLoad(w *crew, fallback int64) {
	w.loop(func(r *rand.Rand) {
		c.send("meter", "/v1/loads/set", body{"name": "cooling", "load_w": 1 + r.Int63n(fallback), "ttl_s": loadTTL / sec, "fallback_w": fallback})
		w.rest(pick(r, []float64{0.3, 1, 1, 2, 3, 3, 5, 7, 7, 9, 9, 11, 30}))
	})
}

// readStatus keeps reading what the cluster says is enforced.
func (c *cluster) readStatus(w *crew) {
	w.loop(func(r *rand.Rand) {
		sleep(between(r, 0.05, 0.4))
		c.read("viewer", "/v1/status", new(statusView))
	})
}

// rules returns the changes that were or may have been saved, of those that one client made in turn.
func (p *plant) rules(c *cluster, path, field string, sign int64, first int64) []rule {
	list := []rule{{sign * first, 0, 0, 0, never}}
	for _, a := range c.asks {
		if a.Path == path && (a.saved() || a.Unknown) {
			list = append(list, p.ruleOf(a, sign*a.watts(field)))
		}
	}
	return list
}

func (p *plant) ruleOf(a *ask, watts int64) rule {
	r := a.rule(watts)
	if p.holds || !a.saved() {
		r.got = never
	}
	return r
}

// ceiling gives, for each tick, the lowest of a cluster's cap and its named limits that surely bind.
func (p *plant) ceiling(g *grid, c *cluster, lag int64) []int64 {
	allowed := g.loosest(p.rules(c, "/v1/cap", "cap_w", 1, c.firstCap), lag)
	for _, a := range c.asks {
		if a.Path != "/v1/limits/add" || !a.saved() {
			continue
		}
		from, until := p.uptime(a.Body["from"].(time.Time)), p.uptime(a.Body["until"].(time.Time))
		if a.Got+10*sec > from || p.holds {
			from = max(from, p.ruleOf(a, 0).deadline(lag))
		}
		for i := g.at(from); i < g.at(until); i++ {
			allowed[i] = min(allowed[i], a.watts("limit_w"))
		}
	}
	return allowed
}

// lessLoads takes off what is allowed the least that a cluster's load surely counts for, which is its fallback once the TTL has passed.
func (p *plant) lessLoads(g *grid, c *cluster, lag int64, allowed []int64) []int64 {
	readings := p.rules(c, "/v1/loads/set", "load_w", -1, 0)
	less := g.loosest(readings, lag)
	if k := slices.IndexFunc(c.asks, func(a *ask) bool { return a.Path == "/v1/loads/set" }); k >= 0 && !p.holds {
		for i, r := range readings[1:] {
			next := never
			if i+2 < len(readings) {
				next = readings[i+2].sent
			}
			for j := g.at(r.got + loadTTL); j < g.at(next); j++ {
				less[j] = -c.asks[k].watts("fallback_w")
			}
		}
	}
	for i := range less {
		less[i] += allowed[i]
	}
	return less
}

func (p *plant) grid() *grid {
	const tick = 20 * ms
	return &grid{t0: p.t0, tick: tick, n: int((p.moments[len(p.moments)-1].t-p.t0)/tick) + 2}
}

// total returns the settings or the bounds of some clusters.
func (m moment) total(measure int, clusters []*cluster) (sum int64) {
	for _, c := range clusters {
		sum += [2]int64{m.of[c.index].settings, m.of[c.index].bounds}[measure]
	}
	return sum
}

// holdUnder holds the settings and the bounds of some clusters under what is allowed. A moment between two ticks gets the looser.
func (p *plant) holdUnder(key, what string, clusters []*cluster, allowed func(g *grid, lag int64) []int64) {
	g := p.grid()
	for measure, name := range measures {
		most, sum := allowed(g, int64(measure)*p.settle), make([]int64, g.n)
		for i := g.n - 1; i > 0; i-- {
			most[i] = max(most[i], most[i-1])
		}
		for _, m := range p.moments {
			if m.t >= p.from {
				sum[g.at(m.t)] = max(sum[g.at(m.t)], m.total(measure, clusters))
			}
		}
		tight := p.under(g, key, name+" of "+what, sum, most)
		fmt.Printf("%s of %s: within 1%% of what is allowed for %.0f s\n", name, what, secs(tight))
	}
}

// checkEnforced holds enforced_w to the bounds. A total may be 0.4 s old.
func (p *plant) checkEnforced(c *cluster, clusters []*cluster) {
	for _, l := range c.looks {
		v, is := l.Answer.(*statusView)
		if !is || l.Status != 200 || l.Sent < p.from {
			continue
		}
		least := never
		i, _ := slices.BinarySearchFunc(p.moments, l.Sent-400*ms, func(m moment, t int64) int { return cmp.Compare(m.t, t) })
		for i = max(i-1, 0); i < len(p.moments); i++ {
			if least = min(least, p.moments[i].total(1, clusters)); p.moments[i].t > l.Got {
				break
			}
		}
		if least > v.EnforcedW {
			p.broke("M2", "at t=%.2f %sstatus gave enforced_w %d, and the bounds were at least %d W", p.at(l.Sent), c.prefix, v.EnforcedW, least)
		}
	}
}

// expectUse waits until the settings of some clusters are at least some watts.
func (p *plant) expectUse(clusters []*cluster, watts int64, seconds float64) {
	var has int64
	if !until(seconds, func() bool {
		sleep(0.1)
		p.smu.Lock()
		defer p.smu.Unlock()
		has = p.moments[len(p.moments)-1].total(0, clusters)
		return has >= watts
	}) {
		p.broke("C6", "at t=%.2f, after %.0f calm seconds, the nodes had %d W, where there is room for over %d W", p.at(now()), seconds, has, watts)
	}
}

// askOutcomes is for the calm at the end, by when every saved change must have one.
func (p *plant) askOutcomes() {
	for _, c := range p.clusters {
		c.waiting.Wait()
		limit := 30.0
		for _, a := range c.asks {
			if a.saved() && c.outcome(a, limit) == (progress{}) {
				limit = 1
				p.broke("C9", "%s%s %s %.200s (revision %d) has no outcome at the end", c.prefix, a.Tag, a.Path, fmt.Sprint(a.Body), a.Revision)
			}
		}
	}
}

// judgeBy has the verdict save the record, gather what the clusters' harnesses have seen, and run some checks.
func (p *plant) judgeBy(check func()) {
	p.judge = func() {
		f, err := os.Create(p.dir + "/calls.jsonl")
		must(err)
		w := bufio.NewWriter(f)
		e := json.NewEncoder(w)
		must(e.Encode(body{"t0": p.t0, "wall": p.wall}))
		outcomes := map[string]int{}
		for _, c := range p.clusters {
			c.rmu.Lock() // for good
			for _, a := range c.asks {
				must(e.Encode(body{"Cluster": c.prefix, "Ask": a}))
				if a.Status == 400 && a.Revision == 0 {
					p.broke("invalid", "%s%s %s at t=%.2f was called invalid after %d tries: %s", c.prefix, a.Tag, a.Path, p.at(a.Sent), a.Tries, a.Message)
				}
				outcomes[fmt.Sprint(a.Path[len("/v1/"):], " ", cmp.Or(a.Cause, fmt.Sprint(a.Status)))]++
			}
			for _, l := range c.looks {
				must(e.Encode(body{"Cluster": c.prefix, "Look": l}))
			}
			c.mu.Lock()
			p.findings, p.notes = append(p.findings, c.findings...), append(p.notes, c.notes...)
			for kind, n := range c.faults {
				p.faults[kind] += n
			}
			c.mu.Unlock()
			p.calls.Add(c.calls.Load())
		}
		must(w.Flush())
		fmt.Println("changes:", outcomes)
		p.saveSums()
		check()
	}
}

func (p *plant) saveSums() {
	var b strings.Builder
	b.WriteString("seconds, and each cluster's settings, bounds and draw\n")
	for i, m := range p.moments {
		if i == 0 || !slices.Equal(m.of, p.moments[i-1].of) {
			fmt.Fprintf(&b, "%.3f %v\n", p.at(m.t), m.of)
		}
	}
	must(os.WriteFile(p.dir+"/sums.txt", []byte(b.String()), 0o644))
}

// mustNotice runs some checks on a doctored record, and replaces the findings by the keys that they then miss.
func (p *plant) mustNotice(check func(), keys ...string) {
	for _, m := range p.moments {
		for i, s := range m.of {
			m.of[i] = sums{s.settings * 3 / 2, s.bounds * 3 / 2, s.draw * 3 / 2}
		}
	}
	p.findings = nil
	check()
	found := p.findings
	p.findings = nil
	for _, key := range keys {
		if !slices.ContainsFunc(found, func(f finding) bool { return f.key == key }) {
			p.broke("selftest", "no check of %s noticed", key)
		}
	}
}
