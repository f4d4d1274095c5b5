package offers

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const (
	// Resend spaces offers and rosters that have not been acknowledged. More makes a lost one dearer, and
	// less sends copies of those that are only slow.
	Resend = 30 * time.Millisecond
	// ManagerSilence is how long an enclave may be unheard before its watts count as stuck. Less cuts others
	// for a mere hiccup, and more waits longer for watts that will not come.
	ManagerSilence = 250 * time.Millisecond
	// confirmGap spaces offers that only confirm a renewal. More saves messages, and shortens what is left of a lease when the roots fail.
	confirmGap = lease.RootRenewal * 3 / 2
)

// Enclave is one enclave's lease: its lines, which each offer renews together.
type Enclave struct {
	books   *Books
	saved   *state.Enclave
	lines   []*Line // its own, and then its parts' by ID
	byPart  map[uint32]*Line
	awake   []*Line
	renewed clock.Time // when the newest confirmed renewal arrived, under any fence
	expiry  clock.Time // by when every offer sent so far will have run out
	tenure  tenure
}

// tenure is what has passed between the leader and the enclave's manager under its present fence.
type tenure struct {
	wire.Tenure
	anchors lease.Anchors[heardRenewal]
	urgent  uint64 // the newest renewal that something waits for
	seen    uint64 // the newest of this leader's offers that the manager has told of; 0 for none
	patches bool   // the manager takes offers that leave out the parts that have not changed

	offer   wire.Offer // the last one sent
	offered clock.Time
	changed uint64 // the first offer that carried its watts
	base    uint64 // a manager that has this offer, or a later one, knows which parts there are and all that rest
}

type heardRenewal struct {
	wire.Renewal
	at clock.Time
}

// Saved returns the enclave as it is committed.
func (e *Enclave) Saved() *state.Enclave { return e.saved }

// Tenure names the manager that serves it.
func (e *Enclave) Tenure() wire.Tenure { return e.tenure.Tenure }

// Whole returns its line under the cap.
func (e *Enclave) Whole() *Line { return e.lines[0] }

// Lines returns that, and then its parts' in the state's order.
func (e *Enclave) Lines() []*Line { return e.lines }

// Line returns a part's line, or nil.
func (e *Enclave) Line(part uint32) *Line { return e.byPart[part] }

// Renewed returns when the newest confirmed renewal arrived.
func (e *Enclave) Renewed() clock.Time { return e.renewed }

// Heard returns when the newest renewal arrived from its present manager, or 0.
func (e *Enclave) Heard() clock.Time { return e.tenure.anchors.Newest().at }

// HeardLately reports whether that was within ManagerSilence.
func (e *Enclave) HeardLately(now clock.Time) bool {
	heard := e.tenure.anchors.Newest()
	return heard.Number != 0 && now.Sub(heard.at) < ManagerSilence
}

// Urgent reports whether something waits for the newest renewal to be confirmed.
func (e *Enclave) Urgent() bool { return e.tenure.urgent == e.tenure.anchors.Newest().Number }

func (e *Enclave) wakeAll() {
	for _, n := range e.lines {
		n.wake()
	}
}

func (e *Enclave) beginTenure() {
	e.wakeAll()
	e.tenure = tenure{Tenure: wire.Tenure{Session: e.saved.Manager, Enclave: e.saved.Name, Fence: e.books.state.FenceAt(e.saved.Fence)}}
	e.tenure.base = e.books.seq + 1
}

func (e *Enclave) followParts() {
	if slices.EqualFunc(e.lines[1:], e.saved.Parts, func(n *Line, p *state.Part) bool { return n.saved == &p.Line }) {
		return
	}
	e.lines, e.tenure.base = e.lines[:1], e.books.seq+1
	e.byPart = map[uint32]*Line{wire.Whole: e.Whole()}
	for _, p := range e.saved.Parts {
		n := e.books.parts[p]
		e.lines, e.byPart[p.ID] = append(e.lines, n), n
	}
}

