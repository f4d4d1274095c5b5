package billing

// A node keeps only so many jobs. One that no node keeps leaves the state, though it may run on. Its run then ends, and each word of the job moves that end.

// CrowdOut ends a run whose job has lost its last node for want of room.
func (b *Book) CrowdOut(r *Run, date int64) {
	b.End(r, date, Missing)
	r.Crowded = r.lastNodes()
}

// mayRunOn reports whether a run was crowded out, and nothing has shown since that its job is over.
func (b *Book) mayRunOn(r *Run) bool {
	return len(r.Crowded) > 0 && r.Ended != 0 && !r.EndGuessed && r.Until >= max(b.Listed-ClockSlack, b.LastLost.Until)
}

// keepLonger has an ended run stay in the book for another Memory.
func (b *Book) keepLonger(r *Run) {
	b.unlist(r)
	r.Closed = b.Now
	b.list(r)
}

// ProlongCrowdedOut says that a job still ran at a date. It returns the run that was crowded out, or nil if there is none or a list has lacked it since.
func (b *Book) ProlongCrowdedOut(id string, date int64) *Run {
	for _, r := range b.byID[id] {
		if nodes := r.Crowded; b.mayRunOn(r) && (b.timeOf(date) > r.From || b.Format7 && b.timeOf(date) > r.began()) {
			if b.ForgottenUntil > r.Until { // others may have paid for its nodes since
				r.UnknownBefore = max(r.UnknownBefore, b.ForgottenUntil)
			}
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
