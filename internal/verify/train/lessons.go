package train

import (
	"math/rand/v2"
	"sort"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
	"wattlease/internal/verify/sim"
)

// lesson is one forecast's evidence, and the truth that only the simulator knows.
type lesson struct {
	estimate.Evidence
	at clock.Time

	demands [4]float32 // at instants for which the forecast decided the node's setting
	weight  float32    // follows how long that was

	throttled, lack float32 // as in estimate.Forecast
	measured        float32 // the weight of those two
}

// course is all the forecasts that one manager made for one node, in order.
type course []lesson

// recorder notes the evidence for the watched nodes' forecasts.
type recorder struct {
	estimate.Forecaster
	now     func() clock.Time
	watched map[string]int
	places  map[*estimate.Memory]int // in courses
	courses []course
	nodes   []int // of the courses
}

func (r *recorder) Forecast(node string, e *estimate.Evidence, m *estimate.Memory, scratch *estimate.Activations) estimate.Forecast {
	if number := r.watched[node]; number != 0 {
		place, known := r.places[m]
		if !known {
			place, r.places[m] = len(r.courses), len(r.courses)
			r.courses, r.nodes = append(r.courses, nil), append(r.nodes, number)
		}
		r.courses[place] = append(r.courses[place], lesson{Evidence: *e, at: r.now()})
	}
	return r.Forecaster.Forecast(node, e, m, scratch)
}

// practise lets a network control a drawn machine. So it learns from the readings that its own settings lead to.
func practise(network *estimate.Network, class int, seed uint64) ([]course, error) {
	d := dice{rand.New(rand.NewPCG(seed, uint64(class)))}
	s, watched := d.machine(class)
	var networks estimate.Networks
	networks[class] = *network
	r := &recorder{Forecaster: &networks, watched: map[string]int{}, places: map[*estimate.Memory]int{}}
	for _, number := range watched {
		r.watched[s.Machine.NodeName(number)] = number
	}
	played, err := sim.Rehearse(s, seed, func(now func() clock.Time) estimate.Forecaster {
		r.now = now
		return r
	})
	if err != nil {
		return nil, err
	}
	traces := s.Traces(1, s.Machine.Nodes)
	for i, c := range r.courses {
		node := r.nodes[i]
		t := truth{s.Machine.Sheet(node), &traces[node-1], played.Settings.Rows[node-1], clock.Time(played.Run.ZeroUS * 1000), s.Duration}
		t.mark(c, d)
		r.courses[i] = append(course(nil), c...) // without room to grow
	}
	return r.courses, nil
}

// truth is what really happened on one node.
type truth struct {
	datasheet.Sheet
	trace    *scenario.Trace
	rows     []record.Row
	zero     clock.Time
	duration time.Duration
}

// mark fills in each lesson's truth.
func (t truth) mark(c course, d dice) {
	for i := range len(c) - 1 {
		l := &c[i]
		// A setting that would be replaced sooner than this is hardly worth writing.
		lasts := max(c[i+1].at.Sub(l.at), t.Write+t.Sample/4, 70*time.Millisecond)
		from := l.at.Add(estimate.Horizon(t.Timing))
		if l.at < t.zero || from.Add(lasts).Sub(t.zero) > t.duration {
			continue
		}
		l.weight = float32(min(c[i+1].at.Sub(l.at), time.Second).Seconds()+0.12) / 0.4
		for k := range l.demands {
			at := from.Add(time.Duration(float64(lasts) * (float64(k) + d.Float64()) / float64(len(l.demands))))
			l.demands[k] = t.part(t.trace.Demand(at.Sub(t.zero)) - t.Min)
		}
		t.markThrottling(l, d)
	}
}

func (t truth) markThrottling(l *lesson, d dice) {
	const instants = 8
	l.measured = float32(min(l.Covered, time.Second).Seconds()) / 0.3
	for k := 0.0; k < instants && l.Covered > 0; k++ {
		at := l.at.Add(-l.Age - time.Duration(float64(l.Covered)*(k+d.Float64())/instants))
		lacks := max(t.trace.Demand(at.Sub(t.zero))-t.bound(at), 0)
		l.lack += t.part(lacks) / instants
		if lacks > t.Span()/50 {
			l.throttled += 1.0 / instants
		}
	}
}

func (t truth) part(w power.Watts) float32 { return float32(w) / float32(t.Span()) }

func (t truth) bound(at clock.Time) power.Watts {
	bound := t.Min
	for i := sort.Search(len(t.rows), func(i int) bool { return t.rows[i].TimeUS > at.Microseconds() }) - 1; i >= 0; i-- {
		bound = max(bound, power.Watts(t.rows[i].Cap))
		if t.rows[i].TimeUS <= at.Add(-t.Settle).Microseconds() {
			break
		}
	}
	return bound
}