// Hear takes in a summary from the present tenure, and reports whether it is the newest, and whether it freed watts.
// barrier is the number that the leader's next one will have.
func (e *Enclave) Hear(now clock.Time, s *wire.Summary, barrier uint64) (newest, freed bool) {
	t := &e.tenure
	assert(s.Tenure == t.Tenure, "only the present manager is heard")
	last := t.anchors.Newest().Number
	if s.Renewal.Number < last {
		return false, false
	}
	if s.Renewal.Number > last { // or it is another page, or a copy
		t.anchors.Hear(heardRenewal{s.Renewal, now}, barrier, e.books.answered)
		if s.Urgent || t.offer.Confirmed.Number == 0 {
			t.urgent = s.Renewal.Number
		}
	}
	t.seen, t.patches = 0, s.Patches
	if s.Leader != e.books.fence { // each leader numbers its offers from 1
		return true, false
	}
	t.seen = s.Seen
	for i := range s.Uses {
		if n := e.Line(s.Uses[i].Part); n != nil && n.activity == awake {
			held := n.Held()
			n.account.Ack(s.Seen, s.Uses[i].Holding)
			freed = freed || n.Held() < held
		}
	}
	return true, freed
}

func (e *Enclave) reclaim(now clock.Time) {
	if e.renewed == 0 {
		e.renewed = now
	}
	if now.Sub(e.renewed) > lease.Stretch(lease.RootTerm) && !e.HeardLately(now) {
		for _, n := range e.lines {
			n.Aim(0, 0)
		}
	}
	// Its nodes go on drawing leases that have run out, until their watchdogs have fired and they have settled.
	settled := now.Add(-lease.Aftermath(e.saved.Linger()))
	for _, n := range e.awake {
		n.account.Lapse(settled)
	}
}

// NextOffer records the offer that is due and returns it, or nil. With news, one is due anyway. The caller
// sends it, and may fill in the fields that only advise the manager.
func (e *Enclave) NextOffer(now clock.Time, news bool) *wire.Offer {
	b, t := e.books, &e.tenure
	confirmed, _ := t.anchors.Confirmed(b.answered)
	news = news || t.offer.Seq < t.base || slices.ContainsFunc(e.awake, (*Line).hasNews)
	if !news && !e.offerMaybeLost(now) && !e.confirmationDue(now, confirmed) {
		return nil
	}
	b.seq++
	if news {
		t.changed = b.seq
	}
	var base uint64
	if t.patches && t.seen >= t.base && e.HeardLately(now) {
		base, t.base = t.seen, t.seen
	} else {
		e.wakeAll()
	}
	e.renewed, e.expiry = max(e.renewed, confirmed.at), max(e.expiry, confirmed.at.Add(lease.Stretch(lease.RootTerm)))
	parts := t.offer.Parts[:0]
	for _, n := range e.awake {
		n.send(b.seq, e.expiry)
		if n.part != wire.Whole && (base == 0 || n.changed > base) {
			parts = append(parts, n.sent)
		}
	}
	whole := e.Whole().sent
	t.offer, t.offered = wire.Offer{
		Tenure: t.Tenure, Leader: b.fence, Seq: b.seq, Headroom: whole.Headroom, Share: whole.Share, Held: whole.Held, Level: whole.Level, Advice: whole.Advice,
		Confirmed: confirmed.Renewal, Wired: e.saved.Wired, Guarded: e.saved.Guarded, Base: base, Total: uint32(len(parts)), Parts: parts,
	}, now
	return &t.offer
}

// offerMaybeLost reports whether the manager should by now have told of this leader's first offer, or of its last cut.
func (e *Enclave) offerMaybeLost(now clock.Time) bool {
	t := &e.tenure
	if now.Sub(t.offered) <= Resend {
		return false
	}
	return t.seen == 0 || t.seen < t.changed && slices.ContainsFunc(e.awake, (*Line).owesAck)
}

// confirmationDue reports whether a renewal is worth an offer of its own. Most ride on one that has news.
func (e *Enclave) confirmationDue(now clock.Time, confirmed heardRenewal) bool {
	t := &e.tenure
	told := t.offer.Confirmed.Number
	ageing := now.Sub(e.renewed) > confirmGap && now.Sub(t.offered) > Resend
	return confirmed.Number > told && (told < t.urgent || ageing)
}
