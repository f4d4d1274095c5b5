package audit

import (
	"math"
	"testing"

	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// The reference figure for a fixed, equal split comes from an independent model.
func TestEqualSplit(t *testing.T) {
	const want = 8.22
	s, err := scenario.Load("../../../scenarios/small-day.yaml")
	if err != nil {
		t.Fatal(err)
	}
	r := record.New(s)
	r.Run.EndUS = s.Duration.Microseconds()
	for i := range r.Settings.Rows {
		r.Settings.Rows[i] = []record.Row{{UntilUS: never, Cap: 2500, Floor: 1200}}
	}
	got, err := Score(r)
	if err != nil || math.Abs(got.Scores.MisplacedPct-want) > 0.005 {
		t.Errorf("%+v, %v; want %.2f misplaced", got.Scores, err, want)
	}
}

func TestScores(t *testing.T) {
	r := tightRun(t)
	r.Scenario.Jobs = emptyRun(t, `
duration: 30s
machine: {nodes: 160, cap: 320kW}
jobs:
  - {id: steady, nodes: "n[0001-0080]", power: 3100}
  - {id: early, nodes: "n[0081-0160]", power: 3100, end: 5s}
  - {id: urgent, nodes: "n[0081-0160]", power: 2200, start: 20s, priority: high}
`).Scenario.Jobs
	// At 5 s steady may have 2,800 W a node, and gets it 40 ms later.
	r.set(81, 160, 5*second, 20*second+200*millisecond, 1200)
	r.set(1, 80, 5*second+40*millisecond, onward, 2800)
	// From 10 s the cap leaves it 2,600 W, which it comes down to in 30 ms.
	r.ask(setCap(304_000), 10*second, r.books(10*second, 304_000, 192_000, 0, 0))
	r.set(1, 80, 10*second+30*millisecond, onward, 2600)
	// From 20 s urgent should have 2,200 W, and for 200 ms steady has it instead.
	r.set(1, 80, 20*second+200*millisecond, onward, 1600)
	r.set(81, 160, 20*second+200*millisecond, onward, 2200)
	// One lease runs out, and another is renewed at its last instant.
	r.edit(1, 1, 25*second, 26*second, func(row *record.Row) { row.UntilUS = zero + 25*second + 500*millisecond })
	r.edit(2, 2, 25*second, 26*second, func(row *record.Row) { row.UntilUS = zero + 26*second })

	got := r.judge().Analysis
	const idealJ, strandedJ = 320_000*10 + 304_000*20, 80*800*0.04 + 400*0.5
	near := func(name string, got, want float64) {
		t.Helper()
		if math.Abs(got-want) > 1e-6*want {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
	s := got.Scores
	near("stranded_pct", s.StrandedPct, 100*strandedJ/idealJ)
	near("misplaced_pct", s.MisplacedPct, 100*(strandedJ+80*1000*0.2)/idealJ)
	near("urgent's ideal", got.Jobs[2].IdealJ, 80*2200*10)
	near("urgent's draw", got.Jobs[2].DrawJ, 80*(2200*10-1000*0.2))
	near("steady's spread", got.Jobs[0].SpreadW, 400*0.5/30)
	near("changes_per_s", s.ChangesPerS, (5*80+1)/30.0) // the write after the lapse is one
	if s.ReuseMS != (Waits{1, 40, 40, 40}) || s.LowerMS != (Waits{1, 30, 30, 30}) || s.StartMS != (Waits{1, 200, 200, 200}) || s.FloorDrops != 1 {
		t.Errorf("got %+v", s)
	}
}

func TestIdealReservesUnusedFloors(t *testing.T) {
	r := emptyRun(t, `
duration: 1s
machine: {nodes: 64, cap: 78800}
jobs:
  - {id: low, nodes: n0001, power: 3000, priority: low}
  - {id: secret, nodes: n0002, power: 3000, priority: high, announce: false}
  - {id: plain, nodes: n0003, power: 3000}
`)
	r.ask(setFloor(64, 2200), -second, 1)
	got, err := Score(r.Record)
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []float64{1200, 1700, 1700} {
		if job := got.Jobs[i]; math.Abs(job.IdealJ-want) > 1e-6 {
			t.Errorf("%s has an ideal of %v J, want %v", job.ID, job.IdealJ, want)
		}
	}
}

func TestIdealOfMixedRanges(t *testing.T) {
	r := emptyRun(t, `
duration: 1s
machine: {nodes: 64, cap: 77150, types: [{nodes: n0002, min: 300, max: 900, idle: 300, device: bmc}]}
jobs:
  - {id: wide, nodes: n0001, power: 3100}
  - {id: narrow, nodes: n0002, power: 3100}
`)
	// The narrow node's setting falls at time zero, and it goes on drawing the old one.
	r.Settings.Rows[1] = []record.Row{{TimeUS: zero - second, UntilUS: zero - 500*millisecond, Cap: 800, Floor: 300}}
	got, err := Score(r.Record)
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []JobScore{{IdealJ: 1200 + 1900/2, DrawJ: 1200}, {IdealJ: 300 + 600/2, DrawJ: (800 + 300) / 2}} {
		if job := got.Jobs[i]; math.Abs(job.IdealJ-want.IdealJ) > 1e-6 || math.Abs(job.DrawJ-want.DrawJ) > 1e-6 {
			t.Errorf("got %+v, want %+v", job, want)
		}
	}
}
