// Package ledger keeps a parent's account of the watts it has leased out. The
// root uses it for enclaves and each manager for nodes. All amounts are
// headroom: watts above the floors.
//
// Each limit has a ledger of its own. A child under several limits, such as a node
// in an enclave, a row and a rack, has one account that is entered in all of theirs.
//
// The ledger never knows less than a child may have. Its invariant: the highest
// live leases sent since the parent received some offer sum to at most the
// highest offer that the parent has received since.
package ledger

import (
	"math/bits"
	"slices"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// maxSteps bounds an account's memory. Beyond it, leases are merged upwards, which frees their watts later.
const maxSteps = 8

// Ledger holds one parent's accounts. The zero value is empty, with limit 0.
type Ledger struct {
	limit    power.Watts
	offered  power.Watts
	held     power.Watts
	aside    power.Watts // the sum of the accounts'
	unheld   power.Watts // the part of that which they do not hold
	accounts []*Account
	barred   bool
}

// Account is one child's entry in one or more ledgers.
type Account struct {
	ledgers []*Ledger
	offer   power.Watts
	held    power.Watts
	aside   power.Watts // see SetAside
	// steps are the leases that the child may still be using, oldest first.
	// Watts fall along it, while sequence numbers and expiries rise.
	steps  []step
	expiry clock.Time // the latest of any lease sent

	ledgersRoom [3]*Ledger
	stepsRoom   [3]step
}

type step struct {
	seq    uint64
	watts  power.Watts
	expiry clock.Time
}

// Limit returns the parent's own newest offer.
func (l *Ledger) Limit() power.Watts { return l.limit }

// SetLimit records the parent's own newest offer. Call Fit before the next Send.
func (l *Ledger) SetLimit(limit power.Watts) { l.limit = limit }

// BarRaises says whether offers may only fall, however much room the limit leaves.
func (l *Ledger) BarRaises(barred bool) { l.barred = barred }

// Offered returns the sum of all offers.
func (l *Ledger) Offered() power.Watts { return l.offered }

// Held returns the most that all children together may still have.
func (l *Ledger) Held() power.Watts { return l.held }

// Crowded returns how much more than the limit, and than Held, the children may have because watts are set aside.
// Those count only as far as the limit has them, so it is 0 once the other children have made room.
func (l *Ledger) Crowded() power.Watts {
	return max(l.held+l.unheld-max(l.aside-l.limit, 0)-max(l.held, l.limit), 0)
}

// Fits reports whether all that children may have is within the limit.
func (l *Ledger) Fits() bool { return l.held <= l.limit }

// OverOffered reports whether the offers together exceed the limit. No lease may be sent then.
func (l *Ledger) OverOffered() bool { return l.offered > l.limit }

// Fit lowers all offers in proportion if they exceed the limit.
func (l *Ledger) Fit() {
	if !l.OverOffered() {
		return
	}
	total := l.offered
	for _, a := range l.accounts {
		a.Lower(Scale(a.offer, l.limit, total))
	}
}

// ScaleAll lowers the watts of some items in proportion, if they exceed a limit together.
func ScaleAll[T any](items []T, watts func(T) *power.Watts, limit power.Watts) {
	var total power.Watts
	for _, item := range items {
		total += *watts(item)
	}
	if total > limit {
		for _, item := range items {
			*watts(item) = Scale(*watts(item), limit, total)
		}
	}
}

// Scale returns part's share of limit, rounded down, where limit < total and
// part is one of the amounts that sum to total.
func Scale(part, limit, total power.Watts) power.Watts {
	hi, lo := bits.Mul64(uint64(part), uint64(limit))
	share, _ := bits.Div64(hi, lo, uint64(total))
	return power.Watts(share)
}

// Open adds a child that holds nothing.
func (l *Ledger) Open() *Account {
	a := &Account{}
	a.Enter(l)
	return a
}

// Enter puts the child under one more limit, with all that it holds. Call that ledger's
// Fit before the next Send.
func (a *Account) Enter(l *Ledger) {
	a.ledgers, l.accounts = cache.Append(a.ledgersRoom[:], a.ledgers, l), append(l.accounts, a)
	l.offered, l.held = l.offered+a.offer, l.held+a.held
	l.aside, l.unheld = l.aside+a.aside, l.unheld+a.unheld()
}

// Leave takes the child out from under a limit.
func (a *Account) Leave(l *Ledger) {
	a.ledgers = slices.DeleteFunc(a.ledgers, func(other *Ledger) bool { return other == l })
	l.accounts = slices.DeleteFunc(l.accounts, func(other *Account) bool { return other == a })
	l.offered, l.held = l.offered-a.offer, l.held-a.held
	l.aside, l.unheld = l.aside-a.aside, l.unheld-a.unheld()
}

// Close forgets a child that is known to hold nothing.
func (a *Account) Close() {
	for len(a.ledgers) > 0 {
		a.Leave(a.ledgers[0])
	}
}

// Inherit records what a predecessor left: the child may hold held until expiry,
// or until it acknowledges anything. It comes before any Send.
func (a *Account) Inherit(offer, held power.Watts, expiry clock.Time) {
	a.record(0, held, expiry)
	a.setOffer(offer)
}

// SetAside says that the child may take up to w whatever its leases say. No other child is raised into those watts.
// It cuts no offer, since the limit may have no room for them.
func (a *Account) SetAside(w power.Watts) {
	for _, l := range a.ledgers {
		l.aside += w - a.aside
		l.unheld += max(w-a.held, 0) - a.unheld()
	}
	a.aside = w
}

func (a *Account) unheld() power.Watts { return max(a.aside-a.held, 0) }

// Offer returns what the child's next lease may carry.
func (a *Account) Offer() power.Watts { return a.offer }

// Held returns the most that the child may still have. It is never below Offer.
func (a *Account) Held() power.Watts { return a.held }

// OwesAck reports whether the child may have watts that a cut has asked it to give up.
func (a *Account) OwesAck() bool { return a.held > a.offer }

// Sent returns the most that the child may have from the leases sent so far.
func (a *Account) Sent() power.Watts {
	if len(a.steps) == 0 {
		return 0
	}
	return a.steps[0].watts
}

// Lower cuts the offer to at most w. Leases already sent stay held.
func (a *Account) Lower(w power.Watts) {
	if w < a.offer {
		a.setOffer(w)
	}
}

// Raise lifts the offer towards w, as far as there is room under all of its limits.
func (a *Account) Raise(w power.Watts) {
	if to := a.reach(w); to > a.offer {
		a.setOffer(to)
	}
}

// reach returns how near to w the offer may rise. A parent that is over a limit only lowers,
// not even raising one child within what it holds: a second child's cut may have been lost, and
// the first would get a fresh lease on watts that both then have past the 5 s of a lowering.
func (a *Account) reach(w power.Watts) power.Watts {
	for _, l := range a.ledgers {
		if l.barred {
			return a.offer
		}
		if !l.Fits() {
			return a.offer
		}
		w = min(w, a.held+l.limit-l.held)
	}
	return a.BesideOthers(w, a.aside)
}

// BesideOthers lowers w until it leaves the other children what is set aside for them, but not under least.
func (a *Account) BesideOthers(w, least power.Watts) power.Watts {
	for _, l := range a.ledgers {
		if others := l.unheld - a.unheld(); others > 0 && w > least {
			w = max(min(w, a.held+l.limit-l.held-others), least)
		}
	}
	return w
}

// MayOnlyFall reports whether one of the child's limits is passed, or bars raises.
func (a *Account) MayOnlyFall() bool {
	return slices.ContainsFunc(a.ledgers, func(l *Ledger) bool { return l.barred || !l.Fits() })
}

// Sendable reports whether the offers fit in every ledger that the child is in.
func (a *Account) Sendable() bool { return !slices.ContainsFunc(a.ledgers, (*Ledger).OverOffered) }

// Send records a lease before it is sent, and returns its watts: the offer, or
// atMost if that is less. Sequence numbers start at 1 and rise. By expiry, on the
// parent's clock, the lease is sure to have run out.
func (a *Account) Send(seq uint64, atMost power.Watts, expiry clock.Time) power.Watts {
	w := min(a.offer, atMost)
	a.record(seq, w, expiry)
	return w
}

// Prolong records that the child may keep up to w, which an earlier lease gave it, until expiry. It follows a Send with that expiry.
func (a *Account) Prolong(w power.Watts, expiry clock.Time) {
	for i := len(a.steps) - 1; i >= 0; i-- {
		a.steps[i].expiry = max(a.steps[i].expiry, expiry)
		if a.steps[i].watts >= w {
			return
		}
	}
}

// Shift records that all the child's leases up to seq are worth more by some watts, or less, since what they count from has moved.
func (a *Account) Shift(seq uint64, by power.Watts) {
	for i := range a.steps {
		a.steps[i].watts = max(a.steps[i].watts+by, 0)
	}
	if by > 0 {
		a.record(seq, by, a.expiry)
	}
	a.setOffer(max(a.offer+by, 0))
}

// Ack records the child's word that it will have at most holding until it gets
// a lease newer than seq. Such a word stays true, so its age does not matter.
func (a *Account) Ack(seq uint64, holding power.Watts) {
	covered := 0
	for covered < len(a.steps) && a.steps[covered].seq <= seq && a.steps[covered].watts > holding {
		covered++
	}
	if covered == 0 {
		return
	}
	if covered == len(a.steps) || a.steps[covered].watts < holding {
		covered--
		a.steps[covered].watts = holding
	}
	a.drop(covered)
}

// Lapse forgets the leases that had run out by t. The caller's own parent must
// have confirmed it since t, or must confirm the result before it is used.
func (a *Account) Lapse(t clock.Time) {
	lapsed := 0
	for lapsed < len(a.steps) && a.steps[lapsed].expiry < t {
		lapsed++
	}
	if lapsed > 0 {
		a.drop(lapsed)
	}
}

// Expiry returns when all the leases that have been sent will have run out.
func (a *Account) Expiry() clock.Time { return a.expiry }

func (a *Account) record(seq uint64, w power.Watts, expiry clock.Time) {
	a.expiry = max(a.expiry, expiry)
	n := len(a.steps)
	for n > 0 && a.steps[n-1].watts <= w {
		n--
	}
	a.steps = cache.Append(a.stepsRoom[:], a.steps[:n], step{seq, w, a.expiry})
	if len(a.steps) > maxSteps {
		// The oldest and the two newest stay exact: the first decides what lapses
		// next, and the others what the next acknowledgement frees.
		const middle = maxSteps / 2
		a.steps[middle+1].watts = a.steps[middle].watts
		a.steps = slices.Delete(a.steps, middle, middle+1)
	}
}

func (a *Account) drop(oldest int) {
	a.steps = slices.Delete(a.steps, 0, oldest)
	a.setOffer(a.offer)
}

// setOffer also brings held and the ledgers' totals up to date.
func (a *Account) setOffer(offer power.Watts) {
	held := max(offer, a.Sent())
	for _, l := range a.ledgers {
		l.offered += offer - a.offer
		l.held += held - a.held
		l.unheld += max(a.aside-held, 0) - a.unheld()
	}
	a.offer, a.held = offer, held
}
