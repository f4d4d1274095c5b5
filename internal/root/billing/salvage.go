package billing

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

// A slice is one sum over many nodes and much time. If a date changes any of that, all of it is asked for again, and agents may have forgotten.
// So the run keeps the old sum until it has a new one. If that falls short, the leader asks only about the part that has changed, and takes that out of the old sum.

const (
	// leastSpared is the age, in milliseconds, from which a slice is worth keeping if all its nodes have changed.
	leastSpared = 5000

	// recountPatience is for how many milliseconds silent nodes may hold up a salvage, and voidPatience for how long that waits for its own answers.
	recountPatience = 30_000
	voidPatience    = 3 * time.Second
)

// former is a slice that has been dropped.
type former struct {
	Sum   Slice
	Kept  regions // where it is still right
	Void  regions // where it is not
	Since int64

	Missed int64 // the node-milliseconds of Kept that nobody could measure again
}

// Salvage is what a run surely drew where a former slice is still right. It is empty if nothing is sure.
type Salvage struct {
	Run  uint64 `cbor:"1,keyasint"`
	Void int64  `cbor:"2,keyasint"` // node-milliseconds. A change that overtakes the entry makes them more
	Slice
}

func (f former) voided() int64 { return f.Void.nodeMillis(f.Sum.Period) }

// left returns the node-milliseconds that were surely measured where it is still right.
func (f former) left() int64 { return f.Sum.Millis - f.voided() }

// spare comes before a change to some of a run's nodes in a period, or with nil to all. Call what it returns afterwards.
func (b *Book) spare(r *Run, nodes ranges.Set, p Period) (keep func()) {
	formers := slices.Clone(r.Formers)
	for _, s := range r.Slices {
		replaces := func(f former) bool { return f.Sum.Overlaps(s.Period) }
		if b.Format7 && s.Overlaps(p) && (nodes != nil || s.From < b.Now-leastSpared) && !slices.ContainsFunc(r.Formers, replaces) {
			formers = append(formers, former{Sum: s, Kept: r.countedIn(s.Period), Since: b.Now})
		}
	}
	for i := range formers {
		f := &formers[i]
		if f.Sum.Overlaps(p) { // it is counted anew
			f.Missed = 0
		}
		for _, kept := range f.Kept {
			void := Region{kept.Nodes, kept.Period.common(p)}
			if nodes != nil {
				void.Nodes = kept.Nodes.Common(nodes)
			}
			f.Kept, f.Void = f.Kept.without(void), f.Void.with(void)
		}
	}
	return func() {
		r.Formers = formers
		r.dropFormers(r.hasReplaced)
	}
}

// countedIn returns all that a slice with some period may have.
func (r *Run) countedIn(p Period) (counted regions) {
	for _, s := range r.places() {
		counted = counted.with(Region{s.Nodes, s.Period.common(p)})
	}
	for _, owed := range r.Owed {
		counted = counted.without(owed)
	}
	return counted
}

// hasReplaced reports whether a former slice has nothing to add to the present ones.
func (r *Run) hasReplaced(f former) bool { return !r.gainsFrom(f, f.left()) }

// gainsFrom reports whether the run would have more with that many of a former slice's node-milliseconds. Its other time can be asked for again.
func (r *Run) gainsFrom(f former, millis int64) bool {
	counted, apart := r.measuredIn(f.Sum.Period)
	missed := f.Missed
	for _, owed := range r.Owed {
		missed += f.keptIn(owed)
	}
	return apart && millis > 0 && (counted < millis || missed > f.Kept.nodeMillis(f.Sum.Period)-millis)
}

func (f former) keptIn(region Region) (nodeMillis int64) {
	for _, kept := range f.Kept {
		both := kept.common(region)
		nodeMillis += int64(both.Nodes.Size()) * both.Length()
	}
	return nodeMillis
}

// compareFormers follows a count.
func (r *Run) compareFormers(c *Count) {
	r.Formers = slices.Clone(r.Formers)
	for i, f := range r.Formers {
		if !c.Lent {
			r.Formers[i].Missed += min(f.keptIn(c.Region), max(int64(c.Nodes.Size())*c.Length()-c.Millis, 0))
		}
	}
	r.dropFormers(r.hasReplaced)
}

// measuredIn returns the node-milliseconds of the slices in a period, or false if one reaches beyond it.
func (r *Run) measuredIn(p Period) (millis int64, apart bool) {
	for _, s := range r.Slices {
		if s.Overlaps(p) && s.common(p) != s.Period {
			return 0, false
		} else if s.Overlaps(p) {
			millis += s.Millis
		}
	}
	return millis, true
}

func (r *Run) dropFormers(drop func(former) bool) {
	if r.Formers = slices.DeleteFunc(slices.Clone(r.Formers), drop); len(r.Formers) == 0 {
		r.Formers = nil
	}
}

