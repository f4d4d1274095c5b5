package state

import "cmp"

// These are the rules by which a list of format 3 dates suspensions. Old logs are replayed by them, so they must never
// change. listdates.go has those of format 4.

// UnnoticedPause is how many milliseconds a run may be longer than its scheduler says, since Slurm counts whole seconds.
const UnnoticedPause = 3000

// UnseenRun is time in which a suspended job had been resumed, with no node counting for it. It is recorded as a run that nobody measured.
type UnseenRun struct {
	Line        ListedJob
	Size        int
	From, Until int64
}

// ListTimes is what a list says of the times at which jobs ran.
type ListTimes struct {
	Ends, Ran, Began map[string]int64 // as in ListNotes
	Turn             int64            // as in ListNotes
	Suspended        map[string]bool  // by hand or not
}

func (r *Request) listTimes() ListTimes {
	times := ListTimes{Ends: r.Notes.Ended, Ran: r.Notes.Ran, Began: r.Notes.Began, Turn: r.Notes.Turn, Suspended: map[string]bool{}}
	for _, line := range r.Jobs[len(r.Running()):] {
		times.Suspended[line.Name] = true
	}
	return times
}

// wasPaused reports whether a list shows that a running job has been suspended and resumed.
func (j *Job) wasPaused(list *Request) bool {
	ran, since := list.Notes.Ran[j.Name], j.At
	// A job may have run before a list found it. A run of format 1 or 2 has no tag, and may also follow earlier suspensions.
	if began := list.Notes.Began[j.Name]; began != 0 && j.RanBefore == 0 && j.Tag != 0 {
		since = min(since, began)
	}
	return ran != 0 && list.At-since > ran-j.RanBefore+UnnoticedPause
}

// noteUnseenRuns takes the deferred jobs that a list replaces, once that has started its jobs.
func (s *State) noteUnseenRuns(replaced []deferredJob, list *Request) {
	for _, d := range replaced {
		// A recovery may have lost later lists, and the records may have the time since them.
		if d.Held == 0 && d.Behind == "" || d.Size == 0 || d.Epoch != s.Epoch {
			continue
		}
		if from, until := s.unseenPeriod(d, list); from < until {
			s.jobChanges.Unseen = append(s.jobChanges.Unseen, UnseenRun{d.Line, d.Size, from, until})
		}
	}
}

// unseenPeriod returns when a job ran that the last list had as suspended. If its scheduler gives no times, that
// is all the time in which it can have. If it gave one and now has none or less, the job was cancelled or requeued,
// unless it runs on with no end notice: a suspension of a second or two does not show in Slurm's times.
func (s *State) unseenPeriod(d deferredJob, list *Request) (from, until int64) {
	j, ran := s.jobs[d.Line.Name], list.Notes.Ran[d.Line.Name]
	runsOn := j != nil && d.Ended == 0
	if until = d.Ended; runsOn {
		until = j.At
	}
	if d.Ran != 0 && (ran != 0 || !runsOn) {
		until = cmp.Or(until, list.At)
		return until - (ran - d.Ran), until
	}
	if d.Held == 0 || s.jobChanges.Suspended[d.Line.Name] {
		return 0, 0
	}
	return d.Held, until
}
