package billing

import (
	"cmp"
	"math"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/water"
)

const (
	// maxSlices is how many sums a run keeps apart. With more, less is asked for again when a date changes.
	maxSlices = 10

	// maxStays bounds the stays of a run that keeps changing. Past it the oldest are folded into one; see isSpare.
	maxStays = 64

	// maxDatedStays leaves room for dates to add stays to a run that already has maxStays.
	maxDatedStays = 256
)

// Run is one run of a job in the book. Each node-millisecond of its stays is owed at first, and then moves to one of its slices.
type Run struct {
	Label
	Serial  uint64 // names it in entries
	Tag     uint32 `cbor:",omitempty"` // names it in grants
	Resumed bool   `cbor:",omitempty"` // its scheduler said that it goes on from a suspension
	Order   int    `cbor:",omitempty"` // of runs that began together on one node, the highest counts as the newest

	Period           // in the book's time
	Ended      int64 `cbor:",omitempty"` // the date of its end, or 0
	EndGuessed bool  `cbor:",omitempty"`
	Final      bool  `cbor:",omitempty"`            // its scheduler has said that the job ended or was requeued then
	Unfinished bool  `cbor:",omitempty" format:"7"` // it ends only because its scheduler's dates reached no further
	Closed     int64 `cbor:",omitempty"`            // when the book learned of that end
	LastListed int64 `cbor:",omitempty" format:"5"` // the last list before it first ended

	Stays     []Stay // they follow each other, and fill the Period
	MostNodes int
	Highest   power.Priority `cbor:",omitempty"` // of all its stays, and of those that an earlier end has removed
	Undated   Period         `cbor:",omitzero"`  // nobody knows when in this time the job really ran, so none of it is charged
	Owed      regions        `cbor:",omitempty"`
	Slices    []Slice        `cbor:",omitempty"` // in order, and apart

	Stakings []staking `cbor:",omitempty" format:"6"` // the oldest first; never changed in place
	Began    int64     `cbor:",omitempty" format:"6"` // the From of the run that it goes on from, if a month's end has cut that

	Blurred int64 `cbor:",omitempty" format:"7"` // its stakings before this time have been dropped

	Overpaid int64 `cbor:",omitempty" format:"7"` // node-milliseconds after its job's end, in the record of a piece that the book has forgotten

	Unsure regions `cbor:",omitempty" format:"7"` // nobody knows what it held there, so neither it nor a sharer is charged

	Folds regions `cbor:",omitempty" format:"7"` // when it first and last had each node of its folded stay

	Formers []former `cbor:",omitempty" format:"7"` // never changed in place

	Crowded ranges.Set `cbor:",omitempty" format:"5"` // those of its nodes that have too many newer jobs to keep it

	Unsurveyed Period `cbor:",omitzero" format:"5"` // its slices may have missed the peak in this time

	Recounted int64 `cbor:",omitempty" format:"7"` // when a neighbour's change last had some of its time counted again

	Resized int64 `cbor:",omitempty" format:"5"` // when a scheduler's dates last changed its nodes

	// Disturbed is the time in which its stays have changed, so that other runs on its nodes may have been counted wrongly.
	// Nothing is counted for it until the leader has had those counted again.
	Disturbed Region `cbor:",omitzero"`
	Edits     uint64 // counts the changes of its stays and of Undated

	// Other runs that the book does not have may have been charged for its nodes: before UnknownBefore, and if it was ever Outranked, before Head.ForgottenUntil.
	UnknownBefore int64 `cbor:",omitempty"`
	HeldUntil     int64 `cbor:",omitempty"` // when the book first took it to have ended
	Outranked     bool  `cbor:",omitempty"`

	Revival   *Revival    `cbor:",omitempty"`
	Inherited Measurement `cbor:",omitzero"`  // of its time before Head.Converted, or of all of it if a recovery lost its start
	CopiedAt  int64       `cbor:",omitempty"` // in the second case, the time up to which Inherited reaches

	// Copy is what a root's file had measured from the run's start on, if a recovery lost only its later counts. It stands for the slices of that time if it has more.
	Copy   Slice `cbor:",omitzero"`
	Listed Slice `cbor:",omitzero"` // the same, up to the last list that any file knew of

	Witnessed int64 `cbor:",omitempty" format:"7"` // when that copy was made, which may be after its last count

	Kept  *keptSum `cbor:",omitempty" format:"5"` // the record from before a recovery that it corrects
	Share *share   `cbor:",omitempty" format:"5"` // of that, or of the one that dates have cut it from

	// Filed is the time for which the log that the last recovery lost took it to last, if a file has said so.
	Filed    Period   `cbor:",omitzero" format:"7"`
	Outdated outdated `cbor:",omitzero" format:"7"`

	Aside []asideSum `cbor:",omitempty" format:"5"` // what was counted after its guessed end

	Outlasted []recovery `cbor:",omitempty"` // those before that of Revival, the oldest first

	Succeeds Listing `cbor:",omitzero" format:"7"` // as in its record

	Withdrawn *Record `cbor:",omitempty" format:"7"` // the empty record that corrects its part after a recovery; see withdrawPart

	Saved *Record `cbor:",omitempty"` // its last record
	Stale int64   `cbor:",omitempty"` // since when it has had an end or a count that no record shows, or 0

	// These say where the index lists it.
	blocks  ranges.Set
	lodges  bool // it has only ever had the one node
	lodging uint32
}