// salvage puts a sum in the place of the slices that have less.
func (b *Book) salvage(r *Run, s *Salvage) {
	i := slices.IndexFunc(r.Formers, func(f former) bool { return f.Sum.Period == s.Period && f.voided() == s.Void })
	if i < 0 || !r.Disturbed.empty() {
		return
	}
	kept, gains := r.Formers[i].Kept, r.gainsFrom(r.Formers[i], s.Millis)
	r.dropFormers(func(f former) bool { return f.Sum.Period == s.Period })
	if gains {
		r.recount(s.Period)
		for _, region := range kept {
			r.Owed = r.Owed.without(region)
		}
		b.addSlice(r, Slice{s.common(r.Period), s.Measurement})
	}
	b.note(r)
}

// inquiry asks what was drawn in the void part of a former slice.
type inquiry struct {
	Salvage
	pieces []*question
	began  clock.Time
}

// pursueSalvage returns when a run's former slices next need a visit.
func (c *Collector) pursueSalvage(a *account) clock.Time {
	r, due, going := a.run, clock.Never, a.inquiries
	a.inquiries = nil
	for _, f := range r.Formers {
		if wait := f.Since + recountPatience - c.time; !r.Disturbed.empty() || wait > 0 && r.Owed.nodeMillis(f.Sum.Period) > 0 {
			due = min(due, c.now.Add(max(time.Duration(wait)*time.Millisecond, Tick)))
			continue
		}
		q := c.inquiryInto(r, f, going)
		a.inquiries = append(a.inquiries, q)
		open := slices.ContainsFunc(q.pieces, func(piece *question) bool { return len(piece.missing) > 0 })
		if !open || c.now.Sub(q.began) >= voidPatience {
			q.Measurement = f.sure(q.heard(), float64(c.MostDraw), !r.Unsurveyed.Overlaps(f.Sum.Period) && f.Sum.Shared == 0)
			c.entry.Salvaged = append(c.entry.Salvaged, q.Salvage)
		}
		for _, piece := range q.pieces {
			c.pursue(r, piece)
		}
		due = min(due, c.now.Add(leastRepeat))
	}
	return due
}

// inquiryInto returns the one that is going on, or else opens one.
func (c *Collector) inquiryInto(r *Run, f former, going []*inquiry) *inquiry {
	for _, q := range going {
		if q.Period == f.Sum.Period && q.Void == f.voided() {
			return q
		}
	}
	q := &inquiry{Salvage: Salvage{Run: r.Serial, Void: f.voided(), Slice: Slice{Period: f.Sum.Period}}, began: c.now}
	for _, void := range f.Void {
		span := wire.Span{From: void.From, Until: void.Until, Slack: c.slackOf(r)}
		q.pieces = append(q.pieces, &question{Span: span, missing: regions{void}, began: c.now, repeat: c.now})
	}
	return q
}

func (q *inquiry) heard() (sum Measurement) {
	for _, piece := range q.pieces {
		for _, a := range piece.answers {
			sum.add(Measurement{Millis: a.tally.Millis, Joules: a.tally.Joules})
		}
	}
	return sum
}

// sure returns the least that can have been drawn where the slice is still right. It leaves a gap that makes up for all that may be missing.
// It takes what the void part's nodes remember of it, the most watts that a node draws or 0, and whether the slice has its true peak.
// A shared one may not, since a count has the mean of the run's fractions.
func (f former) sure(void Measurement, mostDraw float64, hasPeak bool) Measurement {
	all := float64(f.Sum.Joules)
	mostIn := func(list regions, known Measurement) float64 {
		most := all
		if unknown := list.nodeMillis(f.Sum.Period) - known.Millis; unknown <= 0 || mostDraw > 0 {
			most = min(most, float64(known.Joules)+mostDraw*float64(max(unknown, 0))/1000)
		}
		if hasPeak && !lacksDraws(f.Sum.Peak, f.Sum.Joules, f.Sum.Period) {
			most = min(most, max(float64(f.Sum.Peak)/1000, all/float64(f.Sum.Length()))*float64(list.length()))
		}
		return most
	}
	least, most := all-mostIn(f.Void, void), mostIn(f.Kept, Measurement{})
	if f.Sum.Shared == 0 { // or the slice has only some fraction of that
		most = min(most, all-float64(void.Joules))
	}
	if least <= 0 {
		return Measurement{}
	}
	doubt := max(most-least, 0) * float64(f.Sum.Millis) / all // at the slice's mean draw
	sum := f.Sum.AtMost(f.left() - int64(doubt))
	if sum.Joules = int64(least); len(f.Void) > 0 {
		sum.Peak = 0
	}
	return sum
}

// length returns for how long any of the regions lasts.
func (list regions) length() (sum int64) {
	var until int64
	for _, r := range slices.SortedFunc(slices.Values(list), func(a, b Region) int { return cmp.Compare(a.From, b.From) }) {
		sum, until = sum+Period{max(r.From, until), r.Until}.Length(), max(until, r.Until)
	}
	return sum
}

// changedAmong returns Recount.Nodes for a run.
func changedAmong(r *Run, changed ranges.Set) ranges.Set {
	if own := r.allNodes(); len(own.Without(changed)) > 0 {
		return own.Common(changed)
	}
	return nil
}
