package seating

import (
	"slices"

	"wattlease/internal/protocol/water"
	"wattlease/internal/root/bookkeeping"
)

const (
	// MaxJobsPerNode is how many jobs may share a node. One more takes it from the oldest of the lowest Rank, whose end notice was most likely lost.
	MaxJobsPerNode = 32

	// MaxSmallJobsPerNode is how many may from format 5 on, if no more than MaxJobsPerNode of them have other nodes too.
	// A node may run a job on each of its cores, and those cost little to keep.
	MaxSmallJobsPerNode = 512
)

// Changes are what one entry has done.
type Changes[N any] struct {
	Jobs    []*Job[N]       // that it started, replaced, resized or ended
	Crowded map[string]bool // the jobs that lost a node, or did not get one, only for want of room
}

// NoteCrowded adds a job to Crowded.
func (c *Changes[N]) NoteCrowded(name string) {
	if c.Crowded == nil {
		c.Crowded = map[string]bool{}
	}
	c.Crowded[name] = true
}

// Editor changes a table for one entry.
type Editor[N any] struct {
	*Table[N]
	*Changes[N]
	Revision uint64
	Ranked   bool // a full seat goes by Rank before age, as from format 7 on
}

// Amend puts j in old's place, on its seats and with its Key, so that managers see no new start.
func (e Editor[N]) Amend(old, j *Job[N]) {
	j.Started, j.named = old.Started, old.seats()
	e.Put(j)
	e.edit(j.named, func(jobs []*Job[N]) []*Job[N] {
		jobs[slices.Index(jobs, old)] = j
		return jobs
	})
}

// Place gives j the place of the running job of its name, on the seats that it keeps. On other seats, j counts
// as older than the jobs that started after the revision asOf, and the oldest beyond perNode lose it.
func (e Editor[N]) Place(j *Job[N], asOf uint64, perNode int) {
	old := e.ByName[j.Name]
	j.Started = e.Revision
	e.Put(j)
	e.edit(j.named, func(jobs []*Job[N]) []*Job[N] {
		if place := slices.Index(jobs, old); place >= 0 {
			jobs[place] = j
			return jobs
		}
		place := len(jobs)
		for place > 0 && jobs[place-1].Started > asOf {
			place--
		}
		return e.withoutOldest(slices.Insert(jobs, place, j), j, perNode)
	})
	if old != nil && old.has > 0 {
		e.End(old)
	}
}

// withoutOldest returns those of a seat's jobs that keep it, now that one has joined them.
func (e Editor[N]) withoutOldest(jobs []*Job[N], joined *Job[N], most int) []*Job[N] {
	if most <= MaxJobsPerNode { // as before format 5, when a job that lost its nodes was over
		return jobs[max(len(jobs)-most, 0):]
	}
	if e.Ranked {
		jobs = e.withoutLeast(jobs, joined, MaxJobsPerNode, func(j *Job[N]) bool { return j.has > 1 || j == joined && len(j.named) > 1 })
		return e.withoutLeast(jobs, joined, most, func(*Job[N]) bool { return true })
	}
	wide := 0
	for i, j := range slices.Backward(jobs) {
		if j.has > 1 || j == joined && len(j.named) > 1 {
			if wide++; wide > MaxJobsPerNode {
				e.NoteCrowded(j.Name)
				jobs = slices.Delete(jobs, i, i+1)
			}
		}
	}
	for ; len(jobs) > most; jobs = jobs[1:] {
		e.NoteCrowded(jobs[0].Name)
	}
	return jobs
}

// withoutLeast leaves a seat at most so many of the jobs that count. The oldest of the lowest rank go, but not the one that has just joined.
func (e Editor[N]) withoutLeast(jobs []*Job[N], joined *Job[N], most int, counts func(*Job[N]) bool) []*Job[N] {
	for len(jobs) > most {
		count, least := 0, -1
		for i, j := range jobs {
			if !counts(j) {
				continue
			}
			if count++; j != joined && (least < 0 || j.Rank() < jobs[least].Rank()) {
				least = i
			}
		}
		if count <= most {
			break
		}
		e.NoteCrowded(jobs[least].Name)
		jobs = slices.Delete(jobs, least, least+1)
	}
	return jobs
}

// Rank is higher for a job that is to keep its seats longer: by its priority, and then if it has a share of GPUs.
func (j *Job[N]) Rank() int {
	rank := -2 * int(water.TierOf(j.Priority))
	if slices.ContainsFunc(j.Shares, func(s bookkeeping.Share) bool { return s.GPUs > 0 }) {
		rank++
	}
	return rank
}

