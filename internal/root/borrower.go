package root

import (
	"cmp"
	"net/netip"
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

// searchAfter is the silence after which all of the site's roots are asked, since another may lead by now.
const searchAfter = 250 * time.Millisecond

// complainAfter is the silence after which the site is asked to change its leader. That leaves time for an election before the loan is given up.
const complainAfter = offers.GiveUpAfter / 3

// borrower is the part of a hall's leader that plays a manager to the site. Its loan holds the
// rules. It tells the site what the hall wants, and has the log keep what the site says of the base.
type borrower struct {
	leader *leader
	loan   *offers.Loan
	began  clock.Time
	asked  clock.Time // when it sent its first summary
	joined uint64     // names the state's Tie

	offer wire.HallOffer // the newest
	from  netip.AddrPort
	heard clock.Time    // 0 for never
	seen  clock.Time    // when a leader of the site last answered a ping; 0 for never
	named clock.Time    // when an offer first had a base
	roots wire.RootList // the site's, as last told, until the log has them
	rival rival
	ahead int64 // by how many milliseconds the hall's clocks are ahead of the site's

	rivals     *allocate.Rivals  // as the site last told, or nil; it is replaced whole
	site       *wire.SiteCeiling // likewise
	word       *wire.SiteWord    // likewise
	siteMade   uint64            // the site's RoomMade, as told with the word
	credit     wire.Credit       // the newest that the site has told
	awaited    awaitedLoads
	uncredited power.Watts // as of the last entry
	census     state.Census
	censusAt   uint64 // the state's Changed

	demand, told allocate.Demand // as of the last rebalance, and in the last summary
	spare        power.Watts     // what the base left above the floors, at the last rebalance
	ask, toldAsk wire.Ask        // as in wire.Use, at the last rebalance and with the last summary
	usable       power.Watts     // as in wire.HallPing, at the last rebalance
	last         wire.HallSummary
	holding      power.Watts // in the last summary
	urgent       uint64      // the read barrier that a manager's urgent renewal waits for; 0 for none
	fitted       uint64      // the revision of the last entry that said that the leases fit
	proving      question    // what the sensors are being asked for the site; zero for nothing
	proven       uint64      // the sensors have shown every cut before the summary with this number
	parting      uint64      // the first summary since a leaving hall has waited only for that; 0 for none
}

// followTie begins or ends the borrowing, once the cluster has joined a site or left it.
func (l *leader) followTie() {
	switch tie := l.state.Tie; {
	case tie == nil:
		l.borrower = nil
		l.books.EndLoan()
	case l.borrower == nil || l.borrower.joined != tie.Joined:
		l.borrower = &borrower{leader: l, loan: l.books.Borrow(l.passed), began: l.passed, joined: tie.Joined}
	case tie.Unanswered && tie.Declared != l.borrower.last.Terms.Declared: // the site was not to blame if the last ticket was of no use
		l.borrower.asked = 0
	}
	l.borrower.followPayments()
}

// session names this leader to the site. Its Run is the rank that state/joining.go describes.
func (b *borrower) session() wire.Session {
	s := b.leader.state
	return wire.Session{Manager: s.Tie.Holder, Run: s.RankLead + max(s.Base+b.leader.root.leadership.index, b.joined)}
}

func (b *borrower) receive(now clock.Time, from netip.AddrPort, m *wire.HallOffer) {
	if b == nil {
		return
	}
	l, tie := b.leader, b.leader.state.Tie
	if m.HallID != tie.HallID || m.Offer.Session != b.session() || m.Offer.Leader.Epoch < tie.Base.Version.Epoch {
		return
	}
	if m.Roots.Epoch == tie.Listed.Epoch && m.Roots.Index < tie.Listed.Index { // its roots were removed or rolled back; see reboots.go
		return
	}
	// A restore of the site may be a rehearsal, so the hall follows it only if it hears nothing else for a while.
	if known := max(tie.Base.Version.Epoch, b.offer.Offer.Leader.Epoch); known != 0 && m.Offer.Leader.Epoch > known && !b.rival.outlasts(now) {
		return
	}
	usable := m.Base.Watts != 0 && (tie.Base.Watts != 0 || tie.Joining) && !tie.Leaving && b.loan.Linger().Within(tie.Known)
	room, budget := b.loan.Room(), b.budget()
	if !b.loan.Accept(now, &m.Offer, m.From, usable) {
		return
	}
	if m.Minimum != b.offer.Minimum {
		l.due = now
	}
	if b.named == 0 && m.Base.Watts != 0 {
		b.named, l.due = now, now
	}
	if b.ask.Watts != 0 && (m.Offer.Short != b.offer.Offer.Short || m.Offer.Level != b.offer.Offer.Level) {
		l.due = now
	}
	b.offer, b.from, b.heard, b.rival, l.news = *m, from, now, rival{}, true
	b.compareClocks(now, m)
	if b.loan.Room() < room || b.budget() != budget {
		l.due = now // or the kernel would cut all enclaves alike
	}
}

// compareClocks corrects ahead only as far as an offer shows it to be wrong. The offer was dated at some time since the summary that it confirms.
func (b *borrower) compareClocks(now clock.Time, m *wire.HallOffer) {
	if own, asked := b.leader.root.dateMillis(), m.Offer.Confirmed; own != 0 && m.Date != 0 && asked.Number != 0 {
		most := own - m.Date
		b.ahead = min(max(b.ahead, most-now.Sub(asked.Sent).Milliseconds()), most)
	}
}

func (b *borrower) receivePong(m *wire.HallPong) {
	if b != nil && m.Others != nil {
		b.rivals = &allocate.Rivals{Room: m.Room, Wants: *m.Others, First: max(b.offer.Minimum-b.offer.Base.Watts, 0)}
	}
}

func (b *borrower) receiveRoots(m *wire.RootsForHall) {
	if b == nil {
		return
	}
	tie := b.leader.state.Tie
	ofRestore := tie.Base.Watts != 0 && m.List.Epoch > tie.Base.Version.Epoch // that the hall does not follow yet
	if m.HallID == tie.HallID && m.List.Replaces(tie.Listed) && !ofRestore {
		b.roots, b.leader.news = m.List, true
	}
}

// budget returns what the hall will have to share out, once other halls have made room.
func (b *borrower) budget() power.Watts {
	if b.loan.Stage() != offers.Borrowing {
		return b.loan.Room()
	}
	return b.loan.Room() + max(b.offer.Offer.Share-b.loan.Offered(), 0)
}

// returnable returns the watts that the next entry would let the hall give back to the site.
func (b *borrower) returnable() power.Watts {
	l := b.leader
	return max(l.state.Held()-max(l.cap.Held(), l.state.Spare()+b.loan.Watts()), 0)
}

// headroom returns what the leader has to share out, under its own ceiling and any site.
func (l *leader) headroom() power.Watts {
	if l.root.doubtsDisks() && l.hasServed { // otherwise no watt moves, and a ramp must not forget what the nodes keep
		return 0
	}
	if l.borrower == nil {
		return l.cap.Headroom()
	}
	return min(l.cap.Headroom(), l.borrower.budget())
}

// awaitsFirstLoan reports whether a cluster that is joining should put off taking its base. It borrows first, or its jobs would dip to the base.
// The site's share for it means something only once the site has answered a summary with its wants above that base.
func (b *borrower) awaitsFirstLoan() bool {
	l, offer := b.leader, &b.offer.Offer
	if tie := l.state.Tie; !tie.Joining || tie.Leaving || l.passed.Sub(b.named) > lease.RootTerm {
		return false
	}
	if l.state.Tie.Awaited.Watts != 0 && b.loan.Stage() == offers.Alone { // the site counts on that
		return false
	}
	knowsWants := b.loan.Stage() == offers.Borrowing && offer.Confirmed.Sent.Sub(b.named) > 2*lease.RootRenewal
	return !knowsWants || offer.Share-b.loan.Offered() > allocate.Rounding(l.cap.claims)
}

// hasRoomForDistrust reports whether distrusted devices let the hall settle. A recovered site lends nothing until all its halls
// have, so one that has joined, and raises no floor, does not wait for a first watt. The site counts those devices by its terms.
func (b *borrower) hasRoomForDistrust() bool {
	s, loan := b.leader.state, b.loan.Offered()
	return s.DistrustFits(s.BaseRoom(state.Now).Beside(0)+loan) || loan == 0 && b.last.Terms.Joining == 0 && !s.Tie.Leaving && !s.FloorsWait()
}

// update returns what the next entry should say of the site, or nil.
func (b *borrower) update() *state.TieUpdate {
	s := b.leader.state
	u := state.TieUpdate{Joined: b.joined, Base: cmp.Or(b.offer.Base, s.Tie.Awaited), Heard: b.offer.Declared, Left: b.offer.Left && b.last.Terms.Left && s.Tie.Settled}
	if u.Left && b.offer.Watched && s.Format() >= state.Format5 {
		u.Left, u.Parted = false, !s.Tie.Parted
	}
	if b.awaitsFirstLoan() {
		if u.Base = (wire.Base{}); b.loan.Stage() == offers.Borrowing && s.Format() >= state.Format5 {
			u.Awaited = b.offer.Base
		}
	}
	if linger := b.loan.Linger(); linger != s.Tie.Linger {
		u.Linger = &linger
	}
	if s.AwaitsFit() && b.fitted != s.Revision && b.loan.Fits() && b.hasRoomForDistrust() {
		u.Fit = b.fitWord()
	}
	if b.roots.Replaces(s.Tie.Listed) {
		u.Roots = new(b.roots)
	}
	u.Told, u.Credit, u.RoomMade = b.newWord(), b.newCredit(), b.roomMade()
	next := s.Tie.After(&u, s.Revision)
	repeated := state.TieUpdate{Joined: u.Joined, Base: u.Base, Awaited: u.Awaited, Heard: u.Heard} // these are news only if they change the tie
	if u == repeated && next.Base == s.Tie.Base && next.Awaited == s.Tie.Awaited && next.Known == s.Tie.Known && next.Unanswered == s.Tie.Unanswered {
		return nil
	}
	return new(u)
}

// fitWord returns the value for an update's Fit, or nil. Floors that wait for a quarantine do not keep a hall from settling.
func (b *borrower) fitWord() *power.Watts {
	s := b.leader.state
	switch lent := s.LentRaises().Watts; {
	case lent == 0 || b.loan.CoversRaises():
		return new(s.FitWord() - lent)
	case !s.Tie.Settled:
		return new(s.FitWord())
	}
	return nil
}

// applied takes in an entry's word on the site, if it has one.
func (b *borrower) applied(u *state.TieUpdate) {
	if b == nil || u == nil {
		return
	}
	if u.Roots != nil && *u.Roots == b.roots { // or it would be written again, over the addresses of a later ticket
		b.roots = wire.RootList{}
	}
	b.leader.due = b.leader.passed // a new base must be divided before the kernel fits the offers to it

	if s := b.leader.state; u.Fit != nil && *u.Fit <= s.FitWord()-s.LentRaises().Watts { // or the same entry has left less room, and the word must be given again
		b.fitted = s.Revision
	}
}

// followDemand takes the claims of a rebalance, and the most that the hall's own ceiling and ramp would let them have.
func (b *borrower) followDemand(claims []allocate.Claim, most power.Watts) {
	s := b.leader.state
	b.spare = s.Spare()
	if s.Tie.Joining && b.offer.Base.Watts != 0 {
		b.spare = s.SpareOf(b.offer.Base.Watts)
	}
	b.demand.Sum(claims, b.spare, most)
	b.demand.PutFirst(b.offer.Minimum - s.Floors() - b.spare)
	b.askForPayments()
	var all allocate.Demand
	all.Sum(claims, 0, power.Max)
	b.usable = s.Floors() + all.Fixed + all.Wants.At(water.TierSpare)
}

// followProofs takes the revision up to which the hall's sensors have shown its cuts. The site asks for that as a root asks a manager.
func (b *borrower) followProofs(proven uint64) {
	if b.proving != (question{}) && b.proving.revision <= proven {
		b.proven, b.proving = b.proving.renewal, question{}
	}
	mayBeAsked := b.offer.Offer.Proving || b.loan.Stage() == offers.Alone // the site may hear a hall that does not hear it
	if b.proving == (question{}) && mayBeAsked {
		b.proving = question{b.leader.state.Revision, b.last.Summary.Renewal.Number}
	}
}

// unproven returns the value for wire.Summary.
func (b *borrower) unproven() uint64 {
	if b.leader.unproven {
		return b.proven + 1
	}
	return 0
}

// mayPart reports whether a leaving hall has given its loan back, and its sensors have shown that since.
func (b *borrower) mayPart(now clock.Time) bool {
	l := b.leader
	if !l.state.MayPart() || b.loan.Holding() > 0 || l.totals(now).Excess > 0 {
		b.parting = 0
		return false
	}
	b.parting = cmp.Or(b.parting, b.last.Summary.Renewal.Number+1)
	return b.proven >= b.parting
}

// summarize renews the loan, at once if there is news for the site. It returns when the next summary is due.
func (b *borrower) summarize(now clock.Time) clock.Time {
	l, s := b.leader, b.leader.state
	// A restore that is only rehearsed is seldom confirmed, and must not depose the hall's true leader. And a
	// recovery's terms must cover the holds, before they take the place of those that the site has.
	if s.Recovering || s.Doubts.Has(state.DoubtsThatFreeze) || s.Tie.Declared == 0 && b.loan.Linger() != s.Tie.Linger {
		return clock.Never
	}
	terms, holding := s.Terms(), b.loan.Holding()
	terms.Left = s.Tie.Parted || b.last.Terms.Left || b.mayPart(now)
	urgent := b.urgent != 0 && b.urgent <= l.root.barriers
	hasNews := urgent || terms != b.last.Terms || holding < b.holding || b.demand.Differs(&b.told, b.offer.Offer.Level) || b.asksOtherwise() ||
		b.offer.Offer.Proving && b.unproven() != b.last.Summary.Unproven
	if now < b.due() && (!hasNews || !b.hearsSite(now)) {
		return b.due()
	}
	b.told, b.holding, b.asked = b.demand, holding, cmp.Or(b.asked, now)
	b.last = wire.HallSummary{
		HallID: s.Tie.HallID, Terms: terms, Summary: b.loan.Renew(now, l.root.barriers), Unanswered: b.unanswered(now),
		Nodes: uint32(s.NodeCount()), Jobs: uint32(s.JobCount()), Ceiling: s.Ceiling(), Alone: b.loan.Stage() == offers.Alone && (!s.Tie.Leaving || b.silence(now) > complainAfter),
	}
	m := &b.last.Summary
	m.Session, m.Roster, m.Totals, m.Unproven, m.Uses = b.session(), s.Revision, l.totals(now), b.unproven(), []wire.Use{b.use(now)}
	if urgent {
		m.Urgent, b.urgent = true, 0
	}
	b.send(now)
	return b.due()
}

// describe adds a leader's figures to a ping.
func (b *borrower) describe(m *wire.HallPing) {
	if s := b.leader.state; b.censusAt != s.Changed || int(b.census.Nodes) != s.NodeCount() {
		b.census, b.censusAt = s.Census(), s.Changed
	}
	m.Simulated, m.HasReal = uint32(b.leader.state.SimulatedCount()), b.leader.state.HasReal
	m.Untold, m.Slowest = uint32(b.leader.state.MayBeRealCount()), b.census.Slowest
	m.Leader, m.Doubt, m.Usable, m.AsksCeiling = b.session(), b.census.Doubt, b.usable, true
	b.describeLoads(m)
	tie := b.leader.state.Tie
	m.Roots, m.Joining = b.leader.root.config.Roots(), tie.Unanswered || tie.Joining && !tie.Parted
	m.Declared, m.Few, m.Lesser = tie.Declared, tie.Linger.Few, tie.Linger.Lesser
}

func (b *borrower) due() clock.Time {
	switch sent := b.last.Summary.Renewal; {
	case sent.Number == 0:
		return -clock.Never
	case b.loan.Stage() == offers.Asking:
		return sent.Sent.Add(offers.Resend)
	default:
		return sent.Sent.Add(lease.RootRenewal)
	}
}

func (b *borrower) silence(now clock.Time) time.Duration { return now.Sub(max(b.heard, b.began)) }

// unanswered reports whether no offer has come for a while, not even from a restore that the hall does not follow yet.
func (b *borrower) unanswered(now clock.Time) bool {
	due := b.asked
	if s := b.leader.state; b.heard == 0 && s.Bound() && s.Tie.Base.Watts == 0 { // the site first listens to a restored hall for that long
		due = due.Add(offers.GiveUpAfter)
	}
	if b.heard == 0 { // a leader that hears the hall has its reasons to make it wait, and a successor would begin that wait anew
		due = max(due, b.seen)
	}
	return now.Sub(max(b.heard, due, b.rival.heard)) > complainAfter
}

func (b *borrower) hearsSite(now clock.Time) bool {
	return b.heard != 0 && now.Sub(b.heard) < searchAfter
}

// use asks only to keep what the hall has while it can follow no change of its loan. If the site's offers do not arrive, more would be lent in
// vain. If the hall's log has stalled, it could take up no cut, and all its leases would run out.
func (b *borrower) use(now clock.Time) wire.Use {
	l := b.leader
	stalled := l.books.Proposing() && now.Sub(l.next.proposed) > offers.Silence
	if stalled || b.loan.Stage() == offers.Alone && (!b.hearsSite(now) || l.state.Tie.Leaving) {
		return wire.Use{Holding: b.holding, Stuck: b.holding, Wants: noWants, Level: water.Top}
	}
	stuck := l.books.Cap().Stuck.Sum() - b.spare // the books count from the floors, and the site from the base
	return wire.Use{Holding: b.holding, Stuck: max(b.told.Fixed, stuck), Wants: &b.told.Wants, Level: water.Top}
}

func (b *borrower) send(now clock.Time) {
	r := b.leader.root
	roots := r.config.Site(&r.state.Tie.Ticket)
	if b.hearsSite(now) {
		roots = []netip.AddrPort{b.from}
	}
	for place, to := range roots {
		b.last.Unheard = b.last.Unanswered && !r.uplink.hears(now, place)
		b.sendAsk(to)
		r.out.Send(to, &b.last)
	}
}

// totals sums up the enclaves for the site's operators. One whose manager is silent counts at the most that it may have.
func (l *leader) totals(now clock.Time) (sum wire.Totals) {
	unmeasured := l.state.Floors()
	for _, e := range l.enclaves {
		t := e.tenure.summary.Totals.AtMost(e.tenure.summary.Totals.Floors + e.Held)
		if !e.heardLately(now) || e.tenure.summary.Roster == 0 {
			unmeasured += e.Held
			continue
		}
		unmeasured -= t.Floors
		sum = wire.Totals{
			Setting: sum.Setting + t.Setting, Draw: sum.Draw + t.Draw, Want: sum.Want + t.Want, Unmeasured: sum.Unmeasured + t.Unmeasured,
			Answering: sum.Answering + t.Answering, Throttled: sum.Throttled + t.Throttled, Departing: sum.Departing + t.Departing, Excess: sum.Excess + t.Excess,
		}
	}
	unmeasured = max(unmeasured, 0)
	sum.Setting, sum.Want, sum.Unmeasured = sum.Setting+unmeasured, sum.Want+unmeasured, sum.Unmeasured+unmeasured
	return sum
}

// LoanView describes a hall's loan.
type LoanView struct {
	Stage   offers.Stage
	Watts   power.Watts
	Silence time.Duration     // since the site was last heard, or since this leader took office
	Binds   bool              // the base and the loan leave less than the hall's own ceiling does
	Rivals  *allocate.Rivals  // the other halls; nil unless it borrows, and the site has told of them
	Site    *wire.SiteCeiling // as last told; nil until then
}

func (b *borrower) view(now clock.Time) *LoanView {
	if b == nil {
		return nil
	}
	l := b.leader
	held := l.cap.Headroom()-l.headroom() > allocate.Rounding(l.cap.claims)
	view := &LoanView{Stage: b.loan.Stage(), Watts: b.loan.Watts(), Silence: b.silence(now), Binds: held, Site: b.site}
	if view.Stage == offers.Borrowing && l.state.Bound() {
		view.Rivals = b.rivals
	}
	return view
}
