package billing

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
)

func TestARunWhoseEndNobodyKnowsTakesNothingFromItsSuccessor(t *testing.T) {
	w := newWorld(t)
	urgent := w.place(Key{"7", noon}, power.High, ranges.Of(1))
	w.pass(20_000)
	next := w.start("8", 1, 1)
	w.pass(10_000)
	w.end(urgent, 0, Unlisted)
	w.entry(func() { w.book.SetUndated(w.book.Find(urgent), noon+10_000, noon+30_000) })
	w.pass(10_000)
	w.end(next, 0, Noticed)
	w.pass(2000)
	w.wantBill(urgent, 15_000, 30_000, 20_000)
	w.wantBill(next, 30_000, 20_000, 0)

	w.end(urgent, 18_000, Dated) // they did share the node for 4 s
	w.entry(func() { w.book.SetUndated(w.book.Find(urgent), 0, 0) })
	w.pass(2000)
	w.wantBill(urgent, 36_000, 24_000, 0)
	w.wantBill(next, 24_000, 20_000, 4000)
}
