package state

import (
	"cmp"
	"slices"

	"wattlease/internal/root/seating"
)

// A Kubernetes job has no nodes between two of its pods, so the roots end it. So they do one that Slurm suspends.
// What an operator chose for either must still hold when it goes on.

// pinsMemory is in milliseconds. It outlasts the six minutes for which Kubernetes may put off a job's next pod. A suspension has no such bound.
const pinsMemory, mostPins = 600_000, 1000

// endedPins is what an operator had chosen for a job that has ended.
type endedPins struct {
	Job   string
	Owner Owner
	Ended int64 // a date
	seating.Pins
}

// keepPins comes after each request that is carried out. A job that is cleared away is over for good.
func (s *State) keepPins(r *Request) {
	if s.Format() < Format7 || len(s.jobChanges.Jobs) == 0 {
		return
	}
	kept := slices.DeleteFunc(slices.Clone(s.Runs.Pins), func(p endedPins) bool { return s.jobs[p.Job] != nil })
	for _, j := range s.jobChanges.Jobs {
		if (j.Pinned || j.RangePinned) && s.jobs[j.Name] == nil && r.Kind != ClearJob {
			kept = append(kept, endedPins{j.Name, j.Owner, r.At, j.Pins()})
		}
	}
	slices.SortFunc(kept, func(a, b endedPins) int { return cmp.Or(cmp.Compare(a.Ended, b.Ended), cmp.Compare(a.Job, b.Job)) })
	s.Runs.Pins = append([]endedPins(nil), kept[max(len(kept)-mostPins, 0):]...)
}

// restorePins is for a job that does not run, and whose start notice or earlier time says that it goes on.
func (s *State) restorePins(j *Job) {
	for _, p := range s.Runs.Pins {
		if p.Job == j.Name && p.Owner.MayBe(j.Owner) && (j.RanBefore != 0 || j.At-p.Ended <= pinsMemory) {
			j.Pin(p.Pins)
		}
	}
}
