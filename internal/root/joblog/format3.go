package joblog

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"wattlease/internal/protocol/cause"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/state"
)

// Up to format 3 of the log, each root made its own records, from a book of the running jobs that it kept in its file, and
// copied the others'. This file carries a root over from that:
//
//   - Until the log has format 4, the root goes on with that book, but measures nothing. A job that ends gets
//     a record with what the book had, and a gap for the rest. The last release can still read the file.
//   - The root copies the others' records of that time to their end, and keeps the fullest one of each run.
//   - What the books had measured for jobs that still run is offered to the leader.

// firstNumber is above every place in a feed of that time, and below every billing.Record.Number.
const firstNumber = 1 << 32

// formerBook has the fields that the last release needs of its book. Its times are dates less Stepped.
type formerBook struct {
	Fence   lease.Fence // of the last entry that it has seen
	Seen    int64       // the latest time of those entries
	Exact   bool        // Fence counts all entries. In a book of format 1 it counts only those that changed a job
	Stepped int64       `cbor:",omitempty"`
	Known   int64       // it has no job that ended before this time

	runs map[billing.Key]*formerRun
}

func newFormerBook() formerBook {
	return formerBook{Exact: true, runs: map[billing.Key]*formerRun{}}
}

type formerRun struct {
	billing.Record
	Tags            []uint32
	Size            int
	Resized, Opened int64            // Sums.Had is counted up to Resized
	Limits          map[string]int64 // the part of its time under wire.ByCap that each named limit caused
	Circuits        map[string]int64 // how often each was seen to throttle a node

	StartStep, EndStep int64 `cbor:",omitempty"` // the book's Stepped at each end

	Tallies cbor.RawMessage `cbor:",omitempty"`
	Settled cbor.RawMessage `cbor:",omitempty"` // the sum of others
}

type formerTally struct {
	Millis, Missed, Withheld int64
	Joules                   float64
	Throttled                [wire.NoLease + 1]int64
}

// pace returns how many of the root's milliseconds were in one of the node's. The tally is stored with two sightings, each a time and its age then.
func (t *formerTally) pace(fields []cbor.RawMessage) float64 {
	const maxDrift = 0.055
	var first, last [2]int64
	if len(fields) < 4 || decoder.Unmarshal(fields[2], &first) != nil || decoder.Unmarshal(fields[3], &last) != nil {
		return 1
	}
	gained := (last[0] - last[1]) - (first[0] - first[1])
	return 1 + min(max(float64(gained)/float64(max(t.Millis+t.Missed, 1)), -maxDrift), maxDrift)
}

// measurement adds up the run's tallies. Each began when its node heard of the job, so the time before is left out.
func (r *formerRun) measurement() billing.Measurement {
	var heard map[uint64][]cbor.RawMessage
	_ = decoder.Unmarshal(r.Tallies, &heard) // what cannot be read is a gap
	var sum wire.Counts
	for _, fields := range slices.AppendSeq([][]cbor.RawMessage{{r.Settled}}, maps.Values(heard)) {
		if t := (formerTally{}); len(fields) > 0 && decoder.Unmarshal(fields[0], &t) == nil {
			pace := t.pace(fields)
			counts := wire.Counts{Millis: int64(math.Round(pace * float64(t.Millis))), Joules: int64(math.Ceil(pace * t.Joules)), Withheld: t.Withheld}
			copy(counts.Throttled[:], t.Throttled[:])
			sum.Add(counts, 1)
		}
	}
	var named []billing.Hold
	for _, name := range slices.Sorted(maps.Keys(r.Limits)) {
		named = append(named, billing.Hold{Code: cause.Limit, Name: name, NodeMillis: r.Limits[name]})
	}
	var looks int64
	for _, seen := range r.Circuits {
		looks += seen
	}
	for _, name := range slices.Sorted(maps.Keys(r.Circuits)) {
		share := float64(r.Circuits[name]) / float64(looks)
		named = append(named, billing.Hold{Code: cause.Circuit, Name: name, NodeMillis: int64(share * float64(sum.Throttled[wire.ByCircuit]))})
	}
	ownLimit := func(circuit string) cause.Bounds { return cause.Bounds{Circuit: circuit} }
	return billing.Measurement{Millis: sum.Millis, Joules: sum.Joules, Withheld: sum.Withheld, Peak: r.Peak, Holds: billing.HoldsOf(sum.Throttled, named, ownLimit)}
}

