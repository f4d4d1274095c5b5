package main

import (
	"fmt"
	"math/rand"
	"net"
	"net/http"
	"os"
	"sync"
)

// bmcs is a cluster whose nodes one agent caps through mock BMCs. Every other group of them has limits only on its four GPUs.
type bmcs struct {
	*plant
	cluster *cluster
	lock    sync.Mutex
	all     []*bmc
}

const (
	bmcCount = 64
	bmcGroup = 4 // nodes that fail or are switched together
)

const redfishFile = `user: wattlease
password_file: bmc.password
verify: false
late: %ds
state: %s/state
groups:
`

// addBMCs starts the mocks with no limits, and a cluster that enforces through them.
func (p *plant) addBMCs() *cluster {
	nodes := nodeList(0, bmcCount)
	c := p.addCluster("bmcs", 2, 2400*bmcCount, "init", "--nodes", nodes, "--enclave-size", "64", "--type", "name=bmcs device=redfish mode=enforce nodes="+nodes)
	s := &bmcs{plant: p, cluster: c}
	c.count, p.bmcs, p.measure, p.settle = bmcCount, s, s.measureAll, 6*sec
	file := fmt.Sprintf(redfishFile, bmcLate/sec, c.dir)
	for n := range bmcCount {
		b := &bmc{mu: &s.lock, log: p.log, name: nodeName(n), demand: maxW, sessions: map[string]bool{}, parts: []*part{{least: minW, most: maxW}}}
		address := net.JoinHostPort(router, fmt.Sprint(20000+n))
		file += fmt.Sprintf("  - nodes: %s\n    address: http://%s\n", b.name, address)
		if n/bmcGroup%2 == 1 {
			b.parts, file = nil, file+fmt.Sprintf("    rest: %dW\n", bmcRest)
			for range 4 {
				b.parts = append(b.parts, &part{least: (minW - bmcRest) / 4, most: (maxW - bmcRest) / 4})
			}
		}
		listener, err := net.Listen("tcp", address)
		must(err)
		go func() { must(http.Serve(listener, b)) }()
		s.all = append(s.all, b)
	}
	must(os.Mkdir(c.dir+"/state", 0o700))
	must(os.WriteFile(c.dir+"/bmc.password", []byte("for the mock\n"), 0o600))
	must(os.WriteFile(c.dir+"/redfish.yaml", []byte(file), 0o600))
	agent := c.newMachine("agent", 0)
	agent.args = []string{"node", "run", "--redfish", c.dir + "/redfish.yaml", "--listen", agent.ip + ":7402"}
	c.racks = one(agent)
	c.start(agent)
	r := rand.New(rand.NewSource(p.rng.Int63()))
	go func() {
		for ; ; sleep(between(r, 0, 3)) {
			demand := pick(r, []int64{1300, 2200, 2800, 3100, 3100, 3100})
			s.change(r.Intn(bmcCount/bmcGroup), func(b *bmc) { b.demand = demand })
		}
	}()
	return c
}

func (s *bmcs) measureAll() (int64, []sums) {
	s.lock.Lock()
	defer s.lock.Unlock()
	t, all := now(), sums{}
	for _, b := range s.all {
		one := b.measure(t)
		all = sums{all.settings + one.settings, all.bounds + one.bounds, all.draw + one.draw}
	}
	return t, []sums{all}
}

func (s *bmcs) change(group int, f func(*bmc)) {
	s.lock.Lock()
	defer s.lock.Unlock()
	for _, b := range s.all[group*bmcGroup:][:bmcGroup] {
		f(b)
	}
}

func groupNodes(group int) string { return nodeList(group*bmcGroup, (group+1)*bmcGroup) }

func bmcCase(pl plan) func(*harness) {
	return func(h *harness) {
		p := newPlant(h, pl.seconds)
		c := p.addBMCs()
		s := p.bmcs
		check := func() {
			p.holdUnder("cap", "the BMCs", p.clusters, func(g *grid, lag int64) []int64 { return p.ceiling(g, c, lag) })
			p.checkEnforced(c, p.clusters)
		}
		p.judgeBy(func() {
			if check(); pl.selftest {
				p.mustNotice(check, "cap", "M2")
			}
		})
		go p.sampleForEver()
		c.need("/v1/cap", body{"cap_w": c.times(2100)})
		p.from, p.holds = now(), pl.trouble != "none"
		if pl.stuck {
			s.catchStuck()
		}
		w := c.crew(now() + int64(pl.seconds*1e9))
		w.loop(func(r *rand.Rand) { w.rest(between(r, 15, 80)); c.setCap(c.times(between(r, 1700, 2300))) })
		if !p.holds { // under faults, watts need longer to come back than there is between two limits
			p.addLimits(c, w, c.times(1700), c.times(2200))
		}
		c.readStatus(w)
		if pl.trouble != "none" {
			s.makeTrouble(w, pl.trouble == "all")
		}
		w.wg.Wait()
		c.setCap(c.times(2000))
		s.expectLimits()
		p.askOutcomes()
	}
}

