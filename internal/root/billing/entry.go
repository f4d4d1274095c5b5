package billing

import (
	"cmp"
	"reflect"
	"slices"

	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/drawlog"
)

// Entry is what the leader adds to the book at one time. Its parts take effect in this order.
type Entry struct {
	Recounts  []Recount      `cbor:",omitempty"`
	Settled   []Settlement   `cbor:",omitempty"`
	Counts    []Count        `cbor:",omitempty"`
	Inherited []Inheritance  `cbor:",omitempty"`
	Save      []uint64       `cbor:",omitempty"` // the serials of ended runs whose records are to be saved
	Draw      *drawlog.Entry `cbor:",omitempty"`

	Unrecorded int64    `cbor:",omitzero" format:"5"` // no file has a record from this date until the last recovery
	Peaks      []Peak   `cbor:",omitzero" format:"5"`
	Surveyed   []uint64 `cbor:",omitzero" format:"5"` // the serials of runs whose peaks were all found before these Counts

	Site *SiteChange `cbor:",omitzero" format:"6"`

	Salvaged []Salvage `cbor:",omitzero" format:"7"` // after Counts

	FilesRead bool `cbor:",omitzero" format:"7"` // it ends Head.AwaitsFiles
}

// Recount has some of a run's time counted again, since another run has turned out to share its nodes, or not to.
type Recount struct {
	Run uint64 `cbor:"1,keyasint"`
	Period
	Taken ranges.Set `cbor:"2,keyasint,omitempty"`           // the nodes that Revival.Taken gains in this period
	Nodes ranges.Set `cbor:"3,keyasint,omitzero" format:"7"` // those that have changed; nil for all
}

// Settlement says that all the recounts have been made which a run's Disturbed called for, after that many edits.
type Settlement struct {
	_          struct{} `cbor:",toarray"`
	Run, Edits uint64
}

// Count is all that was measured for a run in one region. It is empty for one that the run does not pay for.
type Count struct {
	Run   uint64 `cbor:"1,keyasint"`
	Edits uint64 `cbor:"3,keyasint"`                     // the run's, when the leader decided this. A change that overtakes the entry voids the count
	Lent  bool   `cbor:"4,keyasint,omitempty"`           // the nodes counted for another run
	Rough bool   `cbor:"7,keyasint,omitzero" format:"5"` // it may have missed the peak

	GivenUp Bound `cbor:"8,keyasint,omitzero" format:"7"` // if that is why it is empty
	Region
	Measurement

	Witness wire.Witness `cbor:"6,keyasint,omitzero"` // if the run was revived
}

// Apply carries out an entry. It skips whatever names a run that has been forgotten.
func (b *Book) Apply(e *Entry) {
	if e.Site != nil {
		b.followSite(e.Site)
	}
	for _, c := range e.Recounts {
		for r := b.bySerial[c.Run]; r != nil; r = b.laterPiece(r, c.Until) { // a month's end may have overtaken the entry
			b.recount(r, &c)
		}
	}
	for _, s := range e.Settled {
		if r := b.bySerial[s.Run]; r != nil {
			if s.Edits == r.Edits {
				r.Disturbed = Region{}
			}
			b.changed = append(b.changed, r)
		}
	}
	b.endSurveys(e.Surveyed)
	for i := range e.Counts {
		b.takeCount(&e.Counts[i])
	}
	for _, s := range e.Salvaged {
		if r := b.bySerial[s.Run]; r != nil {
			b.salvage(r, &s)
		}
	}
	for _, i := range e.Inherited {
		if b.takeFiled(&i); b.gainsBy(&i) {
			b.inherit(&i)
		}
		if b.gainsListBy(&i) {
			b.takeList(&i)
		}
		b.takeFiled(&i) // of a run that it has added
	}
	b.cutEnded()
	for _, serial := range e.Save {
		if r := b.bySerial[serial]; r != nil {
			b.saveWithHeirs(r)
		}
	}
	for _, p := range e.Peaks {
		if r := b.bySerial[p.Run]; r != nil && r.raisedBy(p) != nil {
			r.raisedBy(p).Peak = p.Draw
			b.note(r)
		}
	}
	b.KnownSince, b.AwaitsFiles = b.knownSince(e.Unrecorded), b.AwaitsFiles && !e.FilesRead
	if e.FilesRead {
		for _, r := range b.runs() {
			b.attestUnended(r)
		}
	}
	if e.Draw != nil {
		b.Draw.Apply(e.Draw, b.closePage)
	}
}

