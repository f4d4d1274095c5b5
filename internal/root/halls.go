package root

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// A site's leader is any root's leader, whose enclaves are halls. This file turns a hall's messages into a manager's and back.

// HallView is what a hall has told the site for its operators.
type HallView struct {
	Nodes, Jobs int
	Ceiling     power.Watts // its own
	Alone       bool        // it borrows nothing
	Usable      power.Watts // as in wire.HallPing
	Simulated   int         // likewise
	Untold      int         // likewise

	MinimumShort power.Watts // by how much its minimum is cut, since those that the halls want pass the site's ceiling
}

// hallView counts the nodes of a hall that this leader has not heard as the log has them.
func (e *enclave) hallView() HallView {
	if view := e.tenure.hall; e.Hall == nil || e.Hall.Outside() || view != (HallView{}) {
		view.MinimumShort = e.minimumShort
		return view
	}
	return HallView{Nodes: int(e.Hall.Census.Nodes)}
}

// hallTotals returns those of a hall's last summary. Its sensors lag its cuts, so their sum with another hall's would count the watts that
// have just passed between the two twice. So a hall whose devices all obey counts for at most what the site holds for it.
func (e *enclave) hallTotals() wire.Totals {
	summary, terms, most := &e.tenure.summary, e.tenure.terms, e.Hall.Floors()+e.Held
	if !terms.Settled && summary.Totals.Setting > most { // it has yet to come down to what the site holds
		return summary.Totals
	}
	t := summary.Totals.AtMost(most)
	if t.Departing+terms.Overdrawn+terms.Watched == 0 {
		t.Draw = min(t.Draw, most-t.Unmeasured)
	}
	return t
}

// stranger is a hall that goes on asking, although the site has removed it or follows another cluster.
type stranger struct {
	name  string
	heard clock.Time
}

func (s stranger) view(now clock.Time) string {
	if now.Sub(s.heard) > lease.RootTerm {
		return ""
	}
	return s.name
}

func (l *leader) receiveHallSummary(now clock.Time, from netip.AddrPort, m *wire.HallSummary) {
	report := state.HallReport{HallID: m.HallID, Leader: m.Summary.Session, Terms: m.Terms, Census: state.Census{Nodes: m.Nodes}, Renewal: m.Summary.Renewal.Number}
	e := l.byName[m.Hall]
	known := e != nil && l.state.Knows(e.Enclave, m.Serial, report.Leader.Manager)
	switch {
	case known && l.state.Outdates(e.Hall, &m.Terms):
		l.sendFarewell(from, m)
		return
	case known:
		e.complete(&report, l.state.Format())
	case m.Terms.Left && m.Serial <= l.state.Revision: // it was removed before it heard that the site knows
		l.sendFarewell(from, m)
	}
	l.state.DropNewerFields(&report) // as the log would, or the terms would be news for ever
	inOffice := known && e.Fence != 0 && e.Manager == report.Leader
	if number := m.Summary.Renewal.Number; inOffice && (number <= e.tenure.summary.Renewal.Number || number < e.Hall.Renewal) {
		return
	}
	if known && e.holdsOff(now, &report) {
		return
	}
	// An entry under way may hold the terms of the last summary, so a change counts even if it is back to what the state has.
	if l.state.TakesReport(&report) || inOffice && m.Terms != e.tenure.terms {
		l.next.addReport(report)
		l.news = true
	} else if (!known || e.Manager.Manager != report.Leader.Manager) && !m.Terms.Left {
		l.stranger = stranger{m.Hall, now}
	}
	if !inOffice {
		return
	}
	summary := m.Summary
	summary.Tenure = e.tenure.Tenure // so a hall can speak for no other
	e.tenure.hallAsk.addTo(now, summary.Uses)
	e.receiveSummary(now, from, &summary)
	e.tenure.rival = rival{}
	ping := &e.tenure.ping
	e.tenure.terms, e.tenure.unanswered, e.tenure.hall = m.Terms, m.Unanswered, HallView{
		Nodes: int(m.Nodes), Jobs: int(m.Jobs), Ceiling: m.Ceiling, Alone: m.Alone,
		Usable: ping.Usable, Simulated: int(ping.Simulated), Untold: int(ping.Untold),
	}
}

