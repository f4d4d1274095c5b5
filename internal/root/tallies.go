package root

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/cause"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// billsYield is for how long entries for bills stay out of the log while a lowering or a long list is under way.
const billsYield = time.Second

// bills connects a leader's billing.Collector to the managers and to the log.
type bills struct {
	root      *Root
	collector *billing.Collector // only work on the book may use it

	// While a turn is under way, these are the turn's.
	directory directory
	asked     []*listing // those that have questions to send

	turn, next clock.Time // the last, and when another is due
	listing    bool       // a part of a long list has been applied since the last step
	listed     clock.Time // when that last was so
	busy       bool       // a turn is under way, or its entry is

	site billing.SiteChange // the last that this leader has seen
}

func newBills(r *Root, now clock.Time) *bills {
	b := &bills{root: r, turn: now}
	stopwatch := r.config.Stopwatch
	r.state.WithBook(func(book *billing.Book) {
		b.collector = billing.NewCollector(book, b.route)
		b.collector.Stopwatch = stopwatch
	})
	b.next = clock.Time(0).Add(billing.Tick)
	return b
}

// withCollector does not wait for the work, which must not touch the Root.
func (b *bills) withCollector(work func(*billing.Collector)) {
	b.root.state.WithBook(func(*billing.Book) { work(b.collector) })
}

// step comes after the leader's own, so that its entry follows that of the leases.
func (b *bills) step(now clock.Time, l *leader) clock.Time {
	if b.busy || b.root.config.Date == nil || b.root.state.Format() < state.Format4 {
		return clock.Never
	}
	if now < b.next {
		return b.next
	}
	b.watchSite(now, l)
	if b.listing {
		b.listing, b.listed = false, now
	}
	if next := b.turn.Add(billsYield); now < next && l.state.Lowering() {
		return next
	} else if next = min(next, b.listed.Add(billing.Tick)); now < next {
		return next
	}
	b.turn, b.busy = now, true
	b.directory.follow(b.root.state)
	present, site, mostDraw := b.root.BillClock(), b.site, b.directory.mostDraw
	turn := state.ReadBook(l.state, func(book *billing.Book) billsTurn {
		b.collector.MostDraw = mostDraw
		entry := b.collector.Turn(now, present.Now)
		if site.At != 0 && site.Cause != book.SiteCause() {
			entry = cmp.Or(entry, &billing.Entry{})
			entry.Site = &site
		}
		return billsTurn{entry, b.collector.NextTurn(), present.Stepped != book.Stepped}
	})
	if b.root.config.Desk == nil {
		b.finishTurn(turn(), l)
		return b.next
	}
	b.root.config.Helper.Run(func() { turn() }, func() { b.root.Do(func() { b.finishTurn(turn(), l) }) })
	return clock.Never
}

// billsTurn is what a turn of the collector has found.
type billsTurn struct {
	entry   *billing.Entry // or nil
	next    clock.Time
	stepped bool // the clocks have made a step that no entry has, and that is lost if all roots restart
}

// finishTurn proposes a turn's entry, and sends its questions.
func (b *bills) finishTurn(t billsTurn, l *leader) {
	if b.root.leader != l {
		return
	}
	if b.next, b.busy = t.next, t.entry != nil || t.stepped; b.busy {
		b.root.leadership.propose(state.Command{Bills: t.entry}, func(state.Result, error) { b.busy = false })
	}
	for _, listed := range b.asked {
		if e := l.byName[listed.enclave.Name]; e != nil && e.tenure.addr.IsValid() { // it may have ended meanwhile
			t := &e.tenure
			for _, page := range wire.Pages(listed.questions) {
				b.root.out.Send(t.addr, &wire.Questions{Session: t.Session, Enclave: t.Enclave, List: page})
			}
		}
		listed.questions = nil
	}
	b.asked = b.asked[:0]
}

