package scenario

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

const (
	noiseSlot = 500 * time.Millisecond
	forever   = time.Duration(math.MaxInt64)
)

// Share returns what a process needs to play nodes first to last: the machine,
// and only its own part of the types and jobs. It is small, and survives JSON and gob.
func (s *Scenario) Share(first, last int) *Scenario {
	share := &Scenario{Name: s.Name, Duration: s.Duration, Machine: s.Machine}
	share.Machine.Types, share.Machine.Circuits, share.Machine.Halls = nil, nil, nil
	for _, t := range s.Machine.Types {
		t.Nodes = within(t.Nodes, first, last)
		if len(t.Nodes) > 0 {
			share.Machine.Types = append(share.Machine.Types, t)
		}
	}
	for _, job := range s.Jobs {
		job.Nodes = within(job.Nodes, first, last)
		if len(job.Nodes) > 0 {
			share.Jobs = append(share.Jobs, job)
		}
	}
	return share
}

func within(nodes []int, first, last int) []int {
	return nodes[sort.SearchInts(nodes, first):sort.SearchInts(nodes, last+1)]
}

// Trace is one node's demand over a run. It is safe for concurrent use.
type Trace struct {
	node      int
	idle, max power.Watts
	jobs      []Job  // the scenario's
	mine      []turn // in order of start
}

// turn is one of a node's jobs. It repeats the end, so that a search need not fetch each job from memory.
type turn struct {
	job int
	end time.Duration
}

// Traces returns the traces of nodes first to last.
func (s *Scenario) Traces(first, last int) []Trace {
	traces := make([]Trace, last-first+1)
	for j := range s.Jobs {
		for _, node := range within(s.Jobs[j].Nodes, first, last) {
			traces[node-first].mine = append(traces[node-first].mine, turn{j, s.Jobs[j].End})
		}
	}
	for i := range traces {
		t := &traces[i]
		kind := s.Machine.typeOf(first + i)
		t.node, t.idle, t.max, t.jobs = first+i, kind.Idle, kind.Max, s.Jobs
		slices.SortFunc(t.mine, func(a, b turn) int { return cmp.Compare(s.Jobs[a.job].Start, s.Jobs[b.job].Start) })
	}
	return traces
}

// Span is a stretch of time over which a node's demand stays the same.
type Span struct {
	Demand power.Watts
	Job    int           // index into the scenario's jobs, or -1 on an idle node
	Until  time.Duration // when the demand or the job may next change
}

// On returns the demand at a reading of the clock that showed zero at time zero, and
// a later reading before which it stays the same.
func (s Span) On(zero, at clock.Time) (power.Watts, clock.Time) {
	since := at.Sub(zero)
	return s.Demand, at.Add(min(s.Until, since+time.Hour) - since) // a span may last for ever
}

// Idle is the node's demand while it has no job.
func (t *Trace) Idle() power.Watts { return t.idle }

// Demand is what the node would draw at a time if nothing limited it.
func (t *Trace) Demand(at time.Duration) power.Watts { return t.Span(at).Demand }

// Span returns the stretch that holds a time. It takes a synchronous job to run at full
// speed; package lockstep knows how far one has really got.
func (t *Trace) Span(at time.Duration) Span {
	next := sort.Search(len(t.mine), func(i int) bool { return t.mine[i].end > at })
	if next == len(t.mine) {
		return Span{t.idle, -1, forever}
	}
	job := &t.jobs[t.mine[next].job]
	if at < job.Start {
		return Span{t.idle, -1, job.Start}
	}
	phase := t.Phase(job, at-job.Start, at)
	return Span{phase.Demand, t.mine[next].job, min(job.Start+min(phase.doneUntil, job.End-job.Start), phase.until)}
}

// Phase is a node's demand for as long as its job stays at one step, and its noise stays the same.
type Phase struct {
	Demand              power.Watts
	doneFrom, doneUntil time.Duration // on the work clock
	until               time.Duration // in true time
}

// Holds reports whether the phase still applies at a later time, with so much of the job done.
func (p *Phase) Holds(done, at time.Duration) bool {
	return p.doneFrom <= done && done < p.doneUntil && at < p.until
}

// Phase returns the node's demand at a time, when it has done so much of a job.
func (t *Trace) Phase(job *Job, done, at time.Duration) Phase {
	step, doneUntil := job.step(done, job.lateness(t.node))
	// The conversions forbid fused multiply-adds, so that all processors agree.
	factor, until := 1+float64(job.Spread*uniform(t.node, 0)), forever
	if job.Noise != 0 {
		phase := time.Duration(t.node*137%500) * time.Millisecond
		factor += float64(job.Noise * uniform(t.node, uint64(1+(at+phase)/noiseSlot)))
		until = at + noiseSlot - (at+phase)%noiseSlot
	}
	demand := power.Watts(math.Round(float64(step) * factor))
	return Phase{min(max(demand, t.idle), t.max), done, doneUntil, until}
}

// lateness is how long after its job a node takes each step, in the record's whole microseconds.
func (j *Job) lateness(node int) time.Duration {
	if j.Skew == 0 {
		return 0
	}
	return time.Duration(float64(j.Skew) * (uniform(node, 1<<31) + 1) / 2).Round(time.Microsecond)
}

// step returns the job's power on a node that is late and has done so much of it, and how much
// the node will have done when that step ends.
func (j *Job) step(done, late time.Duration) (power.Watts, time.Duration) {
	done = max(done, late) // until then the node is at the first step
	into, until := done-late, forever
	if j.Period > 0 {
		into %= j.Period
		until = done - into + j.Period
	}
	next := sort.Search(len(j.Power), func(i int) bool { return j.Power[i].At > into })
	if next < len(j.Power) {
		until = done - into + j.Power[next].At
	}
	return j.Power[next-1].Power, until
}

// uniform maps a node and a slot to [-1, 1) through SplitMix64.
func uniform(node int, slot uint64) float64 {
	x := uint64(node)<<32 + slot + 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return float64(x^x>>31)/(1<<63) - 1
}

// MeanDemand returns what the job's nodes demand on average, once each has done so much of its work. It leaves out their skew.
func (j *Job) MeanDemand(done time.Duration, idle, highest power.Watts) float64 {
	const points = 8 // of the spread, and of the noise
	step, _ := j.step(done, 0)
	sum := 0.0
	for i := range points * points {
		spread, noise := float64(2*(i/points)+1)/points-1, float64(2*(i%points)+1)/points-1
		sum += min(max(float64(step)*(1+j.Spread*spread+j.Noise*noise), float64(idle)), float64(highest))
	}
	return sum / (points * points)
}