// sendFarewell tells a cluster that has left to say no more.
func (l *leader) sendFarewell(to netip.AddrPort, m *wire.HallSummary) {
	farewell := wire.Offer{Tenure: wire.Tenure{Session: m.Summary.Session}, Leader: l.fence, Seq: m.Summary.Seen + 1}
	l.root.out.Send(to, &wire.HallOffer{HallID: m.HallID, Left: true, Offer: farewell})
}

// isCopy reports whether a report is from a restored or rebuilt copy of the hall's cluster. That has no base, unlike a successor that was elected.
func (e *enclave) isCopy(r *state.HallReport) bool {
	return e.Fence != 0 && r.Leader != e.Manager && r.Terms.Base.Watts == 0 && (e.Hall.Terms.Base.Watts != 0 || e.talksAfterLeaving())
}

func (e *enclave) talksAfterLeaving() bool { return e.Hall.Terms.Left && e.Hall.Terms.Watched > 0 }

// rival is a restored or rebuilt copy of a hall or a site, which has been heard since the original last was.
type rival struct {
	heard clock.Time
	alone time.Duration // for how long in all, without its silences

	// A site learns these from the pings of a hall's copies.
	elsewhere bool         // some copy has none of the hall's roots, and was not told to join
	heir      wire.Session // the last copy of which that is not so
	loads     wire.Loads   // that copy's
}

// isElsewhere reports whether a copy must be taken for a rehearsal.
func (r *rival) isElsewhere(leader wire.Session) bool { return r.elsewhere && leader != r.heir }

// outlasts takes in a message of the copy, and reports whether the original would have been heard by now.
func (r *rival) outlasts(now clock.Time) bool {
	r.heard, r.alone = now, r.alone+min(now.Sub(cmp.Or(r.heard, now)), offers.Silence)
	return r.alone > offers.GiveUpAfter
}

// holdsOff reports whether a report is from a copy of the hall that may not speak for it, or not yet. A new leader
// or a recovered site has heard no ping, so it first waits for the one that shows whether the copy is a rehearsal.
func (e *enclave) holdsOff(now clock.Time, r *state.HallReport) bool {
	rival := &e.tenure.rival
	unproven := r.Terms.Base.Watts == 0 && r.Leader != e.Manager && r.Leader != rival.heir && e.Hall.Census.Roots != wire.RootSums{}
	refused := unproven && rival.elsewhere || e.isCopy(r) && !e.yieldsTo(now, r)
	if refused && e.turnsAway(now, r.Leader) {
		e.leader.stranger = stranger{e.Name, now}
	}
	return refused || unproven && !rival.outlasts(now)
}

// yieldsTo takes in that a copy was heard, and reports whether it may take the hall's place. It may be a rehearsal, so the hall must
// have fallen silent. A site that was paused or cut off has heard nobody, so the copy must also have been heard alone for a while.
func (e *enclave) yieldsTo(now clock.Time, other *state.HallReport) bool {
	outlasted := e.tenure.rival.outlasts(now)
	vacant := e.Hall.Outside() && (!e.talksAfterLeaving() || other.Terms.Joining != 0)
	return other.Leader.Run >= e.Manager.Run && (vacant || e.abandoned(now) && outlasted)
}

// turnsAway reports whether a copy is refused. A true restore only has to wait, even if its hall has left.
func (e *enclave) turnsAway(now clock.Time, leader wire.Session) bool {
	isOther := leader.Manager != e.Manager.Manager || leader.Run < e.Manager.Run
	return e.heardLately(now) || e.Hall.Outside() && isOther || e.tenure.rival.isElsewhere(leader)
}

// lapseHalls stops counting what silent halls had beyond their bases and loans, once that has run out. A cluster
// that knows no base yet is held by nothing but its own cap, so its silence shows nothing.
func (l *leader) lapseHalls(now clock.Time) {
	for _, e := range l.enclaves {
		if h := e.Hall; h != nil && h.Terms.Joining != 0 && (h.Terms.Base.Watts != 0 || h.Terms.KnowsBase) && e.lease.Lapsed(now) && len(l.next.update.Halls) == 0 {
			report := e.savedReport()
			report.Terms.Joining = 0
			l.next.addReport(report)
		}
	}
}

// noteSharing has the log say which halls are down to their shares, after a lowering of their bases.
func (l *leader) noteSharing() {
	for _, e := range l.enclaves {
		h, n := e.Hall, e.whole()
		if h != nil && h.Unshared && e.sharedHall == h && n.Held() <= n.Offer() && len(l.next.update.Halls) == 0 {
			report := e.savedReport()
			report.Shared = true
			l.next.addReport(report)
		}
	}
}

