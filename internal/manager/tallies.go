package manager

import (
	"cmp"
	"slices"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/cause"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

const (
	// asksPerGrant is how many spans a grant names. Their answers must fit one report.
	asksPerGrant = 6

	// So many counters are kept of each of that many agents of one node.
	maxCounters, maxAgents = 12, 5
)

// nodeTallies is a manager's part in measuring one node's energy.
type nodeTallies struct {
	dating    nodeDating
	questions []*question // that it has yet to answer, the oldest first
	binder    uint32      // what last held it back, as in a wire.PartHold, or wire.Whole
	atMaximum *atMaximum  // nil until a maximum has held it

	seconds   wire.Seconds    // the newest that it has told of
	past      [4]nodeInSecond // of the last seconds, each at its number's remainder
	dismissed bool

	agents   []heardAgent // the newest last; the others can no longer answer for their time
	answered int64        // where the latest span that it has answered for ends

	questionsRoom [2]*question
	agentsRoom    [1]heardAgent
}

type heardAgent struct {
	run uint64
	counters
}

// counters are from one run of an agent, in order.
type counters []wire.Counter

// with adds one. It keeps the one at which the next question will begin.
func (list counters) with(c wire.Counter, answered int64) counters {
	place, found := slices.BinarySearchFunc(list, c.At, func(other wire.Counter, at int64) int { return cmp.Compare(other.At, at) })
	switch {
	case found:
		return list
	case place < len(list) && list[place].Millis < c.Millis: // the leader's clock has gone back
		return append(list[:0], c)
	}
	if list = slices.Insert(list, place, c); len(list) < maxCounters {
		return list
	}
	if list[0].At == answered {
		return slices.Delete(list, 1, 2)
	}
	return slices.Delete(list, 0, 1)
}

// within returns what the counters show of a span, and the part of it that they reach over.
func (list counters) within(span wire.Span) (counts wire.Counts, from, until int64) {
	var first, last *wire.Counter
	for i := range list {
		if c := &list[i]; span.From <= c.At && c.At <= span.Until && span.Job == 0 {
			first, last = cmp.Or(first, c), c
		}
	}
	if first == nil {
		return counts, 0, 0
	}
	counts = last.Counts
	counts.Add(first.Counts, -1)
	if counts.Millis == last.At-first.At-1 { // each counter was rounded by itself
		counts.Millis++
	}
	return counts, first.At, last.At
}

// receiveTallies takes in what a report says of the node's energy.
func (n *member) receiveTallies(now clock.Time, r *wire.Report) {
	t, m := &n.tallies, n.enclave.manager
	if t.dating.hear(now, r) {
		m.undated = append(m.undated, &t.dating)
	}
	if r.Seconds.End != 0 {
		t.seconds = r.Seconds
	}
	for _, tally := range r.Tallies {
		t.addStopped(r, &tally)
		t.answered = max(t.answered, tally.Until)
		t.questions = slices.DeleteFunc(t.questions, func(q *question) bool {
			if q.Span == tally.Span {
				q.hear(now, n, &tally)
			}
			return q.Span == tally.Span
		})
	}
	for _, c := range r.Counters {
		agent := t.agent(r.Run)
		agent.counters = agent.with(c, t.answered)
	}
}

func (t *nodeTallies) agent(run uint64) *heardAgent {
	if i := slices.IndexFunc(t.agents, func(a heardAgent) bool { return a.run == run }); i >= 0 {
		return &t.agents[i]
	}
	t.agents = cache.Append(t.agentsRoom[:], t.agents[max(len(t.agents)+1-maxAgents, 0):], heardAgent{run: run})
	return &t.agents[len(t.agents)-1]
}

// addStopped adds what earlier agents had measured of the tally's span. It leaves out a machine that ran beside this one under the same name.
func (t *nodeTallies) addStopped(r *wire.Report, tally *wire.Tally) {
	const overlap = 50 // by how many milliseconds two agents' dates may differ
	lacking := tally.Span
	if r.Recalls != 0 {
		lacking.Until = min(lacking.Until, r.Recalls)
	}
	for _, agent := range t.agents {
		if agent.run == r.Run {
			continue
		}
		if counts, _, _ := agent.within(lacking); tally.Millis+counts.Millis <= tally.Until-tally.From+overlap {
			tally.Add(counts, 1)
		}
	}
}

// askInGrant adds the leader's time and its questions to a grant.
func (n *member) askInGrant(now clock.Time, g *wire.Grant) {
	t, m := &n.tallies, n.enclave.manager
	if g.Cause == wire.ByCircuit {
		t.binder = wire.PacedAs(n.jobTag())
		if binder := n.binder(); binder != nil {
			t.binder = binder.Part()
		}
	}
	n.noteMaximum(now, g)
	t.questions = slices.DeleteFunc(t.questions, (*question).isClosed)
	m.asks = m.asks[:0]
	for _, q := range t.questions {
		if len(m.asks) < asksPerGrant && !slices.Contains(m.asks, q.Span) { // jobs that share the node ask the same
			m.asks = append(m.asks, q.Span)
		}
	}
	g.Dating, g.Asks = t.dating.forGrant(now, m.leaderTime), m.asks
}

// underMinimum reports whether the minimum of the node's job has given way to a limit.
func (n *member) underMinimum() bool {
	if n.JobRange.Min <= n.Floor+n.lease.Offer() {
		return false
	}
	binder := n.binder()
	return binder != nil && binder.pool.Binds() < water.Minimums || n.enclave.level < water.Minimums && !n.enclave.ramp.binds
}

// binder returns the part that holds the node lowest, if that is under its want and under the machine's level.
func (n *member) binder() (binder *limit) {
	level := min(cause.Met(n.Priority), n.enclave.level)
	for _, l := range n.limits[1:] {
		if l.pool.Binds() < level {
			binder, level = l, l.pool.Binds()
		}
	}
	return binder
}

// cause returns what would keep the node from getting more.
func (n *member) cause() wire.Cause {
	e := n.enclave
	return cause.Node{
		Priority: n.Priority, Level: e.level, Departing: n.departing, UnderMinimum: n.underMinimum(),
		InCircuit: n.binder() != nil || n.isPaced(), Ramped: e.ramped(), Ramping: e.ramp.binds,
	}.Kind()
}

// metering is what a manager keeps for bills and metrics, apart from its enclaves' and nodes' own.
type metering struct {
	leaderTime leaderTime
	undated    []*nodeDating // those that wait for the next reading of the leader's clock
	drawsDue   clock.Time
	asks       []wire.Span // storage for a grant's
}