// Stay is a time in which a run had the same nodes and the same priority.
type Stay struct {
	Region
	Priority power.Priority `cbor:"33,keyasint,omitempty"`

	// Folded is 0, unless this stands for several stays. It is then their node-milliseconds, Nodes has those of any of them, and its time is never asked for again.
	Folded int64 `cbor:"34,keyasint,omitempty"`
}

// nodeMillis returns the stay's size within a period that has an end.
func (s Stay) nodeMillis(p Period) int64 {
	length := s.Period.common(p).Length()
	if s.Folded != 0 && length > 0 {
		return int64(float64(s.Folded) * (float64(length) / float64(s.Length())))
	}
	return int64(s.Nodes.Size()) * length
}

// Slice sums all that has been counted for a run within one period.
type Slice struct {
	Period
	Measurement
}

// everOutranks reports whether r outranks another run at any priorities that the two have had.
func (r *Run) everOutranks(other *Run) bool {
	return slices.ContainsFunc(other.Stays, func(theirs Stay) bool { return r.outranks(r.Highest, other, theirs.Priority) })
}

// outranks reports whether a node that both runs have, at these priorities, counts for r.
func (r *Run) outranks(own power.Priority, other *Run, theirs power.Priority) bool {
	return r.rankAt(own).isAbove(other.rankAt(theirs))
}

// rank says which run a node counts for: the newest of the highest priority. The first number that differs decides.
type rank [4]int64

func (r *Run) rankAt(priority power.Priority) rank {
	return rank{-int64(water.TierOf(priority)), r.began(), int64(r.Order), int64(r.Serial)}
}

func (r rank) isAbove(other rank) bool { return slices.Compare(r[:], other[:]) > 0 }

func (r *Run) lastNodes() ranges.Set { return r.Stays[len(r.Stays)-1].Nodes }

// BeginsOn reports whether the run's first known nodes are those.
func (r *Run) BeginsOn(nodes ranges.Set) bool {
	first := slices.IndexFunc(r.Stays, func(s Stay) bool { return len(s.Nodes) > 0 })
	return first < 0 || slices.Equal(r.Stays[first].Nodes, nodes)
}

func (r *Run) stayed(p Period) (list regions) {
	for _, s := range r.Stays {
		if s.Overlaps(p) && s.Folded == 0 {
			list = append(list, Region{s.Nodes, s.Period.common(p)})
		}
	}
	return list
}

// staysOn reports whether the run's last stay has those nodes and that priority.
func (r *Run) staysOn(nodes ranges.Set, priority power.Priority) bool {
	return len(r.Stays) > 0 && r.Stays[len(r.Stays)-1].Priority == priority && slices.Equal(r.lastNodes(), nodes)
}