// adoptStuckLoans ends a recovery's wait for a hall that has taken its base, and whose silent nodes keep it from fitting that.
func (l *leader) adoptStuckLoans() {
	for _, e := range l.enclaves {
		h, t := e.Hall, &e.tenure
		if h == nil || !h.Doubted || len(l.next.update.Halls) > 0 || l.state.Format() < state.Format6 {
			continue
		}
		follows := t.terms == h.Terms && h.Terms.Base == h.Published && t.summary.Leader == l.fence
		if use := e.whole().use; follows && e.lease.Hold() != 0 && h.Terms.Joining == 0 && use.Stuck > 0 && use.Holding > 0 {
			report := e.savedReport()
			report.Holding = use.Holding
			l.next.addReport(report)
		}
	}
}

// savedReport returns a report that would change nothing.
func (e *enclave) savedReport() state.HallReport {
	return state.HallReport{HallID: wire.HallID{Hall: e.Name, Serial: e.Hall.Serial}, Leader: e.Manager, Terms: e.Hall.Terms, Census: e.Hall.Census, Renewal: e.Hall.Renewal}
}

// answerPing is the work of any of a site's roots.
func (r *Root) answerPing(now clock.Time, from netip.AddrPort, m *wire.HallPing) {
	if wire.IsTooOld(m) {
		r.noteOldHall(m)
		return
	}
	pong := wire.HallPong{HallID: m.HallID, Place: m.Place, HasReal: r.state.HasReal}
	if r.leader != nil && m.Leader.Manager != 0 {
		if e := r.leader.byName[m.Hall]; e != nil && r.state.Knows(e.Enclave, m.Serial, m.Leader.Manager) {
			e.hearPing(now, m, &pong)
		}
	}
	r.out.Send(from, &pong)
	if m.AsksCeiling && r.leader != nil {
		told := wire.CeilingForHall{HallID: m.HallID, SiteCeiling: siteCeiling(&r.state.Machine), SiteWord: wire.SiteWord{Falls: nextFall(&r.state.Machine)}}
		if e := r.leader.byName[m.Hall]; e != nil && e.Hall.Serial == m.Serial {
			e.tellOfLoads(now, m, &told)
			if !r.state.HeldByRecovery() && !r.state.CapUnnamed() {
				told.Most = max(e.Hall.Floors()+r.state.Headroom()-told.Unfit, 1)
			}
		}
		r.out.Send(from, &told)
	}
}

// noteOldHall has the summaries of a leader refused whose program is too old.
func (r *Root) noteOldHall(m *wire.HallPing) {
	if m.Leader.Run == 0 {
		return
	}
	if r.oldHalls == nil {
		r.oldHalls = map[string]wire.Session{}
	}
	r.oldHalls[m.Hall] = m.Leader
}

// hearPing takes in that of a leader, of the hall or of a copy. As for agents, a true restore keeps one of the roots.
func (e *enclave) hearPing(now clock.Time, m *wire.HallPing, pong *wire.HallPong) {
	switch elsewhere := !m.Joining && e.Hall.Census.Roots.Excludes(m.Roots); {
	case m.LastWord.Left:
		if !elsewhere {
			e.hearLastWord(m)
		}
	case e.Fence != 0 && e.Manager == m.Leader:
		if t := &e.tenure; m.Revision >= t.ping.Revision {
			e.leader.news = e.leader.news || m.Loads != t.ping.Loads || m.Credit != t.ping.Credit
			t.ping, t.pinged = *m, now
		}
		e.leader.hearOfReal(m.HasReal)
		pong.Room, pong.Others = e.otherHalls(now)
	case elsewhere:
		e.tenure.rival.elsewhere = true
	default:
		e.leader.news = e.leader.news || m.Loads != e.tenure.rival.loads
		e.tenure.rival.heir, e.tenure.rival.loads = m.Leader, m.Loads
	}
}

// hearLastWord ends a recovery's wait for a hall that has left. The word has the lowest rank, so any leader of the hall overrules it.
func (e *enclave) hearLastWord(m *wire.HallPing) {
	l, report := e.leader, e.savedReport()
	if e.Hall.Unheard() {
		report.HallID, report.Leader, report.Terms = m.HallID, wire.Session{Manager: m.Leader.Manager, Run: 1}, m.LastWord
	} else if e.Hall.Terms.Left && m.Leader.Manager == e.Manager.Manager { // its roots may have moved
		report.Census.Roots = m.Roots
	}
	if l.state.DropNewerFields(&report); l.state.TakesReport(&report) {
		l.next.addReport(report)
		l.news = true
	}
}

