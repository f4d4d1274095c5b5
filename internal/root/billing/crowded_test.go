package billing

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
)

func TestARunThatWasCrowdedOutWaitsHoursForItsEnd(t *testing.T) {
	w, hours := newWorld(t), 3*Memory.Milliseconds()
	job := w.place(Key{"7", noon}, power.High, ranges.Of(1))
	w.pass(10_000)
	w.entry(func() { w.book.CrowdOut(w.book.Find(job), w.date()) })
	other := w.start("8", 1, 1)
	w.pass(10_000)
	w.end(other, 0, Noticed)
	for range 3 {
		w.pass(Memory.Milliseconds())
		w.entry(func() {})
	}
	w.entry(func() { w.book.EndCrowdedOut("7", w.date()) })
	w.pass(4000)
	w.wantBill(other, 15_000, 10_000, 0)
	w.wantBill(job, (hours+10_000)*3/2, hours+20_000, 10_000)
}
