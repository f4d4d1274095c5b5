package slurm

import "slices"

// Slurm's database is a copy of what slurmctld knows. It stays wrong for good if a message is lost, and some versions spoil
// the rows of a job that is resized. Such rows date nothing, so their runs keep what notices and lists have said, gaps included.

// roundingSlack is by how many seconds two of Slurm's figures for the same thing may differ.
const roundingSlack = 2

// runKey is shared by the rows of one run, which has one more for each resize.
type runKey struct {
	number string
	start  int64
}

// credible returns the records that may be true, and whether it has left any out for their suspensions. They were read before now.
func (d *dater) credible(records []record, now int64) (_ []record, disputed bool) {
	records = slices.DeleteFunc(records, d.isRunaway)
	paused, hasFirst, hasLast, wrong := map[runKey]int64{}, map[runKey]bool{}, map[runKey]bool{}, map[runKey]bool{}
	for _, r := range records {
		run := runKey{r.number, r.start}
		paused[run] += r.paused
		hasFirst[run] = hasFirst[run] || r.key.submitted <= r.start
		hasLast[run] = hasLast[run] || !r.resized
	}
	for _, r := range records {
		run := runKey{r.number, r.start}
		least, most := d.possiblePause(r, now)
		if r.paused < 0 || paused[run] > most+roundingSlack || hasFirst[run] && hasLast[run] && paused[run] < least-roundingSlack {
			wrong[run] = true
		}
	}
	return slices.DeleteFunc(records, func(r record) bool { return wrong[runKey{r.number, r.start}] }), len(wrong) > 0
}

// isRunaway reports whether the database has a run go on after slurmctld had ended or requeued it.
func (d *dater) isRunaway(r record) bool {
	j := d.queue[r.id()]
	requeued := j.submitted.Unix() > r.key.submitted
	if r.end == 0 && (requeued || j.phase != running && j.phase != suspended) {
		return true
	}
	return j.submitted.Unix() > r.start+roundingSlack && (r.end == 0 || r.end > j.submitted.Unix()+roundingSlack)
}

// possiblePause returns bounds on the seconds for which a record's run has been suspended. They are close if squeue lists that run.
func (d *dater) possiblePause(r record, now int64) (least, most int64) {
	j := d.queue[r.id()]
	used := int64(j.used.Seconds())
	switch {
	case j.phase == waiting || j.start.Unix() != r.start || j.used < 0 || j.used > longestRun:
		return 0, now - r.start
	case j.phase == ended:
		return j.stop.Unix() - r.start - used, j.stop.Unix() - r.start - used
	default:
		return d.listed.Unix() - r.start - used, now - r.start - used
	}
}
