package billing

import (
	"cmp"
	"iter"
	"slices"

	"wattlease/internal/base/ranges"
)

// Jobs that share a node divide its energy by their stakes in it. This file keeps those; portions.go divides.
// A run with no stake in a node is taken to want all of it, and the node then counts for one run alone; see Run.outranks.

// lateStakes is how many milliseconds back a run's first stakes may reach into counted time. Agents may have forgotten more.
const lateStakes = 600_000

// Stake is what a run holds on each of some nodes, in thousandths.
type Stake struct {
	_          struct{}   `cbor:",toarray"`
	Nodes      ranges.Set // empty for all that its later stakes do not name
	GPUs, CPUs int64
}

// staking has a run's stakes from some time until the next staking. Of two that name one node, the later counts.
type staking struct {
	_      struct{} `cbor:",toarray"`
	From   int64
	Stakes []Stake // none if the run had none
}

// Stakes returns the last that the run has had.
func (r *Run) Stakes() []Stake {
	if len(r.Stakings) == 0 {
		return nil
	}
	return r.Stakings[len(r.Stakings)-1].Stakes
}

// restake gives a run other stakes from some time on. Its first count from its start, since Slurm's hook is not told them.
func (b *Book) restake(r *Run, stakes []Stake, at int64) {
	if len(r.Stakings) == 0 {
		at = 0
	}
	if !sameStakes(stakes, r.Stakes()) {
		b.setStakes(r, stakes, Period{at, Forever})
	}
}

// Reach says by how many milliseconds two dates may fall short of a run's start and end, and still stand for those.
type Reach struct{ Before, After int64 }

// DateStakes says what a run held between two dates.
func (b *Book) DateStakes(r *Run, stakes []Stake, from, until int64, reach Reach) {
	p := Period{b.timeOf(from), b.timeOf(until)}
	if !p.Overlaps(r.Period) {
		return
	}
	if p.From <= r.From+reach.Before && r.From-DateSlack <= p.From {
		p.From = 0
	}
	if p.Until >= r.Until-reach.After {
		p.Until = Forever
	}
	if b.Format7 && b.Inheriting() && len(stakes) > 0 {
		r.Outdated.Restaked = r.Outdated.Restaked.covering(r.heldOtherThan(stakes, p))
	}
	b.setStakes(r, stakes, p)
}

// heldOtherThan returns the part of a period in which the run is known to have had other stakes than those.
func (r *Run) heldOtherThan(stakes []Stake, p Period) (other Period) {
	until := int64(Forever)
	for _, s := range slices.Backward(r.Stakings) {
		if len(s.Stakes) > 0 && !sameStakes(stakes, s.Stakes) {
			other = other.covering(Period{s.From, until}.within(p).within(r.Period))
		}
		until = s.From
	}
	return other
}

// setStakes leaves alone what was counted long ago with no stakes. No stakes change nothing.
func (b *Book) setStakes(r *Run, stakes []Stake, p Period) {
	for _, s := range r.Slices {
		switch {
		case s.From >= b.Now-lateStakes:
		case !b.Format7:
			p.From = max(p.From, s.Until)
		case len(r.Stakings) == 0:
			p.From = max(p.From, min(s.Until, b.Now-lateStakes))
		case len(r.Stakings[0].Stakes) == 0:
			p.From = max(p.From, min(s.Until, r.Stakings[1].From))
		}
	}
	if len(stakes) == 0 || p.Length() == 0 {
		return
	}
	stakings, changed := withStakes(r.Stakings, stakes, p)
	if changed = changed.common(r.Period); changed.Length() == 0 && len(r.Stakings) > 0 {
		return
	}
	for len(stakings) > 1 && b.isSpare(len(stakings), stakings[1].From) {
		if b.Format7 {
			r.Blurred = max(r.Blurred, stakings[1].From)
		}
		stakings[1].From, stakings = 0, stakings[1:]
	}
	before := r.weight()
	if r.Stakings = stakings; r.Ended != 0 {
		b.weigh(r, r.weight()-before)
	}
	r.disturb(r.stayed(changed)...)
	b.note(r)
}

// withStakes returns a new list that has those stakes in a period, and the time in which it differs from the old one.
func withStakes(old []staking, stakes []Stake, p Period) (list []staking, changed Period) {
	add := func(during Period, stakes []Stake) {
		if during.Length() > 0 && (len(list) == 0 || !sameStakes(stakes, list[len(list)-1].Stakes)) {
			list = append(list, staking{From: during.From, Stakes: stakes})
		}
	}
	if len(old) == 0 {
		old = []staking{{}}
	}
	for i, s := range old {
		lasted := Period{s.From, Forever}
		if i+1 < len(old) {
			lasted.Until = old[i+1].From
		}
		add(lasted.common(Period{0, p.From}), s.Stakes)
		add(lasted.common(p), stakes)
		add(lasted.common(Period{p.Until, Forever}), s.Stakes)
		if !sameStakes(stakes, s.Stakes) {
			changed = changed.covering(lasted.common(p))
		}
	}
	return list, changed
}

