package wire

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MaxJobParts is how many jobs one message lists. It bounds the leader's work for an enclave, however many jobs that has.
	MaxJobParts = 40
	// JobPartGap is the least time between two lists of parts. Less keeps a job's enclaves closer together, and costs the leader more.
	JobPartGap = 190 * time.Millisecond
	// JobPartLife is how long a part counts towards its job. Its sender repeats it far more often.
	JobPartLife = time.Second
	// wholeFraction is 1 as a Fraction.
	wholeFraction = 1<<14 - 1
)

// JobParts tells the leader of the enclave's parts of the jobs that have nodes elsewhere too. Each replaces the one before.
type JobParts struct {
	Tenure
	Parts JobPartList
}

// Route implements Message.
func (m *JobParts) Route() Route { return m.up(KindJobParts) }

func (m *JobParts) fields(c *codec) {
	m.Tenure.fields(c)
	m.Parts.fields(c)
}

// WholeJobs answers JobParts with the sums of those jobs' parts. So a manager that does not know it never gets one.
type WholeJobs JobParts

// Route implements Message.
func (m *WholeJobs) Route() Route { return m.down(KindWholeJobs) }

func (m *WholeJobs) fields(c *codec) { (*JobParts)(m).fields(c) }

// HallJobParts tells a site of a hall's parts of its largest jobs. In place of its tag, a job has a number that all halls give it.
type HallJobParts struct {
	HallID
	Leader Session // the hall's
	Parts  JobPartList
}

// Route implements Message.
func (m *HallJobParts) Route() Route {
	return Route{KindHallJobParts, RoleHall, RoleRoot, m.Hall, m.Serial, 0}
}

func (m *HallJobParts) fields(c *codec) {
	c.node(&m.Hall, &m.Serial)
	m.Leader.fields(c)
	m.Parts.fields(c)
}

// OtherHallsJobParts answers HallJobParts with the sums of those jobs' parts in the other halls.
type OtherHallsJobParts HallJobParts

// Route implements Message.
func (m *OtherHallsJobParts) Route() Route {
	return Route{KindOtherHallsJobParts, RoleRoot, RoleHall, m.Hall, m.Serial, 0}
}

func (m *OtherHallsJobParts) fields(c *codec) { (*HallJobParts)(m).fields(c) }

// JobPartList lists at most MaxJobParts jobs.
type JobPartList []JobPart

func (all *JobPartList) fields(c *codec) {
	list(c, (*[]JobPart)(all))
	c.bad = c.bad || len(*all) > MaxJobParts
}

// Largest reduces the parts, in place, to as many as one message lists.
func (all JobPartList) Largest() JobPartList {
	if len(all) > MaxJobParts {
		slices.SortFunc(all, func(a, b JobPart) int { return cmp.Or(cmp.Compare(b.Nodes, a.Nodes), cmp.Compare(a.Job, b.Job)) })
	}
	return all[:min(len(all), MaxJobParts)]
}

// JobPart sums up some of a job's nodes.
type JobPart struct {
	Job   uint32 // its JobTag
	Nodes uint32

	Want, Draw Fraction // the means, as parts of the nodes' ranges
	Top        Fraction // the highest mean want of any enclave's part
	Pinned     Fraction // of the nodes, which draw their whole settings

	// Only nodes with budgets of writes have these.
	Slack  Fraction // the mean of what they leave of their settings
	Unseen Fraction // of the nodes, which have no reading and count as 0 in Draw, Slack and Pinned
	Lag    Fraction // how far under its maximum the lowest node is, of those that are pinned far under their shares; 0 if none is
}

func (p *JobPart) fields(c *codec) {
	number(c, &p.Job)
	number(c, &p.Nodes)
	for _, f := range [...]*Fraction{&p.Want, &p.Draw, &p.Top, &p.Pinned, &p.Slack, &p.Unseen, &p.Lag} {
		number(c, f)
		c.bad = c.bad || *f > wholeFraction
	}
}

// Fraction is a number from 0 to 1 that travels in two bytes.
type Fraction uint32

// FractionOf returns the nearest to x.
func FractionOf(x float32) Fraction {
	if x > 0 {
		return Fraction(min(x, 1)*wholeFraction + 0.5)
	}
	return 0
}

// Float undoes FractionOf.
func (f Fraction) Float() float32 { return float32(f) / wholeFraction }
