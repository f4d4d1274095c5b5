package audit

import (
	"math"
	"testing"

	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// underFixedSettings analyses 20 s in which the first half of 64 nodes have one setting, and the second half another.
func underFixedSettings(t *testing.T, jobs string, first, second int32) (Scores, *Promise) {
	t.Helper()
	s, err := scenario.Parse([]byte("duration: 20s\nmachine: {nodes: 64, cap: 128kW}\njobs: [" + jobs + "]"))
	if err != nil {
		t.Fatal(err)
	}
	r := record.New(s)
	r.Run.EndUS = s.Duration.Microseconds()
	for i := range r.Settings.Rows {
		r.Settings.Rows[i] = []record.Row{{UntilUS: 2 * r.Run.EndUS, Cap: []int32{first, second}[i/32], Floor: 1200}}
	}
	a, err := newAuditor(r)
	if err != nil {
		t.Fatal(err)
	}
	w := a.sampler()
	w.checkOwed()
	return w.checkDebts(w.analyze).Scores, a.promises[Reuse]
}

func TestWorkLost(t *testing.T) {
	const (
		one = "{id: a, nodes: 'n[0001-0064]', power: 2800, sync: 100ms}"
		two = "{id: a, nodes: 'n[0001-0032]', power: 2800, sync: 100ms}, {id: b, nodes: 'n[0033-0064]', power: 2800, sync: 100ms}"
	)
	for _, c := range []struct {
		name, jobs    string
		first, second int32
		lost          float64
		breaksReuse   bool
	}{
		{"equal shares", one, 2000, 2000, 0, false},
		{"a job goes at its slowest node's pace, but is owed only its sum", one, 1600, 2400, 50, false},
		{"one job's gain does not offset another's loss", two, 1600, 2400, 25, true},
	} {
		scores, reuse := underFixedSettings(t, c.jobs, c.first, c.second)
		if math.Abs(scores.WorkLostPct-c.lost) > 0.01 || (reuse.Count > 0) != c.breaksReuse {
			t.Errorf("%s: lost %.2f%%, want %v; reuse has %v", c.name, scores.WorkLostPct, c.lost, reuse.Violations)
		}
		if want := 100 * 800.0 / 2800; math.Abs(scores.WithheldPct-want) > 0.01 {
			t.Errorf("%s: withheld %.2f%%, want %.2f", c.name, scores.WithheldPct, want)
		}
	}
}

func TestDueWorkFeedsTheNodesThatNeedMore(t *testing.T) {
	scores, _ := underFixedSettings(t, "{id: a, nodes: 'n[0001-0064]', power: 2800, spread: 0.08, sync: 100ms}", 2000, 2000)
	// The neediest node demands about 224 W more than the mean, which is 1,600 W above idle.
	if scores.MisplacedPct > 0.01 || scores.WorkLostPct < 10 || scores.WorkLostPct > 14 {
		t.Errorf("equal shares misplace %.2f%% and lose %.2f%% of the work, want 0 and about 12", scores.MisplacedPct, scores.WorkLostPct)
	}
}
