package main

import (
	"fmt"
	"math/rand"
	"os"
	"strings"
)

// campus is a site with three halls. Each has a cap, limits and a load of its own.
// A hall's load always fits between its floors and its base, so the hall can make room for it even with no site.
type campus struct {
	*plant
	site     *cluster
	halls    []*cluster
	pl       plan
	restores bool // clusters are restored from old backups. Those would drop named limits and leavings, so there are none
}

// These are in watts for each node.
const (
	leastBase, mostBase = 1650, 1900
	hallLoad, siteLoad  = 400, 100 // the fallbacks
)

func hallName(c *cluster) string { return strings.TrimSuffix(c.prefix, "-") }

func hallsCase(pl plan) func(*harness) {
	return func(h *harness) {
		s := &campus{plant: newPlant(h, pl.seconds)}
		s.judgeBy(func() {
			if s.check(); pl.selftest {
				s.mustNotice(s.check, "site", "hall", "M2")
			}
		})
		s.boot(pl)
		end := now() + int64(pl.seconds*1e9)
		crews := []*crew{s.site.crew(end)}
		s.siteClients(crews[0])
		for _, c := range s.halls {
			w := c.crew(end)
			if s.hallClients(c, w); pl.trouble != "none" {
				s.troubleHall(c, w)
			}
			crews = append(crews, w)
		}
		if pl.trouble == "all" {
			crews[0].rootFaults(16)
		}
		for _, w := range crews {
			w.wg.Wait()
		}
		s.finish()
	}
}

func (s *campus) boot(pl plan) {
	s.pl, s.holds, s.restores = pl, pl.hold != "" || pl.tight || pl.stuck, pl.trouble == "restore"
	for i, name := range []string{"east", "west", "north"} {
		var more []string
		if pl.hold != "" && i > 0 {
			more = [][]string{{"--when-cut-off", "keep"}, {"--reclaim-after", "20s"}}[i-1]
		}
		hardware := []string{"ideal", "inband", "bmc"}[(int(s.seed%3)+i)%3]
		s.halls = append(s.halls, s.addSimulated(name, 2, leastBase, hardware, more...))
	}
	s.site = s.addCluster("site", 0, 2500*int64(len(s.devices)), "site", "init")
	s.site.count = len(s.devices)
	go s.sampleForEver()
	for _, c := range s.halls {
		s.site.need("/v1/halls/add", body{"name": hallName(c), "base_w": c.times(leastBase)})
		s.join(c)
	}
	if pl.tight && pl.hold == "" {
		s.ahead = s.site
	}
	if pl.stuck {
		s.catchStuck()
	}
	s.from = now()
}

// join makes a cluster a hall. Only then may its own cap pass its base.
func (s *campus) join(c *cluster) {
	for began := now(); ; sleep(0.5) {
		var ticket body
		if s.site.call(s.site.anyRoot(), "/v1/ticket?hall="+hallName(c), nil, 3, &ticket) == 200 {
			if a := c.send("admin", "/v1/site/join", body{"ticket": ticket}); a.saved() && c.outcome(a, 200).Enforced {
				break
			}
		}
		if now() > began+200*sec {
			fatal("%s could not join; see %s", hallName(c), c.dir)
		}
	}
	c.setCap(c.times(3300))
}

// siteClients: with an odd seed the site has a load, and always room for the bases and all loads. With an even one its cap comes down to the bases.
func (s *campus) siteClients(w *crew) {
	nodes, least := int64(len(s.devices)), int64(leastBase)
	if s.seed%2 == 1 {
		least = mostBase + hallLoad + siteLoad
		s.site.sendLoad(w, siteLoad*nodes)
	}
	w.loop(func(r *rand.Rand) {
		w.rest(between(r, 0.5, 14))
		s.site.setCap(nodes * (least + r.Int63n(2600-least)))
		s.mayRestore(s.site, w, r)
	})
	if !s.restores {
		s.addLimits(s.site, w, nodes*least, nodes*2600)
	}
	s.site.readStatus(w)
	w.loop(func(r *rand.Rand) {
		w.rest(between(r, 1, 8))
		if c := pick(r, s.halls); r.Intn(3) > 0 {
			s.site.send("admin", "/v1/halls/base", body{"name": hallName(c), "base_w": c.times(between(r, leastBase, mostBase))})
		} else {
			s.site.send("admin", "/v1/halls/minimum", body{"name": hallName(c), "minimum_w": c.times(pick(r, []float64{0, 0, 2200, 2900}))})
		}
	})
}

