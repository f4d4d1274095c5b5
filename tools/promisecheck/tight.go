package main

import (
	"math/rand"
)

// In a tight campus, loads and floors need not fit the bases, and devices may be stuck. So a change binds only once it is called enforced.

// tightLoad is the most that a hall's load then has, for each node.
const tightLoad = 1100

// tightClients send loads that may have no room, and change floors.
func (s *campus) tightClients(c *cluster, w *crew) {
	w.loop(func(r *rand.Rand) {
		b := body{"name": "cooling", "load_w": c.times(pick(r, []float64{10, 10, between(r, 10, hallLoad), between(r, hallLoad, tightLoad), tightLoad}))}
		if s.seed%4 >= 2 {
			b["ttl_s"], b["fallback_w"] = loadTTL/sec, c.times(tightLoad)
		}
		c.send("meter", "/v1/loads/set", b)
		w.rest(pick(r, []float64{0.3, 1, 3, 5, 7, 9, 11}))
		if now() >= w.end {
			c.send("admin", "/v1/loads/set", body{"name": "cooling", "load_w": int64(1), "ttl_s": 0, "fallback_w": int64(0)})
			c.send("admin", "/v1/floors", body{"nodes": nodeList(c.first, c.first+c.count), "floor_w": int64(minW)})
		}
	})
	w.loop(func(r *rand.Rand) {
		if w.rest(between(r, 1, 10)); now() < w.end {
			c.send("admin", "/v1/floors", body{"nodes": pick(r, c.racks).nodes, "floor_w": pick(r, []int64{minW, minW, 1400, 1650, 2000})})
		}
	})
}

func (c *cluster) stuckNodes() string { return nodeList(c.first, c.first+block) }

// catchStuck has the first block of each hall ignore its grants until it is quarantined. From then on those devices count at their highest settings.
// A backup from before that is left for the hall's first restore.
func (s *campus) catchStuck() {
	for _, c := range s.halls {
		if _, err := c.cli("backup", c.dir+"/backup"); err != nil {
			fatal("backup: %v", err)
		}
		c.need("/v1/nodes/set", body{"nodes": c.stuckNodes(), "max_w": int64(1600)})
		if _, err := c.cli("device", "hold", c.stuckNodes(), "3.1kW"); err != nil {
			fatal("device hold: %v", err)
		}
		c.kill(c.racks[0])
		s.smu.Lock()
		c.racks[0].trace = stuckTrace
		s.smu.Unlock()
		c.start(c.racks[0])
		s.count("stuck devices")
	}
	for _, c := range s.halls {
		if !until(25, func() bool { sleep(0.2); return c.quarantined() == block }) {
			fatal("the stuck devices were not quarantined; see %s", c.dir)
		}
		c.send("admin", "/v1/nodes/set", body{"nodes": c.stuckNodes(), "max_w": int64(maxW)})
	}
	sleep(12)
	s.markStuck(true)
}

func (c *cluster) quarantined() int {
	var list []nodeView
	c.fetch("/v1/nodes?state=quarantined&nodes="+c.stuckNodes(), &list)
	return len(list)
}

func (s *campus) markStuck(stuck bool) {
	s.smu.Lock()
	defer s.smu.Unlock()
	for _, c := range s.halls {
		for _, d := range s.devices[c.first:][:block] {
			d.stuck = stuck
		}
	}
}

// clearStuck mends the devices. Until then every one must still be listed.
func (s *campus) clearStuck() {
	for _, c := range s.halls {
		if !until(20, func() bool { sleep(0.2); return c.quarantined() == block }) {
			s.broke("quarantine", "at t=%.2f only %d of %s's stuck devices were quarantined", s.at(now()), c.quarantined(), hallName(c))
		}
	}
	s.markStuck(false)
	for _, c := range s.halls {
		c.override("release", c.stuckNodes())
		if !until(60, func() bool {
			sleep(1)
			return c.send("admin", "/v1/nodes/clear", body{"nodes": c.stuckNodes()}).saved()
		}) {
			s.broke("quarantine", "node clear was still refused at t=%.2f", s.at(now()))
		}
	}
}
