package train

import (
	"math/rand/v2"
	"time"

	"wattlease/internal/policy/estimate"
	"wattlease/internal/verify/scenario"
)

// lesson is one decision's evidence, and the truth that only the trainer knows.
type lesson struct {
	estimate.Evidence
	demands  [3]float32 // at instants for which the decision set the node's bound. A node that waits counts as if it worked
	supply   float32    // the most that the node could have had
	friction float32    // what moving a watt wastes, beside misplacing it until the next decision
	lockstep bool
	need     float32 // as in estimate.Decision
}

// lessonsPerPlay is about how many are kept, since those of one play are much alike.
const lessonsPerPlay = 160

// lessons lets a network play, and returns some of what it had to decide. So it learns from the readings that its own settings lead to.
func (x *exercise) lessons(network *estimate.Network) []lesson {
	type asked struct {
		estimate.Evidence
		node int
		at   time.Duration
	}
	rng, p := rand.New(rand.NewPCG(x.seed, 2)), x.newPlay(network)
	var kept []asked
	seen := 0
	p.enclave.Watch = func(node int, e *estimate.Evidence) {
		if p.now < zero {
			return
		}
		if seen++; len(kept) < lessonsPerPlay {
			kept = append(kept, asked{*e, node, p.now.Sub(zero)})
		} else if i := rng.IntN(seen); i < len(kept) {
			kept[i] = asked{*e, node, p.now.Sub(zero)}
		}
	}
	p.progress = make([][]time.Duration, len(x.Jobs))
	p.finish()
	traces, lessons := x.Traces(1, x.Machine.Nodes), make([]lesson, len(kept))
	lasts := max(x.sheet.Sample, 150*time.Millisecond)
	for i, a := range kept {
		l, trace := &lessons[i], &traces[a.node]
		l.Evidence, l.supply = a.Evidence, min(x.levels[a.at/tick], 1)
		l.friction = float32(min((x.sheet.Write+transit).Seconds()/lasts.Seconds(), 0.6)) / 5
		for k := range l.demands {
			l.demands[k] = p.working(trace, a.at+estimate.Horizon(x.sheet.Timing)+lasts*time.Duration(2*k+1)/6)
		}
		if j := trace.Span(a.at).Job; j >= 0 && x.Jobs[j].Synchronous() {
			var mean float32
			for _, number := range x.Jobs[j].Nodes {
				mean += p.working(&traces[number-1], a.at) / float32(len(x.Jobs[j].Nodes))
			}
			l.lockstep, l.need = true, min(max((p.working(trace, a.at)-mean)/max(mean, 0.5), -0.3), 0.3)
		}
	}
	return lessons
}

// noteProgress keeps how far each synchronous job has got by this tick.
func (p *play) noteProgress() {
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
