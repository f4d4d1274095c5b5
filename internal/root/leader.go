package root

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/policy/placement"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/presence"
	"wattlease/internal/root/state"
)

// The least and the longest time between two rebalances. More of either saves CPU. The first delays
// every handover between enclaves, and the second what only time brings, such as a lapse.
const coalesce, sweep = 2 * time.Millisecond, 20 * time.Millisecond

// These space the steps that visit every line, for each enclave and each part of a shared circuit. They are a few times what such a visit and its
// offer take, so that the loop is mostly free for whatever arrives, however many there are. A new limit does not wait for them.
const pausePerEnclave, pausePerPart = 8 * time.Microsecond, time.Microsecond

// leader is what a replica knows only while it leads. Its books hold the cap, and all the rest only advises them.
type leader struct {
	root  *Root
	state *state.State
	fence lease.Fence
	books *offers.Books

	hasServed bool // it has taken a manager's message

	cap        budget
	circuits   circuits
	dividing   dividing
	enclaves   []*enclave // as in the state
	byManager  []*enclave // the same; empty if they must be sorted anew
	byName     map[string]*enclave
	rosters    rosters
	paces      paces
	pacers     map[uint32]pacer // by wire.PacedAs
	jobSums    jobSums
	otherHalls otherHalls
	barrier    uint64 // the newest confirmed

	placer  placement.Placer
	next    batch
	heard   announcements
	agents  *presence.Listener // the root's
	regroup regrouper
	cold    coldStart
	ramp    ramp
	newRamp newRamp
	bills   *bills

	borrower *borrower // nil unless the cluster is a hall
	stranger stranger
	unproven bool // some sensor has yet to show a cut

	relays relays
	stakes stakes

	misdated uint64 // the state's, for welcomes while that is lent out

	elected   clock.Time
	passed    clock.Time
	due       clock.Time
	rested    clock.Time // before which only a change of limits or tenures is worth a visit to every line
	dirty     bool       // a rebalance is needed
	news      bool       // there may be something to send or to propose
	inspected clock.Time // until when operators want readings
	watched   clock.Time // when readings of overdrawn nodes were last asked for
}

func newLeader(r *Root, now clock.Time) *leader {
	l := &leader{
		root: r, state: r.state, fence: r.state.FenceAt(r.leadership.index), byName: map[string]*enclave{},
		elected: now, passed: now, due: now, inspected: now, agents: r.agents, placer: placement.Placer{Out: r.out, Knock: r.config.Knock}, bills: newBills(r, now),
	}
	l.books = offers.Open(now, l.state, l.fence, r.offersOutbox())
	l.cap.Limit = l.books.Cap()
	l.sync()
	l.regroup.begin(l.state)
	l.beginRamp(now)
	return l
}

func (l *leader) applied(c state.Command, result state.Result) {
	l.bills.withCollector((*billing.Collector).Applied)
	if l.root.leadership.untilLeases == 1 {
		l.books.Applied()
		l.borrower.applied(c.Update.Tie)
	}
	r := c.Request
	if r != nil && r.Kind == state.StartJob && result.Refusal == nil {
		l.regroup.started(l.state, r.Name)
	}
	l.bills.listing = l.bills.listing || r != nil && r.Notes.Abridged.Part
	if r == nil || !r.Kind.IsNotice() { // notices come by the thousand, and change only rosters
		l.sync()
	}
	l.news = true
}

