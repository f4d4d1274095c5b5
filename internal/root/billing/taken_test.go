package billing

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
)

// A guest comes at 2 s, the backup is taken at 6 s, and a kept file has the guest as running at 8 s. The host ends at 12 s.
func TestACopyOfARunningGuestTakesNothingAfterItsKnownEnd(t *testing.T) {
	for by, hostPaysFrom := range map[Evidence]int64{Dated: 4000, Missing: 8000} {
		w := newWorld(t)
		host := w.start("host", 1, 1)
		w.pass(2000)
		guest := w.start("guest", 1, 1)
		w.pass(4000)
		w.silent = ranges.Of(1) // so that a guess at the guest's end is early
		w.pass(2000)
		kept := w.book.Bequest(w.book.Find(guest))
		w.entry(func() { w.book.Recover(2, noon+6000, 0) })
		w.end(guest, 4000, by)
		w.entry(w.book.ConfirmAll)
		w.silent = nil
		w.collector.Yield(&kept.Record, ranges.Of(1))
		w.pass(4000)
		w.end(host, 0, Noticed)
		w.pass(4000)
		own := joules(1, Period{noon, noon + 2000}) + joules(1, Period{noon + hostPaysFrom, noon + 12_000})
		w.wantBill(host, own, 12_000, hostPaysFrom-2000)
	}
}

func TestARevivedRunDoesNotPayWhereADateTakesItIntoAKeptRecord(t *testing.T) {
	w := newWorld(t)
	urgent := w.place(Key{"urgent", noon}, power.High, ranges.Of(1))
	backup := w.backUp()
	w.pass(4000)
	w.end(urgent, 0, Noticed)
	next := w.start("next", 1, 1)
	w.pass(4000)
	w.end(next, 0, Noticed)
	w.pass(2000)
	kept := w.last(next)
	w.restore(backup, 2)
	w.end(urgent, 5700, Dated)
	w.collector.Yield(&kept, ranges.Of(1))
	w.pass(4000)
	w.wantBill(urgent, 6000, 4300, 300)
}
