package billing

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/cause"
	"wattlease/internal/protocol/wire"
)

// A run pays for a fraction of a node that it shares, and the fraction changes whenever a neighbour comes or goes.
// So a question about such nodes is asked in portions, and each answer is scaled as it comes.

// A node answers about twelve different questions a second. So one with more than crowd other stakes is asked only
// about whole cells, of that many milliseconds, which all its jobs have in common. Its draw is taken to be even within a cell.
const crowd, cell = 8, 500

// portion is some nodes for which a run pays one fraction of the energy for some time.
type portion struct {
	nodes ranges.Set
	stint
}

// stint is a time in which a run pays for one fraction of some node.
type stint struct {
	Period
	rate
	crowded bool
}

// rate says what a run pays of a node's energy.
type rate struct {
	fraction float64
	doubt    float64 // the part of the time that is Measurement.Doubted
}

var wholeNode = rate{fraction: 1}

// holder says whose a stake is.
type holder uint8

const (
	itself holder = iota
	neighbour
	doubtedNeighbour // it may not have run then
)

// holdings has the sum of the stakes in a node for each kind of holder.
type holdings [doubtedNeighbour + 1]Stake

func (h *holdings) rate() rate {
	own, sure := h[itself], h[itself].plus(h[neighbour])
	least, most := own.fractionOf(sure.plus(h[doubtedNeighbour])), own.fractionOf(sure)
	if least >= most {
		return rate{fraction: least}
	}
	return rate{least, 1 - least/most}
}

// asked returns the time to ask about for a part of the stint.
func (s stint) asked(part Period) Period {
	if !s.crowded {
		return part
	}
	return Period{part.From / cell * cell, (part.Until + cell - 1) / cell * cell}
}

// stakeChange is a stake that one node gains at some time, or with negative numbers loses.
type stakeChange struct {
	at         int64
	holder     holder
	gpus, cpus int64
}

// nodeStakes has those in one node during some period.
type nodeStakes struct {
	Period
	changes []stakeChange // the first has the neighbours' at the period's start
	count   int           // of stakes
}

func (n *nodeStakes) add(p Period, by holder, gpus, cpus int64) {
	if n.count++; p.From <= n.From && by == neighbour {
		n.changes[0].gpus, n.changes[0].cpus = n.changes[0].gpus+gpus, n.changes[0].cpus+cpus
	} else {
		n.changes = append(n.changes, stakeChange{max(p.From, n.From), by, gpus, cpus})
	}
	if p.Until < n.Until {
		n.changes = append(n.changes, stakeChange{p.Until, by, -gpus, -cpus})
	}
}

// portionsOf divides a region that a run pays for. It returns nil if the run shares none of it.
func (c *Collector) portionsOf(r *Run, region Region) []portion {
	if len(r.Stakings) == 0 {
		return nil
	}
	stakes := map[uint32]*nodeStakes{}
	var last *nodeStakes
	var lastNode uint32
	on := func(node uint32) *nodeStakes {
		if last == nil || node != lastNode {
			if stakes[node] == nil {
				stakes[node] = &nodeStakes{Period: region.Period, changes: []stakeChange{{at: region.From, holder: neighbour}}}
			}
			last, lastNode = stakes[node], node
		}
		return last
	}
	note := func(run *Run, within Region) {
		for by, p := range run.holdsFor(r) {
			for part, stake := range run.stakesIn(Region{within.Nodes, within.Period.common(p)}) {
				for n := range part.Nodes.All {
					on(n).add(part.Period, by, stake.GPUs, stake.CPUs)
					c.work++
				}
			}
		}
	}
	near := c.around(r, region) // if they are not known, the run is not charged
	for t := range near.plain.all {
		if t.about.staked {
			on(t.about.node).add(t.Period, neighbour, t.about.gpus, t.about.cpus)
		}
	}
	for _, other := range near.others {
		for _, s := range other.places() {
			if other.ID != r.ID { // see lentIn
				note(other, s.common(region))
			}
		}
	}
	for _, other := range c.revivedIn(region) {
		for _, unseen := range c.book.unseenTime(other) {
			if other.ID != r.ID {
				note(other, unseen.common(region))
			}
		}
	}
	if len(stakes) == 0 {
		return nil
	}
	shared := ranges.Of(slices.Collect(maps.Keys(stakes))...)
	note(r, Region{shared, region.Period})
	return append(groupPortions(shared, stakes), portion{region.Nodes.Without(shared), stint{Period: region.Period, rate: wholeNode}})
}

func (n *nodeStakes) stints() []stint {
	stints := stintsOf(n.Period, n.changes)
	if n.count > crowd+1 {
		return inCells(n.Period, stints)
	}
	return stints
}

// groupPortions gathers the nodes that have the same fraction at the same time.
func groupPortions(nodes ranges.Set, stakes map[uint32]*nodeStakes) (portions []portion) {
	if nodes.Size() == 1 {
		for _, s := range stakes[nodes[0]].stints() {
			portions = append(portions, portion{nodes, s})
		}
		return portions
	}
	var order []stint
	members := map[stint][]uint32{}
	for n := range nodes.All {
		for _, s := range stakes[n].stints() {
			if members[s] == nil {
				order = append(order, s)
			}
			members[s] = append(members[s], n)
		}
	}
	for _, s := range order {
		portions = append(portions, portion{ranges.Of(members[s]...), s})
	}
	return portions
}

