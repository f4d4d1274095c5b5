package billing

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
)

// runThroughRestore returns a job that has run for 10 s before a restore and 60 s after it, with nothing to show that. Its agents then restart.
func (w *world) runThroughRestore() Key {
	job := w.start("7", 1, 1)
	w.pass(10_000)
	w.restore(w.backUp(), 2)
	w.pass(60_400)
	w.restartAgents()
	return job
}

func TestARunInDoubtIsCountedBeforeItsAgentsForget(t *testing.T) {
	w := newWorld(t)
	job := w.runThroughRestore()
	if shown := w.book.Unsaved("7", w.clock.Now)[0]; shown.Measured != 10_000 {
		t.Errorf("it may have ended in the restore, and has %+v", shown)
	}
	w.end(job, 400, Noticed)
	w.pass(4000)
	w.wantBill(job, 105_000, 70_000, 60_000) // the notice may have come long after its end

	w.entry(func() { w.book.Attest("7", noon, w.date()) })
	w.pass(1000)
	w.wantBill(job, 105_000, 70_000, 0)
}

func TestADateBillsWhatAGuessedEndHadLeftOut(t *testing.T) {
	for _, by := range []Evidence{Cleared, Unlisted} {
		w := newWorld(t)
		job := w.runThroughRestore()
		w.end(job, 400, by)
		w.pass(4000)
		w.wantBill(job, 15_000, 10_000, 60_000)
		w.elect()
		w.end(job, 4400, Dated)
		w.pass(4000)
		w.wantBill(job, 105_000, 70_000, 0)
	}
}

func TestASumThatWasSetAsideYieldsToARunThatIsDatedThere(t *testing.T) {
	w := newWorld(t)
	job := w.runThroughRestore()
	w.edit = newWorld(t).edit
	w.end(job, 400, Cleared)
	guest := w.place(Key{"8", noon + 20_000}, power.High, ranges.Of(1))
	w.end(guest, 40_400, Dated)
	w.pass(4000)
	w.end(job, 4400, Dated)
	w.pass(4000)
	w.wantBill(guest, 15_000, 10_000, 0)
	w.wantBill(job, 90_000, 70_000, 10_000)
}

func TestSumsThatWereSetAsideWaitUntilTheirTimeIsDated(t *testing.T) {
	w := newWorld(t)
	job := w.runThroughRestore()
	w.end(job, 400, Unlisted)
	w.entry(func() { w.book.SetUndated(w.book.Find(job), noon+10_000, noon+70_000) })
	w.end(job, 400, Dated)
	w.pass(4000)
	w.wantBill(job, 15_000, 70_000, 60_000)
	w.entry(func() { w.book.SetUndated(w.book.Find(job), 0, 0) })
	w.pass(4000)
	w.wantBill(job, 105_000, 70_000, 0)
}