func (b *Book) recount(r *Run, c *Recount) {
	if c.Taken != nil && r.Revival != nil {
		r.Revival.take(Region{c.Taken, c.Period})
	}
	defer b.spare(r, c.Nodes, c.Period)()
	r.recount(c.Period)
	if r.Outranked = true; b.Format7 {
		r.Recounted = b.Now
	}
	b.note(r)
}

func (b *Book) takeCount(c *Count) {
	r := b.bySerial[c.Run]
	if r == nil || !b.count(r, c) {
		return
	}
	if c.GivenUp != 0 {
		b.giveUp(c.GivenUp)
	}
	if c.From < b.SpellsSince && len(c.Holds) > 0 {
		b.giveUp(TooManySpells)
	}
	if c.Rough {
		r.Unsurveyed = r.Unsurveyed.covering(c.Period)
	}
	if r.Outranked = r.Outranked || c.Lent || c.Shared > 0; r.Revival != nil {
		b.hear(r, c.Witness, c.Until)
	}
	b.note(r)
}

func (b *Book) endSurveys(serials []uint64) {
	for _, serial := range serials {
		if r := b.bySerial[serial]; r != nil {
			r.Unsurveyed = Period{}
		}
	}
}

func (b *Book) closePage() {
	if len(b.Draw.Open.Minutes) > 0 {
		b.LastRecord++
		b.Forgotten = max(b.Forgotten, b.Draw.Close(b.LastRecord))
	}
}

// saveWithHeirs saves a record. If that gives up time, those of the job's other records that have grown are saved too, even before they are counted.
// One of them may have taken that time, which a recovery between their records would leave in neither.
func (b *Book) saveWithHeirs(r *Run) {
	old := r.Saved
	if b.save(r); !b.Format7 || old == nil || r.Saved.Sums.Had >= old.Sums.Had {
		return
	}
	for _, other := range b.byID[r.ID] {
		if other.Saved != nil && other.Stale != 0 && other.nodeMillis(other.Period) > other.Saved.Sums.Had {
			b.save(other)
		}
	}
}

// save makes an ended run's first record, or a correction if the last one no longer holds.
func (b *Book) save(r *Run) {
	if r.Stale == 0 {
		return
	}
	record := b.recordWithDoubts(r)
	r.Stale = 0
	if old := r.Saved; old != nil {
		if b.Format6 {
			record.keepFirstEnd(old)
		}
		if record.repeats(*old) {
			return
		}
		record.Corrects = old.First()
	}
	b.numberParts(record.Afterwards, r.Saved.next())
	b.LastRecord++
	record.Number = b.LastRecord
	r.Saved, b.saved, b.changed = &record, append(b.saved, record), append(b.changed, r)
}

// repeats reports whether a record with no number says nothing that a saved one does not.
func (r *Record) repeats(saved Record) bool {
	saved.Number, saved.Corrects, saved.Afterwards = 0, 0, r.Afterwards
	return reflect.DeepEqual(saved, *r)
}

// Changed returns the runs that the last entry changed.
func (b *Book) Changed() []*Run { return b.changed }

// Saved returns the records that the last entry saved. A reader may keep them.
func (b *Book) Saved() []Record { return b.saved }

// AllSaved returns the last record of each run in the book that has one, in the order of their numbers.
func (b *Book) AllSaved() (records []Record) {
	for _, r := range b.ended {
		if r.Saved != nil {
			records = append(records, *r.Saved)
		}
		if r.Withdrawn != nil {
			records = append(records, *r.Withdrawn)
		}
	}
	slices.SortFunc(records, func(a, b Record) int { return cmp.Compare(a.Number, b.Number) })
	return records
}