// stay gives a running run other nodes, or another priority, from some time on, unless it has those.
func (r *Run) stay(at int64, nodes ranges.Set, priority power.Priority) (added bool) {
	if len(r.Stays) == 0 || water.TierOf(priority) < water.TierOf(r.Highest) {
		r.Highest = priority
	}
	if r.staysOn(nodes, priority) {
		return false
	}
	if len(r.Stays) > 0 {
		at = max(at, r.Stays[len(r.Stays)-1].From)
		r.endAt(at)
	}
	region := Region{nodes, Period{at, Forever}}
	r.Stays, r.Until, r.Owed = append(r.Stays, Stay{Region: region, Priority: priority}), Forever, r.Owed.with(region)
	r.MostNodes = max(r.MostNodes, nodes.Size())
	r.disturb(region)
	return true
}

func (r *Run) foldOldest() {
	a, b := r.Stays[0], r.Stays[1]
	both := Region{a.Nodes.Union(b.Nodes), Period{a.From, b.Until}}
	r.Stays = slices.Replace(r.Stays, 0, 2, Stay{both, r.Highest, a.nodeMillis(both.Period) + b.nodeMillis(both.Period)})
}

// places returns the stays, with the folded one divided by Folds.
func (r *Run) places() []Stay {
	if len(r.Folds) == 0 {
		return r.Stays
	}
	var places []Stay
	folded := r.Stays[0]
	for _, folded.Region = range r.Folds.during(folded.Period) {
		places = append(places, folded)
	}
	return append(places, r.Stays[1:]...)
}

// foldedSeam returns the end of the last slice that has folded time, if there is one. A recount would lose that
// time, so it is kept apart from the later slices, which dates may yet change.
func (r *Run) foldedSeam() []int64 {
	if first := r.Stays[0]; first.Folded != 0 && len(first.Nodes) > 0 {
		for _, s := range slices.Backward(r.Slices) {
			if s.Overlaps(first.Period) {
				return []int64{s.Until}
			}
		}
	}
	return nil
}

// endAt moves the run's end, in either direction.
func (r *Run) endAt(at int64) {
	at, r.Final, r.Unfinished = max(at, r.From), false, false
	if at > r.Until {
		gained := Region{r.lastNodes(), Period{r.Until, at}}
		r.Owed = r.Owed.during(r.Period).with(gained)
		r.disturb(gained)
	}
	lost := Period{at, r.Until}
	r.disturb(r.stayed(lost)...)
	r.recount(lost)
	for len(r.Stays) > 1 && r.Stays[len(r.Stays)-1].From >= at {
		r.Stays = r.Stays[:len(r.Stays)-1]
	}
	last := &r.Stays[len(r.Stays)-1]
	if last.Folded != 0 && last.Length() > 0 && at != Forever {
		last.Folded = int64(float64(last.Folded) * (float64(at-last.From) / float64(last.Length())))
	}
	r.Until, last.Until = at, at
	r.Owed = r.Owed.during(r.Period)
}

func (r *Run) disturb(changed ...Region) {
	r.Edits++
	for _, c := range changed {
		r.Disturbed = Region{r.Disturbed.Nodes.Union(c.Nodes), r.Disturbed.covering(c.Period)}
	}
}

// recount drops the slices that have any time of a period, and owes all their time again. If a node cannot
// answer a second time, the result is a gap and never a wrong charge. Call spare first, to keep that gap small.
func (r *Run) recount(p Period) {
	var dropped Period
	r.dropFormers(func(f former) bool { return f.Sum.Overlaps(p) })
	r.Slices = slices.DeleteFunc(r.Slices, func(s Slice) bool {
		if s.Overlaps(p) {
			dropped = dropped.covering(s.Period)
		}
		return s.Overlaps(p)
	})
	for _, region := range r.stayed(dropped) {
		r.Owed = r.Owed.without(region).with(region)
	}
}

