package allocate

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// Rivals are the others that borrow from the same level above.
type Rivals struct {
	Room  power.Watts // what that level shares out
	Wants water.Curve
	First power.Watts // what the borrower itself gets first, above its base
}

// Leave returns what the rivals leave of the room at a level.
func (r *Rivals) Leave(level water.Level) power.Watts { return max(r.Room-r.Wants.At(level), 0) }

// Loan returns what some nodes could borrow beside the rivals. have and most are as in Demand.Sum.
func (r *Rivals) Loan(needs []Need, have, most power.Watts) power.Watts {
	var p Pool
	for place, n := range needs {
		p.Add(place, len(needs), 0).Set(n)
	}
	var all Demand
	all.Sum([]Claim{{Zones: []*Zone{{Wants: p.Curve()}}}}, have, most)
	all.PutFirst(r.First)
	for knot, watts := range &r.Wants {
		all.Wants[knot] += watts
	}
	return r.Leave(all.Wants.Passes(max(r.Room-all.Fixed, 0)))
}
