package state

// These are the rules by which a list of format 3 dates suspensions. Old logs are replayed by them, so they must never
// change. listdates.go has those of format 4.

// unnoticedPause is how many milliseconds a run may be longer than its scheduler says, since Slurm counts whole seconds.
const unnoticedPause = 3000

// wasPaused reports whether a list shows that a running job has been suspended and resumed.
func wasPaused(j *Job, list *Request) bool {
	ran, since := list.Notes.Ran[j.Name], j.At
	// A job may have run before a list found it. A run of format 1 or 2 has no tag, and may also follow earlier suspensions.
	if began := list.Notes.Began[j.Name]; began != 0 && j.RanBefore == 0 && j.Tag != 0 {
		since = min(since, began)
	}
	return ran != 0 && list.At-since > ran-j.RanBefore+unnoticedPause
}
