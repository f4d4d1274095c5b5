package root

import (
	"math"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const unlimited power.Watts = math.MaxInt64

// budget is what the leader leases out under one limit: the cap, or a circuit's.
type budget struct {
	headroom  power.Watts // the ledger's limit, unless a ramp holds that lower
	ledger    ledger.Ledger
	lines     []*line
	claims    []allocate.Claim // one for each line
	level     water.Level
	scarce    bool // see allocate.Scarce
	tightness      // kept only for the cap

	measuring clock.Time // until when a new circuit's offers wait for what its parts hold; 0 once they do not
}

// line is an enclave's lease under the cap, or that of its part of a circuit.
type line struct {
	budget   *budget
	enclave  *enclave
	part     uint32
	outer    *line       // the enclave's line under the next limit around this one
	saved    *state.Line // as committed
	proposed power.Watts // its offer in the entry under way
	account  *ledger.Account
	share    power.Watts    // what the policy gives it
	shared   bool           // that follows what it wants
	sent     wire.PartOffer // in the last offer
	most     power.Watts    // takes all its nodes to their highest settings; kept only for parts

	use    wire.Use     // the last one heard
	wants  water.Curve  // storage for use.Wants
	recent *recentWants // nil unless the roots are distant
	zone   allocate.Zone
	zones  []*allocate.Zone // its own, and those of the parts within it
}

func (b *budget) open(e *enclave, part uint32, saved *state.Line) *line {
	return &line{budget: b, enclave: e, part: part, saved: saved, account: b.ledger.Open(), proposed: unlimited}
}

// inherit counts what the state says is held as just renewed. For a new leader, an earlier one may have
// confirmed a renewal a moment ago. For a new circuit, this one may have.
func (n *line) inherit(now clock.Time) {
	n.account.Inherit(n.saved.Offer, n.saved.Held, now.Add(lease.Stretch(lease.RootTerm)))
}

// setHeadroom takes the room of raises that were not committed, if it is a change.
func (b *budget) setHeadroom(headroom power.Watts) {
	if headroom == b.headroom {
		return
	}
	b.headroom = headroom
	b.ledger.SetLimit(headroom)
	for _, n := range b.lines {
		n.account.Lower(n.sendable())
	}
}

// gather lists what each line wants.
func (b *budget) gather(now clock.Time) {
	b.claims = b.claims[:0]
	for _, n := range b.lines {
		b.claims = append(b.claims, n.claim(now))
	}
}

// divide follows gather. It finds the level, and what each line should have.
func (b *budget) divide(watts power.Watts, top water.Level) {
	b.level = allocate.Divide(b.claims, watts, b.level, top)
	b.scarce = allocate.Scarce(b.claims, b.level, b.scarce)
}

// cut follows divide. Raises follow as room appears.
func (b *budget) cut() {
	for i, n := range b.lines {
		if claim := &b.claims[i]; len(claim.Zones) > 0 {
			n.give(claim.Share)
		} else {
			n.give(n.account.Offer())
		}
	}
}

func (n *line) give(share power.Watts) {
	n.share = share
	n.account.Lower(share)
}

func (n *line) claim(now clock.Time) allocate.Claim {
	if !n.enclave.heardLately(now) || n.use.Wants == nil {
		return allocate.Claim{Fixed: n.account.Held()}
	}
	if !n.enclave.wantsAreWhole() {
		return allocate.Claim{Fixed: n.account.Offer()}
	}
	return allocate.Claim{Fixed: n.use.Stuck, Zones: n.zones}
}

func (n *line) hear(use *wire.Use) {
	n.use = *use
	if use.Wants != nil {
		n.wants, n.use.Wants = *use.Wants, &n.wants
	}
}

// sendable returns the most that an offer may carry now: no more than any entry
// that is committed or may yet be.
func (n *line) sendable() power.Watts { return min(n.saved.Offer, n.proposed) }

// next returns what an offer would say now, but for what is held, the level and its scarcity, which are no news.
func (n *line) next() wire.PartOffer {
	o := wire.PartOffer{Part: n.part, Headroom: min(n.account.Offer(), n.sendable()), Share: n.share, Held: n.sent.Held, Shared: n.shared, Level: n.sent.Level, Scarce: n.sent.Scarce}
	// A new circuit's offers are a guess, and may be above what their parts hold. One part
	// would then rise while another had yet to fall, and pass a limit that the circuit was under.
	o.OverLimit = n.part != wire.Whole && !n.budget.ledger.Fits()
	if n.account.Offer() >= n.share {
		o.Share = max(o.Headroom, min(n.sent.Share, n.share)) // the log is quick, so that wait is no news
	}
	return o
}

func (n *line) hasNews() bool { return n.next() != n.sent }

// allowsStill reports whether the next offer would allow all that an earlier one did.
func (n *line) allowsStill(earlier wire.PartOffer) bool {
	next := n.next()
	return next.Part == earlier.Part && next.Headroom >= earlier.Headroom && (earlier.OverLimit || !next.OverLimit)
}

func (n *line) owesAck() bool { return n.account.OwesAck() }

// send records an offer, and returns it.
func (n *line) send(seq uint64, expiry clock.Time) wire.PartOffer {
	n.sent = n.next()
	n.account.Send(seq, n.sent.Headroom, expiry)
	n.sent.Held = n.account.Sent()
	n.sent.Level, n.sent.Scarce = n.budget.level, n.budget.scarce
	return n.sent
}

func (n *line) uncommitted() bool {
	return n.account.Offer() != n.saved.Offer || n.account.Held() != n.saved.Held
}
