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
	jobs    []*job
	byKey   map[uint64]*job
	nodes   int
	machine Machine
	next    clock.Time // the next beat

	ended    int     // how many nodes' jobs have since the last
	turnover float32 // the share of its nodes whose jobs have lately ended in a lap
	idle     float32 // the share of its nodes that are
	shortage float32 // how often raises have lately found no watts
	crowd    float32 // the share of its nodes that are in tiny new jobs
	likeness likeness
}

// Machine is what the root says of the whole.
type Machine struct {
	Ahead time.Duration // its leader's clock, less the manager's
	Level water.Level
	Nodes int
	Short bool // as in wire.Offer
}

// beat is how often the wants are renewed.
const beat = time.Second

// In a beat, the turnover and the shortage go so far towards what it showed.
const turnoverGain, shortageGain = 0.05, 0.33

// idleStock is what an enclave's idle nodes may keep together, as a part of all its nodes' ranges.
const idleStock = 0.025

// Regroup takes the nodes that have budgets, whose Settings must be up to date. Those whose jobs have changed have new wants at once.
func (e *Enclave) Regroup(now clock.Time, nodes iter.Seq2[*Node, *wire.Member]) {
	for _, j := range e.jobs {
		j.members = j.members[:0]
	}
	known, started := e.byKey, []*job(nil)
	e.jobs, e.byKey, e.nodes = e.jobs[:0], make(map[uint64]*job, len(known)), 0
	for n, m := range nodes {
		t := m.Timing
		n.span, n.window, n.lap = m.Range, t.Window, max(t.Write+t.Settle+t.Sample+t.Window, periodOf(m.WritesPerMin))
		e.nodes++
		j := n.job
		if j == nil || j.key != m.Job || m.Job != 0 {
			if j = e.byKey[m.Job]; j == nil {
				j = known[m.Job]
			}
		}
		if j == nil {
			j = &job{key: m.Job, inherited: n.job == nil}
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
		for i, n := range j.members {
			if n.scouts = i%scoutEvery == 0; n.job != j {
				e.join(now, n, j)
			}
		}
	}
	for _, j := range started {
		j.begin()
		j.think(now, e)
	}
}

func (e *Enclave) join(now clock.Time, n *Node, j *job) {
	if !n.isJobless() {
		e.ended++
	}
	if n.job != nil { // a node that is new here has most likely been in its job for long
		n.joined = now
	}
	n.job, n.reading, n.tilt, n.heeded, n.lightness = j, reading{}, 0, 0, lightness{}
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
		e.shortage = is(m.Short) / 2
	}
	const early = 50 * time.Millisecond // the two clocks' difference is not steady
	e.next = now.Add(early + beat - time.Duration(uint64(now.Add(m.Ahead+early))%uint64(beat)))
	e.findCrowd()
	var idle float32
	for _, j := range e.jobs {
		j.think(now, e)
		idle += is(j.idles)
	}
	const beatsPerLap = 11
	each := 1 / float32(e.nodes)
	e.turnover, e.idle, e.ended = toward(e.turnover, beatsPerLap*each*float32(e.ended), turnoverGain), each*idle, 0
	e.shortage = toward(e.shortage, is(m.Short), shortageGain)
	return true, e.next
}

// stock returns what an idle node may keep for its next job. A parallel job that starts on it would otherwise
// stand still for a lap, with all its other nodes. Together the idle nodes keep less than `reuse` allows.
func (e *Enclave) stock() float32 {
	return idleStock / max(e.idle, idleStock)
}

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
