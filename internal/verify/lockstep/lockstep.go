// Package lockstep plays synchronous jobs: those that advance at their slowest node's pace, so
// that their demand depends on the watts that they get. The simulator, the lab and the baselines
// play them as a run goes on, and the auditor plays them again from the run's settings.
package lockstep

import (
	"iter"
	"sort"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// Tick is how often work clocks advance, counted from time zero.
const Tick = 10 * time.Millisecond

// Bounds gives the most that a node, counted from 0, may draw at the start of a tick.
type Bounds func(node int) float64

// Run is every node's demand in one play of a scenario. While nobody steps it, it is safe for concurrent use.
type Run struct {
	traces     []scenario.Trace
	changes    []history     // by node: its demand in synchronous jobs, up to the tick that begins at now
	unhindered []history     // likewise, if no node waited; or nil
	jobs       []*job        // in the scenario's order; nil for one that is not synchronous
	coming     []*job        // by start
	running    []*job        // their demand in the tick that begins at now is known
	changed    []*worker     // those whose demand in that tick is new
	now        time.Duration // the start of the next tick to play
}

// change is a node's demand from the start of a tick on.
type change struct{ tick, demand int32 }

// history is one node's changes. The last is at hand, since a run that is being played is mostly asked about that.
type history struct {
	changes []change
	last    change
}

func (h *history) add(at time.Duration, demand power.Watts) {
	h.last = change{int32(at / Tick), int32(demand)}
	h.changes = append(h.changes, h.last)
}

// New returns a run at time zero.
func New(s *scenario.Scenario) *Run { return newRun(s, nil) }

// NewWithUnhindered returns a run that also knows what each node would demand if none waited.
func NewWithUnhindered(s *scenario.Scenario) *Run {
	return newRun(s, make([]history, s.Machine.Nodes))
}

func newRun(s *scenario.Scenario, unhindered []history) *Run {
	r := &Run{traces: s.Traces(1, s.Machine.Nodes), changes: make([]history, s.Machine.Nodes), unhindered: unhindered, jobs: make([]*job, len(s.Jobs))}
	for i := range s.Jobs {
		if planned := &s.Jobs[i]; planned.Synchronous() {
			r.jobs[i] = &job{Job: planned}
			r.coming = append(r.coming, r.jobs[i])
		}
	}
	sort.SliceStable(r.coming, func(a, b int) bool { return r.coming[a].Start < r.coming[b].Start })
	r.beginTick()
	return r
}

// Now returns the start of the next tick to play. Demand is known up to that tick's end.
func (r *Run) Now() time.Duration { return r.now }

// Over reports whether no synchronous job is left to play.
func (r *Run) Over() bool { return len(r.coming)+len(r.running) == 0 }

// Step plays one tick.
func (r *Run) Step(bounds Bounds) {
	for _, j := range r.running {
		j.work(bounds)
	}
	r.now += Tick
	r.beginTick()
}

// beginTick starts and ends jobs, and notes each node's demand in the tick that begins now.
func (r *Run) beginTick() {
	for ; len(r.coming) > 0 && r.coming[0].Start <= r.now; r.coming = r.coming[1:] {
		r.coming[0].start(r.traces, r.unhindered != nil)
		r.running = append(r.running, r.coming[0])
	}
	running := r.running[:0]
	r.changed = r.changed[:0]
	for _, j := range r.running {
		if r.now >= j.End {
			j.workers, j.abreast = nil, nil
			continue
		}
		running = append(running, j)
		for i := range j.workers {
			w := &j.workers[i]
			if j.abreast != nil && j.updateUnhindered(i, r.now) {
				r.unhindered[w.node].add(r.now, j.abreast[i].Demand)
			}
			if w.updateDemand(j, r.now) {
				r.changes[w.node].add(r.now, w.demand)
				r.changed = append(r.changed, w)
			}
		}
	}
	r.running = running
}

// Changed yields each node of a synchronous job that has a new demand in the tick that begins now.
func (r *Run) Changed() iter.Seq2[int, power.Watts] {
	return func(yield func(int, power.Watts) bool) {
		for _, w := range r.changed {
			if !yield(w.node, w.demand) {
				return
			}
		}
	}
}

// Work returns the seconds of work that a job's nodes have done together, or 0 if it is not synchronous.
func (r *Run) Work(job int) float64 {
	if j := r.jobs[job]; j != nil {
		return j.lowest.Seconds() * float64(len(j.Nodes))
	}
	return 0
}

// Cursor is where a node's last span lay, so that a later one is found quickly. Its zero value suits any time.
type Cursor struct {
	job  int32 // from 1, if it is synchronous
	next int32 // the first change after it
}

// Span returns the stretch of a node's demand that holds a time. Nodes count from 0.
func (r *Run) Span(node int, at time.Duration) scenario.Span { return r.SpanFrom(&Cursor{}, node, at) }

// SpanFrom is Span for a caller that keeps a cursor for the node.
func (r *Run) SpanFrom(c *Cursor, node int, at time.Duration) scenario.Span {
	return r.span(c, &r.changes[node], node, at)
}

// Unhindered is SpanFrom if no node waited: each demands what it would at its job's lowest work clock.
// It needs a cursor of its own, and a run from NewWithUnhindered.
func (r *Run) Unhindered(c *Cursor, node int, at time.Duration) scenario.Span {
	return r.span(c, &r.unhindered[node], node, at)
}

func (r *Run) span(c *Cursor, h *history, node int, at time.Duration) scenario.Span {
	began := at.Truncate(Tick)
	if c.job == 0 || began < r.jobs[c.job-1].Start || at >= r.jobs[c.job-1].End || began > r.now {
		span := r.traces[node].Span(at)
		if c.job = 0; span.Job < 0 || r.jobs[span.Job] == nil {
			return span
		}
		if j := r.jobs[span.Job]; began < j.Start || began > r.now { // no work clock has been read for this tick
			span.Until = min(began+Tick, j.End)
			return span
		}
		c.job = int32(span.Job) + 1
	}
	present, until := h.last, r.now+Tick
	if tick := int32(at / Tick); tick < present.tick {
		c.next = int32(firstAfter(h.changes, tick, int(c.next)))
		present, until = h.changes[c.next-1], time.Duration(h.changes[c.next].tick)*Tick
	}
	return scenario.Span{Demand: power.Watts(present.demand), Job: int(c.job - 1), Until: min(until, r.jobs[c.job-1].End)}
}

// firstAfter returns the place of the first change after a tick, which there must be. It is mostly at a guess, just behind that, or the last.
func firstAfter(changes []change, tick int32, guess int) int {
	for _, i := range [...]int{guess, guess + 1, len(changes) - 1} {
		if 0 < i && i < len(changes) && changes[i-1].tick <= tick && tick < changes[i].tick {
			return i
		}
	}
	return sort.Search(len(changes), func(i int) bool { return changes[i].tick > tick })
}

// Demand returns a node's demand for a device whose true clock showed zero at time zero. Only one goroutine may call that.
func (r *Run) Demand(node int, zero clock.Time) func(clock.Time) (power.Watts, clock.Time) {
	var c Cursor
	return func(at clock.Time) (power.Watts, clock.Time) { return r.SpanFrom(&c, node, at.Sub(zero)).On(zero, at) }
}
