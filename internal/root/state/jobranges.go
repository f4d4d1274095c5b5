package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"wattlease/internal/base/power"
)

// RangeChange gives a job's range new ends. One that is nil stays as it is.
type RangeChange struct {
	Min, Max *power.Watts `cbor:",omitempty"`
}

// Of returns a range as the change would leave it.
func (c RangeChange) Of(old power.JobRange) power.JobRange {
	return power.JobRange{Min: *cmp.Or(c.Min, &old.Min), Max: *cmp.Or(c.Max, &old.Max), Lockstep: old.Lockstep}
}

// comingRanges has the ranges that one request gives to jobs, by their names.
type comingRanges map[string]power.JobRange

// of returns the range that a job will have afterwards.
func (c comingRanges) of(j *Job) power.JobRange {
	if coming, changes := c[j.Name]; changes {
		return coming
	}
	return j.Range
}

// seatsOf returns the seats that a job has, or is to get, by name. Job.Named will not do for anything that is stored:
// a snapshot keeps neither its order nor the seats that the job has lost.
func (s *State) seatsOf(j *Job) []*seat {
	if s.Format() < Format7 {
		return j.Named()
	}
	seats := slices.DeleteFunc(slices.Clone(j.Named()), func(seat *seat) bool { return j.Size() != 0 && !seat.Runs(j) })
	slices.SortFunc(seats, func(a, b *seat) int { return cmp.Compare(a.Name, b.Name) })
	return seats
}

// checkSharedNodes refuses a minimum that another job's maximum rules out.
func (s *State) checkSharedNodes(j *Job, coming comingRanges) *Refusal {
	for _, n := range s.seatsOf(j) {
		for _, other := range n.Jobs() {
			if most := coming.of(other).Max; other.Name != j.Name && most != 0 && most < j.Range.Min {
				return refuse(Conflict, "a minimum of %v cannot be met on %s, where job %s has a maximum of %v", j.Range.Min, n.Name, other.Name, most)
			}
		}
	}
	return nil
}

// RangeClash says that one job's maximum holds a shared node under another's minimum.
type RangeClash struct {
	Node, MinJob, MaxJob string
	Min, Max             power.Watts
}

func (c *RangeClash) String() string {
	return fmt.Sprintf("the maximum of job %s, %v, is under the minimum of job %s, %v, and they share %s", c.MaxJob, c.Max, c.MinJob, c.Min, c.Node)
}

// overruled returns the first minimum that the job's maximum rules out, or nil.
func (s *State) overruled(j *Job, coming comingRanges) *RangeClash {
	if j.Range.Max == 0 {
		return nil
	}
	for _, n := range s.seatsOf(j) {
		if j.Size() != 0 && (!slices.Contains(n.Sharing(), j) || j.GivesWayTo(n.Job())) { // it runs, and limits no other job here
			continue
		}
		for _, other := range n.Jobs() {
			if least := coming.of(other).Min; other.Name != j.Name && least > j.Range.Max {
				return &RangeClash{n.Name, other.Name, j.Name, least, j.Range.Max}
			}
		}
	}
	return nil
}

// OverruledMinimum returns a clash of two running jobs, or nil. Schedulers' notices can bring one about, as they are never refused.
func (s *State) OverruledMinimum() (first *RangeClash) {
	var highest power.Watts
	for _, j := range s.jobs {
		highest = max(highest, j.Range.Min)
	}
	for _, j := range s.jobs {
		if j.Range.Max < highest && (first == nil || j.Name < first.MaxJob) {
			first = cmp.Or(s.overruled(j, nil), first)
		}
	}
	return first
}

// checkPinnedRange refuses an operator's start whose minimum or maximum a pinned range would override.
func (s *State) checkPinnedRange(r *Request) *Refusal {
	old, asked := s.jobs[r.Name], r.Ranges[r.Name]
	if s.Format() < Format5 || old == nil || !old.RangePinned || !r.Owner.MayBe(old.Owner) {
		return nil
	}
	if asked.Min != 0 && asked.Min != old.Range.Min || asked.Max != 0 && asked.Max != old.Range.Max {
		return refuse(Conflict, "job %s is running with a range that an operator gave it; change that with `wattlease job set`", r.Name)
	}
	return nil
}

// AddRange gives one of a notice's jobs its range, which may be none.
func (r *Request) AddRange(job string, asked power.JobRange) {
	if asked == (power.JobRange{}) {
		return
	}
	if r.Ranges == nil {
		r.Ranges = map[string]power.JobRange{}
	}
	r.Ranges[job] = asked
}

// SetsRange reports whether an operator gives a job a range. A scheduler's notices give no reason, and are never refused for one.
func (r *Request) SetsRange() bool {
	return r.Kind == SetJobRange || r.Kind == StartJob && r.Reason != "" && r.Ranges != nil
}

func (s *State) planJobRange(r *Request) (func(), *Refusal) {
	parts, refusal := s.jobsToChange(r.Name)
	changed := make([]*Job, len(parts))
	for i, old := range parts {
		j := old.Anew()
		j.Range, j.RangePinned = r.NewRange.Of(old.Range), true
		changed[i] = j
	}
	return func() {
		for i, old := range parts {
			s.editJobs().Amend(old, changed[i])
		}
	}, cmp.Or(refusal, s.checkRanges(changed...))
}

