package joblog

import (
	"cmp"
	"math"
	"slices"

	"wattlease/internal/protocol/wire"
)

// A job has a tally for each node, and more for restarts and changes of its nodes. It takes this many for each.
const talliesPerNode = 64

// run is a job in a Book. Its Record has nothing that follows from the tallies.
type run struct {
	Record
	Tags           []uint32
	Size           int
	Weight         uint32 // as in wire.Stay
	Resized        int64  // Sums.Had is counted up to then
	Opened, Closed int64  // when this root learned of its start, and of its end

	Doubt *doubt // nil unless its end may have been lost

	Placings []placing // the oldest first
	Stays    map[stayKey]heardStay
	Counts   struct{ Tallies, Closed int } // in Stays
	Undated  map[uint32]undatedTally       // by ID

	// SureUntil is how far each tally that was left open can be believed; see sharers.go.
	SureUntil map[tallyKey]int64 `cbor:",omitempty"`

	// Older is where an older root has saved Undated. Nothing is written there, since that root would misread it after a downgrade.
	Older map[uint32]undatedTally `cbor:"Tallies,omitempty"`

	Limits   map[string]int64 // the part of its time under wire.ByCap that each named limit caused
	Circuits map[string]int64 // how many of its nodes each has throttled, summed over the managers' looks

	draws     []heardDraw // one for each manager
	archived  bool
	reweighed int64 // when its Weight last changed while it ran
}

type stayKey struct {
	_    struct{} `cbor:",toarray"`
	Job  uint32
	Node string
}

// heardStay is what a node has counted in one stay.
type heardStay struct {
	Tallies []wire.Tally // the newest from each run of its agent
	At      int64        // when the last came

	asks bool // as the last does
}

func (h heardStay) lately(now int64) bool { return 0 < h.At && h.At <= now && now-h.At <= tallyAge }

func (h heardStay) closed() bool {
	return slices.ContainsFunc(h.Tallies, func(t wire.Tally) bool { return t.Closed })
}

// undatedTally is from an older agent, and has the form in which an older root has saved it.
type undatedTally struct {
	_                         struct{} `cbor:",toarray"`
	Tally                     wire.Tally
	At                        int64
	Unused1, Unused2, Unused3 any
}

func (r *run) tallies() int { return r.Counts.Tallies + len(r.Undated) }

// hearTally takes one from a new run of an agent only if there is room.
func (r *run) hearTally(now int64, t wire.Tally, room bool, limit string) {
	key := stayKey{Job: t.Job, Node: t.Node}
	heard, old := r.Stays[key], r.Undated[t.ID].Tally
	i := slices.IndexFunc(heard.Tallies, func(other wire.Tally) bool { return other.ID == t.ID })
	if i >= 0 {
		old = heard.Tallies[i]
	}
	if t.Seq <= old.Seq || old.Job == 0 && !room {
		return
	}
	r.blame(limit, int64(t.Throttled[wire.ByCap]-old.Throttled[wire.ByCap]))
	r.archived = false
	if !t.Dated {
		r.Undated = withEntry(r.Undated, t.ID, undatedTally{Tally: t, At: now})
		return
	}
	delete(r.SureUntil, keyOf(t))
	if heard.closed() {
		r.Counts.Closed--
	}
	if i < 0 {
		heard.Tallies = append(heard.Tallies, t)
		r.Counts.Tallies++
	} else {
		heard.Tallies[i] = t
	}
	if heard.closed() {
		r.Counts.Closed++
	}
	r.Stays = withEntry(r.Stays, key, heardStay{heard.Tallies, now, t.Asks})
	for i := 0; t.Asks && i < len(r.Placings); i++ {
		r.Placings[i].asked = 0
	}
}

// withEntry makes the map if it is nil.
func withEntry[K comparable, V any](m map[K]V, key K, value V) map[K]V {
	if m == nil {
		m = map[K]V{}
	}
	m[key] = value
	return m
}

