package billing

import "testing"

// Job a may have ended in the 10 s that a restore has lost. Then b owes the whole node, which draws 1.5 kW.
func TestAShareBesideAJobThatMayHaveEndedLeavesAGapForTheRest(t *testing.T) {
	w := newWorld(t)
	a := w.startSharing("a", Stake{GPUs: 3})
	w.pass(4000)
	kept := w.clock.Now
	w.clock.Now += 10_000
	w.entry(func() { w.book.Recover(2, kept, 0) })
	w.elect()
	b := w.startSharing("b", Stake{GPUs: 1})
	w.pass(9000)
	if copied := w.book.Bequest(w.book.Find(b)); copied.Measured != 2000 {
		t.Errorf("of 8 s, its copy stands for %d ms", copied.Measured)
	}
	w.pass(3000)
	w.endAll(b)
	w.wantBill(b, 4500, 12_000, 9000)

	w.entry(w.book.ConfirmAll)
	w.pass(1000)
	w.wantBill(b, 4500, 12_000, 0)
	if w.book.Find(a).InDoubt() {
		t.Error("the list has not confirmed a")
	}
}

func TestARunThatTakesAnothersTimeIsSavedAlongWithIt(t *testing.T) {
	w := newWorld(t)
	first := w.start("7", 1, 1)
	w.pass(4000)
	w.end(first, 0, Noticed)
	second := w.start("7", 1, 1)
	w.pass(4000)
	w.endAll(second)
	w.silent = w.book.Find(first).lastNodes()
	w.entry(func() {
		w.book.End(w.book.Find(second), second.Started, Dated)
		w.book.End(w.book.Find(first), second.Started+4000, Dated)
	})
	for range 50 {
		if w.pass(100); w.last(first).Sums.Had+w.last(second).Sums.Had != 8000 {
			t.Fatalf("a restore would keep %+v and %+v", w.last(first).Sums, w.last(second).Sums)
		}
	}
	w.wantBill(second, 0, 0, 0)
}