// checkRanges takes jobs that are about to start, or to replace those of their names. A request that raises no minimum
// passes whether or not the minimums fit, as it may be the operator's way out.
func (s *State) checkRanges(jobs ...*Job) *Refusal {
	raises, coming := false, comingRanges{}
	for _, j := range jobs {
		coming[j.Name] = j.Range
	}
	for _, j := range jobs {
		if refusal := checkRange(j); refusal != nil {
			return refusal
		}
		old := s.jobs[j.Name]
		lowers := old == nil || j.Range.Max < cmp.Or(old.Range.Max, power.Max) || !j.HasNodesOf(old)
		if clash := s.overruled(j, coming); clash != nil && lowers && s.Format() >= Format5 {
			return refuse(Conflict, "%v; lower that minimum first", clash)
		}
		if j.Range.Min != 0 && (old == nil || j.Range.Min > old.Range.Min || !j.HasNodesOf(old)) {
			raises = true
			if refusal := s.checkSharedNodes(j, coming); refusal != nil && s.Format() >= Format5 {
				return refusal
			}
		}
	}
	if !raises {
		return nil
	}
	if short := s.UnfitMinimums(jobs...); short != nil {
		return refuse(Conflict, "the jobs' minimums would need %v above the floors, and %s leaves %v; ask for less, or lower another job's minimum", short.Need, short.Limit(), short.Room)
	}
	return nil
}

func checkRange(j *Job) *Refusal {
	floor, highest := power.Watts(0), power.Max
	for _, seat := range j.Named() {
		floor, highest = max(floor, seat.Node.TargetFloor()), min(highest, seat.Node.Range().Max)
	}
	switch r := j.Range; {
	case r.Check() != nil:
		return refuse(Invalid, "%v", r.Check())
	case r.Min > highest:
		return refuse(Invalid, "a minimum is for each node, and some of the job's take at most %v, not %v", highest, r.Min)
	case r.Max != 0 && r.Max < floor:
		return refuse(Invalid, "a maximum of %v is under the floor of some of the job's nodes, which is %v", r.Max, floor)
	}
	return nil
}

// Shortage says that the minimums of the jobs under a limit need more than its headroom.
type Shortage struct {
	Circuit    string // empty for the machine's ceiling
	Need, Room power.Watts
	BySite     bool // a hall's site leaves less than that ceiling
}

// Limit names the limit.
func (s *Shortage) Limit() string {
	if s.BySite {
		return "the site"
	}
	if s.Circuit == "" {
		return "the machine's ceiling"
	}
	return "circuit " + s.Circuit
}

// UnfitMinimums returns the first limit that the jobs' minimums do not fit, or nil. The given jobs count in
// the place of the running ones of their names. It costs a step for each job, and for each node of those that have a minimum.
func (s *State) UnfitMinimums(instead ...*Job) *Shortage {
	var withheld power.Watts
	if t := s.Tie; s.Bound() && !t.Parted && t.Told != nil && t.Told.Most != 0 {
		withheld = max(s.Ceiling()-t.Told.Most, 0)
	}
	return s.UnfitBeside(nil, 0, withheld, instead...)
}

// UnfitBeside is UnfitMinimums while some silent nodes hold so many watts above their floors, each about as many,
// and while a site withholds some of the headroom.
func (s *State) UnfitBeside(silent []*Node, held, withheld power.Watts, instead ...*Job) *Shortage {
	jobs, needs := maps.Clone(s.jobs), map[*Node]power.Watts{}
	for _, j := range instead {
		jobs[j.Name] = j
	}
	maps.DeleteFunc(jobs, func(_ string, j *Job) bool { return j.Range.Min == 0 })
	for _, j := range jobs {
		for _, seat := range j.Named() {
			if n := seat.Node; j.Size() == 0 || seat.Runs(j) {
				least, _ := j.Range.Above(n.TargetFloor(), n.Range().Max-n.TargetFloor())
				needs[n] = max(needs[n], least)
			}
		}
	}
	holds := map[*Node]power.Watts{}
	for _, n := range silent {
		holds[n] = held / power.Watts(len(silent))
		needs[n] = max(needs[n]-holds[n], 0)
	}
	for _, n := range s.onTrial { // in any order
		if untested := n.counted.untested; untested > 0 {
			holds[n], needs[n] = max(holds[n], untested), 0
		}
	}
	under, taken := sumUnderLimits(needs), sumUnderLimits(holds)
	if room := max(s.Headroom()-withheld-taken[nil], 0); under[nil] > room {
		return &Shortage{"", under[nil], room, withheld > 0}
	}
	for _, c := range s.Circuits {
		if room := max(s.CircuitHeadroom(c)-taken[c], 0); under[c] > room {
			return &Shortage{c.Name, under[c], room, false}
		}
	}
	return nil
}

// sumUnderLimits returns the sum for each circuit, and for nil that of the machine.
func sumUnderLimits(byNode map[*Node]power.Watts) map[*Circuit]power.Watts {
	under := map[*Circuit]power.Watts{}
	for n, watts := range byNode {
		under[nil] += watts
		for c := range n.Circuit.Outward() {
			under[c] += watts
		}
	}
	return under
}
