package main

import (
	"fmt"
	"math/rand"
	"slices"
	"strings"
)

// quarantine is a time in which one block's devices ignore their grants, have been caught, and are mostly idle.
// docs/quarantine.md has them count at their highest settings under every limit, so the grid does that from one time to the other.
type quarantine struct {
	block                int
	sent, from, to, gone int64
	cleared              int64 // when node clear was saved
}

func (q *quarantine) nodes() string { return nodeList(q.block*block, (q.block+1)*block) }

// has reports whether a node is one of them.
func (q *quarantine) has(node int) bool { return q != nil && node/block == q.block }

// mayName reports whether a read may call a node departing because it is one of them.
func (q *quarantine) mayName(node int, l *look) bool {
	return q.has(node) && q.sent <= l.Got && l.Sent <= q.cleared
}

// reserve is by how much, at most, the grid counts them above their grants.
const reserve = block * (maxW - minW)

// reserved returns that for a read during which the grid does so, and otherwise 0.
func (q *quarantine) reserved(l *look) int64 {
	if q == nil || l.Sent < q.from || l.Got > q.to {
		return 0
	}
	return reserve
}

// stuckTrace is busy only for long enough to be caught. A restarted agent first has a while in which nothing shows that.
var stuckTrace = []step{{0, minW}, {7 * sec, maxW}, {20 * sec, minW}, {never / 2, minW}}

// catchStuck overrides the last block of the shared rack, and waits until the others have made room for it.
func (o *ops) catchStuck() {
	q := &quarantine{block: o.first(heldRack)/block - 1, sent: now(), to: never, gone: never, cleared: never}
	o.send("op0", "/v1/nodes/set", body{"nodes": q.nodes(), "max_w": int64(1600)})
	if _, err := o.cli("device", "hold", q.nodes(), "3.1kW"); err != nil {
		fatal("device hold: %v", err)
	}
	o.count("stuck devices")
	caught := func() bool {
		var list []nodeView
		sleep(0.2)
		return o.fetch("/v1/nodes?state=quarantined&nodes="+q.nodes(), &list) && len(list) == block
	}
	if !until(15, caught) {
		fatal("the stuck devices were not quarantined; see %s", o.dir)
	}
	o.send("op0", "/v1/nodes/set", body{"nodes": q.nodes(), "max_w": int64(maxW)})
	sleep(7) // others are cut as for a lowering
	q.from, o.quarantine = now(), q
}

// stirStuck keeps the row of the stuck devices short of watts, and has them change enclaves often.
func (o *ops) stirStuck(c *crew) {
	q, rack := o.quarantine, o.part(sharedRack).id
	c.loop(func(r *rand.Rand) {
		c.rest(between(r, 4, 12))
		o.send("op5", "/v1/circuits/set", body{"name": fmt.Sprint("row", rack/3*3), "limit_w": int64(between(r, 1650, 1900) * float64(3*o.size.rack))})
	})
	c.loop(func(r *rand.Rand) {
		c.rest(between(r, 0.5, 4))
		var list []enclaveView
		if !o.fetch("/v1/enclaves", &list) || len(list) == 0 {
			return
		}
		from, to := q.block*block+r.Intn(block), pick(r, list).Name
		own := list[max(slices.IndexFunc(list, func(e enclaveView) bool { return slices.Contains(expand(e.Members), from) }), 0)].Name
		switch r.Intn(5) {
		case 0:
			o.send("op5", "/v1/enclaves/split", body{"enclave": own, "to": fmt.Sprint("q", r.Intn(9))})
		case 1:
			o.send("op5", "/v1/enclaves/merge", body{"enclaves": []string{own}, "to": to})
		default:
			o.send("op5", "/v1/nodes/move", body{"nodes": nodeList(from, (q.block+1)*block), "to": to})
		}
	})
}

// clearStuck mends the devices, and vouches for them. Until then every one must still be listed.
func (o *ops) clearStuck() {
	q := o.quarantine
	var list []nodeView
	if o.fetch("/v1/nodes?state=quarantined&nodes="+q.nodes(), &list) && len(list) != block {
		o.broke("quarantine", "at t=%.2f the stuck devices had passed no test, and only %d of %d were quarantined", o.at(now()), len(list), block)
	}
	q.to = now()
	o.override("release", q.nodes())
	q.gone = now()
	if !until(330, func() bool { sleep(1); return o.send("op0", "/v1/nodes/clear", body{"nodes": q.nodes()}).saved() }) {
		o.broke("quarantine", "node clear was still refused at t=%.2f", o.at(now()))
		return
	}
	q.cleared = now()
}