// watchSite notes whether it is the site that throttles this hall. While nothing is throttled, the answer names no time and is left as it is.
func (b *bills) watchSite(now clock.Time, l *leader) {
	if l.state.Format() < state.Format6 || l.cap.Level >= water.TierPeak {
		return
	}
	var site cause.Cause
	if loan := l.borrower.view(now); loan != nil && loan.Binds {
		site = cause.Bounds{Site: true, SiteLimit: loan.SiteLimit()}.Name(wire.ByCap)
	}
	if site != b.site.Cause || b.site.At == 0 {
		b.site = billing.SiteChange{At: b.root.BillClock().Now - billing.Tick.Milliseconds(), Cause: site} // since the last look
	}
}

// SiteLimit returns the named limit that sets the loan, or "".
func (v *LoanView) SiteLimit() string {
	if v == nil || v.Site == nil || v.Stage == offers.Alone {
		return ""
	}
	return v.Site.Binding.Name
}

// route divides a question among the enclaves of its nodes. It leaves out nodes that are in none.
func (b *bills) route(q wire.Question) {
	for _, listed := range b.directory.enclavesOf(q.Nodes) {
		if listed.questions == nil {
			b.asked = append(b.asked, listed)
		}
		for nodes := range q.Nodes.Common(listed.nodes).Chunks(wire.MaxAsked) {
			listed.questions = append(listed.questions, wire.Question{Run: q.Run, Nodes: nodes, Span: q.Span})
		}
	}
}

// receive takes answers from any manager, since they stay true after a takeover or a move.
func (b *bills) receive(now clock.Time, m *wire.Answers) {
	answers, circuits := slices.Clone(m.List), make([][]billing.Hold, len(m.List))
	for i := range answers {
		answers[i].Nodes = slices.Clone(answers[i].Nodes) // the next message reuses its storage
		for _, h := range answers[i].Parts {
			if name := b.root.leader.circuitOfHold(m.Enclave, h.Part); name != "" {
				circuits[i] = append(circuits[i], billing.Hold{Code: cause.Circuit, Name: name, NodeMillis: max(h.Millis, 0)})
			}
		}
	}
	b.withCollector(func(c *billing.Collector) {
		for i := range answers {
			c.Hear(now, &answers[i], circuits[i])
		}
	})
}

func (r *Root) receiveCounts(now clock.Time, m wire.Message) {
	switch answers, areAnswers := m.(*wire.Answers); {
	case areAnswers && r.leader != nil:
		r.leader.bills.receive(now, answers)
	case !areAnswers && r.config.Draws != nil:
		r.config.Draws(m)
	}
}

// Inherit offers a leader what the roots' files have of jobs that ran at the upgrade, or before a recovery.
func (r *Root) Inherit(all []billing.Inheritance) {
	if r.leader == nil {
		return
	}
	numbers := map[string]ranges.Set{}
	for i := range all {
		if members := billing.WholePart(all[i].AllNodes()); len(all[i].On) > 0 && numbers[members] == nil {
			numbers[members] = r.state.NumbersOf(members)
		}
	}
	r.leader.bills.withCollector(func(c *billing.Collector) { c.Inherit(all, func(list string) ranges.Set { return numbers[list] }) })
}

// Yield tells a leader of records from before the last recovery, so that no other job pays for their time.
func (r *Root) Yield(kept []billing.Record) {
	for i := range kept {
		if r.leader != nil {
			named := kept[i].AllNodes()
			if kept[i].EndGuessed { // a date may lengthen it, and then not on all that it has ever had
				named = kept[i].Members
			}
			nodes := r.state.NumbersOf(billing.WholePart(named))
			r.leader.bills.withCollector(func(c *billing.Collector) { c.Yield(&kept[i], nodes) })
		}
	}
}

// Unrecorded tells a leader of two dates between which no root has any record.
func (r *Root) Unrecorded(from, until int64) {
	if r.leader != nil {
		r.leader.bills.withCollector(func(c *billing.Collector) { c.Unrecorded(from, until) })
	}
}

// UnrecordedAfter tells a leader that no root has any other records from before the last recovery.
func (r *Root) UnrecordedAfter(kept []billing.Record) {
	if r.leader != nil {
		r.leader.bills.withCollector(func(c *billing.Collector) { c.UnrecordedAfter(kept) })
	}
}