// sync follows the state's enclaves, their managers and the headroom.
func (l *leader) sync() {
	if l.cap.Headroom() != l.state.Headroom() {
		l.rebalanceSoon()
	}
	l.books.Follow()
	l.followTie()
	l.misdated = l.state.Misdated
	for _, e := range l.enclaves {
		if l.books.Enclave(e.Name) != e.lease {
			delete(l.byName, e.Name)
			l.byManager = nil
		}
	}
	l.enclaves, l.cap.lines = l.enclaves[:0], l.cap.lines[:0]
	l.placer.Enclaves = l.placer.Enclaves[:0]
	for _, saved := range l.state.Enclaves {
		e := l.byName[saved.Name]
		if e == nil {
			e = &enclave{Enclave: saved, leader: l, lease: l.books.Enclave(saved.Name)}
			e.lines = []*line{{Line: e.lease.Whole(), budget: &l.cap, enclave: e}}
			e.placed = placement.NewEnclave(placementSource{e})
			l.byName[e.Name], l.byManager = e, nil
		}
		if e.tenure.Fence.Revision != e.Fence {
			e.lapsed += e.tenure.summary.OffRamp // a successor cannot know of those
			// What its sensors have proved stays proved. Or takeovers that overlap would hold a change up for good.
			e.tenure, l.byManager = tenure{Tenure: e.lease.Tenure(), evidence: evidence{proven: e.tenure.evidence.proven}}, nil
			e.placed.BeginTenure()
			l.rebalanceSoon()
		}
		l.enclaves, l.cap.lines = append(l.enclaves, e), append(l.cap.lines, e.whole())
		if e.savedHall, e.lendsFrom = e.Hall, l.state.LendsFrom(e.Hall); e.Hall == nil { // a hall chooses its own leader
			l.placer.Enclaves = append(l.placer.Enclaves, e.placed)
		}
	}
	l.restrainRaises()
}

// rebalanceSoon is for a change that must not wait for the rest between rebalances.
func (l *leader) rebalanceSoon() { l.dirty, l.rested, l.dividing.rested = true, 0, 0 }

func (l *leader) confirmed(barrier uint64) {
	l.barrier, l.news = max(l.barrier, barrier), true
}

func (l *leader) receive(now clock.Time, from netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		l.hasServed = true
		l.placer.Managers.Hear(now, from, m, l.fence)
		l.noteMisdated(m.Leader)
		l.welcome(now, from, m, l.root.BillClock())
	case *wire.Reached:
		if m.Serial == l.state.KeySerial(m.Node) {
			l.placer.HearReached(m)
		}
	case *wire.RelayedAnnounce:
		l.root.hearAgent(now, m.From, &m.Announce, presence.ThroughManager)
	case *wire.Summary:
		if e := l.served(m.Tenure); e != nil {
			l.hasServed = true
			e.receiveSummary(now, from, m)
		} else if !l.state.FenceAt(l.state.Revision).Less(m.Fence) && !l.awaitsSuccessor(now, m.Tenure) {
			// A replica that no longer leads may not know a newer tenure, but one that
			// it knows to have ended has ended.
			l.root.out.Send(from, &wire.Revoke{Tenure: m.Tenure})
		}
	case *wire.HallSummary:
		l.receiveHallSummary(now, from, m)
	case *wire.HallOffer:
		l.borrower.receive(now, from, m)
	case *wire.RootsForHall:
		l.borrower.receiveRoots(m)
	case *wire.Progress:
		if e := l.served(m.Tenure); e != nil {
			l.next.addProgress(l.state, m)
			l.news = true
		}
	case *wire.Lapses:
		if e := l.served(m.Tenure); e != nil {
			e.tenure.lapses.hear(now, m)
		}
	case *wire.JobParts:
		if e := l.served(m.Tenure); e != nil {
			e.receiveJobParts(now, from, m.Parts)
		}
	case *wire.PacesFound:
		if e := l.served(m.Tenure); e != nil {
			e.tenure.pacesFound.hear(now, m)
		}
	case *wire.Readings:
		if e := l.served(m.Tenure); e != nil {
			e.receiveReadings(now, m)
		}
	default:
		l.receiveHallAdvice(now, from, m)
	}
}