func (s *campus) hallClients(c *cluster, w *crew) {
	if s.pl.tight {
		s.tightClients(c, w)
	} else {
		c.sendLoad(w, c.times(hallLoad))
	}
	c.readStatus(w)
	if !s.restores {
		s.addLimits(c, w, c.times(2000), c.times(3300))
	}
	w.loop(func(r *rand.Rand) {
		w.rest(between(r, 3, 20))
		if r.Intn(5) > 0 || s.restores {
			c.setCap(c.times(pick(r, []float64{between(r, 1700, 3000), 3300, 3300})))
			s.mayRestore(c, w, r)
		} else if a := c.send("admin", "/v1/site/leave", body{}); a.saved() {
			if r.Intn(3) > 0 {
				c.outcome(a, 30)
			}
			w.rest(between(r, 0, 8))
			s.join(c)
		}
	})
	w.loop(func(r *rand.Rand) {
		id := fmt.Sprint("j", r.Int31())
		c.send("admin", "/v1/jobs/start", body{"id": id, "nodes": pick(r, c.racks).nodes, "priority": pick(r, []string{"high", "normal", "low"})})
		w.rest(between(r, 3, 20))
		c.send("admin", "/v1/jobs/end", body{"id": id})
	})
}

// mayRestore now and then takes a backup, or loses all of a cluster's disks and restores the last one. The operator names the present cap.
func (s *campus) mayRestore(c *cluster, w *crew, r *rand.Rand) {
	file := c.dir + "/backup"
	if !s.restores || now() > w.end || r.Intn(2) == 0 {
		return
	}
	if _, err := os.Stat(file); err != nil {
		if _, err := c.cli("backup", file); err != nil {
			s.note("a backup of %s failed: %v", hallName(c), err)
		}
		return
	}
	watts := c.capNow().CapW
	c.dropped.Store(never)
	c.powerCut(c.roots...)
	sleep(between(r, 0, 8))
	for _, m := range c.roots {
		if c.wipe(m); c == s.site { // its cap may not fit the backup's bases and loads, so it is set afterwards
			c.start(m, "restore", file)
		} else {
			c.start(m, "restore", file, "--cap", fmt.Sprint(watts, "W"))
		}
	}
	if c == s.site && !c.send("admin", "/v1/cap", body{"cap_w": watts}).saved() {
		c.setCap(c.times(2600))
	}
	if !until(60, func() bool { sleep(0.5); _, err := c.cli("confirm", "--yes", "--no-wait"); return err == nil }) {
		s.broke("hang", "at t=%.2f %s could not be confirmed, a minute after its restore", s.at(now()), hallName(c))
	}
	c.dropped.Store(now())
	c.send("admin", "/v1/feed", body{"feed_w": int64(10_000_000)}) // which --cap has lowered
	s.count("restore", hallName(c))
	must(os.Remove(file))
	w.rest(25)
}

func (s *campus) troubleHall(c *cluster, w *crew) {
	if !s.restores {
		w.rootFaults(30)
	}
	w.managerFaults(30)
	w.rackFaults(c.racks, 30)
	w.loop(func(r *rand.Rand) { // the link between the hall and its site
		w.rest(between(r, 2, 30))
		ends := [2][]*machine{pick(r, [][]*machine{c.roots, c.roots, one(c.leader())}), pick(r, [][]*machine{s.site.roots, s.site.roots, one(s.site.leader())})}
		var heal func()
		switch k := r.Intn(5); k {
		case 0, 1:
			heal = c.cut(ends[k], ends[1-k], false)
		case 2:
			heal = c.lose(ends[0], ends[1], pick(r, []int{30, 60, 90}))
		default:
			heal = c.cut(ends[0], ends[1], true)
		}
		sleep(pick(r, []float64{0.5, 2, 4, 7, 12, 25}))
		heal()
	})
}

// finish: once nothing holds watts back and every node wants its highest setting, the halls must use the site's cap.
func (s *campus) finish() {
	nodes := int64(len(s.devices))
	for _, c := range s.clusters {
		if !c.rootsReady(30) {
			s.broke("hang", "the roots of %s were not ready 30 s after the last fault", hallName(c))
		}
	}
	if s.pl.stuck {
		s.clearStuck()
	}
	for _, c := range s.halls {
		c.setCap(c.times(3300))
		c.kill(c.racks...)
		s.smu.Lock()
		for _, m := range c.racks {
			m.trace = []step{{0, maxW}, {never / 2, maxW}}
		}
		s.smu.Unlock()
		c.startAll(c.racks...)
	}
	s.site.setCap(2600 * nodes)
	sleep(36) // the last limit ends, and the loads count at their fallbacks
	s.expectUse(s.halls, (2600-hallLoad-s.seed%2*siteLoad)*nodes*96/100, 20)
	s.askOutcomes()
}

func (s *campus) check() {
	s.holdUnder("site", "the site", s.halls, func(g *grid, lag int64) []int64 {
		allowed := s.lessLoads(g, s.site, lag, s.ceiling(g, s.site, lag))
		for _, c := range s.halls {
			allowed = s.lessLoads(g, c, lag, allowed)
		}
		return allowed
	})
	s.checkEnforced(s.site, s.halls)
	for _, c := range s.halls {
		s.holdUnder("hall", hallName(c), []*cluster{c}, func(g *grid, lag int64) []int64 { return s.lessLoads(g, c, lag, s.ceiling(g, c, lag)) })
		s.checkEnforced(c, []*cluster{c})
	}
}