// count takes a measurement only if all of its region is owed. So no node's time is counted twice, whoever repeats an answer.
func (b *Book) count(r *Run, c *Count) (taken bool) {
	if c.Edits != r.Edits || !r.Owed.covers(c.Region) {
		return false
	}
	r.Owed = r.Owed.without(c.Region)
	b.boundOwed(r)
	if c.Until > r.Until { // see seekWitnesses
		r.Owed = r.Owed.with(Region{c.Nodes, Period{c.From, r.Until}})
		return true
	}
	b.addSlice(r, Slice{c.Period, c.Measurement})
	r.compareFormers(c)
	return true
}

// addSlice joins a sum with those that share its time.
func (b *Book) addSlice(r *Run, sum Slice) {
	p := sum.Period
	r.Slices = slices.DeleteFunc(r.Slices, func(s Slice) bool {
		if s.Overlaps(p) {
			sum.join(s)
		}
		return s.Overlaps(p)
	})
	place, _ := slices.BinarySearchFunc(r.Slices, sum.From, func(s Slice, from int64) int { return cmp.Compare(s.From, from) })
	r.Slices = slices.Insert(r.Slices, place, sum)
	if len(r.Slices) > maxSlices+2*len(r.Formers) {
		r.thin(b.Now, b.seams(r))
	}
}

func (s *Slice) join(other Slice) {
	s.Period = s.covering(other.Period)
	s.add(other.Measurement)
}

// thin joins the two neighbours that are shortest for their age, since recent dates are the likeliest to change.
func (r *Run) thin(now int64, seams []int64) {
	best, least := 0, math.Inf(1)
	for i, second := range r.Slices[1:] {
		both := r.Slices[i].covering(second.Period)
		spans := func(at int64) bool { return both.From < at && at < both.Until }
		if cost := float64(both.Length()) / float64(max(now-both.Until, 1)); cost < least && !slices.ContainsFunc(seams, spans) {
			best, least = i, cost
		}
	}
	r.Slices[best].join(r.Slices[best+1])
	r.Slices = slices.Delete(r.Slices, best+1, best+2)
}

// record describes the part of the run that lies in a period.
func (r *Run) record(p Period) Record {
	record := Record{Label: r.Label, Succeeds: r.Succeeds, Ended: r.Ended, EndGuessed: r.EndGuessed, Nodes: r.MostNodes, Lasted: r.common(p).Length()}
	record.Sums.Had = r.nodeMillis(p)
	sum := r.measured(p, r.paidUntil())
	if record.Charge(sum); r.EndGuessed && p.From <= r.From {
		record.Sums.Gap += r.afterGuessedEnd()
	}
	record.Unwitnessed = r.unwitnessed(p, &record)
	if record.doubt(sum.Doubted + r.takenOnTrust(p)); p.From <= r.From {
		record.Sums.Gap += r.Overpaid
	}
	return record
}

func (r *Run) nodeMillis(p Period) (sum int64) {
	for _, s := range r.Stays {
		sum += s.nodeMillis(p)
	}
	return sum
}

// measured returns the fullest sum that the run has for a period, of those that do not reach past paidUntil.
func (r *Run) measured(p Period, paidUntil int64) (sum Measurement) {
	for _, s := range r.Slices {
		if s.Overlaps(p) && s.Until <= paidUntil && !r.isUnproven(s) {
			sum.add(s.Measurement)
		}
	}
	if p.From > r.From {
		return sum
	}
	had := r.nodeMillis(p)
	endedBeforeCopy := r.Until < r.CopiedAt-r.Length()/slackPart // nobody can divide that sum, so the run is a gap
	if !endedBeforeCopy && r.CopiedAt <= paidUntil {
		sum.add(r.amend(Slice{Period{r.From, r.CopiedAt}, r.Inherited}).AtMost(had - sum.Millis))
	}
	sum = r.withCopy(r.Listed, r.withCopy(r.Copy, sum, paidUntil, had), paidUntil, had)
	return r.withShare(sum, paidUntil, had)
}