// lacksTallies reports whether some node has yet to say all that it has counted, and can be asked to.
func (r *run) lacksTallies() bool {
	stays := 0
	for _, p := range r.Placings {
		stays += p.Size
	}
	return r.Counts.Closed < stays && !r.EndGuessed
}

func (r *run) awaitsTallies(now int64) bool {
	since := now - r.Closed
	return 0 <= since && since < lastTallies && r.lacksTallies()
}

// total sums tallies.
type total struct {
	millis, seqs     int64
	joules, withheld float64
	least, most      float64 // joules withheld
	wouldWithhold    float64
	throttled        [wire.Causes]int64
}

// add leaves out some milliseconds that a tally has counted beyond its stay, as when its agent died before it was told of the end.
// They may have been at its peak, so a share as large as that goes from all its counts. It returns the milliseconds that are left.
func (sum *total) add(t wire.Tally, beyond int64) int64 {
	left := float64(t.Millis)
	if beyond > 0 {
		mean := float64(max(t.Joules, 1)) * 1000 / max(left, 1)
		left = max(left-math.Ceil(float64(beyond)*max(float64(t.Peak)/mean, 1)), 0)
	}
	share := left / float64(max(t.Millis, 1))
	sum.millis, sum.joules, sum.withheld = sum.millis+int64(left), sum.joules+share*float64(t.Joules), sum.withheld+share*float64(t.Withheld)
	sum.seqs, sum.least, sum.most = sum.seqs+int64(t.Seq), sum.least+share*float64(t.LeastWithheld), sum.most+share*float64(t.MostWithheld)
	sum.wouldWithhold += share * float64(t.WouldWithhold)
	for cause, millis := range t.Throttled {
		sum.throttled[cause] += int64(share * float64(millis))
	}
	return int64(left)
}

// sum also returns the node-milliseconds that nodes have most likely counted, and not yet sent.
func (r *run) sum(now, had int64) (sum total, coming int64) {
	if r.tallies() == 0 && r.Ended != 0 { // as in a flood of notices, when listing their nodes would be dear
		return sum, 0
	}
	for _, p := range r.Placings {
		until := cmp.Or(p.Until, now)
		for _, node := range p.names() {
			heard := r.Stays[stayKey{Job: p.Job, Node: node}]
			room, through := until-p.From, p.From
			for _, t := range heard.Tallies {
				sure := min(until, cmp.Or(r.SureUntil[keyOf(t)], never))
				room -= sum.add(t, max(t.Through-sure, int64(t.Millis)-room))
				through = max(through, t.Through)
			}
			heard.At = cmp.Or(heard.At, max(p.From, r.Opened))
			if heard.lately(now) {
				coming += max(until-through, 0)
			}
		}
	}
	for _, u := range r.Undated {
		sum.add(u.Tally, int64(u.Tally.Millis)-min(cmp.Or(r.Ended, now)-r.Started, had-sum.millis))
		if now-u.At <= tallyAge {
			coming += now - u.At
		}
	}
	return sum, coming
}

func (r *run) sumUp(now int64) Record {
	record := r.Record
	sums := &record.Sums
	sums.Jobs, sums.Had = 1, sums.Had+int64(r.Size)*max(now-r.Resized, 0)
	sum, coming := r.sum(now, sums.Had)
	record.Measured, sums.Joules, sums.Withheld = sum.millis, int64(math.Round(sum.joules)), int64(math.Round(sum.withheld))
	record.Seqs, sums.WouldWithhold = sum.seqs, int64(math.Round(sum.wouldWithhold))
	if r.Counts.Tallies > 0 && len(r.Undated) == 0 {
		record.Withheld = Range{Least: int64(sum.least), Most: int64(math.Ceil(sum.most)), Known: true}
	}
	if r.Ended != 0 {
		coming = 0
	}
	sums.Gap = max(sums.Had-record.Measured-coming, 0)
	record.Holds = r.holds(sum.throttled)
	for _, h := range record.Holds {
		sums.Throttled += h.NodeMillis
	}
	record.Peak = max(record.Peak, record.Mean())
	return record
}
