package billing

import (
	"slices"

	"wattlease/internal/protocol/cause"
)

// maxEndedSpells is how many spells the book keeps after their ends, for counts that come late. It keeps up to
// maxRecentSpells until the usual counts have come, since a site may bind and let go many times a minute.
const maxEndedSpells, maxRecentSpells = 128, 512

// Spell is a time in which a recovery, the site or a named limit on a circuit was among the cause.Bounds.
type Spell struct {
	Period Period
	Cause  cause.Cause
}

// SiteChange says that the site has begun or ceased to bind a hall, or that another of its limits does. Only the leader can know that.
type SiteChange struct {
	At    int64
	Cause cause.Cause // zero if it does not bind
}

// FollowBounds comes before Finish, from format 6 on. It takes all the spells that the state has now, which leaves out the site's.
func (b *Book) FollowBounds(now []cause.Cause) {
	if site := b.SiteCause(); site != (cause.Cause{}) {
		now = append(now, site)
	}
	b.setSpells(b.Now, now)
}

// SiteCause returns what the last SiteChange said.
func (b *Book) SiteCause() (site cause.Cause) {
	for c := range b.lasting {
		if c.Code == cause.Site {
			return c
		}
	}
	return site
}

func (b *Book) lasting(yield func(cause.Cause) bool) {
	for _, s := range b.Spells {
		if s.Period.Until == Forever && !yield(s.Cause) {
			return
		}
	}
}

func (b *Book) followSite(change *SiteChange) {
	now := slices.DeleteFunc(slices.Collect(b.lasting), func(c cause.Cause) bool { return c.Code == cause.Site })
	if change.Cause.Code == cause.Site {
		now = append(now, change.Cause)
	}
	b.setSpells(change.At, now)
}

// setSpells ends the spells that are not listed, and begins those that are new. It changes no list in place, since an Image shares it.
func (b *Book) setSpells(at int64, now []cause.Cause) {
	ended := 0
	for i, s := range slices.Backward(b.Spells) {
		if s.Period.Until != Forever {
			if ended++; b.isSpareSpell(s, ended) {
				b.forgetSpell(i)
			}
		} else if place := slices.Index(now, s.Cause); place >= 0 {
			now = slices.Delete(now, place, place+1)
		} else {
			b.Spells = slices.Clone(b.Spells)
			b.Spells[i].Period.Until = at
		}
	}
	for _, c := range now {
		b.Spells = append(slices.Clip(b.Spells), Spell{Period{at, Forever}, c})
	}
}

// isSpareSpell takes an ended spell, and its place among those from the newest.
func (b *Book) isSpareSpell(s Spell, place int) bool {
	return place > maxRecentSpells || place > maxEndedSpells && (!b.Format7 || s.Period.Until < b.Now-2*lateCount)
}

func (b *Book) forgetSpell(i int) {
	if b.Format7 {
		b.SpellsSince = max(b.SpellsSince, b.Spells[i].Period.Until)
	}
	b.Spells = slices.Concat(b.Spells[:i], b.Spells[i+1:])
}

// someLimit stands for named limits whose names have been forgotten. A record has it under an empty name.
const someLimit = " "

// bindingsWithRoom joins the two oldest if there is no room for another. They pass for the cap or a limit, whichever lasted longer.
func (b *Book) bindingsWithRoom() []binding {
	switch all := b.Bindings; {
	case len(all) < maxBindings:
		return all
	case !b.Format7:
		return all[1:]
	default:
		joined := all[0]
		if all[2].From-all[1].From > all[1].From-all[0].From {
			joined.Limit = all[1].Limit
		}
		if joined.Limit != "" {
			joined.Limit = someLimit
		}
		return append([]binding{joined}, all[2:]...)
	}
}

// boundsAt returns those of some time, for the nodes that a circuit held. That may be "".
func (b *Book) boundsAt(at int64, circuit string) cause.Bounds {
	bounds := cause.Bounds{Limit: b.limitAt(at), Circuit: circuit}
	for _, s := range b.Spells {
		switch c := s.Cause; {
		case at < s.Period.From || at >= s.Period.Until:
		case c.Code == cause.HoldOff:
			bounds.Recovering = true
		case c.Code == cause.Site:
			bounds.Site, bounds.SiteLimit = true, c.Limit
		case c.Circuit == circuit:
			bounds.CircuitLimit = c.Limit
		}
	}
	return bounds
}
