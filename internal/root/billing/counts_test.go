package billing

import (
	"fmt"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

func TestAWaveOfEndsCostsNoJobItsEnergy(t *testing.T) {
	w := newWorld(t)
	alone := w.start("alone", 31, 31)
	var tasks []Key
	for i := range uint32(4500) {
		tasks = append(tasks, w.start(fmt.Sprint(i), 1+i%30, 1+i%30))
	}
	w.pass(2000)
	for _, key := range append(tasks, alone) {
		w.end(key, 0, Noticed)
	}
	w.pass(60_000)
	w.wantBill(alone, 31*3000, 2000, 0)
	w.wantBill(tasks[len(tasks)-1], 30*3000, 2000, 0)
}

func TestThePartAfterALateSuspensionIsChargedThoughOtherRunsAreForgotten(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 1)
	w.pass(50_000)
	w.book.KnownSince, w.book.ForgottenUntil = noon+40_000, noon+40_000
	w.end(job, 46_000, Dated)
	w.end(w.place(Key{"7", noon + 40_000}, power.Normal, ranges.Of(1)), 10_000, Dated) // a list's guess, which accounting takes back
	rest := w.place(Key{"7", noon + 8000}, power.Normal, ranges.Of(1))
	w.end(rest, 0, Noticed)
	w.pass(2000)
	w.wantBill(rest, 63_000, 42_000, 0)
}

func TestAJobCountsOnceInWhateverOrderItsRunsAreLearned(t *testing.T) {
	for emptied, runs := range map[int64]int64{0: 2, 2000: 1} {
		w := newWorld(t)
		w.pass(10_000)
		late := w.start("7", 1, 1)
		w.pass(2000)
		w.end(late, emptied, Dated)
		early := w.place(Key{"7", noon + 1000}, power.Normal, ranges.Of(1))
		w.end(early, 5000, Dated)
		w.pass(2000)
		if first, second := w.last(early), w.last(late); first.Repeat || !second.Repeat || first.Sums.Runs+second.Sums.Runs != runs {
			t.Errorf("want one job with %d runs, and the records are %+v and %+v", runs, first, second)
		}
	}
}

func TestAStartThatIsLearnedLateKeepsItsPeak(t *testing.T) {
	w := newWorld(t)
	w.edit = func(a *wire.Answer) {
		for i := range a.Draws {
			if at := a.From + (a.Until-a.From)*int64(2*i+1)/8 - noon; at > 7000 && at < 8000 {
				a.Draws[i] = 9000
			}
		}
	}
	w.pass(52_000)
	job := w.place(Key{"7", noon}, power.Normal, ranges.Of(1))
	w.end(job, 0, Noticed)
	if w.pass(3000); w.wantBill(job, 78_000, 52_000, 0).Peak != 9000 {
		t.Errorf("the peak is %v", w.last(job).Peak)
	}
}

func TestGuestsOnASilentNodeCostTheirHostOnlyThatNode(t *testing.T) {
	w := newWorld(t)
	w.silent = ranges.Of(2)
	host := w.start("host", 1, 2)
	for i := range 100 {
		w.pass(1000)
		guest := w.start(fmt.Sprint(i), 2, 2)
		w.pass(1000)
		w.end(guest, 0, Noticed)
	}
	w.end(host, 0, Noticed)
	w.pass(10_000)
	w.wantBill(host, 300_000, 400_000, 200_000)
}

func TestAJobWhoseFirstRunHadNoTimeStillCountsAfterAChange(t *testing.T) {
	w := newWorld(t)
	first := w.start("7", 1, 1)
	w.end(first, 0, Dated)
	w.pass(4000)
	resumed := Placement{Label: Label{Key: Key{"7", w.date()}, Repeat: true}, Nodes: ranges.Of(1), Hostlist: func() string { return "n1" }}
	for range 2 {
		w.entry(func() { w.book.Place(resumed, w.date()) })
		w.pass(2000)
	}
	w.end(resumed.Key, 0, Noticed)
	if w.pass(2000); w.last(resumed.Key).Repeat {
		t.Errorf("neither %+v nor %+v counts as the job", w.last(first), w.last(resumed.Key))
	}
}
