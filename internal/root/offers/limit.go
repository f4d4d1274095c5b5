package offers

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Limit is what the leader leases out under the cap, or under one circuit's limit.
type Limit struct {
	circuit *state.Circuit // nil for the cap
	ledger  ledger.Ledger
	lines   []*Line
	targets power.Watts // the sum of its lines'

	// These pass through to the managers, as in wire.PartOffer.
	level  water.Level
	shared bool
	advice wire.Advice // but for its Share, which each line has
}

// Circuit returns the circuit, or nil for the cap.
func (l *Limit) Circuit() *state.Circuit { return l.circuit }

// Lines returns one line for each enclave that has nodes under the limit.
func (l *Limit) Lines() []*Line { return l.lines }

// Headroom returns the watts that the committed state leaves above the floors.
func (l *Limit) Headroom() power.Watts { return l.ledger.Limit() }

// Held returns the most that its lines may have together.
func (l *Limit) Held() power.Watts { return l.ledger.Held() }

// Level returns what SetLevel last said.
func (l *Limit) Level() water.Level { return l.level }

// SetLevel sets the water level that offers tell of from now on. A new level alone is not worth an offer.
func (l *Limit) SetLevel(level water.Level) {
	if level >= 0 { // a manager refuses an offer with a level that is negative or no number, and its renewal with it
		l.level = min(level, water.Top)
	}
}

// Shared returns what SetShared last said.
func (l *Limit) Shared() bool { return l.shared }

// SetShared tells the managers whether the lines' targets follow what they want.
func (l *Limit) SetShared(shared bool) { l.tell(shared, l.advice) }

// Advice returns what SetAdvice last said.
func (l *Limit) Advice() wire.Advice { return l.advice }

// SetAdvice tells the managers how to share the lines' offers out.
func (l *Limit) SetAdvice(advice wire.Advice) { l.tell(l.shared, advice) }

func (l *Limit) tell(shared bool, advice wire.Advice) {
	if shared != l.shared || advice != l.advice {
		l.shared, l.advice = shared, advice
		for _, n := range l.lines {
			n.wake()
		}
	}
}

func (l *Limit) open(e *Enclave, part uint32, saved *state.Line) *Line {
	n := &Line{limit: l, enclave: e, part: part, saved: saved, account: l.ledger.Open(), proposed: unlimited, advised: power.Max}
	e.awake = append(e.awake, n)
	return n
}

// setHeadroom takes the room of raises that were not committed, if it is a change. The entry that
// lowered the headroom has fitted the saved offers to it.
func (l *Limit) setHeadroom(headroom power.Watts) {
	if headroom == l.Headroom() {
		return
	}
	l.ledger.SetLimit(headroom)
	for _, n := range l.lines {
		n.wake()
		n.account.Lower(n.sendable())
	}
}

// fitTargets scales the targets down if they exceed the headroom, so a lowering need not wait for new ones.
func (l *Limit) fitTargets() {
	if total := l.targets; total > l.Headroom() {
		for _, n := range l.lines {
			n.Aim(ledger.Scale(n.target, l.Headroom(), total), 0)
		}
	}
}
