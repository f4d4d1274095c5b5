package audit

import (
	"strings"
	"testing"
)

// A ramp of 60 kW/min gives 1 kW a second, and the step is 2% of 160 ranges of 1,900 W, or 6,080 W.
func TestTheSumOfSettingsKeepsToARamp(t *testing.T) {
	const ramp = 60_000
	for name, c := range map[string]struct {
		from, to int64 // in which all nodes are at their floors
		rise     int32 // of each node afterwards
		rate     int64
		broken   bool
	}{
		"a fall that is over just in time":     {5 * second, 15*second - 1, 800, ramp, false},
		"one that is not":                      {5 * second, 15 * second, 800, ramp, true},
		"a rise of the step and 10 s worth":    {5 * second, 19 * second, 100, ramp, false},
		"a rise that was saved up for 20 s":    {5 * second, 25 * second, 101, ramp, true},
		"the same under a ramp twice as steep": {5 * second, 25 * second, 101, 2 * ramp, false},
	} {
		r := tightRun(t)
		for i := range r.Ledger {
			r.Ledger[i].Ramp = c.rate
		}
		r.set(1, nodes, c.from, c.to, 1200)
		r.set(1, nodes, c.to, onward, 1200+c.rise)
		if p := r.judge().Promises[Ramp]; p.OK == c.broken {
			t.Errorf("%s: ok is %v, with %v", name, p.OK, p.Violations)
		}
	}
}

func TestARampIsJudgedOnlyWhileThereIsOne(t *testing.T) {
	r := tightRun(t)
	r.set(1, nodes, 5*second, 20*second, 1200)
	if p := r.judge().Promises[Ramp]; p != nil {
		t.Errorf("a run with no ramp has the verdict %+v", p)
	}
	for i := range r.Ledger {
		r.Ledger[i].Ramp = 60_000
	}
	if report := r.judge(); !report.Promises[Reuse].OK {
		t.Errorf("watts that a ramp holds back are owed: %v", report.Promises[Reuse].Violations)
	}
	r.books(19*second, 320_000, 192_000, 64_000, 64_000)
	if p := r.judge().Promises[Ramp]; !p.OK {
		t.Errorf("a jump after the ramp was turned off breaks it: %v", p.Violations)
	}
}

func TestThePrintedReportSaysThatReuseIsNotJudgedUnderARamp(t *testing.T) {
	for ramp, want := range map[bool]string{false: "reuse            held\n", true: "reuse            not judged under a ramp"} {
		r := tightRun(t)
		if ramp {
			for i := range r.Ledger {
				r.Ledger[i].Ramp = 60_000
			}
		}
		var printed strings.Builder
		r.judge().Print(&printed)
		if !strings.Contains(printed.String(), want) {
			t.Errorf("want %q in\n%s", want, &printed)
		}
	}
}
