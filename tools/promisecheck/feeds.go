package main

import (
	"fmt"
	"math/rand"
	"net"
	"os"
	"slices"
)

// pdus is a cluster of six racks, each a circuit. The first four have A and B feeds, and the last four a meter.
type pdus struct {
	*plant
	cluster *cluster
	racks   []*cluster // only their nodes and sums
	meters  []*feed
	losses  []*loss // guarded by smu
	strict  bool    // no reader fails, and of the rest only the leader
}

// loss is a time in which one feed of a rack reads no voltage, or gives no answer.
type loss struct {
	rack, side int
	silent     bool
	from, to   int64
}

// These are in watts for each node.
const rackLimit, rackAlone, rackOther = 2900, 1750, 250

const circuitMeter = `    includes_nodes: true
    other_most: %dW
    other_rise: %dW
    late: 1s
    modbus: {address: "%s", register: 100, type: float32, scale: 1W}
`

const circuitFeeds = `    feeds:
      alone: %dW
      lost_under: 180
      a: {modbus: {address: "%s", register: 100, type: float32}}
      b: {modbus: {address: "%s", register: 100, type: float32}}
`

func feedsCase(pl plan) func(*harness) {
	return func(h *harness) {
		s := &pdus{plant: newPlant(h, pl.seconds), strict: pl.trouble != "all"}
		s.judgeBy(func() {
			if s.check(); pl.selftest {
				for _, f := range s.meters {
					for i := range f.means {
						f.means[i].watts *= 2
					}
				}
				s.mustNotice(s.check, "feed", "alone")
			}
		})
		readers := s.boot()
		c, w := s.cluster, s.cluster.crew(now()+int64(pl.seconds*1e9))
		w.loop(func(r *rand.Rand) {
			w.rest(between(r, 1, 8))
			rack := pick(r, s.racks)
			c.send("admin", "/v1/circuits/set", body{"name": hallName(rack), "limit_w": rack.times(between(r, 2200, 3000))})
		})
		w.loop(func(r *rand.Rand) {
			w.rest(between(r, 2, 12))
			var list []enclaveView
			if from := r.Intn(c.count - block); c.fetch("/v1/enclaves", &list) && len(list) > 0 {
				c.send("admin", "/v1/nodes/move", body{"nodes": nodeList(from, from+block), "to": pick(r, list).Name})
			}
		})
		for _, f := range s.meters {
			w.loop(func(r *rand.Rand) { w.rest(between(r, 0.5, 6)); f.moveOther(r) })
		}
		for k := range 4 {
			w.loop(func(r *rand.Rand) { w.rest(between(r, 3, 30)); s.loseFeed(w, r, k, !s.strict || k != 0) })
		}
		if !s.strict {
			s.meters[0].makeTrouble(w, c, readers)
		}
		w.wg.Wait()
		s.askOutcomes()
	}
}

// mock serves one value over Modbus TCP, and returns its address.
func mock(port int, display func() (string, float32)) string {
	address := fmt.Sprint(router, ":", port)
	listener, err := net.Listen("tcp", address)
	must(err)
	go func() {
		for {
			conn, err := listener.Accept()
			must(err)
			go serveModbus(conn, display)
		}
	}()
	return address
}

