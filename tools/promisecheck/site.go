package main

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// site is what is recorded of circuits, limits, keys and jobs, beside the calls.
type site struct {
	isSite    bool
	wall      int64 // wall time less uptime
	circuits  []*circuit
	jobs      []*job
	floored   []floored
	excused   [][2]int64 // an operator broke an assumption, so sums are not judged
	rampDip   int64      // the longest dip that may come back at once
	disturbed map[*machine][]int64
	tokens    atomicInt
}

type circuit struct {
	name   string
	blocks []int
}

type circuitView struct {
	Name      string
	LimitW    int64 `json:"limit_w"`
	EnforcedW int64 `json:"enforced_w"`
}

// floored is a time in which some nodes may have no headroom at all.
type floored struct {
	first, end      int
	saved, from, to int64
	key, why        string
}

type job struct {
	id         string
	first, n   int // blocks
	start, end *change
	views      []jobView
}

type jobView struct {
	Sent, Got      int64
	Missing        bool
	Running        bool
	Started, Ended time.Time
	EnergyJ        float64 `json:"energy_j"`
	MeasuredS      float64 `json:"measured_s"`
	GapS           float64 `json:"gap_s"`
	Earlier        []body
}

func (h *harness) disturb(m *machine) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.disturbed == nil {
		h.disturbed = map[*machine][]int64{}
	}
	h.disturbed[m] = append(h.disturbed[m], now())
}

func (c *change) name() string { s, _ := c.Body["name"].(string); return s }
func (c *change) watts(field string) int64 {
	w, _ := c.Body[field].(int64)
	return w
}

// circuitLimits gives the limits that a change asks for. A removal asks for no limit.
func (c *change) circuitLimits() map[string]int64 {
	switch c.Path {
	case "/v1/circuits/add", "/v1/circuits/set":
		return map[string]int64{c.name(): c.watts("limit_w")}
	case "/v1/circuits/remove":
		return map[string]int64{c.name(): never}
	case "/v1/circuits/import":
		limits := map[string]int64{}
		for _, row := range c.Body["circuits"].([]body) {
			limits[row["name"].(string)] = row["limit_w"].(int64)
		}
		return limits
	}
	return nil
}

func (c *circuit) nodes() string {
	var list []string
	for _, b := range c.blocks {
		list = append(list, hosts(b*blockSize, (b+1)*blockSize))
	}
	return strings.Join(list, ",")
}
func (c *circuit) limit(perNode float64) int64 {
	return int64(perNode * float64(len(c.blocks)*blockSize))
}
func (c *circuit) row(perNode float64) body {
	return body{"name": c.name, "nodes": c.nodes(), "limit_w": c.limit(perNode)}
}
func (c *circuit) sum(per *[nBlocks]int32) (w int64) {
	for _, b := range c.blocks {
		w += int64(per[b])
	}
	return w
}

func (h *harness) circuit(name string) *circuit {
	for _, c := range h.circuits {
		if c.name == name {
			return c
		}
	}
	return nil
}

var hardwareMixes = [][]string{{"inband"}, {"ideal", "inband", "bmc"}, {"bmc"}, {"ideal", "inband"}, {"ideal", slowest}}

// bootSite starts a cluster whose devices the seed picks, and draws circuits four deep that do not follow the enclaves.
// Outer circuits come first. The PDUs are not added.
func (h *harness) bootSite(o options) {
	mix := hardwareMixes[h.seed%5]
	if o.hardware == nil {
		o.hardware = func(rack int) string { return mix[rack%len(mix)] }
		h.note("devices: %v", mix)
	}
	h.isSite, h.wall, h.rampDip = true, time.Now().UnixNano()-now(), 6*sec
	add := func(name string, racks ...int) {
		c := &circuit{name: name}
		for _, r := range racks {
			c.blocks = append(c.blocks, 2*r, 2*r+1)
		}
		h.circuits = append(h.circuits, c)
	}
	add("hall0", 0, 1, 2, 3, 4, 5, 6, 10, 13)
	add("hall1", 7, 8, 9, 11, 12, 14)
	for i, racks := range [][]int{{0, 1, 2}, {3, 5, 13}, {4, 6, 10}, {7, 8, 14}, {9, 11, 12}} {
		add(fmt.Sprint("row", i), racks...)
	}
	for r := range nRacks {
		add(fmt.Sprint("rack", r), r)
	}
	var rows []body
	for _, c := range h.circuits {
		rows = append(rows, c.row(2900))
	}
	for b := 0; b < nBlocks; b += 5 {
		h.circuits = append(h.circuits, &circuit{fmt.Sprint("pdu", b), []int{b}})
	}
	h.boot(o)
	if o.bin == "" {
		h.enforce(h.must("/v1/circuits/import", body{"circuits": rows}))
	}
}

