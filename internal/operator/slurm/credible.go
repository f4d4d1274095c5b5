package slurm

import (
	"cmp"
	"slices"
)

// Slurm's database is a copy of what slurmctld knows. It stays wrong for good if a message is lost, and some versions spoil
// the rows of a job that is resized. Such rows date nothing, so their runs keep what notices and lists have said, gaps included.

// roundingSlack is by how many seconds two of Slurm's figures for the same thing may differ.
const roundingSlack = 2

// credible returns the records that may be true, and whether it has left any out for their suspensions. They were read before now.
func (d *dater) credible(records []record, now int64) (kept []record, disputed bool) {
	slices.SortFunc(records, func(a, b record) int {
		return cmp.Or(cmp.Compare(a.part, b.part), cmp.Compare(a.key.submitted, b.key.submitted))
	})
	for i := range records {
		if i+1 < len(records) {
			d.endAtResize(&records[i], records[i+1])
		}
		if goesOn(records, i) {
			d.endAtRequeue(&records[i+1], records[i].nodes)
		}
	}
	records = slices.DeleteFunc(records, d.isRunaway)
	first := 0 // of a run's rows; it has one more for each resize
	for i := range records {
		if goesOn(records, i) {
			continue
		}
		if run := records[first : i+1]; d.addsUp(run, now) {
			kept = append(kept, run...)
		}
		first = i + 1
	}
	return kept, len(kept) < len(records)
}

// goesOn reports whether the record at i was resized, and the next has what followed.
func goesOn(records []record, i int) bool {
	r := records[i]
	return r.resized && i+1 < len(records) && records[i+1].number == r.number && records[i+1].key.submitted <= r.end+roundingSlack
}

// endAtResize mends the row before a resize, if Slurm has left it running. The next row then begins as it is submitted, which that of a requeued job does not.
func (d *dater) endAtResize(r *record, next record) {
	at, requeued := next.key.submitted, d.queue[r.id()].submitted.Unix() > r.key.submitted
	follows := next.number == r.number && r.start <= at && next.start <= at
	if r.end == 0 && !r.everSuspended && follows && !requeued && hasShrunk(r.nodes, next.nodes) {
		r.end, r.used, r.resized = at, at-r.start, true
	}
}

// hasShrunk reports whether the second hostlist has only nodes of the first, and not all of them.
func hasShrunk(before, after string) bool { return lacksAny(after, before) && !lacksAny(before, after) }

// endAtRequeue mends the row after a resize, if Slurm has written a later run's end into it. One that has not simply given up nodes may have that run's too.
func (d *dater) endAtRequeue(r *record, nodesBefore string) {
	requeued := d.queue[r.id()].submitted.Unix()
	if requeued > r.key.submitted && r.end > requeued+roundingSlack && !r.everSuspended && hasShrunk(nodesBefore, r.nodes) {
		r.end, r.used = requeued, requeued-r.start
	}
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

// addsUp reports whether the suspensions in one run's rows fit its length, and the time that squeue says it has run.
func (d *dater) addsUp(run []record, now int64) bool {
	first, last, j := run[0], run[len(run)-1], d.queue[run[0].id()]
	var paused int64
	for _, r := range run {
		if paused += r.paused; r.paused < 0 {
			return false
		}
	}
	if j.phase == waiting || j.start.IsZero() || j.start.Unix() > first.start || j.used < 0 || j.used > longestRun {
		return paused <= now-first.start+roundingSlack
	}
	unpausedEnd := j.start.Add(j.used).Unix()
	least, most := d.listed.Unix()-unpausedEnd, now-unpausedEnd
	if j.phase == ended {
		least, most = j.stop.Unix()-unpausedEnd, j.stop.Unix()-unpausedEnd
	}
	unseen := max(first.start, first.key.submitted) - j.start.Unix() // the time of rows that this reading lacks
	if last.resized {
		unseen += now - last.end
	}
	return least-unseen-roundingSlack <= paused && paused <= most+roundingSlack
}
