package joblog

import (
	"cmp"
	"math"

	"wattlease/internal/protocol/wire"
)

// lateNews is how late a running job's node may have heard of its start, as during a takeover, before a gap is shown.
const lateNews = 2000

// run is a job in a Book. Its Record has nothing that follows from the tallies, and has the book's times in place of dates.
type run struct {
	Record
	Tags           []uint32 // more than one only if entries of format 1 or 2 have changed the job
	Size           int
	Resized        int64  // Sums.Had is counted up to then
	Opened, Closed int64  // when this root learned of its start, and of its end
	Listed         uint64 `cbor:",omitempty"` // the revision that last named its nodes
	Grown          int64  `cbor:",omitempty"` // when it last got new nodes
	Shrunk         int64  `cbor:",omitempty"` // when it last lost some
	Changed        int64  `cbor:",omitempty"` // when an entry last started or changed it, but for its end
	LastSize       int    `cbor:",omitempty"` // at its end
	RanBefore      int64  `cbor:",omitempty"` // as in state.Job

	Tallies  map[uint64]heardTally // see slotOf
	Settled  counts                `cbor:",omitzero"` // of the tallies that have left that map
	Limits   map[string]int64      // the part of its time under wire.ByCap that each named limit caused
	Circuits map[string]int64      // how many of its nodes each has throttled, summed over the managers' looks

	// Limit is the named one that was the tightest at its last tally, or "" for the cap, and has been since LimitSince.
	Limit      string `cbor:",omitempty"`
	LimitSince int64  `cbor:",omitempty"`

	// Left has the tallies whose nodes were silent while the job shrank, with that date, until they show that they still count for it.
	Left map[uint64]int64 `cbor:",omitempty"`

	// Taken has the tallies whose nodes heard late that another job had taken them, with the time at which it had; see agentSlot.
	Taken map[uint64]int64 `cbor:",omitempty"`

	Loans loans `cbor:",omitzero"`

	// Behind is by how much a tally has shown this root's clock to be behind the one that dated the start; see noteOpening.
	Behind int64 `cbor:",omitempty"`

	// Counted is the time after which its tallies are not believed, since it was suspended for an unknown part of the rest.
	Counted int64 `cbor:",omitempty"`

	// Unseen is the node-milliseconds that this root learned of only afterwards, or never. It goes into Record.Doubt.
	Unseen int64 `cbor:",omitempty"`

	// Revived is set while the job may have ended in the changes that a recovery lost.
	Revived *revival `cbor:",omitempty"`

	// Recovered is the date of the last recovery, if the run began before it.
	Recovered int64 `cbor:",omitempty"`

	// StartStep and EndStep are the book's Stepped at each end. They turn the record's times into dates.
	StartStep, EndStep int64 `cbor:",omitempty"`

	// StepHeard says that a tally has come since a step forwards, and StepRefuted that one has shown it to be none; see weighStep.
	StepHeard, StepRefuted bool `cbor:",omitempty"`

	draws    []heardDraw       // one for each manager
	unsaved  map[uint64]uint64 // the slots of closed tallies that are not on disk, each with the first write that can hold it
	archived bool
}

// key returns the Key of its record.
func (r *run) key() Key { return Key{r.ID, r.Started + r.StartStep} }

// final reports whether the archive has been given a record that no tally can change.
func (r *run) final() bool { return r.archived && r.complete() }

// revival dates a recovery, and the last time before it at which a job was known to run.
type revival struct {
	At, Known int64

	// Over says that a node had left the job before the recovery. An end notice then only clears the job away, and does not date its end.
	Over bool `cbor:",omitempty"`
}

// weighRevival follows a tally that covers some time.
func (r *run) weighRevival(t *wire.Tally, from, until int64) {
	switch {
	case r.Revived == nil:
	case from < r.Revived.At && until > r.Revived.At+together:
		r.Revived = nil // no notice that was lost has taken this node from the job
	case from >= r.Revived.At && t.Previous != 0 && len(r.Tallies) < r.Nodes: // a new agent names no previous job, and later tallies follow guests
		r.Revived.Over = true
	}
}

