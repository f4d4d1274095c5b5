package seating

import (
	"cmp"
	"slices"

	"wattlease/internal/base/power"
)

// Seat has one node's jobs. A nil Seat has none.
type Seat[N any] struct {
	job     *Job[N]    // the one that it counts for
	sharing *[]*Job[N] // all its jobs, the oldest first, if it has several; replaced whole

	// The state keeps these as its node has them.
	Changed *uint64 // gets the revision of each entry that edits its jobs
	Number  uint32
	Name    string
	Node    N
}

// NewSeat returns one that lies beside the last.
func (t *Table[N]) NewSeat(node N, name string) *Seat[N] {
	const together = 64 // one that is in use keeps as many in memory
	if len(t.spare) == 0 {
		t.spare = make([]Seat[N], together)
	}
	seat := &t.spare[0]
	t.spare, seat.Node, seat.Name = t.spare[1:], node, name
	return seat
}

// Job returns the one that the seat counts for, or nil.
func (s *Seat[N]) Job() *Job[N] {
	if s == nil {
		return nil
	}
	return s.job
}

// Sharing returns all the seat's jobs if it has several, and otherwise nil. A reader may keep the list.
func (s *Seat[N]) Sharing() []*Job[N] {
	if s == nil || s.sharing == nil {
		return nil
	}
	return *s.sharing
}

// Jobs returns the seat's jobs, the oldest first. The list must not be changed.
func (s *Seat[N]) Jobs() []*Job[N] {
	if s.Job() != nil && s.sharing == nil {
		return []*Job[N]{s.job}
	}
	return s.Sharing()
}

// Runs reports whether a job has the seat.
func (s *Seat[N]) Runs(j *Job[N]) bool { return s.job == j || slices.Contains(s.Sharing(), j) }

// Count counts the seat's jobs that are wanted.
func (s *Seat[N]) Count(wanted func(*Job[N]) bool) (count int) {
	for _, j := range s.Jobs() {
		if wanted(j) {
			count++
		}
	}
	return count
}

// Foremost returns the job that a node counts for: the newest of the highest priority.
func Foremost[N any](jobs []*Job[N]) (best *Job[N]) {
	rank := [...]int{power.Low: 0, power.Normal: 1, power.High: 2}
	for _, j := range jobs {
		if best == nil || rank[j.Priority] >= rank[best.Priority] {
			best = j
		}
	}
	return best
}

// CommonRange returns the lowest maximum of a node's jobs, and the highest minimum as far as that allows. foremost may be nil.
func CommonRange[N any](foremost *Job[N], sharing []*Job[N]) (all power.JobRange) {
	if foremost != nil {
		all = foremost.Range
	}
	for _, j := range sharing {
		if j.GivesWayTo(foremost) {
			continue
		}
		all.Max = min(cmp.Or(all.Max, j.Range.Max), cmp.Or(j.Range.Max, all.Max))
		all.Min = min(max(all.Min, j.Range.Min), cmp.Or(all.Max, power.Max))
	}
	return all
}

// GivesWayTo reports whether a job's range does not count, as its node's foremost job has most likely preempted it. No notice tells of a suspension.
func (j *Job[N]) GivesWayTo(foremost *Job[N]) bool {
	return foremost != nil && foremost.Preempts && foremost.Priority != j.Priority && foremost.At >= j.At && !j.RangePinned
}

// MeetsRange reports whether a starting job has a node on which another job has a range.
func (j *Job[N]) MeetsRange() bool {
	hasRange := func(other *Job[N]) bool { return other.Name != j.Name && other.Range != power.JobRange{} }
	return slices.ContainsFunc(j.named, func(seat *Seat[N]) bool { return seat.Count(hasRange) > 0 })
}
