package billing

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

// A run pays for a fraction of a node that it shares, and the fraction changes whenever a neighbour comes or goes.
// So a question about such nodes is asked in portions, and each answer is scaled as it comes.

// portion is a region in which a run pays for one fraction of the energy.
type portion struct {
	Region
	fraction float64
}

// stakeChange is a stake that one node gains at some time, or with negative numbers loses.
type stakeChange struct {
	at         int64
	own        bool
	gpus, cpus int64
}

// portionsOf divides a region that a run pays for. It returns nil if the run shares none of it.
func (c *Collector) portionsOf(r *Run, region Region) []portion {
	if len(r.Stakings) == 0 {
		return nil
	}
	changes := map[uint32][]stakeChange{}
	note := func(run *Run, within Region) {
		for part, stake := range run.stakesIn(within) {
			for n := range part.Nodes.All {
				changes[n] = append(changes[n], stakeChange{part.From, run == r, stake.GPUs, stake.CPUs}, stakeChange{part.Until, run == r, -stake.GPUs, -stake.CPUs})
				c.work++
			}
		}
	}
	neighbours, _ := c.neighbours(r, region) // if they are not known, the run is not charged
	for _, other := range neighbours {
		for _, s := range other.Stays {
			note(other, s.common(region))
		}
	}
	if len(changes) == 0 {
		return nil
	}
	shared := ranges.Of(slices.Collect(maps.Keys(changes))...)
	note(r, Region{shared, region.Period})
	return append(groupPortions(shared, region.Period, changes), portion{Region{region.Nodes.Without(shared), region.Period}, 1})
}

// stint is a time in which a run pays for one fraction of some node.
type stint struct {
	Period
	fraction float64
}

// groupPortions gathers the nodes that have the same fraction at the same time.
func groupPortions(nodes ranges.Set, p Period, changes map[uint32][]stakeChange) (portions []portion) {
	var order []stint
	members := map[stint][]uint32{}
	for n := range nodes.All {
		for _, s := range stintsOf(p, changes[n]) {
			if members[s] == nil {
				order = append(order, s)
			}
			members[s] = append(members[s], n)
		}
	}
	for _, s := range order {
		portions = append(portions, portion{Region{ranges.Of(members[s]...), s.Period}, s.fraction})
	}
	return portions
}

// stintsOf divides a period by the changes of one node's stakes.
func stintsOf(p Period, changes []stakeChange) (stints []stint) {
	slices.SortFunc(changes, func(a, b stakeChange) int { return cmp.Compare(a.at, b.at) })
	var own, all Stake
	from := p.From
	for _, change := range append(changes, stakeChange{at: p.Until}) {
		if last := len(stints) - 1; last >= 0 && stints[last].fraction == own.fractionOf(all) {
			stints[last].Until = change.at
		} else if change.at > from {
			stints = append(stints, stint{Period{from, change.at}, own.fractionOf(all)})
		}
		from, all.GPUs, all.CPUs = change.at, all.GPUs+change.gpus, all.CPUs+change.cpus
		if change.own {
			own.GPUs, own.CPUs = own.GPUs+change.gpus, own.CPUs+change.cpus
		}
	}
	return stints
}

// fractionOf takes the sum of all stakes in a node. A run that has none there pays only where it outranks the rest, and then for everything.
func (s Stake) fractionOf(all Stake) float64 {
	switch {
	case s.GPUs == 0 && s.CPUs == 0:
		return 1
	case all.GPUs > 0:
		return float64(s.GPUs) / float64(all.GPUs)
	}
	return float64(s.CPUs) / float64(all.CPUs)
}

// toAsk returns the regions that are still missing, each within one portion.
func (q *question) toAsk() (list []Region) {
	if q.portions == nil {
		return q.missing
	}
	for _, m := range q.missing {
		for _, p := range q.portions {
			if part := m.common(p.Region); !part.empty() {
				list = append(list, part)
			}
		}
	}
	return list
}

// fractionIn returns false for a region that is not within one portion, as an answer to a withdrawn question may be.
func (q *question) fractionIn(region Region) (fraction float64, ok bool) {
	for _, p := range q.portions {
		if (regions{p.Region}).covers(region) {
			return p.fraction, true
		}
	}
	return 1, q.portions == nil
}

// scale returns a fraction of a tally's energy and draws. Times stay whole, since the job had its nodes throughout.
func (q *question) scale(t wire.Tally, fraction float64) wire.Tally {
	if fraction == 1 {
		return t
	}
	exact := float64(t.Joules)*fraction + q.crumbs
	t.Joules, t.Withheld = int64(math.Round(exact)), int64(math.Round(float64(t.Withheld)*fraction))
	q.crumbs = exact - float64(t.Joules)
	scaleDraws(&t, fraction)
	return t
}

func scaleDraws(t *wire.Tally, fraction float64) {
	for i, draw := range t.Draws {
		t.Draws[i] = power.Watts(math.Round(float64(draw) * fraction))
	}
}

// joinPortions makes one answer of all, if they fill the question's time on each of their nodes. That keeps the run's owed time in one piece.
func (q *question) joinPortions() {
	if q.portions == nil || len(q.missing) > 0 {
		return
	}
	sum, heard := answer{Region: Region{Period: Period{q.From, q.Until}}}, int64(0)
	for _, a := range q.answers {
		scaleDraws(&a.tally, float64(a.Length())/float64(sum.Length()))
		sum.tally.Join(&a.tally)
		sum.Nodes, sum.known, sum.shared = sum.Nodes.Union(a.Nodes), append(sum.known, a.known...), sum.shared+a.shared
		heard += int64(a.Nodes.Size()) * a.Length()
	}
	if heard == int64(sum.Nodes.Size())*sum.Length() {
		q.answers = []answer{sum}
	}
}
