package plan

import (
	"cmp"
	"context"
	"math"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/verify/lockstep"
	"wattlease/internal/verify/workload"
)

const (
	// The watts are shared out anew once in each step. A step is a minute, or less if the period would have too few.
	// Jobs start and end at their own times in between.
	longestStep = 60
	fewestSteps = 6000

	// A replay goes on after the period, to see its last jobs end, but for no longer than so many periods in all.
	mostPeriods = 3
)

// replay plays the queue on one machine.
type replay struct {
	*Plan
	*Result
	scheduler

	now, step float64
	arrivals  []int32 // the jobs that have yet to be submitted
	ending    []*job  // those that end in this step, the soonest first

	groups allocate.Groups
	share  func(allocate.Need) power.Watts // at this step's level
	stale  bool                            // some job's demand has changed since that was found
}

// job is one that runs.
type job struct {
	*workload.Submission
	nodes  int
	length float64 // at full speed, on those nodes

	started, due float64 // due is when it would end at full speed
	done, at     float64 // it had done so many seconds of its work at that time

	phase  float64 // the step of its work in which demand was sampled
	demand power.Watts
	gets   power.Watts
	speed  float64
}

func (j *job) end() float64 { return j.at + max(j.length-j.done, 0)/j.speed }

func arrivalOrder(jobs []workload.Submission) []int32 {
	order := make([]int32, len(jobs))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortStableFunc(order, func(a, b int32) int { return cmp.Compare(jobs[a].At, jobs[b].At) })
	return order
}

func newReplay(p *Plan, result *Result, arrivals []int32) *replay {
	r := &replay{Plan: p, Result: result, step: min(longestStep, p.Period()/fewestSteps), arrivals: arrivals, stale: true}
	r.free = result.Nodes
	return r
}

func (r *replay) run(ctx context.Context) error {
	last := mostPeriods * max(r.Period(), r.Queue.Span)
	for r.now < last && len(r.arrivals)+len(r.running) > 0 && ctx.Err() == nil {
		until := r.now + r.step
		if len(r.running) == 0 {
			until = r.nextArrival()
		} else if r.now < r.Period() {
			until = min(until, r.Period())
		}
		r.playUntil(r.shareOut(until))
	}
	r.giveUp()
	return ctx.Err()
}

// shareOut divides the cap for the step that ends at until, and counts that step's energy.
// It returns the step's end, which comes sooner if all jobs end before it.
func (r *replay) shareOut(until float64) float64 {
	for _, j := range r.running {
		r.advance(j)
		r.sample(j)
	}
	if r.stale {
		r.pour()
	}
	demand, withheld := r.Queue.Idle*power.Watts(r.free), power.Watts(0)
	for _, j := range r.running {
		r.expectEnd(j, until)
		demand, withheld = demand+j.demand*power.Watts(j.nodes), withheld+(j.demand-j.gets)*power.Watts(j.nodes)
	}
	if len(r.running) > 0 && len(r.ending) == len(r.running) {
		until = r.ending[len(r.ending)-1].end()
	}
	seconds := max(min(until, r.Period())-r.now, 0)
	r.DemandJ, r.WithheldJ = r.DemandJ+float64(demand)*seconds, r.WithheldJ+float64(withheld)*seconds
	if withheld > 0 {
		r.CappedS += seconds
	}
	return until
}

func (r *replay) pour() {
	r.groups.Clear()
	for _, j := range r.running {
		r.groups.Add(r.needOf(j), j.nodes)
	}
	r.share, r.stale = r.groups.Pour(r.Cap-r.Queue.Floor*power.Watts(r.Nodes)), false
	for _, j := range r.running {
		r.feed(j)
	}
}

// advance brings a job's work up to the present.
func (r *replay) advance(j *job) {
	r.WorkS += j.speed * float64(j.nodes) * max(min(r.now, r.Period())-j.at, 0)
	j.done, j.at = j.done+j.speed*(r.now-j.at), r.now
}