func sameStakes(a, b []Stake) bool {
	return slices.EqualFunc(a, b, func(a, b Stake) bool { return a.GPUs == b.GPUs && a.CPUs == b.CPUs && slices.Equal(a.Nodes, b.Nodes) })
}

// stakesIn yields the parts of a region in which the run has a stake, if it ran there.
func (r *Run) stakesIn(region Region) iter.Seq2[Region, Stake] {
	return func(yield func(Region, Stake) bool) {
		if stake, even := r.evenStake(); even && region.From >= r.From {
			_ = region.empty() || yield(region, stake)
			return
		}
		until := int64(Forever)
		for _, s := range slices.Backward(r.Stakings) {
			rest := Region{region.Nodes, region.Period.common(Period{s.From, until})}
			until = s.From
			for i := len(s.Stakes) - 1; i >= 0 && !rest.empty(); i-- {
				staked := rest
				if named := s.Stakes[i].Nodes; len(named) > 0 {
					staked.Nodes = rest.Nodes.Common(named)
				}
				rest.Nodes = rest.Nodes.Without(staked.Nodes)
				if !staked.empty() && !yield(staked, s.Stakes[i]) {
					return
				}
			}
		}
	}
}

// evenStake returns the run's stake, if that is the same on all its nodes at all times. Most runs have one, and it saves most of the work on a node with hundreds.
func (r *Run) evenStake() (_ Stake, even bool) {
	if len(r.Stakings) != 1 || len(r.Stakings[0].Stakes) != 1 || r.Stakings[0].From > r.From {
		return Stake{}, false
	}
	stake := r.Stakings[0].Stakes[0]
	return stake, len(stake.Nodes) == 0
}

// unlessShared returns the parts of a region in which any of some runs has no stake.
func unlessShared(region Region, runs ...*Run) regions {
	shared := []Region{region}
	for _, r := range runs {
		var staked []Region
		for _, within := range shared {
			for part := range r.stakesIn(within) {
				staked = append(staked, part)
			}
		}
		shared = staked
	}
	rest := regions{region}
	for _, part := range shared {
		rest = rest.without(part)
	}
	return rest
}

// unseenTime returns where a revived run has no stay, and ran or may have run. It keeps its stakes there, or its neighbours would pay for its share.
func (b *Book) unseenTime(r *Run) (unseen []Region) {
	if copied, _ := r.copied(); r.CopiedAt != 0 && len(r.Stays[0].Nodes) == 0 {
		unseen = append(unseen, copied)
	}
	if r.EndGuessed {
		until := cmp.Or(r.Revival.Cleared, r.Revival.Lost.Until)
		if r.CopiedAt != 0 { // only a file had it, so no end notice will come. After the recovery it counts only if it is announced again
			until = min(until, r.Revival.Lost.Until)
		}
		unseen = append(unseen, Region{r.lastNodes(), Period{r.Until, b.beforeNextRun(r, until)}})
	}
	return unseen
}

// unseenUntil returns a time after which the run has no unseenTime. That takes far less work.
func (r *Run) unseenUntil() (until int64) {
	if r.EndGuessed {
		until = cmp.Or(r.Revival.Cleared, r.Revival.Lost.Until)
	}
	if r.CopiedAt != 0 && len(r.Stays[0].Nodes) == 0 {
		until = max(until, r.Stays[0].Until)
	}
	return until
}

// revivedIn returns the runs that may have unseenTime in a region.
func (c *Collector) revivedIn(region Region) []*Run {
	if region.From >= c.unseenUntil {
		return nil
	}
	return c.book.index.revivedOn(region.Nodes, func(r *Run) bool { return r.unseenUntil() > region.From })
}

// freesShare reports whether a kept record has the true end of a run that still keeps its stakes after that.
func (b *Book) freesShare(r *Run, kept *Record) bool {
	if !b.Format7 || !r.EndGuessed || kept.EndGuessed || len(r.Stakings) == 0 || kept.Number>>32 == b.LastRecord>>32 {
		return false
	}
	return max(b.timeOf(kept.Ended), r.Until) < cmp.Or(r.Revival.Cleared, r.Revival.Lost.Until)
}

func (b *Book) freeShare(r *Run, kept *Record) {
	r.disturb(b.unseenTime(r)...)
	r.Revival.Cleared = max(b.timeOf(kept.Ended), r.Until)
	b.note(r)
}

func (r *Run) mayShareWith(other *Run) bool { return len(r.Stakings) > 0 && len(other.Stakings) > 0 }
