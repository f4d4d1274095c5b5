package state

import (
	"hash/crc32"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// A site follows one cluster for each hall, which it knows by its Holder, and of that cluster's leaders the one with the highest
// rank. A rank is a revision plus Machine.RankLead. A recovery's revisions follow from its time, and a joining sets the lead
// from its own. So whichever an operator did last wins: restoring the hall, or joining it to the site.

const (
	// maxSiteRoots bounds a ticket's addresses.
	maxSiteRoots = 16

	maxOutgrown = 8

	// rankSlack is how many milliseconds a joining is dated back. A recovery just after it must outrank it, and counts whole seconds.
	rankSlack = 2000
)

// Ticket is what a cluster needs to speak for one of a site's halls.
type Ticket struct {
	wire.HallID
	Roots    []string    // the site's addresses
	Key      [32]byte    // wrapped in the cluster's secret, so that no log or backup shows it
	UsedBy   uint32      `cbor:",omitzero" format:"5"` // the Holder that the site had on record when it wrote the ticket
	Digest   uint32      `cbor:",omitzero" format:"5"` // of the key itself, so it stays the same under a new secret of the cluster
	Reserved power.Watts `cbor:",omitzero" format:"5"` // the hall's base when the site wrote the ticket
	Spare    SpareKey    `cbor:",omitzero" format:"7"` // only in a request
}

// SpareKey takes the place of a ticket's key in a hall that has new keys, since its old secret opens the old key in
// any log or backup. Its serial is later, and the site ends all earlier ones when it first hears that.
type SpareKey struct {
	Serial uint64
	Key    [32]byte // as in a Ticket
	Digest uint32   // likewise
}

// withOneKey returns a ticket with the key that the cluster is to use. It keeps its key for as long as it can: its
// backups have that, and a rebuilt cluster derives its Holder from it.
func (s *State) withOneKey(t *Ticket) *Ticket {
	if t == nil || t.Spare.Serial == 0 {
		return t
	}
	own, spare := *t, *t
	own.Spare, spare.Spare = SpareKey{}, SpareKey{}
	spare.Serial, spare.Key, spare.Digest = t.Spare.Serial, t.Spare.Key, t.Spare.Digest
	tie := s.Tie
	if !s.isFor(tie, t) {
		tie = s.FormerTie
	}
	if s.isFor(tie, t) && (tie.Serial != t.Serial || tie.Key != t.Key && tie.Holder != t.firstHolder()) {
		return &spare
	}
	return &own
}

// firstHolder returns the Holder of a cluster that first joins with the ticket.
func (t *Ticket) firstHolder() uint32 { return crc32.ChecksumIEEE(t.Key[:]) }

func (s *State) planJoin(r *Request) (func(), *Refusal) {
	t, old := s.withOneKey(r.Ticket), s.Tie
	admitted := s.Bound() || old != nil && old.Awaited.Watts != 0
	switch {
	case t == nil || t.Serial == 0 || len(t.Roots) == 0 || len(t.Roots) > maxSiteRoots:
		return nil, refuse(Invalid, "that is not a ticket; `wattlease hall ticket` at the site writes one")
	case old.hasOutgrown(r.Ticket, t):
		return nil, refuse(Conflict, "this cluster has had a later ticket for hall %s, which ends this one; print a new one at the site with `wattlease hall ticket`", t.Hall)
	case s.HasParted():
	case old != nil && old.Leaving:
		return nil, refuse(Conflict, "this cluster is still leaving its site; wait for that, or run `wattlease site leave --force`")
	case admitted && old.HallID != t.HallID && !s.isFor(old, t):
		return nil, refuse(Conflict, "this cluster is hall %s of a site already; run `wattlease site leave` first", old.Hall)
	case admitted && !s.renewsTie(t):
		return nil, refuse(Conflict, "this cluster is hall %s of a site already, and the ticket does not show that it is from that site; "+
			"print a new one there with `wattlease hall ticket`, or run `wattlease site leave` first", old.Hall)
	}
	return func() { s.joinSite(t, r.Ticket.Digest, r.At) }, checkName("a hall", t.Hall)
}

// hasOutgrown reports whether a tie, which may be nil, has replaced a ticket's key by a later one than it would now choose. That only spares an
// operator a joining that the site would turn away. A lower serial alone shows nothing: the site may have been restored, or be another.
func (t *Tie) hasOutgrown(given, chosen *Ticket) bool {
	return t != nil && !t.Leaving && t.Serial > chosen.Serial && slices.Contains(t.Outgrown, given.Digest)
}

// renewsTie reports whether a ticket is for the place that the cluster has.
func (s *State) renewsTie(t *Ticket) bool {
	return s.isFor(s.Tie, t) || s.Format() < Format5 && s.Tie != nil && s.Tie.HallID == t.HallID
}

// isFor reports whether a tie, which may be nil, is for a ticket's place, though the site may have new addresses, or either side a new
// secret. A name and a serial do not show that, since two sites may give the same.
func (s *State) isFor(t *Tie, ticket *Ticket) bool {
	if t == nil || t.Hall != ticket.Hall {
		return false
	}
	if t.Serial != ticket.Serial { // one of them is a spare's
		return t.Holder == ticket.UsedBy && s.Format() >= Format7
	}
	return t.Key == ticket.Key || t.Holder == ticket.UsedBy || t.Digest != 0 && t.Digest == ticket.Digest
}

// joinSite takes the Digest of the ticket as it was given, and the request's time in Unix milliseconds.
func (s *State) joinSite(t *Ticket, given uint32, at int64) {
	if s.HasParted() {
		s.endTie()
	}
	tie := Tie{Joined: s.Revision, Holder: t.firstHolder(), Joining: true, New: true}
	renews := s.renewsTie(t)
	if renews {
		if tie = *s.Tie; s.Format() >= Format5 {
			tie.Declared, tie.Unanswered = s.Revision, true
		}
	} else if s.isFor(s.FormerTie, t) { // a secret may have changed since it left
		tie.Holder, s.FormerTie = s.FormerTie.Holder, s.formerOf(s.FormerTie)
	}
	if given != t.Digest && !slices.Contains(tie.Outgrown, given) { // it has taken the spare
		tie.Outgrown = append(slices.Clip(tie.Outgrown[max(len(tie.Outgrown)+1-maxOutgrown, 0):]), given)
	}
	tie.Ticket, tie.Listed, s.Tie = *t, wire.RootsVersion{}, &tie
	if rank := uint64(max(at-rankSlack, 0)) * (revisionsPerSecond / 1000); rank > s.Revision+s.RankLead && s.Format() >= Format5 {
		s.RankLead = rank - s.Revision
	}
	s.awaitTie(JoinSite, renews)
}

// rankAfterRecovery drops the lead, since the new revisions follow from the time. But if the clocks have been set
// back since the joining, the rank goes on from the last that is known, with room for lost entries.
func (s *State) rankAfterRecovery() {
	const lostEntries = 3600 * revisionsPerSecond
	known := s.Gaps[len(s.Gaps)-1].After + s.RankLead
	if s.RankLead = 0; known > s.Revision {
		s.RankLead = known + lostEntries - s.Revision
	}
}
