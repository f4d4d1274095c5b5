package lease

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

const (
	// doubtTerm is how long a lowering may stay unmet before children act on it themselves. A grant made by then still ends within the lowering's 5 s.
	doubtTerm = RootTerm - NodeTerm
	// parentLost is the silence after which a child in doubt stops waiting for its parent. Less would cost watts at a mere election.
	parentLost = 700 * time.Millisecond
)

// Doubt is what a manager, or a hall, knows of a lowering that its parent has yet to meet. Without holds it need not
// know, as the other children's old leases run out. With holds, only the parent can tell that some never will, and it may be lost first.
//
// Say that two enclaves hold 1,000 W each, and are offered 800 W each. The excess is 400 W, so each is sure only of 600 W.
type Doubt struct {
	open  bool
	sure  power.Watts
	heard clock.Time
	met   clock.Time // no unmet lowering was saved before this; 0 if that is unknown
}

// Hear takes in an offer's held and excess watts, and when the renewal that it confirms was sent. One that confirms none ends no doubt.
func (d *Doubt) Hear(now clock.Time, held, excess power.Watts, confirmed clock.Time) {
	if excess > 0 {
		d.open, d.sure, d.heard = true, max(held-excess, 0), now
	} else if confirmed != 0 {
		*d = Doubt{met: confirmed}
	}
}

// Sure returns what the child may have even if no other gives anything back, and whether there is any doubt.
func (d *Doubt) Sure() (watts power.Watts, open bool) { return d.sure, d.open }

// Overdue reports whether the child must raise nobody. The settings may fit the limit only because some nodes have fallen.
func (d *Doubt) Overdue(now clock.Time) bool {
	return d.open && (d.met == 0 || now.Sub(d.met) >= doubtTerm)
}

// Usable returns how much of an offer the child may still use.
func (d *Doubt) Usable(now clock.Time, offer power.Watts) power.Watts {
	if d.Overdue(now) && now.Sub(d.heard) >= parentLost {
		return min(offer, d.sure)
	}
	return offer
}