func (r *formerRun) resize(at int64, size int) {
	at = max(at, r.Resized)
	r.Sums.Had, r.Resized, r.Size, r.Nodes = r.Sums.Had+int64(r.Size)*(at-r.Resized), at, size, max(r.Nodes, size)
}

// record describes the run up to its last resize.
func (r *formerRun) record() billing.Record {
	record := r.Record
	record.Started, record.Lasted = r.Started+r.StartStep, r.Resized-r.Started
	if r.Size == 0 {
		record.Ended = max(r.Resized+r.EndStep, 1)
	}
	record.Charge(r.measurement().AtMost(record.Sums.Had))
	return record
}

// follower reads how far the file has followed the log. The records that it returns with that are of
// jobs which had ended just before a root of format 3 stopped, and are only in its book.
func (a *archive) follower() (follower, error) {
	f := newFollower()
	b := &f.former
	err := a.view(func(c *contents) {
		var running []billing.Inheritance
		c.meta.get(runningKey, &running)
		f.running.add(running...)
		if f.position, b.Exact = c.position, !a.plain; c.book.Bucket == nil {
			return
		}
		for place, piece := range c.book.from(nil) {
			if bytes.Equal(place, placeKey(0)) {
				b.Exact = false // unless the piece says so
				c.book.read(place, piece, b)
				continue
			}
			r := new(formerRun)
			c.book.read(place, piece, r)
			switch record := r.record(); {
			case r.Size > 0:
				record.Sums.Had = math.MaxInt64 // the book cuts it to the run's time
				record.Charge(r.measurement())
				b.runs[record.Key], f.heard[record.Key] = r, billing.Inheritance{Record: record}
			case c.Last == 0 && c.jobs.Bucket.Get(jobKey(record.Key)) == nil:
				f.records = append(f.records, record)
			}
		}
	})
	if f.Last == 0 && b.Seen != 0 {
		f.Seen = b.Seen + b.Stepped
	}
	return f, err
}

func (b *formerBook) pieces() [][]byte {
	b.Known = b.Seen
	pieces := [][]byte{encode(b)}
	for _, r := range b.runs {
		pieces = append(pieces, encode(r))
	}
	return pieces
}

func (c *change) putBook(pieces [][]byte) (err error) {
	tx, name := c.book.Bucket.Tx(), []byte("book")
	if err := tx.DeleteBucket(name); err != nil {
		return err
	}
	if c.book.Bucket, err = tx.CreateBucket(name); err != nil {
		return err
	}
	c.book.Bucket.FillPercent = 1
	for i, piece := range pieces {
		err = errors.Join(err, c.book.Put(placeKey(uint64(i)), piece))
	}
	return err
}

// followFormer takes in an entry of format 3 or older, or the one that switches to format 4.
func (f *follower) followFormer(s *state.State, jumped bool, now func() int64) {
	b, changes := &f.former, s.JobChanges()
	if !b.Fence.Less(f.fence) { // a root that restarts applies old entries again
		return
	}
	if jumped {
		if b.Exact && (!changes.Began || b.Fence != lease.Fence{}) || changes.Began && len(s.Gaps) > 0 {
			f.miss(now())
		}
		changes.Jobs = slices.Collect(s.Jobs())
		maps.DeleteFunc(b.runs, func(key billing.Key, _ *formerRun) bool {
			return s.Job(key.ID) == nil || s.Job(key.ID).At != key.Started
		})
	}
	for _, j := range changes.Jobs {
		at, key, present := cmp.Or(changes.At, now())-b.Stepped, j.Label().Key, s.Job(j.Name)
		switch r := b.runs[key]; {
		case present == j:
			b.place(j, at)
		case r != nil && (present == nil || present.At != j.At):
			if ended := changes.Ends[j.Name]; ended != 0 {
				at = min(at, ended-b.Stepped)
			}
			r.EndStep = b.Stepped
			r.resize(at, 0)
			f.records = append(f.records, r.record())
			delete(b.runs, key)
		}
	}
	if b.Fence, b.Exact = f.fence, true; changes.At != 0 {
		b.Seen, f.Seen = max(b.Seen, changes.At-b.Stepped), max(f.Seen, changes.At)
	}
}

