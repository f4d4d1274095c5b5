package offers

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/water"
	"wattlease/internal/root/state"
)

// Limit is what the leader leases out under the cap, or under one circuit's limit.
type Limit struct {
	Advice
	Stuck ledger.Stuck // in the lines that have holds, whose watts no deadline frees; it can only bring cuts

	circuit    *state.Circuit // nil for the cap
	loan       *Loan          // nil unless it is the cap of a hall
	headroom   power.Watts    // the ledger's limit, unless Restrain holds that lower
	ledger     ledger.Ledger
	lines      []*Line
	heldBefore power.Watts // what the lines held before the last raises

	// The first offers of a new circuit that spans enclaves are a guess by its parts' ranges. They would cut a busy part, even if
	// the circuit binds nobody. So they are kept back, with the rest of those enclaves' offers, and follow what each part says that it holds.
	measureUntil clock.Time // zero once they go out
}

// Advice is what the sharing policy tells the managers, as in wire.PartOffer. It passes through with the offers, and allows nothing.
type Advice struct {
	Shared  bool // the lines' targets follow what they want
	Level   water.Level
	Scarce  bool
	Short   bool // as in wire.Offer
	Pressed bool // likewise
}

// Headroom returns the watts that the committed state leaves above the floors.
func (l *Limit) Headroom() power.Watts { return l.headroom }

// RaiseLimit returns how much the lines may come to hold by raises: the headroom, or less under Restrain.
func (l *Limit) RaiseLimit() power.Watts { return l.ledger.Limit() }

// Held returns the most that the lines may have together.
func (l *Limit) Held() power.Watts { return l.ledger.Held() }

func (l *Limit) open(part uint32, saved *state.Line) *Line {
	return &Line{limit: l, part: part, saved: saved, account: l.ledger.Open(), proposed: unlimited}
}

// setHeadroom sets the limit's headroom. A change cancels the raises that are not yet committed.
// The committed offers need no cut here, since the entry that lowered the headroom also fitted them to it.
func (l *Limit) setHeadroom(headroom power.Watts) {
	if headroom == l.headroom {
		return
	}
	l.headroom = headroom
	l.ledger.SetLimit(headroom)
	for _, n := range l.lines {
		n.account.Lower(n.sendable())
	}
	l.FitTargets()
}

// FitTargets scales the targets down if they exceed the headroom together. Old targets then keep their proportions until
// the policy gives new ones, and the watts that a lowering leaves do not all go to the line that asks for most.
func (l *Limit) FitTargets() {
	ledger.ScaleAll(l.lines, func(n *Line) *power.Watts { return &n.target }, max(l.headroom, 0))
}

// fitAroundStuck lowers the offers so that they fit the headroom, and a hall's base and loan, beside the stuck watts.
func (l *Limit) fitAroundStuck() {
	room := max(l.headroom, 0)
	if l.loan != nil && l.loan.stage != Asking { // it does not know its loan then
		room = min(room, l.loan.allowed())
	}
	l.ledger.FitAround(l.Stuck, room)
	if l.Stuck.Sum() > room { // a manager whose stuck watts came free would grant them again
		for _, n := range l.lines {
			n.account.Lower(max(l.Stuck[n.account]-n.stuck, 0))
		}
	}
}

// excess returns the value for wire.Offer. A hall passes on its site's doubt, and one that is Alone must get down to its base.
func (l *Limit) excess() power.Watts {
	room, holds := l.headroom, len(l.Stuck) > 0
	if l.loan != nil {
		if sure, open := l.loan.doubt.Sure(); open || l.loan.stage == Alone {
			if !open {
				sure = l.loan.Watts() // what it keeps
			}
			room, holds = min(room, l.loan.books.spare+sure), holds || open
		}
	}
	if !holds {
		return 0
	}
	return max(l.Held()-max(room, 0), 0)
}

// measure ends the measuring once the log has what each part holds, or once it is clear that not all of that fits.
func (l *Limit) measure(now clock.Time) {
	if l.measureUntil == 0 {
		return
	}
	reported := !slices.ContainsFunc(l.lines, func(n *Line) bool { return !n.reported })
	cutsNobody := !slices.ContainsFunc(l.lines, func(n *Line) bool { return n.sendable() < n.Held() })
	if now >= l.measureUntil || reported && (cutsNobody || !l.ledger.Fits()) {
		l.measureUntil = 0
		return
	}
	for _, n := range l.lines {
		n.target = n.Held()
	}
}
