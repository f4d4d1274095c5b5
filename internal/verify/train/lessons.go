package train

import (
	"math/rand/v2"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/verify/scenario"
)

// lesson is one forecast's evidence, and the truth that only the trainer knows.
type lesson struct {
	estimate.Evidence
	at time.Duration

	demands [4]float32 // at instants for which the forecast decided the node's setting. A node that waits counts as if it worked
	weight  float32    // follows how long that was

	synchronous, throttled float32 // as in estimate.Forecast
	measured               float32 // the weight of the second
}

// course is all the forecasts for one node, in order.
type course []lesson

// watched is a node to learn from.
type watched struct {
	node   int // from 0
	course course
	bounds []power.Watts // by tick
}

// practise lets a network play, so that it learns from the readings that its own settings
// lead to. It returns the course of a few nodes in each group, since the others show much the same.
func (x *exercise) practise(network *estimate.Network) (courses []course) {
	d, p := dice{rand.New(rand.NewPCG(x.seed, 2))}, x.newPlay(network)
	for _, group := range x.groups {
		for _, i := range d.Perm(len(group))[:1+len(group)/12] {
			p.watched = append(p.watched, &watched{node: group[i] - 1})
		}
	}
	p.enclave.Watch = func(node int, e *estimate.Evidence) {
		for _, w := range p.watched {
			if w.node == node {
				w.course = append(w.course, lesson{Evidence: *e, at: p.now.Sub(zero)})
			}
		}
	}
	p.progress = make([][]time.Duration, len(x.Jobs))
	p.finish()
	traces := x.Traces(1, x.Machine.Nodes)
	for _, w := range p.watched {
		for i := range len(w.course) - 1 {
			p.mark(&w.course[i], w.course[i+1].at, w, &traces[w.node], d)
		}
		courses = append(courses, append(course(nil), w.course...)) // without room to grow
	}
	return courses
}

// mark fills in the truth of a lesson, given the time of the next.
func (p *play) mark(l *lesson, next time.Duration, w *watched, trace *scenario.Trace, d dice) {
	// A setting that would be replaced sooner than this is hardly worth writing.
	from, lasts := l.at+estimate.Horizon(p.sheet.Timing), max(next-l.at, 3*p.sheet.Write+p.sheet.Sample/4, 70*time.Millisecond)
	if l.at < 0 || from+lasts > p.Duration {
		return
	}
	l.weight = float32(min(next-l.at, time.Second).Seconds()+0.12) / 0.4
	for k := range l.demands {
		l.demands[k] = p.working(trace, from+time.Duration(float64(lasts)*(float64(k)+d.Float64())/float64(len(l.demands))))
	}
	if job := trace.Span(l.at).Job; job >= 0 && p.Jobs[job].Synchronous() {
		l.synchronous = 1
	}
	const instants = 8
	l.measured = float32(min(l.Covered, time.Second).Seconds()) / 0.3
	for k := 0.0; k < instants && l.Covered > 0; k++ {
		at := max(l.at-l.Age-time.Duration(float64(l.Covered)*(k+d.Float64())/instants), 0)
		lacks := float32(max(p.run.Span(w.node, at).Demand-w.bounds[at/tick], 0)) / float32(p.sheet.Span())
		if lacks > 0.02 {
			l.throttled += 1.0 / instants
		}
	}
}

// noteProgress keeps how far each synchronous job has got by this tick, and the watched nodes' bounds.
func (p *play) noteProgress() {
	for _, w := range p.watched {
		w.bounds = append(w.bounds, p.nodes[w.node].bound)
	}
	for j := range p.progress {
		if job := &p.Jobs[j]; job.Synchronous() {
			p.progress[j] = append(p.progress[j], seconds(p.run.Work(j)/float64(len(job.Nodes))))
		}
	}
}

// working returns the part of its range that a node would have demanded at a time, had it not been waiting.
func (p *play) working(trace *scenario.Trace, at time.Duration) float32 {
	at = min(at, p.Duration-tick)
	span := trace.Span(at)
	if span.Job >= 0 && p.Jobs[span.Job].Synchronous() {
		span.Demand = trace.Phase(&p.Jobs[span.Job], p.progress[span.Job][at/tick], at).Demand
	}
	return float32(span.Demand-p.sheet.Min) / float32(p.sheet.Span())
}
