package billing

// A job that ran before a backup and runs after its restore need not have run in between. The lost changes may have had a wait
// in the queue, or a step of the clocks. So that time is node time only where a witness has it: a root's file, a node, or the scheduler's dates.

// Unwitnessed is the part of a record's gap in which nothing shows that the job ran, in node-milliseconds. It is no node time.
type Unwitnessed struct {
	Within int64 `cbor:"1,keyasint,omitzero"` // before the record's end, so Sums.Had has it
	After  int64 `cbor:"2,keyasint,omitzero"` // after an end that is guessed
}

// Total returns both parts.
func (u Unwitnessed) Total() int64 { return u.Within + u.After }

// unwitnessed takes the record of a period, with its sums.
func (r *Run) unwitnessed(p Period, record *Record) Unwitnessed {
	if r.Revival == nil || !r.Revival.Doubted {
		return Unwitnessed{}
	}
	unmeasured := record.Sums.Had - record.Measured
	return Unwitnessed{Within: min(r.lostUnwitnessed(p), unmeasured), After: record.Sums.Gap - unmeasured}
}

// lostUnwitnessed returns how much of a revived run's node time in a period was lost, and is in no file's copy and no node's answer.
func (r *Run) lostUnwitnessed(p Period) int64 {
	v := r.Revival
	if !v.Doubted {
		return 0
	}
	lost := Period{max(v.Lost.From, r.Copy.Until, r.Witnessed), v.Lost.Until}.common(p)
	millis := r.nodeMillis(lost)
	for _, s := range r.Slices {
		if s.Overlaps(lost) {
			millis -= s.Millis
		}
	}
	if millis = max(millis, 0); p.From <= r.From {
		millis += v.Earlier
	}
	return millis
}

// Attest takes a scheduler's account of when a job ran between two dates, which has corrected whatever a recovery had lost. A run whose end is still guessed is not in it.
func (b *Book) Attest(id string, from, until int64) {
	for _, r := range b.byID[id] {
		v := r.Revival
		if v == nil || r.EndGuessed {
			continue
		}
		if v.Doubted || v.OnTrust {
			v.Doubted, v.Earlier, v.OnTrust = false, 0, false
			b.note(r)
		}
		b.attestShare(r, Period{b.timeOf(from), b.timeOf(until)})
	}
}
