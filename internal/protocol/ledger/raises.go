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
	to, by  power.Watts
	place   int // among those added, which settles ties
}

// Add lists an account if its offer is below w and has room to rise.
func (r *Raises) Add(a *Account, w power.Watts) {
	if a.reach(w) > a.offer {
		*r = append(*r, raise{a, w, w - a.offer, len(*r)})
	}
}

// Make makes the raises as far as there is room, and empties the list.
// The largest go first. While cuts settle there is never room for all, and in any fixed
// order the small steps of the first would keep the last waiting for good.
func (r *Raises) Make() {
	slices.SortFunc(*r, func(x, y raise) int { return cmp.Or(int(y.by-x.by), x.place-y.place) })
	for _, x := range *r {
		x.account.Raise(x.to)
	}
	*r = (*r)[:0]
}
