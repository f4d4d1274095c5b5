package billing

import (
	"slices"

	"wattlease/internal/base/ranges"
)

// StaysBetween returns those of a run's stays that have nodes, and any time between two dates by the present clocks.
func (b *Book) StaysBetween(r *Run, from, until int64) []Stay {
	p := Period{from - b.Stepped, until - b.Stepped}
	return slices.DeleteFunc(slices.Clone(r.Stays), func(s Stay) bool { return len(s.Nodes) == 0 || !s.Overlaps(p) })
}

// Resize says which nodes some runs had between two dates that have passed, or from one until Forever.
func (b *Book) Resize(runs []*Run, from, until int64, nodes ranges.Set, hostlist string) {
	region := Region{nodes, Period{b.timeOf(from), b.timeOf(until)}}
	if until == Forever {
		region.Until = Forever
	}
	for _, r := range runs {
		copied, _ := r.copied()
		if !b.Format7 {
			copied.Nodes = r.lastNodes()
		}
		if !region.empty() && region.Overlaps(Period{r.From, r.CopiedAt}) && !slices.Equal(nodes, copied.Nodes) {
			b.unlist(r)
			b.unfold(r)
			r.Closed = b.Now
			b.list(r)
		}
		if region.empty() || !r.Overlaps(region.Period) || !slices.ContainsFunc(r.Stays, region.contradicts) || !b.Format6 && len(r.Stays)+2 > maxStays {
			continue
		}
		keep := b.spare(r, r.givenUpFor(region), region.Period)
		b.unlist(r)
		for len(r.Stays)+2 > maxDatedStays {
			b.fold(r)
		}
		r.resize(region, b.Format7)
		if other := func(s Stay) bool { return !slices.Equal(s.Nodes, nodes) }; b.Format7 && !slices.ContainsFunc(r.Stays, other) { // it never had any others
			r.MostNodes, r.Members, r.Visited = 0, "", ""
		}
		b.nameNodes(&r.Label, hostlist, nodes.Size() > r.MostNodes)
		r.MostNodes = max(r.MostNodes, nodes.Size())
		if b.Format5 {
			r.Resized = b.Now
		}
		if r.Ended != 0 {
			r.Closed = b.Now
		}
		b.list(r)
		keep()
		b.note(r)
		b.redated = append(b.redated, r.ID)
	}
}

func (r Region) contradicts(s Stay) bool {
	return s.Folded == 0 && s.Overlaps(r.Period) && !slices.Equal(s.Nodes, r.Nodes)
}

// givenUpFor returns the nodes that the run has had, and a region lacks. It is never nil.
func (r *Run) givenUpFor(to Region) ranges.Set {
	return append(ranges.Set{}, r.allNodes().Without(to.Nodes)...)
}

// resize disturbs the nodes that the run keeps too, unless it is to be exact.
func (r *Run) resize(to Region, exact bool) {
	var stays []Stay
	var changed, disturbed []Region
	add := func(nodes ranges.Set, p Period, like Stay) {
		if last := len(stays) - 1; p.Length() == 0 {
			return
		} else if last >= 0 && stays[last].Folded == 0 && stays[last].Priority == like.Priority && slices.Equal(stays[last].Nodes, nodes) {
			stays[last].Until = p.Until
			return
		}
		stays = append(stays, Stay{Region: Region{nodes, p}, Priority: like.Priority})
	}
	for _, s := range r.Stays {
		if s.Folded != 0 || s.Length() == 0 {
			stays = append(stays, s)
			continue
		}
		if !to.contradicts(s) {
			add(s.Nodes, s.Period, s)
			continue
		}
		p := s.Period.common(to.Period)
		add(s.Nodes, Period{s.From, p.From}, s)
		add(to.Nodes, p, s)
		add(s.Nodes, Period{p.Until, s.Until}, s)
		changed = append(changed, Region{s.Nodes.Union(to.Nodes), p})
		disturbed = append(disturbed, Region{s.Nodes.Without(to.Nodes).Union(to.Nodes.Without(s.Nodes)), p})
	}
	if r.Stays = stays; !exact {
		disturbed = changed
	}
	for _, c := range changed {
		r.Owed = r.Owed.without(c).with(Region{to.Nodes, c.Period})
		r.recount(c.Period)
	}
	r.disturb(disturbed...)
}
