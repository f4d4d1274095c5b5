package root

import (
	"wattlease/internal/root/billing"
	"wattlease/internal/root/state"
)

// billClock lets a root go on with the book's time when it comes to lead, whatever steps the wall clocks have made since the last entry.
type billClock struct {
	base int64 // billing.Clock.Stepped, less the steps that this root has seen

	reached int64 // the latest time that a manager has told of
}

// BillClock returns the book's time by this root's clock, or zero if it has none.
func (r *Root) BillClock() billing.Clock {
	c := r.ownBillClock()
	// The clocks may have been set back while no root ran. The book's time must not go through the same hours again.
	if behind := r.state.BookClock().Now - c.Now; r.config.Date != nil && behind > billing.ClockSlack {
		r.billClock.base -= behind
		return billing.Clock{Now: c.Now + behind, Stepped: c.Stepped - behind}
	}
	return c
}

// ownBillClock is BillClock without a look at the state.
func (r *Root) ownBillClock() billing.Clock {
	if r.config.Date == nil {
		return billing.Clock{}
	}
	date, seen := r.config.Date()
	stepped := r.billClock.base + seen.Milliseconds()
	return billing.Clock{Now: date.UnixMilli() - stepped, Stepped: stepped}
}

// resumeBillClock comes before a cluster's first entry. If that restores a backup, the book goes on with the steps that the backup or this root's records have.
// If those lack a step back, the managers may show it: the book's time has already been later.
func (r *Root) resumeBillClock(backup []byte) {
	if r.config.Date != nil && backup != nil {
		_, seen := r.config.Date()
		r.billClock.base = state.SteppedIn(backup, r.config.KeptClock) - seen.Milliseconds()
		if behind := r.billClock.reached - r.ownBillClock().Now; behind > billing.ClockSlack {
			r.billClock.base -= behind
		}
	}
}

// followBillClock comes after each change to the state. A leader's own clock is the one that counts. A follower takes
// over the log's steps, unless it has seen one of its own that the log may not have yet.
func (r *Root) followBillClock() {
	if r.config.Date == nil || r.leader != nil {
		return
	}
	date, seen := r.config.Date()
	book := r.state.BookClock()
	if off := date.UnixMilli() - book.DateOf(book.Now); seen == 0 || max(off, -off) <= billing.ClockSlack {
		r.billClock.base = book.Stepped - seen.Milliseconds()
	}
}

// dateMillis returns the date in Unix milliseconds, or 0 if this root has none.
func (r *Root) dateMillis() int64 {
	c := r.ownBillClock()
	return c.Now + c.Stepped
}
