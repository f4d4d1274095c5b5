package thrift

import (
	"iter"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// Enclave plans for those of an enclave's nodes that have budgets. The zero value has none.
//
// Its owner calls Regroup after each change of the roster, Node.Hear with each report, and Update in each pass.
type Enclave struct {
	jobs      []*job
	byKey     map[uint64]*job
	nodes     int
	machine   Machine
	beat, lap time.Duration // the shortest of its nodes'
	next      clock.Time    // the next beat
	ended     int           // how many nodes' jobs have since the last
	turnover  float32       // the share of its nodes whose jobs have lately ended in a lap
	shortage  float32       // how often raises have lately found no watts

	familiar       float32 // how much the next two rest on, from 0 to 1
	usual, variety float32 // the demand of the jobs that have ended, and how far those differed
}

// Machine is what the root says of the whole.
type Machine struct {
	Ahead time.Duration // its leader's clock, less the manager's
	Level water.Level
	Nodes int
	Short bool // as in wire.Offer
}

// beatsPerLap is how often a job's network runs while a move shows in the readings.
const beatsPerLap = 11

// Regroup takes the nodes that have budgets, whose Settings must be up to date. Those whose jobs have changed have new wants at once.
func (e *Enclave) Regroup(now clock.Time, nodes iter.Seq2[*Node, *wire.Member]) {
	for _, j := range e.jobs {
		j.members = j.members[:0]
	}
	known, started := e.byKey, []*job(nil)
	e.jobs, e.byKey, e.nodes, e.beat, e.lap = e.jobs[:0], make(map[uint64]*job, len(known)), 0, time.Hour, time.Hour
	for n, m := range nodes {
		t := m.Timing
		n.span, n.window, n.lap = m.Range, t.Window, max(t.Write+t.Settle+t.Sample+t.Window, periodOf(m.WritesPerMin))
		e.nodes, e.lap, e.beat = e.nodes+1, min(e.lap, n.lap), min(e.beat, max(n.lap/beatsPerLap, 4*Deliberation))
		j := n.job
		if j == nil || j.key != m.Job || m.Job != 0 {
			if j = e.byKey[m.Job]; j == nil {
				j = known[m.Job]
			}
		}
		if j == nil {
			j = newJob(now, m, n)
			started = append(started, j)
		}
		if j.members = append(j.members, n); len(j.members) == 1 {
			e.jobs, j.priority = append(e.jobs, j), m.Priority
		}
		if m.Job != 0 {
			e.byKey[m.Job] = j
		}
	}
	for _, j := range e.jobs {
		for _, n := range j.members {
			if n.job != j {
				e.join(now, n, j)
			}
		}
	}
	for _, j := range started {
		j.begin()
		j.think(now, e)
	}
}

// newJob takes the job's first node. If that is new here, the job has most likely run for long.
func newJob(now clock.Time, m *wire.Member, first *Node) *job {
	if first.job == nil {
		return &job{key: m.Job}
	}
	return &job{key: m.Job, began: now}
}

// begin starts from what the job's nodes have.
func (j *job) begin() {
	each := 1 / float32(len(j.members))
	j.want, j.former = 0, 0
	for _, n := range j.members {
		j.want, j.former = j.want+each*clamp(n.part(n.Setting), leastWant, 1), j.former+each*n.former
	}
	j.aim, j.past.usualShare = j.want, j.want
}

func (e *Enclave) join(now clock.Time, n *Node, j *job) {
	if !n.isJobless() {
		weight := 1 / float32(e.nodes)
		e.ended, e.familiar = e.ended+1, toward(e.familiar, 1, weight)
		e.variety, e.usual = toward(e.variety, abs(n.former-e.usual)*is(e.usual > 0), weight/e.familiar), toward(e.usual, n.former, weight/e.familiar)
	}
	j.followed = j.followed || n.job != nil && (n.job.key != 0 || n.job.followed)
	n.job, n.joined, n.reading, n.traits = j, now, reading{}, traits{}
	n.Want, n.Peak, n.Extra = n.watts(max(j.want, leastWant)), 0, 0
}

// Update reports whether the wants have been renewed, and when it should be called again. They all change on a beat of
// the root leader's clock. Changes that came one by one would each cost the other nodes a write.
func (e *Enclave) Update(now clock.Time, m Machine) (renewed bool, due clock.Time) {
	if e.machine = m; len(e.jobs) == 0 {
		return false, clock.Never
	}
	if now < e.next {
		return false, e.next
	}
	if e.next == 0 { // a shortage that another manager has left has lasted a while
		e.shortage = is(m.Short)
	}
	const early = 50 * time.Millisecond // the two clocks' difference is not steady
	e.next = now.Add(early + e.beat - time.Duration(uint64(now.Add(m.Ahead+early))%uint64(e.beat)))
	for _, j := range e.jobs {
		j.think(now, e)
	}
	e.turnover, e.ended = toward(e.turnover, float32(e.ended)/float32(e.nodes)/e.laps(), e.over(4)), 0
	e.shortage = toward(e.shortage, is(m.Short), e.over(0.5))
	return true, e.next
}

// laps returns the length of a beat.
func (e *Enclave) laps() float32 { return float32(e.beat) / float32(e.lap) }

// over returns the part of the way that a running mean goes in a beat, if it covers so many laps.
func (e *Enclave) over(laps float32) float32 { return e.laps() / (e.laps() + laps) }

// Part returns the enclave's part of a job, which has no nodes unless some of them have budgets.
func (e *Enclave) Part(now clock.Time, key uint64) estimate.Part {
	if j := e.byKey[key]; j != nil {
		return j.part(now)
	}
	return estimate.Part{}
}

// Hear takes in all the parts of a job together.
func (e *Enclave) Hear(now clock.Time, key uint64, whole estimate.Part) {
	if j := e.byKey[key]; j != nil {
		j.whole, j.heard = whole, now
	}
}