// resize ends the job if size is 0.
func (r *run) resize(now, at int64, size int) {
	if size > 0 {
		r.Ended, r.EndGuessed, r.Closed = 0, false, 0 // a restore may have brought it back
	}
	if size == r.Size {
		return
	}
	if r.Nodes > 0 {
		at = max(r.sinceStart(at), r.Resized)
		r.Sums.Had, r.Resized = r.Sums.Had+int64(r.Size)*(at-r.Resized), at
	}
	if size > 0 && size < r.Size {
		r.Shrunk = at
	}
	r.LastSize, r.Size, r.Nodes, r.archived = r.Size, size, max(r.Nodes, size), false
	if size == 0 {
		r.Ended, r.Closed, r.prompt = max(at, 1), now, abs(now-at) < dayMillis
	}
}

// sinceStart moves a time that lies before the job's start onto the clock that dated that start, which was fast.
func (r *run) sinceStart(at int64) int64 {
	if ahead := r.Started - r.Opened; ahead > together && at < r.Started {
		return at + ahead
	}
	return at
}

// guessEnd ends a job whose end no entry dates. It ran until some time, and for as long as its nodes counted for it before another.
func (r *run) guessEnd(now, known, before int64) {
	for _, h := range r.Tallies {
		if from, until := h.period(); from < before {
			known = max(known, min(until, before))
		}
	}
	r.resize(now, min(known, now), 0) // it seems later if this root has missed a step of the clocks
	r.EndGuessed, r.prompt = true, false
}

// slotOf returns a tally's key in Tallies. Two agents may choose the same ID, and then their runs tell them apart.
// A run of 0 matches any, since an older manager drops that field, and the tally must not count again through a newer one.
func (r *run) slotOf(t *wire.Tally) uint64 {
	shared, apart := uint64(t.ID), agentSlot(t.Run, t.ID)
	_, isApart := r.Tallies[apart]
	if first := r.Tallies[shared].Tally.Run; isApart || first != 0 && first != t.Run {
		return apart
	}
	return shared
}

// agentSlot tells a tally from those of all other agents.
func agentSlot(run, id uint32) uint64 { return uint64(run)<<32 | uint64(id) }

// countedAfter reports whether one of the few tallies that an agent had before this one counted for the job after a time.
func (r *run) countedAfter(t *wire.Tally, at int64) bool {
	const few = 8
	for back := range uint32(few) {
		h, heard := r.Tallies[r.slotOf(&wire.Tally{ID: t.ID - back - 1, Run: t.Run})]
		if _, until := h.period(); heard && t.Run != 0 && h.Tally.Run == t.Run && until > at+together {
			return true
		}
	}
	return false
}

// noteSuccessor follows the tally that a node opened for another job when it left this one, if that still runs.
// The node changed hands with the last change of either job at the latest, so what it counted after that is not this job's.
func (r *run) noteSuccessor(now int64, t *wire.Tally, successor *run) {
	taken, opened := max(r.Changed, successor.Changed), now-int64(t.Age)
	if r.Ended != 0 || t.Run == 0 || min(r.Changed, successor.Changed) == 0 || opened <= taken+together {
		return
	}
	if r.Taken == nil {
		r.Taken = map[uint64]int64{}
	}
	r.Taken[agentSlot(t.Run, t.ID-1)] = taken
}

// hearTally takes the time from which no other job's tally counts the node's energy, as far as the book knows.
// It reports whether the tally has closed with this word.
func (r *run) hearTally(now int64, t wire.Tally, free int64, limit string) (closedNow bool) {
	slot := r.slotOf(&t)
	heard, known := r.Tallies[slot]
	old := heard
	from := now - int64(t.Age)
	until := from + int64(t.Millis+t.Missed)
	if r.Ended != 0 && until-r.Ended > maxLate+int64(maxDrift*float64(t.Age)) {
		return false
	}
	r.weighRevival(&t, from, until)
	if !known {
		r.noteOpening(from)
	}
	if !old.Tally.Closed() && t.Millis >= old.Tally.Millis {
		t.Run = max(t.Run, old.Tally.Run)
		heard.Tally, heard.At = t, now
		r.blame(now, old.At, limit, int64(t.Throttled[wire.ByCap]-old.Tally.Throttled[wire.ByCap]))
		if news := heard.span() - old.span(); news > tallyAge {
			r.noteSilence(slot, until-news, until)
		} else if !t.Closed() || news > lateNews {
			delete(r.Left, slot)
		}
	}
	seen := sighting{At: now, Age: int64(t.Age)}
	if late := from - (old.Opening.At - old.Opening.Age); known && late > lateNews && seen.heldUp(old.Opening) {
		r.Unseen += late // this root was paused, or has missed a step of the clocks
	}
	heard.sight(seen)
	if !known || heard.Free == never {
		heard.Free = free
	}
	if r.Tallies == nil {
		r.Tallies = map[uint64]heardTally{}
	}
	r.Tallies[slot], r.archived = heard, r.archived && heard == old
	return heard.Tally.Closed() && !old.Tally.Closed()
}