// End takes all of a job's seats from it.
func (e Editor[N]) End(j *Job[N]) { e.EndWith(j, func(other *Job[N]) bool { return other == j }) }

// EndWith takes one job's seats from all jobs that are over.
func (e Editor[N]) EndWith(j *Job[N], over func(*Job[N]) bool) { e.EndOn(j.seats(), over) }

// EndOn takes some seats from the jobs that are over.
func (e Editor[N]) EndOn(seats []*Seat[N], over func(*Job[N]) bool) {
	e.edit(seats, func(jobs []*Job[N]) []*Job[N] { return slices.DeleteFunc(jobs, over) })
}

// Vacate takes a seat from all its jobs, for a node that leaves the cluster.
func (e Editor[N]) Vacate(seat *Seat[N]) { e.set(seat, nil) }

// Restore gives an empty seat the jobs that a snapshot has for it, the oldest first.
func (e Editor[N]) Restore(seat *Seat[N], jobs []*Job[N]) {
	for _, j := range jobs {
		j.named = append(j.named, seat)
	}
	e.set(seat, jobs)
}

func (e Editor[N]) set(seat *Seat[N], jobs []*Job[N]) { e.give([]*Seat[N]{seat}, seat.Jobs(), jobs) }

// edit gives each seat the jobs that a function makes of a copy of its own. That is
// called once for each run of seats that have the same jobs, as neighbours mostly do.
func (e Editor[N]) edit(seats []*Seat[N], edited func([]*Job[N]) []*Job[N]) {
	for len(seats) > 0 {
		alike, before := seats[:countAlike(seats)], seats[0].Jobs()
		e.give(alike, before, edited(append(make([]*Job[N], 0, len(before)+1), before...)))
		for _, seat := range alike {
			*seat.Changed = e.Revision
		}
		seats = seats[len(alike):]
	}
}

// countAlike returns how many of the first seats have the same jobs. Its loop is short, so the processor fetches many seats from memory at once.
func countAlike[N any](seats []*Seat[N]) int {
	job, sharing := seats[0].job, seats[0].sharing
	for i, seat := range seats {
		if seat.job != job || seat.sharing != sharing && !slices.Equal(seat.Sharing(), seats[0].Sharing()) {
			return i
		}
	}
	return len(seats)
}

// give takes some seats from one list of jobs to another, and resizes the jobs that they gain or lose. Of a shared seat's many, that is one or two.
func (e Editor[N]) give(seats []*Seat[N], before, after []*Job[N]) {
	var sharing *[]*Job[N]
	if len(after) > 1 {
		sharing = new(after)
	}
	foremost := Foremost(after)
	e.countFor(seats[0].job, -len(seats))
	e.countFor(foremost, len(seats))
	for _, seat := range seats {
		seat.job, seat.sharing = foremost, sharing
	}
	for _, j := range after {
		j.changed = e.Revision
		kept := slices.Index(before, j) // no edit changes their order
		if kept < 0 {
			e.resize(j, len(seats))
			j.numbered = numbered{}
			continue
		}
		if kept > 0 {
			e.shrink(before[:kept], seats)
		}
		before = before[kept+1:]
	}
	e.shrink(before, seats)
}

// countFor has that many more seats count for a job, which may be nil.
func (e Editor[N]) countFor(j *Job[N], seats int) {
	if j != nil {
		j.counted += seats
		e.served[j.Priority] += seats
	}
}

// shrink takes some seats from each job, and ends those that have none left.
func (e Editor[N]) shrink(jobs []*Job[N], seats []*Seat[N]) {
	for _, j := range jobs {
		e.resize(j, -len(seats))
		if j.has == 0 {
			j.numbered = numbered{}
		}
		j.lose(seats)
		if j.has == 0 && e.ByName[j.Name] == j {
			e.remove(j)
		}
		if j.has > 0 && j.has < len(j.named)/2 { // or thousands of jobs with one seat left could each keep a list of all
			j.named = j.seats()
		}
	}
}

func (e Editor[N]) resize(j *Job[N], seats int) {
	if j.resized != e.Revision {
		e.Jobs = append(e.Jobs, j)
	}
	j.has, j.changed, j.resized = j.has+seats, e.Revision, e.Revision
	e.sizes += seats
}
