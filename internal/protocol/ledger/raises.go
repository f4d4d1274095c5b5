package ledger

import (
	"cmp"
	"slices"

	"wattlease/internal/base/power"
)

// Raises is a list of offers that wait for room.
type Raises []raise

type raise struct {
	account *Account
	to      power.Watts
}

// Add lists an account if its offer is below w.
func (r *Raises) Add(a *Account, w power.Watts) {
	if w > a.offer {
		*r = append(*r, raise{a, w})
	}
}

// Make makes the raises as far as there is room, and reports whether that was all of them.
// The largest go first. While cuts settle there is never room for all, and in any fixed
// order the small steps of the first would keep the last waiting for good.
func (r Raises) Make() (all bool) {
	slices.SortStableFunc(r, func(x, y raise) int { return cmp.Compare(y.to-y.account.offer, x.to-x.account.offer) })
	all = true
	for _, x := range r {
		x.account.Raise(x.to)
		all = all && x.account.offer == x.to
	}
	return all
}
