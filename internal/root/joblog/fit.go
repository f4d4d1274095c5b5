package joblog

import (
	"cmp"
	"math"

	"wattlease/internal/protocol/wire"
)

// A tally runs from when its node heard of the job's start to when it heard of the end, on the node's own
// clock. This file moves it onto the root's clock, and then onto the time between the job's two notices.

const (
	// maxDrift is a little more than a node's clock may gain or lose.
	maxDrift = 0.055
	// jitter is by how much the ways of two tallies to a root differ when nothing is wrong.
	jitter = 20
	// together is how far apart two notices, or two roots' clocks, may be and still mean the same instant.
	together = 200
	// firstHeard is the age by which a root usually first hears a tally. Over so short a time, a wrong pace costs little.
	firstHeard = 2000

	// maxLate is how long after a job's end a tally may run. A node's recent draw goes back no further, so the rest could not be taken off.
	maxLate = 55_000

	// maxEdgeError is the part of a node's energy for a job by which each end may be wrong.
	maxEdgeError = 0.005

	// maxGuessed is how much time after a job's end may be taken off a tally at its mean draw, as a part of the job's own time.
	maxGuessed = 0.02

	never = math.MaxInt64
)

// heardTally is the newest word of one tally.
type heardTally struct {
	_     struct{} `cbor:",toarray"`
	Tally wire.Tally
	At    int64

	Opening, Closing sighting // those nearest to each end that were not held up
	Free             int64    // from when no other tally counts the node's energy; never, if one may until this opened
}

// sighting ties a node's clock to the root's: at a time, its tally had an age.
type sighting struct {
	_       struct{} `cbor:",toarray"`
	At, Age int64
}

// heldUp reports whether it took longer on its way than another did, by more than any drift explains.
func (s sighting) heldUp(other sighting) bool {
	later := (s.At - s.Age) - (other.At - other.Age)
	return float64(later) > maxDrift*math.Abs(float64(s.Age-other.Age))+jitter
}

func (h *heardTally) span() int64 { return int64(h.Tally.Millis + h.Tally.Missed) }

// sight is called once h has the newest tally.
func (h *heardTally) sight(s sighting) {
	if h.Opening.At == 0 {
		h.Opening, h.Closing = s, s
	}
	if h.Opening.heldUp(s) {
		h.Opening = s
	}
	nearer := h.Closing.Age < h.span() && !s.heldUp(h.Closing)
	if nearer || h.Closing.heldUp(s) {
		h.Closing = s
	}
}

// period returns when the tally opened and how far it goes, on the root's clock.
func (h *heardTally) period() (from, until int64) {
	first, last, span := h.Opening, h.Closing, float64(h.span())
	pace := 1.0 // the root's milliseconds in one of the node's
	passed, aged := float64(last.At-first.At), float64(last.Age-first.Age)
	if aged > 0 && math.Abs(passed-aged) > jitter {
		pace = withinDrift(passed, aged) / aged
	}
	opened := float64(first.At) - pace*float64(first.Age)
	closed := float64(last.At) - pace*(float64(last.Age)-span)
	return int64(opened), int64(opened) + int64(withinDrift(closed-opened, span))
}

// unsure returns by how much period may date the opening too late. A delay of the first sighting looks like a
// fast clock, and the error grows when that pace is carried back for longer than it was measured.
func (h *heardTally) unsure(from int64) int64 {
	first := h.Opening
	if first.Age <= max(h.Closing.Age-first.Age, firstHeard) {
		return 0
	}
	return max(from-(first.At-first.Age), 0)
}

// mayBeSlow reports whether a slow clock, whose pace the root has not seen, would explain that the tally seems to have opened so late.
func (h *heardTally) mayBeSlow(late int64) bool {
	unpaced := maxDrift*float64(h.Closing.Age-h.Opening.Age) <= jitter
	return unpaced && late > together && float64(late) <= maxDrift*float64(h.Opening.Age)
}

// withinDrift returns the length nearest to one that a node's clock could have counted as another.
func withinDrift(length, counted float64) float64 {
	return min(max(length, counted*(1-maxDrift)), counted*(1+maxDrift))
}

// energy is what one node drew in some time.
type energy struct {
	millis int64
	joules float64
}

func (e *energy) add(other energy) { e.millis, e.joules = e.millis+other.millis, e.joules+other.joules }

func (e *energy) remove(other energy) {
	e.millis, e.joules = max(e.millis-other.millis, 0), max(e.joules-other.joules, 0)
}

// atMean returns what the same mean draw comes to in another time.
func (e energy) atMean(millis int64) energy {
	if e.millis == 0 {
		return energy{}
	}
	return energy{millis, e.joules * float64(millis) / float64(e.millis)}
}

// last returns the energy of the last milliseconds of a node's recent draw, as far as that goes back.
func last(recent *wire.Recent, millis int64, pace float64) (e energy) {
	for _, s := range recent {
		part := min(int64(math.Round(pace*float64(s.Millis))), max(millis-e.millis, 0))
		e.add(energy{part, float64(part) * float64(s.Watts) / 1000})
	}
	return e
}

