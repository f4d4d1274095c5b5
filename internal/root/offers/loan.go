package offers

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A hall borrows watts from its site, so a lowering at the site must reach the hall's nodes within the usual 5 s.
// The hall's leader therefore confirms a manager's renewal only after the site has answered a summary (a "question")
// that was sent after that renewal arrived. Each grant of borrowed watts then counts from a reading that is older
// than the site's confirmation, so the leases of the three levels overlap and do not add up.

const (
	// GiveUpAfter is the age of the newest answered question at which a hall goes down to its base. Its nodes' leases
	// then have 1.5 s left, which a commit and two slow writes need. Less would cost the loan at a slow election of the site.
	GiveUpAfter = 1800 * time.Millisecond
	// firstPatience replaces GiveUpAfter for a new leader, whose predecessor may have used up most of it.
	firstPatience = 700 * time.Millisecond
)

// Stage says how a hall stands with its site.
//
//	           any fresh answer               an answer that is newer than every confirmation
//	Alone ────────────────────────▶ Asking ───────────────────────────────────────────────────▶ Borrowing
//	  ▲                               │                                                             │
//	  └───────────────────────────────┴───────────────── no answer in time ─────────────────────────┘
//
// A hall that went straight from Alone to Borrowing would raise leases that it had confirmed after the site's
// barrier, and those would outlast the loan.
type Stage uint8

// The stages.
const (
	Alone     Stage = iota // it has no loan but what it keeps, and confirms every renewal once its offers fit
	Asking                 // it keeps its offers, raises only within the base, and confirms nothing new
	Borrowing              // it confirms as far as the site has
)

// Loan is a hall's lease from its site.
type Loan struct {
	books  *Books
	stage  Stage
	giveUp clock.Time
	doubt  lease.Doubt
	cover  *cover      // nil if the site may have shrunk the loan
	sought power.Watts // what the offers summed to before seekCover, while it is Asking

	asked     uint64      // the number of the newest question
	lastAsked clock.Time  // when it was sent
	questions []question  // the first after each read barrier, oldest first, for as long as an answer is of use
	site      lease.Fence // the sender of the newest offer
	seen      uint64      // that offer's number

	// Under a loan that keeps falling, the log never fits the newest answer. So an older answer is kept until the log fits it.
	newest, waiting answer
	sure            answer // what the newest offer allows in any stage; see keeping.go
	limitComes      bool   // as Expect was told
	covered         uint64 // renewals from before this read barrier may be confirmed
	withinBase      bool   // it is Alone, and its offers have fitted the base and any loan that it keeps
	lastBorrowed    uint64 // no offer to a manager after this one has had a borrowed watt
}

// question is a summary that was sent to the site after a read barrier had begun.
type question struct {
	wire.Renewal
	barrier uint64
}

// answer allows a loan for the renewals that arrived before a read barrier began.
type answer struct {
	watts   power.Watts // above the base that the hall has now
	barrier uint64

	offered, from power.Watts // the offer's watts, and what they count from, as in wire.HallOffer
}

// recount follows a change of either answer, or of the hall's base. The site changes a base before the hall does, and frees one after it.
func (l *Loan) recount() {
	s := l.books.state
	for _, a := range [...]*answer{&l.newest, &l.waiting, &l.sure} {
		if a.watts = a.offered; a.from != 0 && s.Bound() {
			a.watts = max(a.offered+s.AboveFloors(a.from)-s.AboveFloors(s.Tie.Base.Watts), 0)
		}
	}
	// A loan that is only kept is held to what the newest offer is sure to allow, however late that came.
	if l.stage != Borrowing && l.seen != 0 && l.sure.watts < l.newest.watts {
		l.newest = l.sure
	}
}

// Borrow makes these the books of a hall, until EndLoan.
func (b *Books) Borrow(now clock.Time) *Loan {
	b.loan = &Loan{books: b, covered: b.answered}
	b.Cap().loan = b.loan
	if b.mostOffered() > b.spare && b.answered == 0 { // an earlier leader had a loan
		b.loan.stage, b.loan.giveUp = Asking, now.Add(firstPatience)
	}
	return b.loan
}

// EndLoan is for a cluster that has left its site.
func (b *Books) EndLoan() { b.loan, b.Cap().loan = nil, nil }

// Stage returns how the hall stands with its site.
func (l *Loan) Stage() Stage { return l.stage }