// RecordDraw puts what a leader has measured into the log. It calls done once that has been applied, or may never be.
func (r *Root) RecordDraw(e *drawlog.Entry, done func(applied bool)) {
	if r.admit() != nil || r.state.Format() < state.Format4 {
		done(false)
		return
	}
	r.leadership.propose(state.Command{Bills: &billing.Entry{Draw: e}}, func(_ state.Result, err error) { done(err == nil) })
}

// PutBack has a leader log proofs that a recovery has lost. It calls done if that has been applied.
func (r *Root) PutBack(proofs []state.LimitProof, done func()) {
	if r.admit() == nil && r.state.Format() >= state.Format5 {
		r.leadership.propose(state.Command{Proofs: proofs}, func(_ state.Result, err error) {
			if err == nil {
				done()
			}
		})
	}
}

// TellSite has a hall pass on what it drew in the second from a date. A cluster that the site has never answered may not be the hall.
func (r *Root) TellSite(from int64, sum wire.Sum, unbounded bool) {
	if r.leader != nil && r.leader.borrower != nil && r.leader.borrower.heard != 0 && r.state.Tie != nil {
		for _, to := range r.config.Site(&r.state.Tie.Ticket) {
			r.out.Send(to, &wire.HallDrawn{HallID: r.state.Tie.HallID, From: from - r.leader.borrower.ahead, Sum: sum, Leader: r.leader.borrower.session(), Unbounded: unbounded})
		}
	}
}

// receiveHallDrawn takes a hall for one of the site's enclaves. Only the leader that the site follows may tell of it.
func (r *Root) receiveHallDrawn(now clock.Time, m *wire.HallDrawn) {
	if e := r.state.Enclave(m.Hall); e != nil && e.Hall.Serial == m.Serial && cmp.Or(m.Leader, e.Manager) == e.Manager {
		second := (m.From - r.state.BookClock().Stepped + 500) / 1000
		r.receiveCounts(now, &wire.Drawn{Enclave: m.Hall, Second: second, Parts: []wire.PartSum{{Sum: m.Sum, Floors: e.Hall.Floors()}}, Unbounded: m.Unbounded})
	}
}

// directory finds the enclaves of nodes by their numbers.
type directory struct {
	listings []*listing // as the state's enclaves
	runs     []numberRun
	mostDraw power.Watts // of any node that it has had
}

type listing struct {
	enclave   *state.Enclave
	roster    uint64 // the version that nodes follows
	nodes     ranges.Set
	questions []wire.Question // of this turn
}

// numberRun is some consecutive numbers that are all in one enclave.
type numberRun struct {
	first, end uint32
	*listing
}

// follow visits only the nodes of enclaves whose rosters have changed.
func (d *directory) follow(s *state.State) {
	current := func(l *listing, e *state.Enclave) bool { return l.enclave == e && l.roster == e.Roster }
	if slices.EqualFunc(d.listings, s.Enclaves, current) {
		return
	}
	old := d.listings
	d.listings, d.runs = nil, d.runs[:0]
	for i, e := range s.Enclaves {
		listed := &listing{enclave: e, roster: e.Roster}
		if i < len(old) && current(old[i], e) {
			listed = old[i]
		} else {
			numbers := make([]uint32, len(e.Members))
			for i, n := range e.Members {
				numbers[i], d.mostDraw = n.Number, max(d.mostDraw, n.Sheet.Max, n.HighestSetting())
			}
			listed.nodes = ranges.Of(numbers...)
		}
		d.listings = append(d.listings, listed)
		for first, end := range listed.nodes.Runs {
			d.runs = append(d.runs, numberRun{first, end, listed})
		}
	}
	slices.SortFunc(d.runs, func(a, b numberRun) int { return cmp.Compare(a.first, b.first) })
}

func (d *directory) enclavesOf(nodes ranges.Set) (found []*listing) {
	for first, end := range nodes.Runs {
		i, _ := slices.BinarySearchFunc(d.runs, first, func(r numberRun, first uint32) int { return cmp.Compare(r.end, first+1) })
		for ; i < len(d.runs) && d.runs[i].first < end; i++ {
			found = append(found, d.runs[i].listing)
		}
	}
	slices.SortFunc(found, func(a, b *listing) int { return cmp.Compare(a.nodes[0], b.nodes[0]) })
	return slices.Compact(found)
}
