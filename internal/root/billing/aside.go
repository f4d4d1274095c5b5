package billing

import "slices"

// A revived run pays only for time in which it is known to have run. That knowledge may come long after its agents have forgotten.
// So its nodes are counted all along. This file keeps those sums out of the bill until they are known to be the run's.

// isUnproven reports whether a slice follows a recovery that the run may not have outlasted.
func (r *Run) isUnproven(s Slice) bool { return r.InDoubt() && s.Until > r.Revival.Lost.Until }

// setAside comes before a run loses the slices that reach past a time. It keeps those that lack no node's answer.
func (r *Run) setAside(at int64) {
	for _, s := range r.Slices {
		if had := r.stayed(s.Period); s.Until > at && s.Millis > 0 && r.Owed.nodeMillis(s.Period) == 0 {
			r.Aside = append(r.Aside, asideSum{s, had})
		}
	}
	r.Aside = r.Aside[max(len(r.Aside)-2*maxSlices, 0):]
}

// asideSum is a slice that a run has lost only because of a guess.
type asideSum struct {
	Sum Slice
	On  regions
}

// returnAsideSums takes all of a job's runs, since dates may have cut one into several.
func (b *Book) returnAsideSums(runs []*Run) {
	for _, keeper := range runs {
		keeper.Aside = slices.DeleteFunc(keeper.Aside, func(a asideSum) bool {
			return slices.ContainsFunc(runs, func(r *Run) bool { return b.takeBack(r, a) })
		})
	}
}

// takeBack gives a run a sum, if all of that is now known to be its own.
func (b *Book) takeBack(r *Run, a asideSum) (taken bool) {
	p := a.Sum.Period
	isDated := !r.EndGuessed && !r.Undated.Overlaps(p) && len(r.Unsure.during(p)) == 0 && r.UnknownBefore <= p.From && slices.EqualFunc(r.stayed(p), a.On, Region.equals)
	straddles := func(s Slice) bool { return s.Overlaps(p) && s.common(p) != s.Period }
	if !isDated || slices.ContainsFunc(r.Slices, straddles) || b.mayBeAnothers(r, a) || b.hasOtherSharers(r, a) {
		return false
	}
	r.recount(p)
	for _, region := range a.On {
		r.Owed = r.Owed.without(region)
	}
	b.addSlice(r, a.Sum)
	b.note(r)
	return true
}

func (r Region) equals(other Region) bool {
	return r.Period == other.Period && slices.Equal(r.Nodes, other.Nodes)
}

// hasOtherSharers reports whether a run's neighbours have turned out to have other times than those by which a sum was divided.
func (b *Book) hasOtherSharers(r *Run, a asideSum) bool {
	if !b.Format7 || len(r.Stakings) == 0 {
		return false
	}
	differs := -a.Sum.Shared
	for _, region := range a.On {
		shared, _ := b.timeBeside(r, region) // mayBeAnothers has seen that they are known
		differs += shared
	}
	return max(differs, -differs) > r.tolerance(a.Sum.Period)
}

// mayBeAnothers reports whether another run has a better claim to any of a sum's time. It may have been dated there since.
func (b *Book) mayBeAnothers(r *Run, a asideSum) bool {
	return slices.ContainsFunc(a.On, func(region Region) bool {
		neighbours, known := b.index.near(region)
		outranks := func(other *Run) bool { return other != r && other.everOutranks(r) }
		taken := func(t Region) bool { return t.meets(region) }
		return !known || slices.ContainsFunc(neighbours, outranks) || slices.ContainsFunc(r.taken(), taken)
	})
}