// surely returns the two places nearest to one in a node's recent draw, up to which its energy is known within some joules.
// They differ from that place only within a stretch that was not even, and the rest of that is then left as a gap.
func surely(recent *wire.Recent, millis int64, pace, allowed float64) (newer, older int64) {
	for _, s := range recent {
		newer, older = older, older+int64(math.Round(pace*float64(s.Millis)))
		inside := float64(min(millis-newer, older-millis))
		if inside > 0 && min(float64(s.Uneven), inside*float64(s.Watts)/1000) > allowed {
			return newer, older
		}
	}
	return millis, millis
}

// counts is what some tallies have measured of a job. Times are node-milliseconds.
type counts struct {
	Millis, Missed int64
	Joules         float64
	Withheld       int64
	Throttled      [wire.Causes]int64
	Moved          int64 // how far their ends were from the job's, and so rest on the nodes' recent draw
}

func (c *counts) add(other counts) {
	c.Millis, c.Missed, c.Moved = c.Millis+other.Millis, c.Missed+other.Missed, c.Moved+other.Moved
	c.Joules, c.Withheld = c.Joules+other.Joules, c.Withheld+other.Withheld
	for cause, span := range other.Throttled {
		c.Throttled[cause] += span
	}
}

// scale changes all but the time measured.
func (c *counts) scale(by float64) {
	c.Joules, c.Withheld = by*c.Joules, int64(by*float64(c.Withheld))
	for cause, span := range c.Throttled {
		c.Throttled[cause] = int64(by * float64(span))
	}
}

// fit returns what a tally has measured between the job's two notices, and nothing from outside them.
func (r *run) fit(slot uint64) counts {
	h := r.Tallies[slot]
	t := &h.Tally
	from, until := h.period()
	// This much is left as a gap, since the node's draw in it may be another job's.
	unsure := h.unsure(from)
	// A clock whose pace has changed seems to have opened its tally too early, if only its late pace was seen.
	from = max(from, min(r.Started, h.Opening.At-h.Opening.Age))
	// No node hears of a start before its notice, and no root does: if one seems to, this root's clock is behind.
	shift := max(r.Started-min(from, r.Opened), r.Behind)
	from, until = from+shift, until+shift
	pace := float64(until-from) / float64(max(h.span(), 1))
	missed := int64(pace * float64(t.Missed))
	whole := energy{until - from - missed, pace * float64(t.Joules)}

	edges := cmp.Or(t.Edges, new(wire.Edges))
	end := cmp.Or(r.Left[slot], r.Counted, r.Ended, until)
	if taken, isTaken := r.Taken[agentSlot(t.Run, t.ID)]; isTaken && until < cmp.Or(r.Ended, never)-together { // or this root heard of the next job before this one's end
		end = min(end, taken)
	}
	e, past := whole, until-end
	allowed := maxEdgeError * whole.atMean(min(end, until)-r.Started).joules
	switch {
	case from >= end:
		e = energy{}
	case past > 0:
		_, past = surely(&edges.Closing, past, pace, allowed)
		known := last(&edges.Closing, past, pace)
		e.remove(known)
		guessed := max(past-known.millis-missed, 0)
		e.remove(e.atMean(guessed))
		switch share := float64(guessed) / float64(end-from); {
		case guessed > lateNews && share > maxGuessed:
			e = energy{} // its mean says too little about the job's own time
		case guessed > together && share > maxEdgeError:
			// The node may have drawn far from its mean after the end. As much of the job's own time is left as a gap, to cover that error.
			e.remove(e.atMean(guessed))
		}
		e = e.atMean(min(e.millis, end-from))
	case past > -together:
		e.add(e.atMean(-past))
	}
	var c counts
	if e.millis > 0 {
		c = throttledWithin(t, pace, max(past, 0), max(whole.millis-e.millis, 0))
	}
	var before energy
	// A root that learned of the start only after the node cannot tell a late node from a step of the clocks that it has missed.
	unwitnessed := r.Opened > from+together && from-h.Free > together
	// One that never gets the entries of a guest, as after a restore, has taken the node for the job's since before that guest.
	overlaps := from-h.Free > together && r.countedAfter(t, h.Free)
	if h.Free != never && !unwitnessed && !overlaps && !h.mayBeSlow(from-h.Free) {
		back, _ := surely(&edges.Opening, from-unsure-h.Free, pace, allowed)
		before = last(&edges.Opening, back, pace)
		before.remove(last(&edges.Opening, from-end, pace))
		c.add(throttledBefore(edges, max(from-end, 0), back, pace))
	}
	e.add(before)
	c.Millis, c.Joules, c.Missed, c.Moved = e.millis, e.joules, missed, before.millis+max(past, 0)
	return c
}