// waitWithRoom returns the longest time on end for which a change had no outcome, and did not lack room for the quarantine.
func (o *ops) waitWithRoom(m *model, g *grid, a *ask) (longest int64) {
	if o.quarantine == nil || a.Done <= a.Got {
		return a.Done - a.Got
	}
	since := a.Got
	for t := a.Got; t < a.Done; t += 100 * ms {
		if o.lacksRoom(m, g, a, t) {
			longest, since = max(longest, t-since), t
		}
	}
	return max(longest, a.Done-since)
}

// lacksRoom reports whether the stuck devices leave a change no room at some time. A limit needs room under itself,
// and a reading under the ceiling. A higher floor or a job's minimum needs it under each limit that it shares with them.
func (o *ops) lacksRoom(m *model, g *grid, a *ask, t int64) bool {
	q, rack := o.quarantine, o.part(sharedRack).id
	if t < q.sent || t > q.cleared {
		return false
	}
	over := func(circuit string, limit int64) bool {
		blocks := o.blocksUnder(circuit)
		if circuit == "" {
			limit -= slices.Max(m.loadsDuring(t, t))
		}
		return slices.Contains(blocks, q.block) && o.uncuttable(m, g, blocks, t) > limit
	}
	above := func(nodes []int) bool {
		return slices.ContainsFunc([]string{"", fmt.Sprint("rack", rack), fmt.Sprint("row", rack/3*3)}, func(circuit string) bool {
			blocks := o.blocksUnder(circuit)
			return slices.ContainsFunc(nodes, func(n int) bool { return slices.Contains(blocks, n/block) }) && over(circuit, o.lowestLimit(m, circuit, t))
		})
	}
	switch {
	case a.Path == "/v1/cap":
		return over("", a.watts("cap_w"))
	case a.Path == "/v1/loads/set":
		return over("", o.lowestLimit(m, "", t))
	case a.Path == "/v1/circuits/set":
		return over(a.text("name"), a.watts("limit_w"))
	case strings.HasPrefix(a.Path, "/v1/limits"):
		return slices.ContainsFunc(o.limits, func(l *namedLimit) bool {
			return slices.ContainsFunc(l.terms, func(k term) bool { return k.ask == a && over(l.circuit, k.limit) })
		})
	case a.Path == "/v1/floors":
		return above(slices.DeleteFunc(slices.Clone(a.nodes), func(n int) bool { return int64(o.watch.nodes[n].during(t, t)[0].floor) >= a.watts("floor_w") }))
	case a.Path == "/v1/jobs/set" && a.watts("min_w") > 0:
		return slices.ContainsFunc(m.runs[a.text("id")], func(r *modelRun) bool { return above(r.nodes) })
	case a.Path == "/v1/nodes/set" && slices.ContainsFunc(a.nodes, q.has): // a maximum under what they draw
		i := min(g.at(t), g.n-1)
		return a.Body["max_w"] != nil && int64(max(g.demand[rack][0][i], g.demand[rack][1][i])) > a.watts("max_w")
	}
	return false
}

// uncuttable returns the floors of some blocks, as asked for or as the devices have them, with each quarantined device at its highest setting.
func (o *ops) uncuttable(m *model, g *grid, blocks []int, t int64) (sum int64) {
	k := len(m.settled)
	for k > 0 && m.settled[k-1].Sent > t {
		k--
	}
	for _, b := range blocks {
		var asked int64
		for n := b * block; n < (b+1)*block; n++ {
			held := slices.ContainsFunc(o.holds, func(h *hold) bool { return slices.Contains(h.nodes, n) && h.sent < t && t < o.probationEnds(h) })
			if s := m.nodes[n].at(k); held || o.quarantine.has(n) {
				asked += maxW
			} else if s.class == "on" {
				asked += s.floor
			}
		}
		sum += max(asked, int64(g.floorsOf[b][min(g.at(t), g.n-1)]))
	}
	return sum
}

// lowestLimit returns the lowest of the cap or a circuit's own limit, and the named limits that are in force there.
func (o *ops) lowestLimit(m *model, circuit string, t int64) int64 {
	lowest := slices.Min(o.capsDuring(m, t, t))
	if circuit != "" {
		lowest = slices.Min(m.during(never, t, t, func(a *ask) (int64, bool) { return a.ownLimit(circuit) }))
	}
	for _, l := range o.limits {
		for i, k := range l.terms {
			if l.circuit == circuit && max(k.Sent, k.from) <= t && t < k.until && (i+1 == len(l.terms) || t < l.terms[i+1].Got) {
				lowest = min(lowest, k.limit)
			}
		}
	}
	return lowest
}