// catchStuck has the last two groups ignore their limits under load. They must be quarantined in 15 s, and have room in 30. They then stay idle.
func (s *bmcs) catchStuck() {
	const last = bmcCount/bmcGroup - 1
	both := func(f func(*bmc)) { s.change(last-1, f); s.change(last, f) }
	began := now()
	both(func(b *bmc) { b.stuck = maxW })
	s.count("stuck devices")
	var list []nodeView
	if !until(15, func() bool {
		sleep(0.2)
		return s.cluster.fetch("/v1/nodes?state=quarantined", &list) && len(list) == 2*bmcGroup
	}) {
		s.broke("quarantine", "15 s after eight BMCs began to ignore their limits, %d nodes were quarantined", len(list))
	}
	sleepUntil(began + 30*sec)
	both(func(b *bmc) { b.stuck, b.caught = 900, true })
}

// makeTrouble switches some of the first four groups off and on, and has the BMCs of the others fail.
// What is reserved for one fault can hide an excess from another, so the seed picks how many there are at once.
func (s *bmcs) makeTrouble(w *crew, processes bool) {
	busy := [][2]int{{4, 3}, {2, 0}, {0, 1}, {0, 3}}[s.seed%4]
	for group := range busy[0] {
		w.loop(func(r *rand.Rand) {
			if w.rest(between(r, 0, 50)); now() < w.end-30*sec {
				s.powerCycle(r, group)
			}
		})
	}
	for k := range busy[1] {
		w.loop(func(r *rand.Rand) { w.rest(between(r, 5, 25)); s.fail(w, r, 4+4*k+r.Intn(4)) })
	}
	if processes {
		w.rootFaults(25)
		w.managerFaults(25)
		w.rackFaults(s.cluster.racks, 60)
	}
}

// boot brings a group's BMCs back with no sessions. Those with several parts list only some for a while.
func (s *bmcs) boot(r *rand.Rand, group int) {
	hidden := r.Intn(5)
	s.change(group, func(b *bmc) { b.fault, b.sessions, b.hidden = "none", map[string]bool{}, min(hidden, len(b.parts)/4*4) })
	s.log("the BMCs of %s answer, and hide %d of any GPUs", groupNodes(group), hidden)
	sleep(between(r, 2, 25))
	s.change(group, func(b *bmc) { b.hidden = 0 })
	s.log("the BMCs of %s list all parts", groupNodes(group))
}

// powerCycle does as docs/operating.md says. The nodes come back with no limits, and draw freely before their BMCs answer.
func (s *bmcs) powerCycle(r *rand.Rand, group int) {
	c, nodes := s.cluster, groupNodes(group)
	s.count("power down", nodes)
	s.change(group, func(b *bmc) { b.off, b.boots = true, b.boots+1 })
	sleep(28)
	if !until(120, func() bool { sleep(2); return c.send("admin", "/v1/nodes/off", body{"nodes": nodes}).saved() }) {
		fatal("node off was refused for two minutes; see %s", c.dir)
	}
	sleep(between(r, 0, 15))
	if !until(200, func() bool {
		sleep(1)
		a := c.send("admin", "/v1/nodes/on", body{"nodes": nodes})
		return a.saved() && c.outcome(a, 200).Enforced
	}) {
		fatal("node on did not succeed; see %s", c.dir)
	}
	s.log("power up %s", nodes)
	s.change(group, func(b *bmc) {
		b.off, b.fault = false, "silent"
		for _, p := range b.parts {
			*p = part{least: p.least, most: p.most}
		}
	})
	sleep(between(r, 0, 15))
	s.boot(r, group)
}

func (s *bmcs) fail(w *crew, r *rand.Rand, group int) {
	fault := pick(r, []string{"silent", "errors", "refuses", "forgets", "late", "late", "reboot", "reboot with no limits"})
	s.count("BMC "+fault, groupNodes(group))
	reboots := fault == "reboot" || fault == "reboot with no limits"
	s.change(group, func(b *bmc) {
		if b.fault = fault; reboots {
			b.fault, b.boots = "silent", b.boots+1
		}
		for _, p := range b.parts {
			if fault == "reboot with no limits" {
				p.set(0, p.counts())
			}
		}
	})
	if w.rest(between(r, 3, 25)); reboots {
		s.boot(r, group)
	}
	s.change(group, func(b *bmc) { b.fault = "none" })
	s.log("the BMCs of %s are well", groupNodes(group))
}

// expectLimits: in the calm, every limit that was lost or hidden is written again.
func (s *bmcs) expectLimits() {
	var without []string
	if !until(90, func() bool {
		sleep(0.5)
		s.lock.Lock()
		defer s.lock.Unlock()
		without = nil
		for _, b := range s.all {
			for i, p := range b.parts {
				if p.limit == 0 {
					without = append(without, fmt.Sprint(b.name, "/", i))
				}
			}
		}
		return without == nil
	}) {
		s.broke("limit-lost", "90 s after the last fault these parts had no limit: %v", without)
	}
}