// otherHalls returns the values for a wire.HallPong, as of the last rebalance.
func (e *enclave) otherHalls(now clock.Time) (room power.Watts, wants *water.Curve) {
	l := e.leader
	if len(l.cap.claims) != len(l.enclaves) {
		return 0, nil
	}
	claims := make([]allocate.Claim, 0, len(l.enclaves))
	for i, other := range l.enclaves {
		if other != e {
			claims = append(claims, other.lastingClaim(now, l.cap.claims[i]))
		}
	}
	var others allocate.Demand
	others.Sum(claims, 0, power.Max)
	return max(l.cap.Headroom()-others.Fixed, 0), &others.Wants
}

// lastingClaim counts a silent hall by its last wants. Its loan is out of reach only until it is heard again or abandoned, a few seconds at most.
func (e *enclave) lastingClaim(now clock.Time, present allocate.Claim) allocate.Claim {
	use := e.whole().use
	if e.lease.Contact(now) != offers.Silent || use.Wants == nil {
		return present
	}
	return e.fromReserve(allocate.Claim{Fixed: max(use.Stuck, e.Hall.Untested()), Zones: []*allocate.Zone{{Wants: use.Wants, Top: water.Top}}})
}

// fromReserve returns an enclave's claim as the site counts it. A hall counts from the base that it has, and during a
// change the site reserves more. Until its first ping, the difference is left out.
func (e *enclave) fromReserve(claim allocate.Claim) allocate.Claim {
	has := e.tenure.terms.Base.Watts
	if has == 0 || has >= e.lendsFrom || len(claim.Zones) == 0 || e.tenure.ping.Serial == 0 {
		return claim
	}
	return partOf(claim, e.lendsFrom-has, power.Max)
}

// complete adds to a report what the hall tells in its pings, or until one has come, what the log has.
func (e *enclave) complete(r *state.HallReport, format state.Format) {
	saved := &e.Hall.Terms
	told := cmp.Or(e.tenure.ping, wire.HallPing{Doubt: e.Hall.Census.Doubt, Roots: e.Hall.Census.Roots, Declared: saved.Declared, Few: saved.Linger.Few, Lesser: saved.Linger.Lesser})
	if r.Census.Doubt, r.Census.Roots = told.Doubt, told.Roots; r.Leader == e.Manager && r.Terms.Declared == told.Declared {
		r.Terms.Linger.Few, r.Terms.Linger.Lesser = told.Few, told.Lesser
	}
	if format >= state.Format6 {
		r.Census.Slowest = cmp.Or(told.Slowest, e.Hall.Census.Slowest)
	}
	r.Census.TakesSpare = e.Hall.Census.TakesSpare || told.KeepsCredit // both came with format 7
}

// addReport keeps the newest report of each of a hall's leaders.
func (b *batch) addReport(r state.HallReport) {
	older := func(o state.HallReport) bool { return o.HallID == r.HallID && o.Leader == r.Leader }
	b.update.Halls = append(slices.DeleteFunc(b.update.Halls, older), r)
}

// hallsOutbox sends the kernel's offers to halls, each with what the site has committed of its hall.
// It is also used while the state is lent out.
type hallsOutbox struct{ root *Root }

func (o hallsOutbox) Send(to netip.AddrPort, m wire.Message) {
	offer := m.(*wire.Offer)
	e := o.root.leader.byName[offer.Enclave]
	h := e.savedHall
	message := wire.HallOffer{HallID: wire.HallID{Hall: offer.Enclave, Serial: h.Serial}, Declared: e.lease.Echo(), Left: h.Terms.Left, Offer: *offer, Date: o.root.dateMillis()}
	message.Watched, message.Minimum = h.Terms.Watched > 0, max(h.Minimum-e.minimumShort, 0)
	message.Roots = o.root.rootsVersion()
	if !h.Outside() { // an operator may remove such a hall at any moment
		message.Base, message.From = h.Published, e.lendsFrom
	}
	o.root.out.Send(to, &message)
}

// offersOutbox returns what the kernel sends through.
func (r *Root) offersOutbox() wire.Outbox {
	if r.state.IsSite {
		return hallsOutbox{r}
	}
	return r.out
}