// noteOpening follows the first word of a tally. A root whose clock is behind may also have learned of the start late,
// as after a restart. The earliest tally then shows best how far behind it is, and the later ones must move by as much.
func (r *run) noteOpening(from int64) {
	if r.Started-r.Opened > together {
		r.Behind = max(r.Behind, r.Started-from)
	}
}

// noteSilence follows a tally that covers a long time in which this root heard nothing of it.
func (r *run) noteSilence(slot uint64, from, until int64) {
	r.Unseen += until - from
	delete(r.Left, slot)
	if from <= r.Shrunk && r.Shrunk < until {
		if r.Left == nil {
			r.Left = map[uint64]int64{}
		}
		r.Left[slot] = r.Shrunk
	}
}

// settle sums the closed tallies that no agent still repeats, since a node that is shared opens a new one after each guest.
func (r *run) settle(now int64) {
	for slot, h := range r.Tallies {
		if h.Tally.Closed() && now-h.At > 2*longLinger {
			r.Settled.add(r.fit(slot))
			delete(r.Left, slot)
			delete(r.Taken, agentSlot(h.Tally.Run, h.Tally.ID))
			delete(r.Tallies, slot)
		}
	}
}

// complete reports whether the job's nodes have all sent a last tally.
func (r *run) complete() bool {
	for _, h := range r.Tallies {
		if !h.Tally.Closed() {
			return false
		}
	}
	return len(r.Tallies) >= r.Nodes
}

func (r *run) awaitsTallies(now int64) bool {
	since := now - r.Closed
	return since >= 0 && since < lastTallies && !r.complete()
}

func (r *run) record(now int64) Record {
	record, sum, latest := r.Record, r.Settled, max(r.sinceStart(now), r.Resized)
	sums := &record.Sums
	sums.Jobs, sums.Had = 1, sums.Had+int64(r.Size)*(latest-r.Resized)
	record.Lasted = latest - r.Started
	if r.Ended != 0 {
		record.Lasted, record.Ended = r.Ended-r.Started, max(r.Ended+r.EndStep, 1)
	}
	record.Key, record.Afterwards = r.key(), r.afterwards(now)
	var coming int64 // has been counted, and not yet sent
	for slot, h := range r.Tallies {
		sum.add(r.fit(slot))
		if !h.Tally.Closed() && now-h.At <= tallyAge {
			coming += now - h.At
		}
	}
	// A node may have heard late, or never, that the job had given it up.
	if own := max(sums.Had-r.Loans.until(cmp.Or(r.Ended, latest)), 0); sum.Millis > own {
		sum.scale(float64(own) / float64(sum.Millis))
		record.Excess, sum.Millis = min(sum.Millis, sums.Had)-own, own
	}
	record.Measured, sums.Joules, sums.Withheld = sum.Millis, int64(math.Round(sum.Joules)), sum.Withheld
	sums.Gap = sums.Had - record.Measured
	if r.Ended == 0 { // the time before a node heard of the start is told only with the end
		sums.Gap = max(sums.Gap-coming-int64(r.Size)*lateNews, min(sum.Missed, sums.Gap))
	}
	record.Doubt = r.doubt(sum.Moved)
	record.SawStep = r.EndStep > r.StartStep && r.StepHeard && !r.StepRefuted
	record.Holds = r.holds(sum.Throttled)
	for _, h := range record.Holds {
		sums.Throttled += h.NodeMillis
	}
	record.Peak = max(record.Peak, record.Mean())
	return record
}

// doubt returns a Record's Doubt.
func (r *run) doubt(moved int64) int64 {
	start, end := r.Opened-r.Started, r.Closed-r.Ended
	return (abs(start) + abs(end) + (r.Unseen+moved)/int64(max(r.Nodes, 1))) / together
}

func abs(n int64) int64 { return max(n, -n) }