func (h *harness) longestSettle() (longest int64) {
	for _, m := range h.racks {
		longest = max(longest, sheets[m.hardware].settle)
	}
	return longest
}

// shortestTTL is the least, in seconds, that a load with a fallback may have.
func (h *harness) shortestTTL() int64 { return 11 + (h.longestSettle()+sec-1)/sec }

// inUse returns a test that all is in use that the ceiling, the circuits and the nodes' wants allow.
func (h *harness) inUse() func() bool {
	view := h.capNow()
	ceiling, owed := cmp.Or(view.CeilingW, view.CapW), view.CapW/100
	if !h.isSite {
		ceiling = view.CapW
	}
	if h.longestSettle() >= 500*ms {
		owed = view.CapW * 4 / 100
	}
	var list struct{ Circuits []circuitView }
	if h.isSite {
		h.fetch("/v1/circuits", &list)
	}
	return func() bool {
		s := h.latest()
		want, usable := s.blocks.want, s.wanted
		for _, v := range slices.Backward(list.Circuits) { // children follow their parents
			c := h.circuit(v.Name)
			if over := c.sum(&want) - v.LimitW; over > 0 {
				want[c.blocks[0]], usable = want[c.blocks[0]]-int32(over), usable-over
			}
		}
		return s.useful >= min(ceiling, usable)-owed
	}
}

// send makes a change, and keeps asking for its outcome.
func (h *harness) send(path string, b body, impatient bool) *change {
	c := h.do(path, b, impatient)
	if c.Outcome == "saved" {
		go h.await(c, 20)
	}
	return c
}

func (h *harness) uptime(t time.Time) int64 { return t.UnixNano() - h.wall }

// limitBody is a limit that starts at a whole second, at least lead seconds from now.
func limitBody(name string, watts int64, lead float64, length int) body {
	from := time.Now().Add(time.Duration(lead * 1e9)).Truncate(time.Second).Add(time.Second).UTC()
	return body{"name": name, "limit_w": watts, "from": from, "until": from.Add(time.Duration(length) * time.Second)}
}

func (h *harness) expectNoHeadroom(first, end int, saved, from int64, key, why string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.floored = append(h.floored, floored{first, end, saved, from, now(), key, why})
}

// rotate ends a node's key, and gives its agent the new one after a while.
func (h *harness) rotate(node int, revokeFirst, restartOld bool) {
	name, rack := fmt.Sprintf("n%03d", node+1), h.racks[node/rackSize]
	path, b := "/v1/nodes/rotate-key", body{"node": name}
	if revokeFirst {
		path, b = "/v1/nodes/revoke-key", body{"nodes": name}
	}
	c := h.must(path, b)
	from := c.Got + 5*sec
	if h.await(c, 6) {
		from = min(from, c.Enforced)
	}
	if restartOld {
		h.kill(rack)
		h.start(rack)
	}
	sleep(3)
	key := c.key
	if revokeFirst {
		key = h.must("/v1/nodes/rotate-key", body{"node": name}).key
	}
	h.expectNoHeadroom(node, node+1, c.Got, from, "key", "its key had been ended")
	must(os.WriteFile(h.dir+"/cluster/nodes/"+name+".key", []byte(key+"\n"), 0o600))
	h.kill(rack)
	h.start(rack)
	h.count("key changed", name)
}

func (h *harness) startJob(first, n int, priority string) *job {
	h.amu.Lock()
	j := &job{id: fmt.Sprint("m", len(h.jobs)), first: first, n: n}
	h.jobs = append(h.jobs, j)
	h.amu.Unlock()
	j.start = h.must("/v1/jobs/start", body{"id": j.id, "nodes": hosts(first*blockSize, (first+n)*blockSize), "account": j.id, "priority": priority})
	return j
}
func (h *harness) endJob(j *job) { j.end = h.must("/v1/jobs/end", body{"id": j.id}) }

// show reads an ended job's record.
func (h *harness) show(j *job, tries int) {
	for ; tries > 0; tries-- {
		v := jobView{Sent: now()}
		if status := h.call(h.anyRoot(), "/v1/job?id="+j.id, nil, 3, &v); status == 200 || status == 404 {
			v.Got, v.Missing = now(), status == 404
			h.amu.Lock()
			j.views = append(j.views, v)
			h.amu.Unlock()
			return
		}
		sleep(0.1)
	}
}

