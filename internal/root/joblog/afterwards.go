package joblog

// A recovery brings back the runs that its state has, under their old keys. One may have ended in the changes that were
// lost, and its job may have started again. A file that was kept then has the true record of that key. So a record that
// spans a recovery carries its part after it, and whichever root gets both records keeps that part as a run of its own.

// afterwards returns the record of the run's time since its recovery, or nil if it has none.
func (r *run) afterwards(now int64) *Record {
	since := r.Recovered - r.StartStep
	if r.Recovered == 0 || r.EndGuessed || r.Ended != 0 && r.Ended <= since {
		return nil
	}
	rest := *r
	rest.Recovered, rest.Started, rest.Opened, rest.Resized = 0, since, since, max(r.Resized, since)
	rest.Sums.Had = min(r.Sums.Had, int64(r.Nodes)*(rest.Resized-since))
	rest.Tallies, rest.Loans = map[uint64]heardTally{}, loans{}
	for slot, h := range r.Tallies {
		if from, _ := h.period(); from >= since {
			h.Free = max(h.Free, since)
			rest.Tallies[slot] = h
		}
	}
	return new(rest.record(now))
}

// outlives reports whether r is of a run that a recovery brought back, though another record shows that it had ended.
func (r *Record) outlives(other *Record) bool {
	ended := max(other.Ended, other.Started+other.Lasted) // the clocks may have been stepped back before its end
	return r.Afterwards != nil && r.Key == other.Key && other.Ended != 0 && !other.EndGuessed && ended <= r.Afterwards.Started
}
