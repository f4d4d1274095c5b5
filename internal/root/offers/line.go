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

// activity says whether the books look at a line.
//
//	awake ── the log, the manager and the target all agree ──▶ resting
//	  ▲ │                                                         │
//	  │ └──▶ ended                                                │
//	  └───────────────── anything is to change ───────────────────┘
type activity uint8

const (
	awake activity = iota
	resting
	ended // its enclave or its part is gone
)

// Line is an enclave's lease under the cap, or that of its part of a circuit.
type Line struct {
	limit    *Limit
	enclave  *Enclave
	part     uint32
	activity activity
	saved    *state.Line // as committed
	proposed power.Watts // its offer in the entry under way
	account  *ledger.Account

	target, promised power.Watts
	advised          power.Watts // passes through to the manager, as in wire.Advice

	sent    wire.PartOffer // in the last offer
	changed uint64         // the first offer that said so
}

// Limit returns the limit that the line is under.
func (n *Line) Limit() *Limit { return n.limit }

// Part returns the part's ID, or wire.Whole.
func (n *Line) Part() uint32 { return n.part }

// Offer returns what the line's offers will carry once the log has caught up.
func (n *Line) Offer() power.Watts { return n.account.Offer() }

// Held returns the most that its nodes may have above their floors.
func (n *Line) Held() power.Watts { return n.account.Held() }

// Promised returns where the line is headed: its target, or more if Aim promised that.
func (n *Line) Promised() power.Watts { return n.promised }

// Aim sets the line's target. A cut is made at once, and a raise as room appears. If the target will
// soon rise to promised, the manager is told that.
func (n *Line) Aim(target, promised power.Watts) {
	target = min(max(target, 0), n.limit.Headroom())
	promised = min(max(promised, target), n.limit.Headroom())
	if n.activity == ended || target == n.target && promised == n.promised && target >= n.Offer() {
		return
	}
	n.wake()
	n.limit.targets += target - n.target
	n.target, n.promised = target, promised
	n.account.Lower(target)
}

// Advise sets the share that offers tell of while the limit gives advice.
func (n *Line) Advise(share power.Watts) {
	if share != n.advised {
		n.wake()
		n.advised = max(share, 0)
	}
}

// Advised returns that share. It is the line's offer until Advise has said less.
func (n *Line) Advised() power.Watts { return min(n.advised, n.Offer()) }

// inherit counts what the state says is held as just renewed. For a new leader, an earlier one may have
// confirmed a renewal a moment ago. For a new circuit, this one may have.
func (n *Line) inherit(now clock.Time) {
	n.account.Inherit(n.saved.Offer, n.saved.Held, now.Add(lease.Stretch(lease.RootTerm)))
	n.limit.targets += n.saved.Offer - n.target
	n.target, n.promised = n.saved.Offer, n.saved.Offer
}

func (n *Line) end() {
	n.account.Close()
	n.limit.targets -= n.target
	n.activity = ended
}

// rest reports whether the line can leave the list of those that are awake. The enclave's own never does.
func (n *Line) rest() bool {
	w := n.Offer()
	idle := n.part != wire.Whole && n.target == w && n.Held() == w && n.proposed == unlimited && !n.unsaved()
	if n.activity == awake && idle && n.sent.Held == w && !n.hasNews() && n.changed <= n.enclave.tenure.seen {
		n.activity = resting
	}
	return n.activity != awake
}

// wake must come before any change to a line. Each offer that was sent while it rested has renewed it too, though none named it.
func (n *Line) wake() {
	if e := n.enclave; n.activity == resting {
		n.activity, e.awake = awake, append(e.awake, n)
		n.account.Send(e.tenure.offer.Seq, n.sent.Headroom, e.expiry)
	}
}

// sendable returns the most that an offer may carry now: no more than any entry
// that is committed or may yet be.
func (n *Line) sendable() power.Watts { return min(n.saved.Offer, n.proposed) }

// next returns what an offer would say now, but for what is held and the level, which are no news.
func (n *Line) next() wire.PartOffer {
	o := wire.PartOffer{Part: n.part, Headroom: min(n.Offer(), n.sendable()), Share: n.promised, Held: n.sent.Held, Shared: n.limit.shared, Level: n.sent.Level}
	if o.Advice = n.limit.advice; o.Advice.Given {
		o.Advice.Share = n.Advised()
	}
	if n.Offer() >= n.promised {
		o.Share = max(o.Headroom, min(n.sent.Share, n.promised)) // the log is quick, so that wait is no news
	}
	return o
}

func (n *Line) hasNews() bool { return n.next() != n.sent }

func (n *Line) owesAck() bool { return n.account.OwesAck() }

// send records an offer.
func (n *Line) send(seq uint64, expiry clock.Time) {
	o := n.next()
	n.account.Send(seq, o.Headroom, expiry)
	o.Held = n.account.Sent()
	if o != n.sent {
		n.changed = seq
	}
	n.sent, n.sent.Level = o, n.limit.level
	assert(o.Headroom <= n.Held(), "offered watts are held")
}

func (n *Line) unsaved() bool { return n.Offer() != n.saved.Offer || n.Held() != n.saved.Held }