// receiveHallAdvice takes the messages between a hall and its site that only inform the sharing.
func (l *leader) receiveHallAdvice(now clock.Time, from netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.HallAsk:
		if e := l.ledHall(m.HallID, m.Leader); e != nil {
			e.tenure.hallAsk = hallAsk{m.Ask, now}
		}
	case *wire.HallJobParts:
		if e := l.ledHall(m.HallID, m.Leader); e != nil {
			e.receiveJobParts(now, from, m.Parts)
		}
	case *wire.OtherHallsJobParts:
		l.receiveOtherHallsParts(now, from, m)
	}
}

func (l *leader) welcome(now clock.Time, from netip.AddrPort, m *wire.Hello, bills billing.Clock) {
	wall, _ := l.root.Now() // zero if it is unknown
	l.root.out.Send(from, &wire.Welcome{
		Session: m.Session, Leader: l.fence, Stamp: now, Beat: m.Beat, Saved: wire.Commit(l.root.log.Committed()), Wall: uint64(wall.Until),
		Millis: bills.Now, Alert: l.placer.Alert(), Relieves: l.placer.Relieves(m), TestLength: l.placer.Managers.AnyOverdue(), Misdated: l.misdated,
	})
}

// awaitsSuccessor reports whether the manager that follows a tenure has yet to hear any of its nodes. The last one is not told of its end meanwhile, and so renews
// them until they are called. That is as safe as a lost Revoke: it gets no more confirmations, and the successor counts all that it may grant.
func (l *leader) awaitsSuccessor(now clock.Time, ended wire.Tenure) bool {
	if ended.Fence.Epoch != l.fence.Epoch { // restored roots hear of nodes only once their grants stop
		return false
	}
	e := l.byName[ended.Enclave]
	return e != nil && e.answering() == 0 && now.Sub(cmp.Or(e.tenure.offered, now)) < lease.NodeTerm
}

func (l *leader) served(t wire.Tenure) *enclave {
	if l.books.InOffice(t) {
		return l.byName[t.Enclave]
	}
	return nil
}

func (l *leader) step(now clock.Time) clock.Time {
	l.syncCircuits(now)
	if l.borrower != nil && l.borrower.loan.Watch(now) {
		l.due = now
	}
	l.checkOff(now)
	l.agents.ProbeMoves(now)
	l.probeStrays(now)
	l.agents.TestHearing(l.root.log.NewcomerElsewhere)
	l.weighStakes(now)
	if now < l.rested {
		next := l.rested
		if !l.news && !l.dirty {
			next = max(next, l.due)
		}
		return min(next, l.bills.step(now, l))
	}
	l.watchOverdrawn(now)
	if l.dirty {
		l.due = min(l.due, l.passed.Add(coalesce))
	}
	if now >= l.due {
		l.due, l.news = now.Add(sweep), true
		l.passed, l.dirty = now, false
		l.rebalance(now)
	}
	if l.news {
		l.news, l.rested = false, now.Add(l.pause())
		l.watchTime()
		l.books.Raise()
		l.stakes.freed = 0
		l.propose(now)
		for _, e := range l.inSendingOrder() {
			l.due = min(l.due, e.serve(now))
		}
		if l.borrower != nil {
			l.due = min(l.due, l.borrower.summarize(now))
		}
	}
	return min(l.due, l.bills.step(now, l))
}

// pause returns the least time between two visits to every line. A raise takes two, which together may use up the leader's patience.
func (l *leader) pause() time.Duration {
	return max(time.Duration(len(l.enclaves))*pausePerEnclave+time.Duration(l.circuits.sharedParts)*pausePerPart, l.root.patience()/2)
}

// inSendingOrder returns the enclaves manager by manager, so that each manager's offers share a datagram.
func (l *leader) inSendingOrder() []*enclave {
	if l.byManager == nil {
		l.byManager = slices.SortedStableFunc(slices.Values(l.enclaves), func(a, b *enclave) int { return cmp.Compare(a.Manager.Manager, b.Manager.Manager) })
	}
	return l.byManager
}