// showAll reads every job's record, and checks that usage counts each once.
func (h *harness) showAll() {
	var usage struct {
		Rows []struct {
			Name    string
			Jobs    int
			EnergyJ float64 `json:"energy_j"`
		}
	}
	day := time.Now().UTC()
	if !h.fetch("/v1/usage?by=account&since="+day.AddDate(0, 0, -1).Format(time.DateOnly), &usage) {
		h.broke("progress", "usage could not be read")
	}
	for _, j := range h.jobs {
		h.show(j, 50)
		runs, energy := 0, 0.0
		for _, row := range usage.Rows {
			if row.Name == j.id {
				runs, energy = row.Jobs, row.EnergyJ
			}
		}
		if v := j.views[len(j.views)-1]; runs != 1 || energy < v.EnergyJ-2 || energy > v.EnergyJ+2 {
			h.broke("job_usage", "usage has %d runs and %.0f J for %s, whose record has %.0f J", runs, energy, j.id, v.EnergyJ)
		}
	}
}

// Racks 0 to 8 have a steady demand and one job on each node, so that their energy is known. Rack 12 changes keys,
// 13 is switched off and on, and 14 is never paused or cut from the roots.
const steadyRacks, keyRack, powerRack, liveRack = 9, 12, 13, 14

func steady(rack int) []step {
	w := []int64{3100, 2700, 3100, 2300}[rack%4]
	return []step{{0, w}, {sec, w}}
}

func (c *crew) siteClients(ramp bool) {
	h := c.h
	send := func(r *rand.Rand, path string, b body) *change { return h.send(path, b, r.Intn(3) == 0) }
	c.loop(func(r *rand.Rand) {
		c.rest(between(r, 0, 7))
		send(r, "/v1/cap", body{"cap_w": int64(between(r, 800_000, 1_080_000))})
	})
	for range 3 {
		c.loop(func(r *rand.Rand) {
			c.rest(between(r, 0, 1.2))
			k := pick(r, h.circuits[:pick(r, []int{7, len(h.circuits), len(h.circuits)})])
			perNode := pick(r, []float64{between(r, 1190, 1400), between(r, 1500, 2400), 2600, 3000, 3200})
			if len(k.blocks) > 6 {
				perNode = between(r, 1750, 3000)
			}
			switch n := r.Intn(10); {
			case n == 0:
				send(r, "/v1/circuits/remove", body{"name": k.name})
				c.rest(between(r, 0, 1.5))
				send(r, "/v1/circuits/add", k.row(perNode))
			case n == 1 || strings.HasPrefix(k.name, "pdu"):
				rows := []body{k.row(perNode)}
				if other := pick(r, h.circuits); other != k {
					rows = append(rows, other.row(between(r, 1800, 3100)))
				}
				send(r, "/v1/circuits/import", body{"circuits": rows})
			default:
				b := body{"name": k.name, "limit_w": k.limit(perNode)}
				if got := h.get(h.anyRoot(), "/v1/cap", 1); got != nil && n == 2 {
					b["if_revision"] = got.Cap.Revision
				}
				send(r, "/v1/circuits/set", b)
			}
		})
	}
	limits := 0
	c.loop(func(r *rand.Rand) {
		limits++
		lead, length := pick(r, []float64{-1, 2, 10.3, 10.3, 10.3}), 3+r.Intn(4)
		if lead < 10 {
			length += 6
		}
		b := limitBody(fmt.Sprint("l", limits), int64(between(r, 785_000, 850_000)), lead, length)
		if r.Intn(4) == 0 {
			b["ramp_w_per_min"] = int64(6_000_000)
		}
		send(r, "/v1/limits/add", b)
		if c.rest(lead + float64(length) - 1); r.Intn(3) == 0 {
			send(r, "/v1/limits/remove", body{"name": b["name"]})
		}
		c.rest(between(r, 3, 9))
	})
	for _, m := range []struct {
		name          string
		ttl, fallback int64
		quiet         float64
	}{{"cooling", 22, 60_000, 27}, {"pumps", h.shortestTTL() + 2, 40_000, 19}} {
		h.must("/v1/loads/set", body{"name": m.name, "load_w": m.fallback / 4, "ttl_s": m.ttl, "fallback_w": m.fallback})
		c.loop(func(r *rand.Rand) {
			level := between(r, 0.1, 0.6)
			for n := 5 + r.Intn(25); n > 0 && now() < c.end; n-- {
				h.send("/v1/loads/set", body{"name": m.name, "load_w": int64(float64(m.fallback) * level * between(r, 0.9, 1.1))}, false)
				sleep(between(r, 0.1, 0.8))
			}
			if r.Intn(3) > 0 {
				h.count("quiet meter", m.name)
				c.rest(m.quiet)
			}
		})
	}
	if ramp {
		c.loop(func(r *rand.Rand) {
			c.rest(between(r, 5, 20))
			h.must("/v1/ramp", body{"ramp_w_per_min": pick(r, []int64{200_000, 400_000})})
			c.rest(50)
			h.must("/v1/ramp", body{"ramp_w_per_min": int64(0)})
			c.rest(100)
		})
	}
	c.nodeClients(send)
}

