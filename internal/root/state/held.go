package state

import "slices"

// UnseenRun is time in which a job may have run with no node counting for it. Slurm runs no hook when a job that was suspended
// by hand is resumed, so that came at some time after the last list. The run is recorded as one that nobody measured.
type UnseenRun struct {
	Line        ListedJob
	Size        int
	From, Until int64
}

// holdJobs defers the jobs that a list has as suspended until further notice.
func (s *State) holdJobs(held []deferredJob) {
	for i := range held {
		held[i].Held = max(s.jobChanges.At, 1)
	}
	s.deferJobs(held...)
}

// endDeferred follows a job's end notice. That of a held job is kept for the next list, which tells whether it had been resumed or was cancelled.
func (s *State) endDeferred(name string) {
	for _, d := range s.takeDeferred(func(d deferredJob) bool { return d.Line.Name == name }) {
		if d.Held != 0 {
			d.Ended = s.jobChanges.At
			s.deferJobs(d)
		}
	}
}

// noteUnseenRuns takes the deferred jobs that a list replaces, once that has started its jobs.
func (s *State) noteUnseenRuns(replaced []deferredJob, list *Request) {
	waiting := list.Jobs[len(list.Running()):]
	for _, d := range replaced {
		until := d.Ended
		if j := s.jobs[d.Line.Name]; j != nil && until == 0 {
			until = j.At
		}
		from := d.Held
		if len(s.Gaps) > 0 { // lists before the recovery may have been lost, and records may have that time
			from = max(from, int64(s.Epoch)*1000)
		}
		if d.Held == 0 || d.Size == 0 || until <= from {
			continue
		}
		if !slices.ContainsFunc(waiting, func(line ListedJob) bool { return line.Name == d.Line.Name }) {
			s.jobChanges.Unseen = append(s.jobChanges.Unseen, UnseenRun{d.Line, d.Size, from, until})
		}
	}
}
