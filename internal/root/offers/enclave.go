package offers

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Silence is how long an enclave may be unheard before its watts count as stuck. With a shorter time,
// a mere hiccup would cut other enclaves. With a longer one, they would wait longer for watts that will not come.
const Silence = 250 * time.Millisecond

// Enclave is one enclave's lease: its lines, which each offer renews together.
type Enclave struct {
	books   *Books
	saved   *state.Enclave
	lines   []*Line    // its own, and then its parts' by ID
	renewed clock.Time // when the newest confirmed renewal arrived, under any fence
	tenure  tenure
	hold    datasheet.Hold                 // the longest of its members
	holdAt  uint64                         // in that version of its roster
	spans   map[datasheet.Hold]power.Watts // see holders
	spansAt uint64                         // in that version of its roster

	converted power.Watts // as in state.Hall, as far as its line has followed that
	echo      uint64      // see Echo
}

// tenure is what has passed between the leader and the enclave's manager under its present fence.
type tenure struct {
	wire.Tenure
	began   clock.Time // about when this leader first knew of it
	anchors lease.Anchors[heardRenewal]
	urgent  uint64 // the newest renewal that something waits for

	summarized uint64 // the newest renewal whose summary has been heard whole

	// The newest summary names the newest offer that the manager has, by its leader and its number.
	seenLeader lease.Fence
	seen       uint64
	deafAt     clock.Time // from then on no cut is likely to reach the manager, even if its summaries arrive

	offer   wire.Offer // the last one sent
	offered clock.Time
	changed uint64 // the first offer that carried its watts

	withheld clock.Time // since when the next offer has waited for circuits to be measured; 0 if it has not
}

type heardRenewal struct {
	wire.Renewal
	at clock.Time
}

// Contact says how lately an enclave's manager has renewed its lease.
//
//	InTouch ── no summary for Silence ──▶ Silent ── none confirmed for a root term ──▶ Abandoned
//	   ▲                                    │                                              │
//	   └────────────────────────────────────┴───────────────── a summary ──────────────────┘
type Contact uint8

// The states of contact.
const (
	InTouch   Contact = iota // its watts can be moved
	Silent                   // its nodes may still be drawing them
	Abandoned                // every lease of its nodes has run out, and its offers are cut to what they keep
)

// Contact returns the enclave's state. A new manager begins as Silent or Abandoned.
func (e *Enclave) Contact(now clock.Time) Contact {
	switch heard := e.tenure.anchors.Newest(); {
	case heard.Number != 0 && now.Sub(heard.at) < Silence:
		return InTouch
	case e.renewed != 0 && now.Sub(e.renewed) > lease.Stretch(lease.RootTerm):
		return Abandoned
	}
	return Silent
}

// Tenure names the manager that serves the enclave.
func (e *Enclave) Tenure() wire.Tenure { return e.tenure.Tenure }

// Whole returns the enclave's line under the cap.
func (e *Enclave) Whole() *Line { return e.lines[0] }

// Renewed returns when the newest confirmed renewal arrived, under any fence.
func (e *Enclave) Renewed() clock.Time { return e.renewed }

// Heard says what a summary was to the books. It is zero for one that a newer has overtaken.
type Heard struct {
	Current bool // it belongs to the newest renewal
	First   bool // it is the first of that renewal, and not another page or a copy
	Urgent  bool // something waits for it to be confirmed, so the next read barrier should hurry

	Freed power.Watts // the most that it has freed under any one limit, by acknowledging cuts
}

// Hear takes in a summary of the manager in office. nextBarrier is the number that the leader's next read barrier will have.
func (e *Enclave) Hear(now clock.Time, s *wire.Summary, nextBarrier uint64) Heard {
	t := &e.tenure
	if !e.HearRenewal(now, s, nextBarrier) {
		return Heard{}
	}
	heard := Heard{Current: true, First: s.Renewal.Number != t.summarized}
	for n, use := range e.uses(s) {
		heard.Freed = max(heard.Freed, e.hearUse(s, n, use))
	}
	if !heard.First {
		return heard
	}
	t.summarized = s.Renewal.Number
	if s.Urgent || t.offer.Confirmed.Number == 0 {
		t.urgent, heard.Urgent = s.Renewal.Number, true
	}
	return heard
}

// HearRenewal takes in only a summary's wish to be renewed and its stuck watts, and reports whether it is the newest. Hear may be given the same summary later.
func (e *Enclave) HearRenewal(now clock.Time, s *wire.Summary, nextBarrier uint64) (current bool) {
	t := &e.tenure
	lease.Assert(s.Tenure == t.Tenure, "only the manager in office is heard")
	newest := t.anchors.Newest().Number
	if s.Renewal.Number < newest {
		return false
	}
	if s.Renewal.Number != newest {
		if newest == 0 || s.Leader == e.books.fence && (s.Seen != t.seen || s.Seen >= t.changed) {
			t.deafAt = now.Add(Silence)
		}
		t.seenLeader, t.seen = s.Leader, s.Seen
		t.anchors.Hear(heardRenewal{s.Renewal, now}, nextBarrier, e.books.answered)
	}
	if e.hold != 0 {
		for n, use := range e.uses(s) {
			n.stuck = use.Stuck
		}
	}
	return true
}

// uses yields the lines that a summary tells of.
func (e *Enclave) uses(s *wire.Summary) iter.Seq2[*Line, *wire.Use] {
	return func(yield func(*Line, *wire.Use) bool) {
		for i := range s.Uses {
			at, found := slices.BinarySearchFunc(e.lines, s.Uses[i].Part, func(n *Line, part uint32) int { return cmp.Compare(n.part, part) })
			if found && !yield(e.lines[at], &s.Uses[i]) {
				return
			}
		}
	}
}

func (e *Enclave) hearUse(s *wire.Summary, n *Line, use *wire.Use) (freed power.Watts) {
	n.reported = true
	e.hearReserve(s, n, use)
	if n.beingMeasured() {
		n.account.Lower(use.Holding)
	}
	if n.leavesOutReserve(s) {
		return 0
	}
	held := n.Held()
	if s.Leader == e.books.fence { // each leader numbers its offers from 1
		n.account.Ack(s.Seen, use.Holding)
	}
	return held - n.Held()
}

func converted(e *state.Enclave) power.Watts {
	if e.Hall == nil {
		return 0
	}
	return e.Hall.Converted
}

// followConversions takes in the watts that have passed between a hall's base and its loan.
func (e *Enclave) followConversions() {
	if by, n := converted(e.saved)-e.converted, e.Whole(); by != 0 {
		n.account.Shift(e.books.seq, by)
		if by > 0 { // the entry has fitted the offer to the headroom, which may be as it was
			n.account.Lower(n.saved.Offer)
		}
		e.converted, n.target = e.converted+by, max(n.target+by, 0)
	}
}

func (e *Enclave) reclaim(now clock.Time) {
	e.renewed = cmp.Or(e.renewed, now)
	if e.Contact(now) == Abandoned {
		e.abandon(now)
	}
	// Its nodes go on drawing leases that have run out, until their holds have ended and they have settled.
	settled := lease.EndedBy(now, e.saved.Settle(), e.Hold())
	for _, n := range e.lines {
		n.account.Lapse(settled)
	}
}