// nodeClients change floors, move nodes and run jobs.
func (c *crew) nodeClients(send func(*rand.Rand, string, body) *change) {
	h := c.h
	c.loop(func(r *rand.Rand) {
		c.rest(between(r, 0, 2))
		if from := r.Intn(48); r.Intn(4) == 0 {
			send(r, "/v1/floors", body{"nodes": hosts(from, from+16), "floor_w": int64(2000)})
		} else {
			send(r, "/v1/floors", body{"nodes": span(r, 120), "floor_w": pick(r, []int64{1200, 1200, 1300})})
		}
	})
	c.loop(func(r *rand.Rand) {
		c.rest(between(r, 0, 1.5))
		list := h.enclaves()
		if len(list) == 0 {
			return
		}
		a, b := pick(r, list).Name, pick(r, list).Name
		switch r.Intn(8) {
		case 0, 1:
			send(r, "/v1/enclaves/split", body{"enclave": a, "to": fmt.Sprint("x", r.Intn(6))})
		case 2:
			if len(list) > 4 {
				send(r, "/v1/enclaves/merge", body{"enclaves": []string{a}, "to": b})
			}
		default:
			send(r, "/v1/nodes/move", body{"nodes": span(r, 24), "to": a})
		}
	})
	c.loop(func(r *rand.Rand) { // jobs that share nodes
		c.rest(between(r, 0, 0.6))
		from := steadyRacks*rackSize + r.Intn(64)
		if id := fmt.Sprint("j", r.Intn(8)); r.Intn(2) == 0 {
			h.do("/v1/jobs/end", body{"id": id}, false)
		} else {
			h.do("/v1/jobs/start", body{"id": id, "nodes": hosts(from, from+1+r.Intn(64)), "priority": pick(r, []string{"high", "normal", "low"})}, false)
		}
	})
	for first := 0; first < 2*steadyRacks; first += 2 {
		c.loop(func(r *rand.Rand) {
			j := h.startJob(first, 1+r.Intn(2), pick(r, []string{"high", "normal", "normal", "low"}))
			c.rest(pick(r, []float64{0.3, 3, 11, 11, 14, 25}))
			h.endJob(j)
			go func() {
				for i := 0; i < 12 && now() < c.end; i++ {
					h.show(j, 1)
					sleep(0.5 * float64(i+1))
				}
			}()
			c.rest(pick(r, []float64{0, 0, 1}))
		})
	}
	c.loop(func(r *rand.Rand) {
		c.rest(between(r, 0, 5))
		h.rotate(keyRack*rackSize+r.Intn(rackSize), r.Intn(3) == 0, r.Intn(2) == 0)
	})
	c.loop(func(r *rand.Rand) { // as docs/operating.md says
		c.rest(between(r, 2, 8))
		rack := h.racks[powerRack]
		h.powerDown(rack)
		for h.send("/v1/nodes/off", body{"nodes": rack.nodes}, false).Outcome != "saved" {
			if sleep(0.5); now() > c.end {
				rack.runs-- // a new device at another port would be a second machine
				break
			}
		}
		c.rest(between(r, 0, 5))
		on := h.do("/v1/nodes/on", body{"nodes": rack.nodes}, false)
		for ; on.Cause == "under_floors"; on = h.do("/v1/nodes/on", body{"nodes": rack.nodes}, false) {
			if k := h.circuit(on.Circuit); k != nil {
				h.do("/v1/circuits/set", body{"name": k.name, "limit_w": k.limit(1700)}, false)
			}
			sleep(0.3)
		}
		if on.Outcome == "saved" && !h.await(on, 30) {
			h.broke("progress", "node on (%s) was not enforced in 30 s", on.Tag)
		}
		h.powerUp(rack)
	})
	c.loop(func(r *rand.Rand) { // a slip: these are running
		c.rest(between(r, 0, 4))
		nodes := hosts(liveRack*rackSize, liveRack*rackSize+4)
		if off := h.do("/v1/nodes/off", body{"nodes": nodes}, true); off.Outcome == "saved" {
			h.broke("node_off", "at t=%.2f node off was saved for %s, which run and reach the roots", h.at(off.Got), nodes)
			h.must("/v1/nodes/on", body{"nodes": nodes})
		}
	})
	c.loop(func(r *rand.Rand) {
		c.rest(between(r, 0, 3))
		name := fmt.Sprint("t", r.Int63())
		token := fmt.Sprintf("%x", sha256.Sum256([]byte(name)))
		h.must("/v1/tokens/create", body{"name": name, "role": "viewer", "sha256": fmt.Sprintf("%x", sha256.Sum256([]byte(token)))})
		ask := func(bad int, what string) {
			var wg sync.WaitGroup
			for _, root := range h.roots {
				wg.Go(func() {
					for _, path := range []string{"/v1/cap", "/v1/whoami"} {
						if sent := now(); h.callAs(token, root, path, nil, 1.5, new(body)) == bad {
							h.broke("token", "at t=%.2f %s answered %d to %s with a token that had been %s", h.at(sent), root.name, bad, path, what)
						}
					}
				})
			}
			wg.Wait()
		}
		ask(401, "created")
		h.must("/v1/tokens/revoke", body{"name": name})
		ask(200, "revoked")
		h.tokens.Add(1)
	})
	c.spares(func(_ *rand.Rand, path string, b body) *change { return h.do(path, b, false) })
	c.readers()
}

