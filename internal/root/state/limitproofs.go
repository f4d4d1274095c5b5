package state

import (
	"cmp"
	"slices"

	"wattlease/internal/root/drawlog"
)

// A recovery loses the end of the log, and with it the spells and tallies of that time. So each root also
// keeps them in its file of records, and the next leader puts them back.

// LimitProof is the tally of a limit's period, with the spell that it belongs to.
type LimitProof struct {
	Epoch uint64 // in which it was measured
	Tally drawlog.Tally
	Spell NamedLimit // as it was planned then
	Open  bool       `cbor:",omitempty"` // the spell went on after the tally

	Resumed int64 `cbor:",omitempty"` // the second of the first recovery after it, once a file knows of one
}

// RecentProofs returns the proofs that the last entries may have changed. It leaves out those from before a recovery, of which a file may have more.
func (b *Booked) RecentProofs() (proofs []LimitProof) {
	const recent = 10_000 // a spell's end can be saved a few seconds after its last tally
	log, resumed := &b.Draw, b.Resumed
	for _, t := range slices.Backward(log.Tallies) {
		if t.Until < log.Until-recent {
			break
		}
		if spell, found := b.schedule.spellAt(t.Name, t.From/1000); found && t.Until > t.From && t.From/1000 >= resumed {
			open := spell.Until > (t.Until+999)/1000
			spell.Left, spell.Rise = 0, Rise{}
			proofs = append(proofs, LimitProof{Epoch: b.Fence.Epoch, Tally: t, Spell: spell, Open: open})
		}
	}
	return proofs
}

func (sc *Schedule) spellAt(name string, at int64) (NamedLimit, bool) {
	if l, found := sc.Limit(name); found && l.hasSpell() && l.spell().From <= at && at < l.Until {
		return l.spell(), true
	}
	for i := len(sc.Ended) - 1; i >= 0; i-- {
		if l := &sc.Ended[i]; l.Name == name && l.From <= at && at < l.Until {
			return *l, true
		}
	}
	return NamedLimit{}, false
}

// Resumed returns the second in which the last recovery began, or 0. A period that spans it has a
// tally for each side, so that a proof can replace the first.
func (s *State) Resumed() int64 {
	if s.head.lostAt == 0 {
		return 0
	}
	return s.head.DateOf(s.head.lostAt) / 1000
}

// takeProofs changes nothing for a proof that it has taken before.
func (s *State) takeProofs(proofs []LimitProof) {
	sc := &s.Schedule
	sc.Ended, sc.Limits = slices.Clone(sc.Ended), slices.Clone(sc.Limits)
	for _, p := range proofs {
		s.Book().Draw.PutBack(p.Tally)
		p.Spell.Until = min(p.Spell.Until, max(cmp.Or(p.Resumed, s.Resumed()), (p.Tally.Until+999)/1000)) // an outage ends no limit, but the recovery may
		known, found := sc.spellAt(p.Spell.Name, p.Spell.From)
		agrees := found && known.From == p.Spell.From && known.Watts == p.Spell.Watts &&
			(known.Until == p.Spell.Until || p.Open && known.Until > p.Spell.Until)
		if !agrees {
			sc.putBack(p.Spell, max(s.Resumed(), p.Spell.Until))
		}
	}
}

// putBack adds a spell that was lost. A backup may have brought back an older form of its limit, which did not hold from the spell's start until the recovery.
func (sc *Schedule) putBack(spell NamedLimit, resumed int64) {
	overlaps := func(l NamedLimit) bool { return l.Name == spell.Name && l.From < spell.Until && spell.From < l.Until }
	pieces := []NamedLimit{spell}
	keep := func(l NamedLimit, from, until int64) {
		if l.From, l.Until = from, until; from < until {
			pieces = append(pieces, l)
		}
	}
	for i, l := range sc.Limits {
		if l.hasSpell() && overlaps(l.spell()) {
			keep(l.spell(), l.spell().From, spell.From)
			sc.Limits[i].Changed = resumed
		}
	}
	for _, l := range sc.Ended {
		if overlaps(l) {
			keep(l, l.From, spell.From)
			keep(l, resumed, l.Until)
		}
	}
	sc.Ended = slices.DeleteFunc(sc.Ended, overlaps)
	for _, piece := range pieces {
		place := len(sc.Ended)
		for place > 0 && sc.Ended[place-1].Until > piece.Until {
			place--
		}
		sc.Ended = slices.Insert(sc.Ended, place, piece)
	}
	sc.Ended = sc.Ended[max(len(sc.Ended)-MaxSpells, 0):]
}