// sample looks at a job's demand once in each step of its work, and not of the clock, so that a phase which is throttled lasts longer.
// The points are scattered within their steps, or a job whose rhythm divides the step would always be seen in one phase.
func (r *replay) sample(j *job) {
	if phase := math.Floor(j.done / r.step); phase != j.phase {
		_, scatter := math.Modf((phase + 1) * math.Phi)
		demand := max(power.Watts(j.Demand((phase+scatter)*r.step)), r.Queue.Idle)
		j.phase, j.demand, r.stale = phase, demand, r.stale || demand != j.demand
	}
}

func (r *replay) needOf(j *job) allocate.Need {
	return allocate.Need{Priority: j.Priority, Span: r.Queue.Highest - r.Queue.Floor, Want: j.demand - r.Queue.Floor}
}

// feed gives a job its watts and its speed for the rest of the step.
func (r *replay) feed(j *job) {
	j.gets = min(r.Queue.Floor+r.share(r.needOf(j)), j.demand)
	j.speed = lockstep.Speed(float64(j.gets-r.Queue.Idle), float64(j.demand-r.Queue.Idle), r.Curve)
}

func (r *replay) expectEnd(j *job, until float64) {
	if j.end() <= until {
		r.ending = insertBy(r.ending, j, (*job).end)
	}
}

func (r *replay) nextArrival() float64 {
	if len(r.arrivals) == 0 {
		return math.Inf(1)
	}
	return r.Queue.Jobs[r.arrivals[0]].At / r.Load
}

// playUntil lets jobs end, arrive and start.
func (r *replay) playUntil(until float64) {
	for {
		switch arrival := r.nextArrival(); {
		case len(r.ending) > 0 && r.ending[0].end() <= arrival:
			j := r.ending[0]
			r.now, r.ending, r.stale = j.end(), r.ending[1:], true
			r.release(j)
			r.finish(j)
		case arrival <= until:
			for r.now = arrival; r.nextArrival() == arrival; r.arrivals = r.arrivals[1:] {
				r.enqueue(r.request(r.arrivals[0]))
			}
		default:
			r.now = until
			return
		}
		r.schedule(r.now, func(w request) *job {
			j := &job{Submission: &r.Queue.Jobs[w.rank], nodes: int(w.nodes), length: w.length, started: r.now, due: r.now + w.length, at: r.now, phase: -1}
			r.sample(j)
			r.feed(j)
			r.expectEnd(j, until)
			return j
		})
	}
}

// request lets a job that is larger than the machine do the same work on all of it.
func (r *replay) request(rank int32) request {
	submitted := &r.Queue.Jobs[rank]
	asked := submitted.Nodes
	nodes := min(asked, r.Nodes)
	return request{rank: rank, nodes: int32(nodes), length: submitted.Length * float64(asked) / float64(nodes)}
}

func (r *replay) finish(j *job) {
	r.advance(j)
	r.count(j.Submission, Tally{Jobs: 1, WaitS: j.started - j.At/r.Load, RanS: (r.now - j.started) * float64(j.nodes), DoneS: j.done * float64(j.nodes)})
}

// giveUp counts the jobs that have not ended, with the time that they have had so far.
func (r *replay) giveUp() {
	r.Unfinished = len(r.running) + len(r.waiting)
	for _, j := range r.running {
		r.finish(j)
	}
	for _, w := range r.waiting {
		submitted := &r.Queue.Jobs[w.rank]
		r.count(submitted, Tally{Jobs: 1, WaitS: r.now - submitted.At/r.Load})
	}
}

func (r *replay) count(job *workload.Submission, t Tally) {
	r.All.add(t)
	r.bySize[sizeClass(job.Nodes)].add(t)
	r.byPriority[slices.Index(priorities[:], job.Priority)].add(t)
	r.ended.Add(1)
}
