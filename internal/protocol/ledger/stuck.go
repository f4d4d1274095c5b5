package ledger

import (
	"maps"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// Stuck has the watts that some children hold, and that no cut is likely to free.
type Stuck map[*Account]power.Watts

// Sum returns them all.
func (s Stuck) Sum() (sum power.Watts) {
	for _, w := range s {
		sum += w
	}
	return sum
}

// Overdue returns what children still hold of leases that had run out by t. While the ledger fits, it looks only at those
// that were stuck before. If they were dropped, the parent would take back the room that it had made for them, and they would be stuck again.
func (l *Ledger) Overdue(t clock.Time, before Stuck) Stuck {
	accounts, stuck := slices.Values(l.accounts), Stuck{}
	if l.Fits() {
		accounts = maps.Keys(before)
	}
	for a := range accounts {
		if len(a.steps) > 0 && a.steps[0].expiry < t && slices.Contains(a.ledgers, l) {
			stuck[a] = a.Sent()
		}
	}
	return stuck
}

// FitAround lowers in proportion what is offered beyond the stuck watts, so that it fits a limit together
// with them. It reports whether it has lowered any offer.
func (l *Ledger) FitAround(stuck Stuck, limit power.Watts) (lowered bool) {
	fixed, movable := stuck.Sum(), power.Watts(0)
	if fixed == 0 {
		return false
	}
	for _, a := range l.accounts {
		movable += max(a.offer-stuck[a], 0)
	}
	room := max(limit-fixed, 0)
	if movable <= room {
		return false
	}
	for _, a := range l.accounts {
		a.Lower(stuck[a] + Scale(max(a.offer-stuck[a], 0), room, movable))
	}
	return true
}

// FitBesideAside lowers in proportion the offers of the children that have nothing set aside, so that they leave room for what the others
// have. One account is left out, since it may stand for those same watts. It reports whether it has lowered any offer.
func (l *Ledger) FitBesideAside(except *Account) (lowered bool) {
	if l.aside == 0 {
		return false
	}
	gives := func(a *Account) bool { return a.aside == 0 && a != except }
	var offered power.Watts
	for _, a := range l.accounts {
		if gives(a) {
			offered += a.offer
		}
	}
	room := max(l.limit-l.aside, 0)
	for _, a := range l.accounts {
		if offered > room && gives(a) {
			a.Lower(Scale(a.offer, room, offered))
		}
	}
	return offered > room
}
