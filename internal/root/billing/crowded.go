package billing

// A node keeps only so many jobs. One that no node keeps leaves the state, though it may run on. Its run then ends, and each word of the job moves that end.

// CrowdOut ends a run whose job has lost its last node for want of room.
func (b *Book) CrowdOut(r *Run, date int64) {
	b.End(r, date, Missing)
	r.Crowded = r.lastNodes()
}

// ProlongCrowdedOut says that a job still ran at a date. It returns the run that was crowded out, or nil if there is none or a list has lacked it since.
func (b *Book) ProlongCrowdedOut(id string, date int64) *Run {
	for _, r := range b.byID[id] {
		if nodes := r.Crowded; len(nodes) > 0 && r.Ended != 0 && !r.EndGuessed && r.Until >= max(b.Listed-ClockSlack, b.LastLost.Until) && b.timeOf(date) > r.From {
			b.End(r, b.DateOf(b.beforeNextRun(r, b.timeOf(date))), Dated)
			r.Crowded = nodes
			return r
		}
	}
	return nil
}

// EndCrowdedOut says when a job ended, in case its run was crowded out.
func (b *Book) EndCrowdedOut(id string, date int64) {
	if r := b.ProlongCrowdedOut(id, date); r != nil {
		r.Crowded = nil
	}
}
