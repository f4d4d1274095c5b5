package billing

import "slices"

// A run that outlasts a recovery may really be two, and only a kept file knows. So its record also describes the part after each recovery; see Record.Afterwards.

// maxOutlasted bounds Run.Outlasted, since each keeps two slices apart.
const maxOutlasted = 4

// recovery says when one was made.
type recovery struct {
	At, Date int64
}

// recoveries returns those that have brought a revived run back, the oldest first.
func (r *Run) recoveries() []recovery {
	return append(slices.Clip(r.Outlasted), recovery{r.Revival.Lost.Until, r.Revival.Date})
}

// outlast comes before another recovery replaces the run's Revival.
func (r *Run) outlast() {
	all := r.recoveries()
	r.Outlasted = all[:min(len(all), maxOutlasted)]
}

// seams returns the times across which a run's slices must not be joined.
func (b *Book) seams(r *Run) []int64 {
	var seams []int64
	if b.Format6 {
		seams = r.foldedSeam()
	}
	if b.Format7 {
		seams = append(seams, b.monthsEndsIn(Period{r.From, min(r.Until, b.Now)})...)
	}
	for _, f := range r.Formers {
		seams = append(seams, f.Sum.From, f.Sum.Until)
	}
	if r.Revival == nil {
		return seams
	}
	seams = append(seams, r.Revival.LastList, r.Copy.Until, r.Listed.Until)
	for _, v := range r.recoveries() {
		seams = append(seams, v.At)
	}
	if b.Format5 { // a guessed end drops the slice that it falls in
		seams = append(seams, r.Revival.Lost.From)
	}
	return seams
}

// afterwards returns Record.Afterwards.
func (r *Run) afterwards() *Record {
	if r.Revival == nil {
		return nil
	}
	return r.partAfter(r.recoveries(), r.Saved.next())
}

// partAfter describes the run from the first of some recoveries on. saved is that part as it was last saved, which must be corrected too.
func (r *Run) partAfter(recoveries []recovery, saved *Record) *Record {
	if len(recoveries) == 0 || r.Until <= recoveries[0].At && saved == nil {
		return nil
	}
	part := r.record(Period{recoveries[0].At, r.Until})
	part.Started, part.Repeat, part.Succeeds = recoveries[0].Date, true, Listing{}
	if part.Lasted == 0 {
		part.Ended = part.Started
	}
	part.Afterwards = r.partAfter(recoveries[1:], saved.next())
	return &part
}

// numberParts numbers a record's Afterwards, and those within it. Either argument may be nil.
func (b *Book) numberParts(part, saved *Record) {
	if part == nil {
		return
	}
	b.numberParts(part.Afterwards, saved.next())
	b.LastRecord++
	if part.Number = b.LastRecord; saved != nil {
		part.Corrects = saved.First()
	}
}

// withdrawPart comes before a run takes the place of a kept record that ended at a date. Until then, an archive has its part after the recovery beside that record.
func (b *Book) withdrawPart(r *Run, ended int64) {
	if r.Saved == nil || !b.Format7 {
		return
	}
	part := r.Saved.PartSince(ended)
	if part == nil || part.Lasted == 0 {
		return
	}
	b.LastRecord++
	none := Record{Label: part.Label, Nodes: part.Nodes, Ended: part.Started, Number: b.LastRecord, Corrects: part.First()}
	none.keepFirstEnd(part)
	r.Withdrawn, b.saved = &none, append(b.saved, none)
}

func (r *Record) next() *Record {
	if r == nil {
		return nil
	}
	return r.Afterwards
}

// PartSince returns the longest of a record's parts after a recovery that begins no earlier than a date, or nil.
func (r *Record) PartSince(date int64) *Record {
	part := r.Afterwards
	for part != nil && part.Started < date {
		part = part.Afterwards
	}
	return part
}