func (b *formerBook) place(j *state.Job, at int64) {
	label := j.Label()
	r := b.runs[label.Key]
	if r == nil {
		at = j.At - b.Stepped
		r = &formerRun{Tags: []uint32{wire.JobTag(j.Key())}, Resized: at, Opened: at, StartStep: b.Stepped}
		b.runs[label.Key] = r
	}
	if label.Started, label.Members = j.At-r.StartStep, r.Members; j.Size() >= r.Nodes {
		label.Members = billing.Shorten(j.Hostlist()())
	}
	r.Label = label
	r.resize(at, j.Size())
}

// FormerRun describes a job's present run while the log has format 3.
func (k *Keeper) FormerRun(key billing.Key) (records []billing.Record) {
	var copied formerRun
	k.withFollower(func(f *follower) {
		if r := f.former.runs[key]; r != nil {
			copied = *r
			copied.resize(k.date()-f.former.Stepped, r.Size)
		}
	})
	if copied.Size > 0 {
		records = append(records, copied.record())
	}
	return records
}

// formerRuns encodes the running jobs as a root of format 3 expects them when it sends standingOnly. It returns nil once the log has a later format.
func (k *Keeper) formerRuns() (encoded []byte) {
	k.withFollower(func(f *follower) {
		if f.Last == 0 && f.book != nil {
			encoded = encode(slices.Collect(maps.Values(f.former.runs)))
		}
	})
	return encoded
}

func (h *head) hasMerged(root int) bool { return h.Native || slices.Contains(h.Merged, root) }

// hasMergedEnough reports whether the records of a majority have been copied, and those of every root that answers.
func (h *head) hasMergedEnough(roots map[int]other) bool {
	for id, o := range roots {
		if !h.hasMerged(id) && !o.unreachable {
			return false
		}
	}
	return h.Native || 2*(len(h.Merged)+1) > len(roots)+1
}

// mergeFormer copies another root's records of format 3, from where the last release had got to. It is done once both roots have seen the switch.
func (k *Keeper) mergeFormer(id int, fetch Fetch, h head, theirs standing) (reached Cursor, _ error) {
	if reached = h.Cursors[id]; h.hasMerged(id) {
		return reached, k.compareFormer(id, fetch, h, theirs)
	}
	err := k.fetchRange(fetch, h, theirs.Lacks, reached, func(c *change, next Cursor) bool {
		if next.Place < firstNumber {
			c.Cursors[id], reached = next, next
		}
		return next.Place < firstNumber
	})
	if err != nil || h.Last == 0 || theirs.Last == 0 {
		return reached, err
	}
	return reached, k.amend(h, func(c *change) { c.Merged = append(c.Merged, id) })
}

// compareFormer reads them all once more, when no reader waits for that. The last release kept its own record if another was as full, so the roots' could differ.
func (k *Keeper) compareFormer(id int, fetch Fetch, h head, theirs standing) error {
	if h.Native || h.Lacks.Sought || slices.Contains(h.Compared, id) {
		return nil
	}
	if err := k.fetchRange(fetch, h, theirs.Lacks, Cursor{}, func(_ *change, next Cursor) bool { return next.Place < firstNumber }); err != nil {
		return err
	}
	return k.amend(h, func(c *change) { c.Compared = append(c.Compared, id) })
}

// fuller reports whether one root's record of format 3 should replace another's of the same run.
func fuller(r, other *billing.Record) bool {
	if r.EndGuessed != other.EndGuessed {
		return other.EndGuessed
	}
	return cmp.Or(
		cmp.Compare(max(r.Measured, r.Shortened), max(other.Measured, other.Shortened)),
		cmp.Compare(other.Ended, r.Ended), cmp.Compare(other.Sums.Joules, r.Sums.Joules),
		cmp.Compare(r.Sums.Withheld, other.Sums.Withheld), cmp.Compare(r.Sums.Throttled, other.Sums.Throttled), cmp.Compare(r.Peak, other.Peak),
		slices.CompareFunc(r.Holds, other.Holds, func(a, b billing.Hold) int {
			return cmp.Or(cmp.Compare(a.NodeMillis, b.NodeMillis), cmp.Compare(a.Code, b.Code), cmp.Compare(a.Name, b.Name))
		}),
	) > 0
}
