package joblog

import (
	"cmp"
	"slices"
	"strings"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// Times are in milliseconds.
const (
	// linger is how long an ended job still takes tallies. Agents repeat them for 10 s.
	linger = 30_000
	// lastTallies is how long those of a job's end take to come, when nothing fails.
	lastTallies = 1000
	// tallyAge is the most by which a running node's tally is behind.
	tallyAge = 6500

	maxMembers = 400 // bytes
)

// A flood of notices must not fill memory. These count tallies, which take up to 300 bytes each.
const (
	// Ended jobs may hold this many, with runTallies more for each job. Past it the oldest linger no more.
	maxLingering, runTallies = 300_000, 8
	// Running jobs may hold this many beyond one for each of their nodes. Past it they take no more of those.
	maxSpare = 300_000
)

// Book follows the running jobs, and those that have just ended. It does no I/O, and takes
// the time as Unix milliseconds. Its exported fields are what a restart keeps.
type Book struct {
	Fence lease.Fence // of the last entry that it has seen
	Seen  int64       // the latest date of those entries
	Exact bool        // Fence counts all entries. In a book of format 1 it counts only those that changed a job
	Runs  []*run      `cbor:"-"`

	byKey    map[Key]*run
	byTag    map[uint32]*run
	ceilings ceilings
	crowded  bool // the running jobs have passed maxSpare
	missed   lack // the times whose jobs it has skipped, until the archive has noted them

	circuitJoules map[string]uint64
}

// NewBook returns an empty one.
func NewBook() *Book { return new(Book).index() }

func (b *Book) index() *Book {
	b.byKey, b.byTag = make(map[Key]*run, len(b.Runs)), make(map[uint32]*run, len(b.Runs))
	b.circuitJoules = map[string]uint64{}
	for _, r := range b.Runs {
		b.byKey[r.Key] = r
		for _, tag := range r.Tags {
			b.byTag[tag] = r
		}
	}
	return b
}

// pieces encodes the book, and then each run that the archive lacks. Copying it all as one
// piece would stop the whole process, and so its heartbeats, if the collector began meanwhile.
func (b *Book) pieces() [][]byte {
	pieces := [][]byte{encode(b)}
	for _, r := range b.Runs {
		if !r.archived {
			pieces = append(pieces, encode(r))
		}
	}
	return pieces
}

// Apply takes in what a Follower has found.
func (b *Book) Apply(now int64, c Changes) {
	b.ceilings.note(now, c.ceiling)
	if c.replayed {
		return
	}
	at := cmp.Or(c.at, now)
	if c.skipped && b.Exact {
		b.missed.add(Period{b.Seen, now})
	}
	// A job that changes is replaced by another under the same key, in any order.
	sizes := make(map[*run]int, len(c.jobs))
	for _, j := range c.jobs {
		r := b.runOf(now, j)
		if r != nil {
			sizes[r] = max(sizes[r], j.size)
		}
	}
	for r, size := range sizes {
		r.resize(now, at, size)
	}
	if c.skipped {
		b.endMissing(now, sizes)
	}
	b.Fence, b.Seen, b.Exact = c.fence, max(b.Seen, c.at), true
}

// runOf returns nil for the end of a job that the book does not have.
func (b *Book) runOf(now int64, j changedJob) *run {
	key := Key{j.Name, j.At}
	r := b.byKey[key]
	if j.size == 0 {
		return r
	}
	if r == nil {
		r = &run{Record: Record{Key: key}, Resized: j.At, Opened: now}
		b.byKey[key], b.Runs = r, append(b.Runs, r)
	}
	r.Title, r.Owner, r.Priority = j.Title, j.Owner, j.Priority
	if tag := wire.JobTag(j.Key()); !slices.Contains(r.Tags, tag) {
		r.Tags, b.byTag[tag] = append(r.Tags, tag), r
		r.Members = shorten(j.hostlist())
	}
	return r
}

func shorten(list string) string {
	if len(list) > maxMembers {
		return strings.Clone(list[:maxMembers]) + "..."
	}
	return list
}

func (b *Book) endMissing(now int64, listed map[*run]int) {
	for _, r := range b.Runs {
		if _, found := listed[r]; !found && r.Ended == 0 {
			r.resize(now, b.Seen, 0)
			r.EndGuessed = true
		}
	}
}

// Hear takes in a wire.Tallies or a wire.Draws.
func (b *Book) Hear(now int64, m wire.Message) {
	switch m := m.(type) {
	case *wire.Tallies:
		limit := b.ceilings.tightestLimit(now)
		for _, t := range m.List {
			if r := b.byTag[t.Job]; r != nil && b.hasRoom(r, t) {
				r.hearTally(now, t, b.byTag[t.Previous], limit)
			}
		}
	case *wire.Draws:
		for _, d := range m.Jobs {
			if r := b.byTag[d.Job]; r != nil && r.Ended == 0 {
				r.hearDraw(now, m.Manager, d)
			}
		}
	}
}

func (b *Book) hasRoom(r *run, t wire.Tally) bool {
	most := talliesPerNode * r.Nodes
	if b.crowded {
		most = r.Nodes
	}
	if len(r.Tallies) < most {
		return true
	}
	_, known := r.Tallies[t.ID]
	return known
}

// Ended returns the records of ended jobs that have changed since the last call, and forgets the jobs that have lingered.
func (b *Book) Ended(now int64) (records []Record) {
	lingering, spare := b.countTallies()
	b.crowded = spare > maxSpare
	b.Runs = slices.DeleteFunc(b.Runs, func(r *run) bool {
		if r.Ended == 0 || lingering <= maxLingering && r.awaitsTallies(now) {
			return false
		}
		if !r.archived {
			records, r.archived = append(records, r.record(now)), true
		}
		over := now-r.Closed > linger || r.Closed > now // a clock that was set back would keep it
		if !over && lingering <= maxLingering {
			return false
		}
		lingering -= len(r.Tallies) + runTallies
		b.forget(r)
		return true
	})
	return records
}

// countTallies counts those that maxLingering and maxSpare bound.
func (b *Book) countTallies() (lingering, spare int) {
	for _, r := range b.Runs {
		if r.Ended != 0 {
			lingering += len(r.Tallies) + runTallies
		} else {
			spare += max(len(r.Tallies)-r.Nodes, 0)
		}
	}
	return lingering, spare
}

func (b *Book) forget(r *run) {
	delete(b.byKey, r.Key)
	for _, tag := range r.Tags {
		if b.byTag[tag] == r {
			delete(b.byTag, tag)
		}
	}
}

// Records returns the runs of one job.
func (b *Book) Records(now int64, id string) (records []Record) {
	for _, r := range b.Runs {
		if r.ID == id {
			records = append(records, r.record(now))
		}
	}
	return records
}

// awaitsTallies reports whether a job that ended before a time is about to get its last. An empty id is any.
func (b *Book) awaitsTallies(now, before int64, id string) bool {
	return slices.ContainsFunc(b.Runs, func(r *run) bool {
		named := id == "" || r.ID == id
		return named && r.Closed <= before && r.awaitsTallies(now)
	})
}
