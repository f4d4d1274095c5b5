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
	if copied := w.book.Bequest(w.book.Find(b)); copied.Measured-copied.Doubted != 2000 {
		t.Errorf("of 8 s, its copy stands for %d ms", copied.Measured-copied.Doubted)
	}
	w.pass(3000)
	w.endAll(b)
	if r := w.wantBill(b, 4500, 12_000, 9000); r.Mean() > r.Peak {
		t.Errorf("its mean is %v, and its peak %v", r.Mean(), r.Peak)
	}

	w.entry(w.book.ConfirmAll)
	w.pass(1000)
	w.wantBill(b, 4500, 12_000, 0)
	if w.book.Find(a).InDoubt() {
		t.Error("the list has not confirmed a")
	}
}

func TestAJobThatBeganBesideAnUndatedEndPaysOnlyItsShare(t *testing.T) {
	w := newWorld(t)
	large := w.startSharing("large", Stake{GPUs: 7})
	w.pass(4000)
	small := w.startSharing("small", Stake{GPUs: 1})
	w.pass(8000)
	w.endAll(small)
	w.end(large, 0, Unlisted)
	w.entry(func() { w.book.SetUndated(w.book.Find(large), noon+2000, w.date()) })
	w.pass(5000)
	w.wantBill(small, 12_000/8, 8000, 7000)

	w.end(large, w.date()-noon-8000, Dated)
	w.entry(func() { w.book.SetUndated(w.book.Find(large), 0, 0) })
	w.pass(5000)
	w.wantBill(small, 6000/8+6000, 8000, 0)
}

// The restore comes 14 s after noon. Job a is cleared 12 s later.
func TestADoubtAboutANeighbourLastsUntilADateHasTheTimeCountedAgain(t *testing.T) {
	for name, c := range map[string]struct{ endedAfter, joules, gap int64 }{
		"it is forgotten": {0, 18_000 / 4, 9000}, "it had ended": {10_000, 18_000, 0}, "it ended later": {18_000, 6000/4 + 12_000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a := w.startSharing("a", Stake{GPUs: 3})
			w.pass(4000)
			w.clock.Now += 10_000
			w.entry(func() { w.book.Recover(2, noon+4000, 0) })
			w.elect()
			b := w.startSharing("b", Stake{GPUs: 1})
			w.pass(12_000)
			w.end(a, 0, Cleared)
			if w.pass(20_000); c.endedAfter != 0 {
				w.end(a, w.date()-noon-c.endedAfter, Dated)
			}
			w.pass(Memory.Milliseconds())
			w.endAll(b)
			w.wantBill(b, c.joules+(20_000+Memory.Milliseconds())*3/2, 32_000+Memory.Milliseconds(), c.gap)
		})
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