// stintsOf divides a period by the changes of one node's stakes.
func stintsOf(p Period, changes []stakeChange) (stints []stint) {
	slices.SortFunc(changes, func(a, b stakeChange) int { return cmp.Compare(a.at, b.at) })
	var held holdings
	from := p.From
	for _, change := range append(changes, stakeChange{at: p.Until}) {
		if last, paying := len(stints)-1, held.rate(); last >= 0 && stints[last].rate == paying {
			stints[last].Until = change.at
		} else if change.at > from {
			stints = append(stints, stint{Period: Period{from, change.at}, rate: paying})
		}
		from, held[change.holder] = change.at, held[change.holder].plus(Stake{GPUs: change.gpus, CPUs: change.cpus})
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

// inCells gives each cell that has a change, or an end of the period, a stint of its own with the mean fraction.
func inCells(p Period, stints []stint) (cells []stint) {
	for from := p.From; from < p.Until; from = cells[len(cells)-1].Until {
		for stints[0].Until <= from {
			stints = stints[1:]
		}
		next := stint{Period{from, stints[0].Until / cell * cell}, stints[0].rate, true}
		if from%cell != 0 || next.Length() == 0 {
			next.Until, next.rate = min(from/cell*cell+cell, p.Until), rate{}
			for _, s := range stints {
				if s.From >= next.Until {
					break
				}
				part := float64(s.common(next.Period).Length()) / float64(next.Length())
				next.fraction, next.doubt = next.fraction+s.fraction*part, next.doubt+s.doubt*part
			}
		}
		cells = append(cells, next)
	}
	return cells
}

// toAsk returns what to ask about the regions that are still missing, each within one portion.
func (q *question) toAsk() (list []wire.Question) {
	ask := func(region Region, slack uint32) { list = append(list, q.about(region, slack)) }
	for _, m := range q.missing {
		if q.portions == nil {
			ask(m, q.Slack)
		}
		for _, p := range q.portions {
			switch part := m.common(Region{p.nodes, p.Period}); {
			case part.empty():
			case p.crowded:
				ask(Region{part.Nodes, p.asked(part.Period)}, cell)
			default:
				ask(part, commonSlack(q.Slack))
			}
		}
	}
	return list
}

func (q *question) about(region Region, slack uint32) wire.Question {
	return wire.Question{Nodes: region.Nodes, Span: wire.Span{From: region.From, Until: region.Until, Slack: slack, Job: q.Job, Epoch: q.Epoch}}
}

func (q *question) isCrowded() bool {
	return slices.ContainsFunc(q.portions, func(p portion) bool { return p.crowded })
}

// commonSlack rounds a slack down, so that jobs of like age on one node ask the same.
func commonSlack(slack uint32) uint32 {
	common := uint32(leastSlack)
	for common <= slack/4 {
		common *= 4
	}
	return common
}

// partOf returns the part of an answer's region that the question lacks, and what the run pays there.
// It returns false if there is none, as for an answer to a question that has been withdrawn.
func (q *question) partOf(said Region) (own Region, paying rate, ok bool) {
	if q.portions == nil {
		return said, wholeNode, q.missing.covers(said)
	}
	for _, p := range q.portions {
		if !p.Overlaps(said.Period) {
			continue
		}
		for _, m := range q.missing {
			own = said.common(m).common(Region{p.nodes, p.Period})
			if !own.empty() && (regions{{own.Nodes, p.asked(own.Period)}}).covers(said) {
				return own, p.rate, true
			}
		}
	}
	return Region{}, rate{}, false
}

// payment is what a run gets of the answers for some nodes, in periods that follow each other. It is rounded only at the end, since a job with one core of 512 has about two joules of each cell.
type payment struct {
	answer // but for these three

	joules, withheld float64
	draws            [len(wire.Tally{}.Draws)]float64 // times the milliseconds of each period
}

// add takes the run's own part of the next answer, and what it paid then.
func (p *payment) add(b *Book, said *wire.Answer, circuits []Hold, own Region, paying rate) {
	part, fraction, t := float64(own.Length())/float64(said.Until-said.From), paying.fraction, said.Tally
	p.Region, p.known = Region{own.Nodes, p.covering(own.Period)}, append(p.known, circuits...)
	if said.AtMaximum > 0 && b.Format6 {
		p.known = append(p.known, Hold{Code: cause.JobMax, Name: said.Maximum.String(), NodeMillis: times(said.AtMaximum, part)})
	}
	p.joules, p.withheld = p.joules+float64(t.Joules)*part*fraction, p.withheld+float64(t.Withheld)*part*fraction
	for i, draw := range t.Draws {
		p.draws[i] += float64(draw) * fraction * float64(own.Length())
	}
	for i, millis := range t.Throttled {
		t.Throttled[i] = times(millis, part)
	}
	if t.Millis = times(t.Millis, part); fraction < 1 {
		p.shared, p.doubted = p.shared+t.Millis, p.doubted+times(t.Millis, paying.doubt)
	}
	p.tally.Join(&t)
}

// rounded adds the joules that earlier payments have rounded away, and leaves its own there.
func (p *payment) rounded(crumbs *float64) wire.Tally {
	t, exact := p.tally, p.joules+*crumbs
	t.Joules, t.Withheld = max(int64(math.Round(exact)), 0), int64(math.Round(p.withheld))
	*crumbs = exact - float64(t.Joules)
	for i, drawn := range p.draws {
		t.Draws[i] = power.Watts(math.Round(drawn / float64(p.Length())))
	}
	return t
}

func times(n int64, factor float64) int64 { return int64(math.Round(float64(n) * factor)) }

func scaleDraws(t *wire.Tally, fraction float64) {
	for i, draw := range t.Draws {
		t.Draws[i] = power.Watts(times(int64(draw), fraction))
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
		sum.join(&a, &a.tally)
		heard += int64(a.Nodes.Size()) * a.Length()
	}
	if heard == int64(sum.Nodes.Size())*sum.Length() {
		q.answers = []answer{sum}
	}
}
