package train

import (
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// A play's loss is about what it would add to misplaced_pct or work_lost_pct, on a machine where all nodes fared alike.

const (
	// scoreEvery spaces the instants at which watts are compared with the ideal.
	scoreEvery = 3 * tick
	// Watts that the nodes lack do go to others, and make up for a part refund of what is wasted elsewhere.
	refund = 0.25
	// scarcePrice is how much more an unused watt costs where watts are scarce.
	scarcePrice = 3
	// writePrice is the percent of loss that one write a second on every node is taken to cost, in messages and CPU.
	writePrice = 0.02
	// usualLevel is how far up their ranges a machine's nodes are taken to run.
	usualLevel = 0.6
	// transit is how long freed watts take to reach another node, apart from the devices.
	transit = 6 * time.Millisecond
)

// tally adds up a play's loss.
type tally struct {
	misplaced float64   // joules, outside synchronous jobs
	held      []float64 // by synchronous job: the joules above their floors that its nodes kept from others
	writes    float64
	report    wire.Report // storage
}

// countWrite takes how far the write lowers a setting. Those watts are of no use to anyone until another node's write has landed.
func (p *play) countWrite(cut power.Watts) {
	p.writes++
	p.misplaced += float64(max(cut, 0)) * transit.Seconds()
}

func (p *play) price() float64 {
	if p.scarce {
		return scarcePrice
	}
	return 1
}

// score compares each group's watts with its ideal.
func (p *play) score(at time.Duration) {
	if at%scoreEvery != 0 {
		return
	}
	supply := p.supply(at)
	for _, group := range p.groups {
		job := p.run.Span(group[0]-1, at).Job
		if job >= 0 && p.Jobs[job].Synchronous() {
			p.scoreSynchronous(job, at)
			continue
		}
		var lack, excess float64
		for _, number := range group {
			n := &p.nodes[number-1]
			ideal := min(float64(n.device.Demand(p.now)), supply)
			lack, excess = lack+max(ideal-float64(n.bound), 0), excess+float64(p.keeps(n))-ideal
		}
		if p.level > 1 {
			excess = 0
		}
		p.misplaced += (lack + max(p.price()*excess, refund*excess)) * scoreEvery.Seconds()
	}
}

// keeps returns the watts that no other node can draw for this one's sake. Another's raise lands a write after this one's cut has settled.
func (p *play) keeps(n *node) power.Watts {
	if p.now > n.changing.Add(p.sheet.Write) {
		return n.bound
	}
	return max(n.bound, n.offer, n.device.Bound(p.now.Add(-p.sheet.Write)))
}

func (p *play) scoreSynchronous(job int, at time.Duration) {
	for _, number := range p.Jobs[job].Nodes {
		kept := p.keeps(&p.nodes[number-1])
		if p.level > 1 {
			kept = min(kept, p.run.Span(number-1, at).Demand)
		}
		p.held[job] += float64(kept-p.sheet.Min) * scoreEvery.Seconds()
	}
}

// loss returns the percent that a finished play has lost.
func (p *play) loss() float64 {
	nodeSeconds, usual := float64(len(p.nodes))*p.Duration.Seconds(), usualLevel*float64(p.sheet.Span())
	lost := p.misplaced / (float64(p.sheet.Min) + usual)
	for j := range p.Jobs {
		if job := &p.Jobs[j]; job.Synchronous() {
			// Work and watts are weighed alike: the watts that the job was short of, and those that it kept from jobs like it.
			behind := (p.dueWork[j] - p.run.Work(j)) * max(p.dueEnergy[j]/max(p.dueWork[j], 1e-9)/job.Curve, usual)
			excess := p.held[j] - p.dueEnergy[j]
			lost += syncWeight * (max(behind, refund*behind) + max(p.price()*excess, 2*refund*excess)) / (float64(p.sheet.Min) + usual)
		}
	}
	return (100*lost + writePrice*p.writes) / nodeSeconds
}

// syncWeight is how much a synchronous job's loss counts beside another's.
const syncWeight = 1.0