func (c *crew) readers() {
	for _, root := range c.h.roots {
		c.loop(func(r *rand.Rand) { sleep(between(r, 0, 0.06)); c.h.get(root, "/v1/cap", 6) })
		c.loop(func(r *rand.Rand) {
			sleep(between(r, 0, 0.15))
			c.h.get(root, pick(r, []string{"/v1/circuits", "/v1/circuits", "/v1/limits", "/v1/floors", "/v1/jobs"}), 6)
		})
	}
}

// halfFaults leaves managers and leaders running, and spoils some of their links.
func (c *crew) halfFaults(rest float64) {
	h := c.h
	c.loop(func(r *rand.Rand) {
		sleep(between(r, 0, rest))
		m, leader, racks := some(r, h.managers, min(1+r.Intn(2), len(h.managers))), one(h.leader()), h.racks[:liveRack]
		percent := pick(r, []int{10, 30, 60})
		var heal func()
		switch r.Intn(8) {
		case 0:
			heal = h.lose(m, join(h.racks, h.roots), percent)
		case 1:
			heal = h.lose(leader, join(h.managers, h.roots, racks), percent)
		case 2:
			heal = h.lose(h.managers, some(r, racks, 6), percent)
		case 3:
			heal = h.cut(leader, m, false)
		case 4:
			heal = h.cut(m, leader, false)
		case 5:
			heal = h.cut(m, some(r, racks, 7), false)
		case 6:
			heal = h.cut(some(r, racks, 7), m, false)
		case 7:
			heal = h.cut(racks, leader, r.Intn(2) == 0)
		}
		sleep(between(r, 0.5, 6))
		heal()
	})
}

// endLimits removes what would keep watts from being reused.
func (h *harness) endLimits() {
	var list struct{ Limits []struct{ Name string } }
	for range 2 { // the second ends a limit's own ramp
		h.fetch("/v1/limits", &list)
		for _, l := range list.Limits {
			h.do("/v1/limits/remove", body{"name": l.Name}, false)
		}
		list.Limits = nil
	}
}

func chaosSite(h *harness) {
	h.bootSite(options{roots: h.rootCount(), cap: 1_100_000, followJobs: h.seed%4 == 0, trace: func(rack int) []step {
		if rack < steadyRacks {
			return steady(rack)
		}
		return h.randomTrace(rack)
	}})
	c := &crew{h: h, end: now() + 100*sec}
	c.siteClients(h.seed%3 == 0)
	c.rootFaults(7)
	c.managerFaults(8)
	c.halfFaults(5)
	c.rackFaults(h.racks[:keyRack], 8)
	c.wg.Wait()
	h.endLimits()
	h.must("/v1/loads/set", body{"name": "cooling", "load_w": int64(60_000)})
	h.must("/v1/loads/set", body{"name": "pumps", "load_w": int64(40_000)})
	began := now()
	h.settle()
	sleep(12 - secs(now()-began))
	h.showAll()
	if s := h.status(); strings.Contains(s, "key_unused") || strings.Contains(s, "nodes_silent") || strings.Contains(s, "node_") {
		h.broke("progress", "12 s after the last fault, %s", s)
	}
	fmt.Printf("tokens: %d created and revoked\n", h.tokens.Load())
}
