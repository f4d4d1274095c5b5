package joblog

import (
	"math"

	"wattlease/internal/protocol/wire"
)

const (
	// lateNews is how late a running job's node may have heard of its start, as during a takeover, before a gap is shown.
	lateNews = 2000

	// A job has a tally for each node, and more for restarts and shared nodes. It takes this many for each.
	talliesPerNode = 64
)

// run is a job in a Book. Its Record has nothing that follows from the tallies.
type run struct {
	Record
	Tags           []uint32
	Size           int
	Resized        int64 // Sums.Had is counted up to then
	Opened, Closed int64 // when this root learned of its start, and of its end

	Tallies  map[uint32]heardTally
	Limits   map[string]int64 // the part of its time under wire.ByCap that each named limit caused
	Circuits map[string]int64 // how many of its nodes each has throttled, summed over the managers' looks

	draws    []heardDraw // one for each manager
	archived bool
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
		at = max(at, r.Resized)
		r.Sums.Had, r.Resized = r.Sums.Had+int64(r.Size)*(at-r.Resized), at
	}
	r.Size, r.Nodes, r.archived = size, max(r.Nodes, size), false
	if size == 0 {
		r.Ended, r.Closed = max(at, 1), now
	}
}

// hearTally takes the run that the tally's node had before, if the book has that.
func (r *run) hearTally(now int64, t wire.Tally, previous *run, limit string) {
	heard, known := r.Tallies[t.ID]
	old := heard
	if !old.Tally.Closed() && t.Millis >= old.Tally.Millis {
		heard.Tally, heard.At = t, now
		r.blame(limit, int64(t.Throttled[wire.ByCap]-old.Tally.Throttled[wire.ByCap]))
	}
	heard.sight(sighting{At: now, Age: int64(t.Age)})
	switch {
	case t.Job != r.Tags[0]: // the job's nodes have changed, and this one may be new to it
		heard.Free = never
	case previous != nil:
		heard.Free = r.freeFrom(previous)
	case !known:
		heard.Free = r.Started
	}
	if r.Tallies == nil {
		r.Tallies = map[uint32]heardTally{}
	}
	r.Tallies[t.ID], r.archived = heard, r.archived && heard == old
}

func (r *run) awaitsTallies(now int64) bool {
	if since := now - r.Closed; since < 0 || since >= lastTallies {
		return false
	}
	closed := 0
	for _, h := range r.Tallies {
		if h.Tally.Closed() {
			closed++
		}
	}
	return closed < r.Nodes
}

func (r *run) record(now int64) Record {
	record := r.Record
	sums := &record.Sums
	sums.Jobs, sums.Had = 1, sums.Had+int64(r.Size)*max(now-r.Resized, 0)
	var throttled [wire.Causes]int64
	var measured energy
	var missed int64 // by agents that ran
	var coming int64 // has been counted, and not yet sent
	for _, h := range r.Tallies {
		fitted := r.fit(&h)
		measured.add(fitted)
		sums.Withheld += int64(h.Tally.Withheld)
		left := fitted.millis // a node that heard late of the end has counted more
		for cause, span := range h.Tally.Throttled {
			part := min(int64(span), left)
			throttled[cause], left = throttled[cause]+part, left-part
		}
		missed += int64(h.Tally.Missed)
		if !h.Tally.Closed() && now-h.At <= tallyAge {
			coming += now - h.At
		}
	}
	record.Measured, sums.Joules = measured.millis, int64(math.Round(measured.joules))
	sums.Gap = max(sums.Had-record.Measured, 0)
	if r.Ended == 0 { // the time before a node heard of the start is told only with the end
		sums.Gap = max(sums.Gap-coming-int64(r.Size)*lateNews, min(missed, sums.Gap))
	}
	record.Doubt = r.doubt()
	record.Holds = r.holds(throttled)
	for _, h := range record.Holds {
		sums.Throttled += h.NodeMillis
	}
	record.Peak = max(record.Peak, record.Mean())
	return record
}

// doubt returns a Record's Doubt.
func (r *run) doubt() int64 {
	start, end := r.Opened-r.Started, r.Closed-r.Ended
	return (max(start, -start) + max(end, -end)) / together
}