// Watts returns the loan in use.
func (l *Loan) Watts() power.Watts { return l.newest.watts }

// Offered returns the loan as the site counts it.
func (l *Loan) Offered() power.Watts { return l.newest.offered }

// Room returns what the hall's offers may sum to. While it is Asking, that is what they have summed to.
func (l *Loan) Room() power.Watts {
	if l.stage == Asking {
		return max(l.allowed(), l.books.Cap().ledger.Offered(), l.sought)
	}
	return l.allowed()
}

func (l *Loan) allowed() power.Watts {
	room := l.books.spare + l.newest.watts - l.books.paid
	if l.CoversRaises() {
		room -= l.books.lent.Watts
	}
	return max(room, 0)
}

// CoversRaises reports whether the loan has room for the distrusted devices beside the floors that wait. The leases then make room for those too.
func (l *Loan) CoversRaises() bool { return l.newest.watts >= l.books.lent.Loan }

// Holding returns the most that the hall may have above its base without a newer offer.
func (l *Loan) Holding() power.Watts {
	return max(l.books.mostHeld()-l.books.spare, l.newest.watts)
}

// Fits reports whether all that the hall's nodes may have is within its base and its loan.
func (l *Loan) Fits() bool { return l.books.mostHeld() <= l.allowed() }

// CanPay returns how much of the hall's loads has room in its base and its loan now.
func (l *Loan) CanPay() power.Watts { return l.books.state.CanPay(l.books.mostHeld(), l.Watts()) }

// Renew returns the start of the next summary for the site. barriers is how many read barriers have begun.
func (l *Loan) Renew(now clock.Time, barriers uint64) wire.Summary {
	l.asked, l.lastAsked = l.asked+1, now
	q := question{wire.Renewal{Number: l.asked, Sent: now}, barriers}
	l.questions = slices.DeleteFunc(l.questions, func(q question) bool { return now.Sub(q.Sent) > GiveUpAfter })
	if last := len(l.questions) - 1; last < 0 || l.questions[last].barrier != barriers {
		l.questions = append(l.questions, q)
	}
	return wire.Summary{Renewal: q.Renewal, Leader: l.site, Seen: l.seen, Urgent: l.stage == Asking}
}

// Accept takes in an offer of the site with its From, and reports whether it is the newest. usable is
// false while the hall may not borrow: the log lacks the offer's base, say, or the site has yet to learn of a hold.
func (l *Loan) Accept(now clock.Time, o *wire.Offer, from power.Watts, usable bool) bool {
	if o.Leader.Less(l.site) || o.Leader == l.site && o.Seq <= l.seen {
		return false
	}
	l.site, l.seen = o.Leader, o.Seq
	l.sure = answer{offered: sureOf(o.Headroom, o.Held, o.Excess), from: from}
	barrier, fresh := l.answeredBy(now, o)
	if l.stage == Alone && fresh && usable && l.withinBase {
		l.stage, l.giveUp, l.withinBase = Asking, now.Add(GiveUpAfter), false
		l.sought = 0
	}
	if l.stage == Asking && fresh && usable && barrier >= l.books.answered {
		if l.awaitsCover(now, o, from) {
			l.seekCover(o)
		} else {
			l.stage = Borrowing
		}
	}
	if l.stage != Borrowing {
		l.recount()
		return true
	}
	if fresh && barrier >= l.newest.barrier {
		l.newest.barrier, l.giveUp = barrier, o.Confirmed.Sent.Add(GiveUpAfter)
	}
	l.doubt.Hear(now, o.Held, o.Excess, o.Confirmed.Sent)
	l.newest.offered, l.newest.from = max(o.Headroom-l.unusable(o, from), 0), from
	l.recount()
	return true
}

// answeredBy returns the newest read barrier that had begun before the question which an offer confirms.
func (l *Loan) answeredBy(now clock.Time, o *wire.Offer) (barrier uint64, fresh bool) {
	for _, q := range slices.Backward(l.questions) {
		if q.Number <= o.Confirmed.Number {
			return q.barrier, now.Sub(o.Confirmed.Sent) < GiveUpAfter
		}
	}
	return 0, false
}

