package lockstep

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

const ms = time.Millisecond

// play runs a job of two nodes for 4 s. The first has a bound, and the second is free.
func play(t *testing.T, job string, bound float64) *Run {
	t.Helper()
	s, err := scenario.Parse([]byte("duration: 4s\nmachine: {nodes: 64, cap: 1MW}\njobs: [{id: a, nodes: 'n[0001-0002]', " + job + "}]"))
	if err != nil {
		t.Fatal(err)
	}
	r := New(s)
	for !r.Over() {
		r.Step(func(node int) float64 { return []float64{bound, 3100}[node] })
	}
	return r
}

func TestTheSlowestNodeSetsThePace(t *testing.T) {
	for _, c := range []struct {
		job         string
		bound, work float64
	}{
		{"power: 2800, sync: 100ms", 2800, 8},
		{"power: 2800, sync: 100ms", 2000, 4},
		{"power: 2800, sync: 100ms, curve: 0.5", 1600, 4},
		{"power: 2800, sync: 100ms", 1200, 0},
		{"power: 2800, sync: 55ms", 2400, 6},
		{"power: 2800, sync: 100ms, start: 995ms, end: 3s", 2800, 4},
		{"power: 2800", 2800, 0},
	} {
		if work := play(t, c.job, c.bound).Work(0); math.Abs(work-c.work) > 1e-6 {
			t.Errorf("%s under %v W did %v s of work, want %v", c.job, c.bound, work, c.work)
		}
	}
}

func TestDemandFollowsTheWorkClocks(t *testing.T) {
	r := play(t, "power: [[0s, 2800], [1s, 1900]], sync: 500ms, wait: 1500, end: 3995ms", 2000)
	for _, c := range []struct {
		at         time.Duration
		slow, free power.Watts
	}{
		{-1, 1200, 1200},
		{499 * ms, 2800, 2800},
		{500 * ms, 2800, 1500}, // the free node waits
		{1000 * ms, 2800, 2800},
		{1999 * ms, 2800, 1500},
		{2000 * ms, 1900, 1900}, // the second step comes a second late
		{3995 * ms, 1200, 1200},
	} {
		slow, free := r.Span(0, c.at), r.Span(1, c.at)
		if slow.Demand != c.slow || free.Demand != c.free || min(slow.Until, free.Until) <= c.at {
			t.Errorf("at %v: %+v and %+v, want demands of %v and %v", c.at, slow, free, c.slow, c.free)
		}
	}
}
