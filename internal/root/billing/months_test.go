package billing

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

// endMonthIn sets the clocks, and returns the date of that month's end.
func (w *world) endMonthIn(millis int64) int64 {
	w.clock.Stepped = LastMonthsEnd(noon) - w.clock.Now - millis
	w.entry(func() {})
	w.book.LastStep = step{}
	return LastMonthsEnd(noon)
}

func TestACrowdedOutRunIsCutWhenAListProlongsIt(t *testing.T) {
	w := newWorld(t)
	month := w.endMonthIn(10_000)
	job := w.start("7", 1, 1)
	w.pass(2000)
	w.entry(func() { w.book.CrowdOut(w.book.Find(job), w.date()) })
	for range 2 {
		w.pass(12_000)
		w.entry(func() { w.book.ProlongCrowdedOut("7", w.date()) })
	}
	w.pass(5000)
	w.wantBill(job, 15_000, 10_000, 0)
	w.wantBill(Key{"7", month}, 24_000, 16_000, 0)
}

func TestALateCutKeepsWhatAgentsHaveForgotten(t *testing.T) {
	w := newWorld(t)
	month := w.endMonthIn(100_000)
	job := w.start("7", 1, 1)
	w.pass(10_000)
	w.entry(func() { w.book.Recover(2, w.clock.Now, 0) })
	if w.pass(400_000); w.book.MayCut(w.book.Find(job), month) {
		t.Error("a run in doubt may be cut")
	}
	w.entry(w.book.ConfirmAll)
	w.pass(1000)
	w.forgetUpToNow(ranges.Of(1))
	w.entry(func() { w.book.GoOn(w.book.Find(job), month) })
	w.pass(9000)
	w.end(Key{"7", month}, 0, Noticed)
	w.pass(5000)
	w.wantBill(job, 150_000, 100_000, 0)
	w.wantBill(Key{"7", month}, 479_000, 320_000, 1000) // its last second before the cut had no count yet
}

func TestARunThatARecoveryLeftInDoubtIsCutWhereItsWitnessesHadIt(t *testing.T) {
	w := newWorld(t)
	month := w.endMonthIn(20_000)
	job := w.place(Key{"7", w.date()}, power.Normal, ranges.Of(1))
	w.pass(10_100)
	w.clock.Now += 29_900
	w.entry(func() { w.book.Recover(2, noon+10_000, 0) })
	w.elect()
	w.edit = func(a *wire.Answer) {
		if a.Job != 0 {
			vouched := Period{a.From, min(a.Until, noon+30_000)}
			vouched.Until = max(vouched.From, vouched.Until)
			a.Millis, a.Joules, a.Vouched = vouched.Length(), joules(1, vouched), noon+30_000
		}
	}
	w.pass(2000)
	w.end(job, 0, Cleared)
	w.pass(5000)
	w.wantBill(job, 30_000, 20_000, 0)
	w.wantBill(Key{"7", month}, 15_000, 10_000, 12_000)
}

func TestARunIsCutAtEachMonthsEndThatNoRootSaw(t *testing.T) {
	w := newWorld(t)
	first := w.endMonthIn(10_000)
	job := w.start("7", 1, 1)
	second := LastMonthsEnd(first + 32*24*3_600_000)
	w.clock.Now += second - first + 14_000
	w.end(job, 0, Noticed)
	w.pass(5000)
	w.wantBill(job, 15_000, 10_000, 0)
	w.wantBill(Key{"7", first}, (second-first)*3/2, second-first, 0)
	w.wantBill(Key{"7", second}, 6000, 4000, 0)
}

func TestYearsWithNoRootGiveARunOnlyTwoRecords(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 1)
	w.clock.Now += 13 * 365 * 24 * 3_600_000
	if w.end(job, 0, Noticed); w.book.CountRuns("7") != 2 {
		t.Errorf("it has %d runs", w.book.CountRuns("7"))
	}
}

func TestFormat6CutsARunOnceAndCountsTheRestAnew(t *testing.T) {
	w := newWorld(t)
	w.book.Format7 = false
	month := w.endMonthIn(10_000)
	job := w.start("7", 1, 1)
	w.pass(14_000)
	w.entry(func() {
		w.book.End(w.book.Find(job), w.date(), Noticed)
		w.book.CutEndedInFormat6(month)
	})
	if rest := w.book.Find(Key{"7", month}); rest == nil || len(rest.Slices) > 0 {
		t.Fatalf("the rest is %+v", rest)
	}
	w.pass(5000)
	w.wantBill(job, 15_000, 10_000, 0)
	w.wantBill(Key{"7", month}, 6000, 4000, 0)
}