// Watch gives the loan up if the site has been silent for too long, or if the hall is leaving. It reports whether it has given up any of it.
func (l *Loan) Watch(now clock.Time) (gaveUp bool) {
	// A leader that was paused has not asked the site, so the silence shows nothing. But a lowering that it knows of cannot wait.
	if paused := now.Sub(l.lastAsked) > firstPatience; paused && l.stage == Borrowing && now >= l.giveUp && !l.doubt.Overdue(now) {
		l.stage, l.giveUp, l.sought = Asking, now.Add(firstPatience), 0
		l.newest, l.waiting, l.doubt = answer{}, answer{}, lease.Doubt{}
	}
	if l.stage != Borrowing && l.newest != (answer{}) && !l.mayKeep() {
		l.newest, l.waiting, l.withinBase = answer{}, answer{}, false
		return true
	}
	if l.stage == Alone || now < l.giveUp && !l.books.state.Tie.Leaving {
		lent := l.newest.watts
		l.newest.offered = l.doubt.Usable(now, l.newest.offered)
		l.recount()
		return l.newest.watts < lent
	}
	l.stage, l.newest, l.waiting, l.doubt, l.cover = Alone, l.toKeep(), answer{}, lease.Doubt{}, nil
	l.recount()
	return true
}

// fit cuts the offers to the room that there is, and keeps raises within it.
func (l *Loan) fit() {
	machine := &l.books.Cap().ledger
	limit := machine.Limit()
	machine.SetLimit(l.Room())
	machine.Fit()
	l.books.Cap().fitAroundStuck()
	machine.SetLimit(min(limit, l.allowed()))
}

// confirms takes the newest read barrier that a quorum has answered, and returns the newest that the site's word covers.
func (l *Loan) confirms(barrier uint64) uint64 {
	if !l.books.detached() {
		l.review()
	}
	if l.withinBase {
		l.covered = barrier
	}
	return min(barrier, l.covered)
}

// review takes up the answers that the offers fit. Those in the log must fit too: a successor inherits them,
// and would otherwise renew one enclave on watts that this leader had just renewed for another.
func (l *Loan) review() {
	if !l.withinBase {
		l.lastBorrowed = l.books.seq
	}
	borrowed := l.books.mostOffered() - l.books.spare
	l.withinBase = l.stage == Alone && borrowed <= l.newest.watts && !l.books.owesBase
	for _, a := range [...]answer{l.waiting, l.newest} {
		if borrowed <= a.watts {
			l.covered = max(l.covered, a.barrier)
		}
	}
	if l.waiting.barrier <= l.covered {
		l.waiting = l.newest
	}
}

// Stalled reports whether confirmations wait for the next entry.
func (l *Loan) Stalled() bool {
	return l.stage == Alone && !l.withinBase || l.waiting.barrier > l.covered
}

// mostOffered returns the highest sum of offers: in the books, in the log, or in the entry under way.
func (b *Books) mostOffered() power.Watts {
	var saved power.Watts
	for _, e := range b.state.Enclaves {
		saved += e.Offer
	}
	return max(b.Cap().ledger.Offered(), saved, b.proposed.Offer)
}

// mostHeld is like mostOffered, for what is held.
func (b *Books) mostHeld() power.Watts { return max(b.Cap().Held(), b.state.Held(), b.proposed.Held) }

// Linger returns for how long the enclave's nodes may go on drawing a lease that has run out.
func (e *Enclave) Linger() wire.Linger { return wire.Linger{Settle: e.saved.Settle(), Hold: e.Hold()} }

// Lapsed reports whether the enclave has been silent until its leases have run out, and its nodes have stopped lingering.
func (e *Enclave) Lapsed(now clock.Time) bool {
	return e.renewed != 0 && e.renewed.Add(lease.Stretch(lease.RootTerm)) < lease.EndedBy(now, e.saved.Settle(), e.Hold())
}

// Undeclared reports whether the enclave's roster must be kept back, since it would let a node
// have borrowed watts for longer than the site waits before it lends them again. A manager that has taken
// an offer from the base alone grants no borrowed watt, whatever its silent nodes may still hold.
func (e *Enclave) Undeclared() bool {
	loan, t := e.books.loan, &e.tenure
	if loan == nil || e.Linger().Within(e.books.state.Tie.Known) || loan.Linger().Within(e.books.state.Tie.Known) {
		return false
	}
	grantsFromBase := loan.withinBase && t.seenLeader == e.books.fence && t.seen > loan.lastBorrowed
	return !grantsFromBase && (loan.stage != Alone || !loan.Fits())
}
