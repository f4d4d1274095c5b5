package state

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"wattlease/internal/root/billing"
)

// monthsEnd is the last millisecond of January 2027, in the seconds of a dated cluster.
var monthsEnd = float64(time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC).UnixMilli()-1-datesBegin) / 1000

func TestARunIsCutAtEachMonthsEndAndNoDateJoinsIt(t *testing.T) {
	d := newDated(t)
	d.start(monthsEnd - 100)
	tag, end := d.Job("7").Key(), billing.LastMonthsEnd(atSecond(monthsEnd+1))
	d.list(monthsEnd+10, "running", 0, 0, 0)
	if j := d.Job("7"); j.At != end || j.Key() != tag || j.Size() != 4 {
		t.Fatalf("the job goes on as %+v", j)
	}
	d.end(monthsEnd + 20)
	d.account(0, monthsEnd+30, []float64{monthsEnd - 100, monthsEnd + 20})
	runs := d.Book().RunsOf("7")
	if len(runs) != 2 || runs[0].Ended != end || runs[1].Started != end || runs[0].Repeat || !runs[1].Repeat || runs[0].Length()+runs[1].Length() != 120_000 {
		t.Fatalf("the runs are %s", d.describe())
	}
}

func TestAJobThatTurnsOutToHaveEndedIsNotBilledInTheNextMonth(t *testing.T) {
	d := newDated(t)
	d.start(monthsEnd - 100)
	d.list(monthsEnd+10, "running", 0, 0, 0)
	d.account(0, monthsEnd+30, []float64{monthsEnd - 100, monthsEnd - 20})
	if runs := d.Book().RunsOf("7"); d.Job("7") != nil || runs[0].Length() != 80_000 || runs[1].Length() != 0 {
		t.Fatalf("the runs are %s", d.describe())
	}
}

func TestAJobWhoseEndIsTheMonthsFirstEntryIsCutToo(t *testing.T) {
	d := newDated(t)
	d.start(monthsEnd - 100)
	d.end(monthsEnd + 20)
	runs, end := d.Book().RunsOf("7"), billing.LastMonthsEnd(atSecond(monthsEnd+1))
	if len(runs) != 2 || runs[0].Ended != end || runs[1].Started != end || runs[1].Ended != atSecond(monthsEnd+20) {
		t.Fatalf("the runs are %s", d.describe())
	}
}

func (d *dated) wantAroundMonthsEnd(seconds ...float64) {
	d.t.Helper()
	var got []float64
	for _, r := range d.Book().RunsOf("7") {
		if r.Length() > 0 {
			got = append(got, float64(r.Started-atSecond(monthsEnd))/1000, float64(cmp.Or(r.Ended, atSecond(monthsEnd+1000))-atSecond(monthsEnd))/1000)
		}
	}
	if !slices.EqualFunc(got, seconds, func(a, b float64) bool { return math.Abs(a-b) < 0.01 }) {
		d.t.Errorf("the runs start and end at %v, want %v", got, seconds)
	}
}

func TestARunThatIsDatedLateIsCutToo(t *testing.T) {
	d := newDated(t)
	d.list(monthsEnd+10, "", 0, 0, 0)
	d.account(0, monthsEnd+30, []float64{monthsEnd - 35, monthsEnd + 20})
	d.wantAroundMonthsEnd(-35, 0, 0, 20)

	d = newDated(t)
	d.list(monthsEnd+10, "", 0, 0, 0)
	d.start(monthsEnd + 14)
	d.account(0, monthsEnd+30, []float64{monthsEnd - 35, 0})
	d.wantAroundMonthsEnd(-35, 0, 0, 1000)

	d = newDated(t)
	d.list(monthsEnd+10, "", 0, 0, 0)
	d.start(monthsEnd - 15) // the notice has waited
	d.wantAroundMonthsEnd(-15, 0, 0, 1000)
}

func TestANoticeThatHasWaitedOverAMonthsEndEndsBothRuns(t *testing.T) {
	d := newDated(t)
	d.start(monthsEnd - 100)
	d.list(monthsEnd+3, "running", 0, 0, 0)
	d.end(monthsEnd - 20)
	d.wantAroundMonthsEnd(-100, -20)
	d.start(monthsEnd - 10)
	d.wantAroundMonthsEnd(-100, -20, -10, 0, 0, 1000)
}

func TestADateNearAMonthsEndIsNotMovedOntoIt(t *testing.T) {
	for _, end := range []float64{-1, 1} {
		d := newDated(t)
		d.start(monthsEnd - 100)
		d.list(monthsEnd+10, "running", 0, 0, 0)
		if d.account(0, monthsEnd+30, []float64{monthsEnd - 100, monthsEnd + end}); end < 0 {
			d.wantAroundMonthsEnd(-100, end)
		} else {
			d.wantAroundMonthsEnd(-100, 0, 0, end)
		}
	}
}
