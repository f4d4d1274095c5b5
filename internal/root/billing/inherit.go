package billing

// A root's file may know of jobs what the log does not. The leader takes that into the log, in three cases:
//
//   - After the switch to format 4, a run that goes on inherits what a root of format 3 had measured for it.
//   - After a recovery, a run whose start was lost gets a record, which ends where the file last had it.
//   - After a recovery, a record that the log has lost is corrected if its gap has since been measured.

// Inheritance describes a run as one root's file has it.
type Inheritance struct {
	Record
	Epoch uint64 `cbor:"50,keyasint,omitempty"` // of its log; 0 for format 3, and where the record's Number has it
}

func (i *Inheritance) measurement() Measurement {
	return Measurement{i.Measured, i.Sums.Joules, i.Sums.Withheld, i.Peak, i.Holds}
}

// Inheriting reports whether the book takes any inheritance at present.
func (b *Book) Inheriting() bool {
	since := max(b.Converted, b.LastLost.Until)
	return since != 0 && b.Now-since < Memory.Milliseconds()
}

// Bequest describes a running run for a root's file.
func (b *Book) Bequest(r *Run) Inheritance {
	return Inheritance{r.record(Period{r.From, b.Now}), b.LastRecord >> 32}
}

// gainsBy reports whether an inheritance is news. Each root has its own, and the one with the most time measured is kept.
func (b *Book) gainsBy(i *Inheritance) bool {
	switch r := b.Find(i.Key); {
	case i.Number != 0:
		return r != nil && b.fillsGap(r, &i.Record)
	case i.Epoch == 0:
		return r != nil && r.From < b.Converted && r.Inherited.Millis < i.Measured
	case i.Epoch == b.LastRecord>>32 || b.LastLost.Until == 0 || i.Sums.Had == 0:
		return false
	default:
		return r == nil || len(r.Stays[0].Nodes) == 0 && r.Inherited.Millis < i.Measured
	}
}

// fillsGap reports whether a run has been recorded again, as a kept record has it but with more time measured. If it ran
// into the lost time, the gap may be right for a reason that only the lost changes had.
func (b *Book) fillsGap(r *Run, kept *Record) bool {
	again := r.Saved
	if again == nil || r.Stale != 0 || r.Until > b.LastLost.From || kept.Afterwards != nil || again.Afterwards != nil {
		return false
	}
	same := again.Ended == kept.Ended && again.EndGuessed == kept.EndGuessed && again.Sums.Had == kept.Sums.Had
	return same && again.First() > kept.First() && again.Measured > kept.Measured
}

func (b *Book) inherit(i *Inheritance) {
	r := b.Find(i.Key)
	if i.Number != 0 {
		r.Saved = new(i.Record)
		b.note(r)
		b.save(r)
		return
	}
	if r == nil {
		b.LastRun++
		r = &Run{Label: i.Label, Serial: b.LastRun, Ended: 1, EndGuessed: true, Closed: b.Now, Stays: make([]Stay, 1)}
		b.insert(r)
	}
	if i.Epoch != 0 { // it is given no nodes, since the lost log may have numbered them otherwise
		r.From = b.timeOf(i.Started)
		r.Until, r.CopiedAt, r.MostNodes = r.From+i.Lasted, r.From+i.Lasted, i.Nodes
		r.Ended, r.Stays[0] = b.DateOf(r.Until), Stay{Region: Region{Period: r.Period}, Folded: i.Sums.Had}
	}
	r.Inherited = i.measurement()
	b.note(r)
}
