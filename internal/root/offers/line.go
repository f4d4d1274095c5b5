package offers

import (
	"math"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const unlimited power.Watts = math.MaxInt64

// Line is an enclave's lease under the cap, or that of its part of a circuit.
type Line struct {
	Asks bool // its last summary had an ask, so it is told when watts are short

	limit    *Limit
	part     uint32
	saved    *state.Line // as committed
	proposed power.Watts // its offer in the entry under way; unlimited if there is none
	account  *ledger.Account
	target   power.Watts
	sent     wire.PartOffer // in the last offer
	reported bool           // a summary has said what it holds
	reserve  lineReserve
	bound    lineBound
	stuck    power.Watts // what the last one says that its manager cannot cut
}

// Part returns the part's ID, or wire.Whole.
func (n *Line) Part() uint32 { return n.part }

// Offer returns what the line's offers will carry once the log has caught up.
func (n *Line) Offer() power.Watts { return n.account.Offer() }

// Held returns the most that its nodes may have above their floors.
func (n *Line) Held() power.Watts { return n.account.Held() }

// Target returns where its offer is headed.
func (n *Line) Target() power.Watts { return n.target }

// Aim sets the line's target, unless its circuit is still being measured. A cut is made at once, and a raise as room appears.
func (n *Line) Aim(target power.Watts) {
	if !n.beingMeasured() {
		most, _ := n.Bound()
		n.target = min(max(target, 0), most, power.Max)
		n.account.Lower(n.target)
	}
}

func (n *Line) beingMeasured() bool { return n.limit.measureUntil != 0 }

// inherit treats the watts that the state lists as held as if they had just been renewed, which they may have been:
// by the last leader just before an election, or by this leader just before a circuit was added.
func (n *Line) inherit(now clock.Time) {
	n.account.Inherit(n.saved.Offer, n.saved.Held, now.Add(lease.Stretch(lease.RootTerm)))
}

// sendable returns the most that an offer may carry now: no more than any entry
// that is committed or may yet be.
func (n *Line) sendable() power.Watts { return min(n.saved.Offer, n.proposed) }

// next returns what an offer would say now, without the fields that are not worth an offer by themselves: held, excess, level and scarcity.
func (n *Line) next() wire.PartOffer {
	o := n.sent
	o.Part, o.Headroom, o.Share, o.Shared = n.part, min(n.Offer(), n.sendable()), n.target, n.limit.Shared
	o.Short, o.Pressed = n.limit.Short && n.Asks, n.limit.Pressed && n.Asks
	// A new circuit's offers are a guess, and may be above what their parts hold. One part
	// would then rise while another had yet to fall, and pass a limit that the circuit was under.
	o.OverLimit = n.part != wire.Whole && !n.limit.ledger.Fits() || n.limit.excess() > 0
	if n.Offer() >= n.target {
		o.Share = max(o.Headroom, min(n.sent.Share, n.target)) // the log is quick, so that wait is no news
	}
	return o
}

func (n *Line) hasNews() bool { return n.next() != n.sent }

// allowsStill reports whether the next offer would allow all that an earlier one did.
func (n *Line) allowsStill(earlier wire.PartOffer) bool {
	next := n.next()
	return next.Part == earlier.Part && next.Headroom >= earlier.Headroom && (earlier.OverLimit || !next.OverLimit)
}

func (n *Line) owesAck() bool { return n.account.OwesAck() }

// send records an offer, and returns it.
func (n *Line) send(seq uint64, expiry clock.Time) wire.PartOffer {
	n.sent = n.next()
	n.account.Send(seq, n.sent.Headroom, expiry)
	n.reserve.send(seq, n.sent.Headroom)
	n.sent.Held, n.sent.Excess, n.sent.Level, n.sent.Scarce = n.account.Sent(), n.limit.excess(), n.limit.Level.Sendable(), n.limit.Scarce
	lease.Assert(n.sent.Headroom <= n.saved.Held, "the log holds all the watts that are offered")
	lease.Assert(n.sent.Headroom <= n.sent.Held, "offered watts are held")
	return n.sent
}

func (n *Line) uncommitted() bool { return n.Offer() != n.saved.Offer || n.Held() != n.saved.Held }
