// Package seating says which jobs run on which nodes. It is the part of the roots' state that job notices change.
//
// Each node has a Seat. Seats are small and lie side by side in memory, so a notice for a range of nodes touches a few
// cache lines, and none of the nodes' own records. N is such a record, which this package only hands back.
//
// A Table keeps these true, and Check recounts them:
//
//   - A job is in the table exactly while it has a seat.
//   - A seat counts for the newest of its jobs of the highest priority.
//   - A job's exported fields never change, so a reader may keep it. Another job takes its place instead.
package seating

import (
	"cmp"
	"iter"
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/bookkeeping"
)

// Job is an announced job. It ends when told to, or when it has no node left.
type Job[N any] struct {
	Name     string
	Title    string        // for people
	Owner    billing.Owner `cbor:",omitzero"`
	Priority power.Priority
	Pinned   bool   `cbor:",omitempty"` // an operator chose Priority, so no notice changes it
	Started  uint64 // revision of the last start or list that gave it its nodes
	At       int64  // when its run began, in Unix milliseconds
	Tag      uint64 `cbor:",omitempty"` // see Key

	RanBefore int64 `cbor:",omitempty"` // for how many milliseconds it had run when this run began, as its scheduler counts

	Range       power.JobRange `cbor:",omitzero"`
	RangePinned bool           `cbor:",omitempty"`            // an operator chose Range, so no notice changes it
	Preempts    bool           `cbor:",omitempty" format:"5"` // it started beside a job with a range, and no list has yet said if that one still runs

	Shares []bookkeeping.Share `cbor:",omitempty" format:"6"`

	nameSum uint32
	named   []*Seat[N] // it may have lost up to half of them since
	written string     // the hostlist that named is from, which may have had more; only until Placement is called
	has     int        // seats
	counted int        // of those, the ones that count for it
	changed uint64     // revision that last changed the jobs of any of its seats
	resized uint64     // and that last gave it seats, or took some

	numbered numbered
}

// On names the seats that a job is to get, and the hostlist that they are from, if there is one. It returns the job.
func (j *Job[N]) On(seats []*Seat[N], written string) *Job[N] {
	j.named, j.written = seats, written
	return j
}

// Anew returns a job that may take j's place. It differs only in having no seats yet.
func (j *Job[N]) Anew() *Job[N] {
	next := *j
	next.named, next.has, next.counted, next.changed, next.resized = j.seats(), 0, 0, 0, 0
	return &next
}

// Named returns the seats that the job is to get. Once it runs, it may have lost some of them. The list must not be changed.
func (j *Job[N]) Named() []*Seat[N] { return j.named }

// seats returns those that the job has. The list must not be changed.
func (j *Job[N]) seats() []*Seat[N] {
	if j.has == len(j.named) {
		return slices.Clip(j.named)
	}
	has := make([]*Seat[N], 0, j.has)
	for _, seat := range j.named {
		if seat.Runs(j) {
			has = append(has, seat)
		}
	}
	return has
}

// Nodes yields the job's nodes, but for shared ones that count for another job.
func (j *Job[N]) Nodes() iter.Seq[N] {
	return func(yield func(N) bool) {
		for _, seat := range j.named {
			if seat.job == j && !yield(seat.Node) {
				return
			}
		}
	}
}

// Size returns how many nodes the job has, which is 0 before it starts and once it has ended or been replaced.
func (j *Job[N]) Size() int { return j.has }

// Lent returns how many of the job's nodes count for other jobs.
func (j *Job[N]) Lent() int { return j.has - j.counted }

// Hostlist returns a function that names the job's nodes, and some that it may have lost. Anyone may call that.
func (j *Job[N]) Hostlist() func() string {
	named := j.named
	return func() string { return hostlistOf(named) }
}

func hostlistOf[N any](seats []*Seat[N]) string {
	names := make([]string, len(seats))
	for i, seat := range seats {
		names[i] = seat.Name
	}
	return hostlist.Compress(names)
}

// ChangedSince reports whether the job or its nodes may differ from those of a revision.
func (j *Job[N]) ChangedSince(revision uint64) bool { return j.changed > revision }

// Key tells the job's run from others in a few bytes, and is not 0. One that an entry of format 1 or 2 started has no tag.
func (j *Job[N]) Key() uint64 { return cmp.Or(j.Tag, j.Started+uint64(j.nameSum)) }

// Label describes the job as its record does, but for its nodes.
func (j *Job[N]) Label() billing.Label {
	return billing.Label{Key: billing.Key{ID: j.Name, Started: j.At}, Title: j.Title, Priority: j.Priority, Range: j.Range, Repeat: j.RanBefore != 0, Owner: j.Owner}
}

// PinnedFor reports whether a start or a list that names this owner leaves the job's priority as it is. j may be nil.
func (j *Job[N]) PinnedFor(owner billing.Owner) bool {
	return j != nil && j.Pinned && owner.MayBe(j.Owner)
}

// KeepPins gives the job what an operator chose for an earlier run of it.
func (j *Job[N]) KeepPins(old *Job[N]) { j.Pin(old.Pins()) }

// Pins are what an operator has chosen for a job. Either may be nil.
type Pins struct {
	Priority *power.Priority `cbor:",omitzero"`
	Range    *power.JobRange `cbor:",omitzero"`
}

// Pins returns the job's.
func (j *Job[N]) Pins() (pins Pins) {
	if j.Pinned {
		pins.Priority = new(j.Priority)
	}
	if j.RangePinned {
		pins.Range = new(j.Range)
	}
	return pins
}

// Pin gives the job an operator's choices.
func (j *Job[N]) Pin(pins Pins) {
	if pins.Priority != nil {
		j.Priority, j.Pinned = *pins.Priority, true
	}
	if pins.Range != nil {
		j.Range, j.RangePinned = *pins.Range, true
	}
}

// Continues reports whether j can take old's place on its nodes, so that managers see no new start. old may be nil.
func (j *Job[N]) Continues(old *Job[N]) bool {
	return old != nil && j.At == old.At && j.HasNodesOf(old)
}

// HasNodesOf reports whether j names just the seats that a running job has.
func (j *Job[N]) HasNodesOf(old *Job[N]) bool {
	if old.has != len(j.named) {
		return false
	}
	// The first test visits no seat, and is the one that a periodic list passes.
	return slices.Equal(j.named, old.named) || !slices.ContainsFunc(j.named, func(seat *Seat[N]) bool { return !seat.Runs(old) })
}

// Meets reports whether j names any seat that a running job has.
func (j *Job[N]) Meets(old *Job[N]) bool {
	return slices.ContainsFunc(j.named, func(seat *Seat[N]) bool { return seat.Runs(old) })
}

// HasNewsOf reports whether a listed job differs from the running one that it continues.
func (j *Job[N]) HasNewsOf(old *Job[N]) bool {
	return j.Owner != old.Owner || j.Title != old.Title || j.Priority != old.Priority || j.Range != old.Range || j.Preempts != old.Preempts ||
		!slices.Equal(j.Shares, old.Shares)
}
