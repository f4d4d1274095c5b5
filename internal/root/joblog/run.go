package joblog

import (
	"cmp"
	"maps"
	"slices"

	"wattlease/internal/protocol/wire"
)

const (
	// lateNews is how late a node may hear of a job's start, as during a takeover, and still count
	// as measured. Until it hears, it draws about what it does then.
	lateNews = 2000

	// A node's clock may gain or lose one part in this many, which over days would look like a gap.
	driftPart = 2000

	// A job has a tally for each node, and more for restarts and shared nodes. It takes this many for each.
	talliesPerNode = 64

	maxLimits = 8 // that one job's record names
)

var codes = [wire.Causes]string{wire.CatchingUp: "catching_up", wire.ByCap: "cap", wire.ByCircuit: "circuit", wire.ByRamp: "ramp", wire.NoLease: "no_lease"}

// run is a job in a Book. Its Record has nothing that follows from the tallies.
type run struct {
	Record
	Tags           []uint32
	Size           int
	Resized        int64 // Sums.Had is counted up to then
	Opened, Closed int64 // when this root learned of its start, and of its end

	Tallies map[uint32]heardTally
	Limits  map[string]int64 // the part of its time under wire.ByCap that each named limit caused

	draws    []heardDraw // one for each manager
	archived bool
}

type heardTally struct {
	_     struct{} `cbor:",toarray"`
	Tally wire.Tally
	At    int64
}

type heardDraw struct {
	wire.JobDraw
	manager uint32
	at      int64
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

func (r *run) hearTally(now int64, t wire.Tally, limit string) {
	heard, known := r.Tallies[t.ID]
	old := heard.Tally
	if known && (old.Closed || t.Millis < old.Millis) {
		return
	}
	if r.Tallies == nil {
		r.Tallies = map[uint32]heardTally{}
	}
	r.Tallies[t.ID], r.archived = heardTally{Tally: t, At: now}, false
	r.blame(limit, int64(t.Throttled[wire.ByCap]-old.Throttled[wire.ByCap]))
}

// blame gives a named limit some time throttled, which may be no more than one tally adds to the one before.
func (r *run) blame(limit string, millis int64) {
	_, known := r.Limits[limit]
	if limit == "" || millis <= 0 {
		return
	}
	if r.Limits == nil {
		r.Limits = map[string]int64{}
	}
	if known || len(r.Limits) < maxLimits {
		r.Limits[limit] += min(millis, 2*tallyAge)
	}
}

func (r *run) hearDraw(now int64, manager uint32, d wire.JobDraw) {
	r.draws = slices.DeleteFunc(r.draws, func(h heardDraw) bool { return h.manager == manager || now-h.at > drawAge })
	r.draws = append(r.draws, heardDraw{d, manager, now})
	r.Peak = max(r.Peak, r.present(now).Draw)
}

// present sums the managers' last words, the newest first. After a move or a takeover two may
// have counted the same nodes, so it stops at the job's size.
func (r *run) present(now int64) (sum wire.JobDraw) {
	for _, h := range slices.Backward(r.draws) {
		if now-h.at <= drawAge && int(sum.Nodes+h.Nodes) <= r.Size {
			sum.Nodes, sum.Throttled, sum.Draw = sum.Nodes+h.Nodes, sum.Throttled+h.Throttled, sum.Draw+h.Draw
		}
	}
	return sum
}

func (r *run) awaitsTallies(now int64) bool {
	if since := now - r.Closed; since < 0 || since >= lastTallies {
		return false
	}
	closed := 0
	for _, h := range r.Tallies {
		if h.Tally.Closed {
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
	var coming int64 // has been counted, and not yet sent
	for _, h := range r.Tallies {
		millis, joules := r.fit(h.Tally)
		record.Measured, sums.Joules, sums.Withheld = record.Measured+millis, sums.Joules+joules, sums.Withheld+int64(h.Tally.Withheld)
		for cause, span := range h.Tally.Throttled {
			throttled[cause] += min(int64(span), millis)
		}
		if !h.Tally.Closed && now-h.At <= tallyAge {
			coming += now - h.At
		}
	}
	sums.Gap = max(sums.Had-record.Measured, 0)
	if r.Ended == 0 {
		sums.Gap = max(sums.Gap-coming-int64(r.Size)*lateNews, 0)
	}
	record.Holds = r.holds(throttled)
	for _, h := range record.Holds {
		sums.Throttled += h.NodeMillis
	}
	record.Peak = max(record.Peak, record.Mean())
	return record
}

// fit returns a tally for the time between the job's two notices. Its node heard of each a little later.
func (r *run) fit(t wire.Tally) (millis, joules int64) {
	millis, joules = int64(t.Millis), int64(t.Joules)
	if r.Ended == 0 || r.EndGuessed {
		return millis, joules
	}
	lasted := r.Ended - r.Started
	whole := t.Closed && t.First > 0 && len(r.Tallies) <= r.Nodes
	if whole && millis > 0 {
		drift := min(max(millis-lasted, -lasted/driftPart), lasted/driftPart)
		millis, joules = millis-drift, joules-int64(float64(joules)*float64(drift)/float64(millis))
	}
	over := millis - lasted
	if over > linger { // a leader's clock was wrong
		return millis, joules
	}
	// It heard of neither before the roots did, and its own count shows how much later it heard of one than of the other.
	lateStart := max(delay(r.Started, r.Opened), delay(r.Ended, r.Closed)-over)
	if !whole || lateStart > lateNews {
		lateStart = 0
	}
	lateEnd := max(lateStart+over, 0)
	return millis + lateStart - lateEnd, max(joules+(lateStart*int64(t.First)-lateEnd*int64(t.Last))/1000, 0)
}

// delay returns how long a notice took to be saved, or 0 if this root applied it so late that it cannot tell.
func delay(sent, applied int64) int64 {
	if applied < sent || applied-sent > lateNews {
		return 0
	}
	return applied - sent
}

func (r *run) holds(throttled [wire.Causes]int64) (holds []Hold) {
	for _, name := range slices.Sorted(maps.Keys(r.Limits)) {
		part := min(r.Limits[name], throttled[wire.ByCap])
		holds = append(holds, Hold{Code: "limit", Limit: name, NodeMillis: part})
		throttled[wire.ByCap] -= part
	}
	for cause, span := range throttled {
		holds = append(holds, Hold{Code: codes[cause], NodeMillis: span})
	}
	slices.SortStableFunc(holds, func(a, b Hold) int { return cmp.Compare(b.NodeMillis, a.NodeMillis) })
	return slices.DeleteFunc(holds, func(h Hold) bool { return h.NodeMillis == 0 })
}