func (s *pdus) boot() (readers []*machine) {
	c := s.addSimulated("building", 6, 3100, []string{"inband", "ideal", "bmc"}[s.seed%3])
	s.cluster = c
	file := []byte("circuits:\n")
	for k, m := range c.racks {
		rack := &cluster{ops: &ops{harness: &harness{prefix: fmt.Sprint("rack", k, "-"), firstCap: rackLimit * plantRack}}, index: 1 + k, first: k * plantRack, count: plantRack}
		s.racks = append(s.racks, rack)
		c.need("/v1/circuits/import", body{"circuits": []body{{"name": hallName(rack), "nodes": m.nodes, "limit_w": rack.firstCap}}})
		if file = fmt.Appendf(file, "  - name: %s\n", hallName(rack)); k >= 2 {
			f := &feed{plant: s.plant, cluster: rack, most: rack.times(rackOther), rise: rack.times(40)}
			f.other, s.meters = []step{{0, f.most / 3}}, append(s.meters, f)
			file = fmt.Appendf(file, circuitMeter, f.most, f.rise, mock(5020+k, f.display))
		}
		if k < 4 {
			file = fmt.Appendf(file, circuitFeeds, rack.times(rackAlone), mock(5030+k, s.volts(k, 0)), mock(5040+k, s.volts(k, 1)))
		}
	}
	s.parts, s.onSample = s.racks, func(m moment) {
		for _, f := range s.meters {
			f.integrate(m)
		}
	}
	go s.sampleForEver()
	sleep(3)
	must(os.WriteFile(c.dir+"/meters.yaml", []byte(string(file)), 0o600))
	for i := range 2 {
		m := c.newMachine("reader", i)
		m.args = []string{"meter", "run", "--file", c.dir + "/meters.yaml"}
		c.start(m)
		readers = append(readers, m)
	}
	if !until(30, func() bool { var v loadsView; sleep(0.2); return c.fetch("/v1/limits", &v) && len(v.Loads) == 1 }) {
		fatal("the readers sent nothing; see %s", c.dir)
	}
	sleep(5 + secs(s.settle))
	s.from = now()
	return readers
}

func (s *pdus) volts(rack, side int) func() (string, float32) {
	return func() (string, float32) {
		s.smu.Lock()
		defer s.smu.Unlock()
		for _, l := range s.losses {
			if l.rack == rack && l.side == side && l.to == never {
				return map[bool]string{true: "silent"}[l.silent], 0
			}
		}
		return "none", 229 + 2*rand.Float32()
	}
}

// loseFeed ends one feed of a rack for a while, and perhaps the leader just after.
func (s *pdus) loseFeed(w *crew, r *rand.Rand, rack int, alone bool) {
	s.smu.Lock()
	l := &loss{rack, r.Intn(2), r.Intn(3) == 0, now(), never}
	s.losses = append(s.losses, l)
	s.smu.Unlock()
	s.count("lost feed", rack, "silent", l.silent)
	if !alone {
		sleep(between(r, 0, 1.5))
		m := s.cluster.leader()
		s.cluster.kill(m)
		sleep(4)
		s.cluster.start(m)
	}
	w.rest(pick(r, []float64{4, 8, 14, 25}))
	s.smu.Lock()
	l.to = now()
	s.smu.Unlock()
	s.log("the feed of rack %d is back", rack)
}

// check holds each meter to its circuit's limit, and each rack with a lost feed to what the other can carry.
func (s *pdus) check() {
	for _, rack := range s.racks {
		rack.asks = nil
		for _, a := range s.cluster.asks {
			if a.Path == "/v1/circuits/set" && a.text("name") == hallName(rack) {
				asCap := *a
				asCap.Path, asCap.Body = "/v1/cap", body{"cap_w": a.watts("limit_w")}
				rack.asks = append(rack.asks, &asCap)
			}
		}
	}
	for _, f := range s.meters {
		f.check()
	}
	var took []string
	for _, l := range s.losses {
		rack, due, end := s.racks[l.rack], l.from+11*sec, l.to
		if s.strict && l.to-l.from >= 4*sec {
			due, end = l.from+6*sec, l.to+8*sec // it must have been well for 10 s
		}
		if l.silent {
			due += 2500 * ms
		}
		last := l.from
		for _, m := range s.moments {
			if m.t >= l.from && m.t < end && m.of[rack.index].settings > rack.times(rackAlone) {
				last = m.t
			}
		}
		if took = append(took, fmt.Sprintf("%.1f", secs(last-l.from))); last > due {
			s.broke("alone", "%s lost a feed from t=%.2f to t=%.2f (silent: %v), and its settings passed what the other carries at t=%.2f", hallName(rack), s.at(l.from), s.at(l.to), l.silent, s.at(last))
		}
	}
	fmt.Println("seconds until a rack fitted one feed:", slices.Sorted(slices.Values(took)))
}
