package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
)

// A device with a budget of N writes a minute is served in N rounds a minute, and its setting changes at most once in each.
// Rounds go by the root leader's clock, so all such nodes' needs change at the same instant and the level then stands still.
// Only raises ever wait for a round. A cut that a limit needs is made in any case, and the node pays for it in the next round.

const (
	// deliberation is how long the root and the managers take to agree on the level as a round begins. A write made sooner would need another.
	deliberation = 250 * time.Millisecond
	// roundingMargin is the part of its range by which such a node is set under its share, so that the sharing's rounding costs no write.
	roundingMargin = 0.006
)

// rounds is what a member with a budget of writes keeps. Rounds are numbered from 1.
type rounds struct {
	need   allocate.Need // as of the start of needed
	needed uint64
	paid   uint64 // the last round whose write has been made
}

func (n *member) isBudgeted() bool { return n.WritesPerMin != 0 }

// round returns the number of the node's present round, and when that began and ends.
func (n *member) round(now clock.Time) (number uint64, began, ends clock.Time) {
	period := max(time.Minute/time.Duration(n.WritesPerMin), time.Millisecond)
	leaders := uint64(now.Add(n.enclave.manager.leaderAhead()))
	began = now.Add(-time.Duration(leaders % uint64(period)))
	return leaders/uint64(period) + 1, began, began.Add(period)
}

// beginRounds has this pass look at the nodes whose rounds have ended.
func (e *enclave) beginRounds(now clock.Time) {
	if e.roundEnds != 0 && now >= e.roundEnds {
		e.roundEnds = 0
		e.listAll()
	}
}

// needOfRound returns the need that the node had when its round began, within what it may have now.
func (n *member) needOfRound(now clock.Time, need allocate.Need) allocate.Need {
	if !n.isBudgeted() {
		return need
	}
	e, r := n.enclave, &n.rounds
	number, _, ends := n.round(now)
	if e.roundEnds == 0 || ends < e.roundEnds {
		e.roundEnds = ends
	}
	if number != r.needed {
		r.need, r.needed, r.paid = need, number, min(r.paid, number) // another leader has another clock
	}
	r.need.Span, r.need.Most = need.Span, need.Most
	return r.need
}

// deliberatesUntil returns until when a change of the node's setting waits for the level, or 0.
func (n *member) deliberatesUntil(now clock.Time) clock.Time {
	if !n.isBudgeted() || n.lease.Offer() == n.sent.headroom {
		return 0
	}
	_, began, ends := n.round(now)
	return began.Add(min(deliberation, ends.Sub(began)/4))
}

// payForWrite is called when a grant changes the node's setting.
func (n *member) payForWrite(now clock.Time) {
	if n.isBudgeted() {
		number, _, _ := n.round(now)
		n.rounds.paid = min(max(n.rounds.paid+1, number), number+1)
	}
}

// margin returns by how much the node is set under its share.
func (n *member) margin() power.Watts {
	if !n.isBudgeted() {
		return 0
	}
	return power.Watts(roundingMargin * float64(n.Range.Span()))
}

// lowerToShare cuts the node if it is above its share.
func (n *member) lowerToShare() {
	if n.lease.Offer() > n.share() {
		n.lease.Lower(n.share() - n.margin())
	}
}

// mayWriteRaise reports whether the node has a write left, and its share is far enough off to be worth it.
func (n *member) mayWriteRaise(now clock.Time) bool {
	if !n.isBudgeted() {
		return true
	}
	number, _, _ := n.round(now)
	return number > n.rounds.paid && n.share()-n.lease.Offer() > 2*n.margin()
}

// wholeRaise returns the headroom to which the node's one write should take it, or 0 while there is no room for all of that.
func (n *member) wholeRaise() power.Watts {
	target := n.share() - n.margin()
	for _, l := range n.limits {
		if max(l.room(), 0) < target-n.lease.Held() {
			return 0
		}
	}
	return target
}
