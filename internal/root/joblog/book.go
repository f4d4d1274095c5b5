package joblog

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// Times are in milliseconds.
const (
	// linger is how long an ended job still takes tallies, and longLinger how long while it lacks some. Agents remember about as much.
	linger, longLinger = 30_000, 600_000
	// lastTallies is how long those of a job's end may take to come, when nothing fails.
	lastTallies = 2500
	// tallyAge is the most by which a running node's tally is behind.
	tallyAge = 6500

	never = math.MaxInt64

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
	Seen  int64       // the latest date in the log at which the jobs that it has as running still ran
	Runs  []*run      `cbor:"-"`
	Idle  []Record    `cbor:",omitempty"` // the minutes that have yet to be collected; see idle.go

	byKey    map[Key]*run
	byTag    map[uint32]*run
	ceilings ceilings
	crowded  bool            // the running jobs have passed maxSpare
	unknown  []wire.NodeStay // that agents count for, and that the book lacks

	interrupted int64 // see Interrupt

	circuitJoules map[string]uint64
	idleHeard     map[uint32]int64 // when each manager last told of its idle nodes
}

// NewBook returns an empty one.
func NewBook() *Book { return new(Book).index() }

func (b *Book) index() *Book {
	b.byKey, b.byTag = make(map[Key]*run, len(b.Runs)), make(map[uint32]*run, len(b.Runs))
	b.circuitJoules = map[string]uint64{}
	for _, r := range b.Runs {
		if r.Older != nil {
			r.Undated, r.Older = r.Older, nil
		}
		b.byKey[r.Key] = r
		for _, tag := range r.Tags {
			b.byTag[tag] = r
		}
	}
	return b
}

// pieces encodes the book, and then each run that the archive lacks or that may yet grow. Copying it all as one
// piece would stop the whole process, and so its heartbeats, if the collector began meanwhile.
func (b *Book) pieces() [][]byte {
	pieces := [][]byte{encode(b)}
	for _, r := range b.Runs {
		if !r.archived || r.lacksTallies() {
			pieces = append(pieces, encode(r))
		}
	}
	return pieces
}

// Apply takes in what a Follower has found.
func (b *Book) Apply(now int64, c Changes) {
	at := cmp.Or(c.at, now)
	if b.interrupted != 0 && at > b.interrupted+shortStop { // earlier entries were saved before the root stopped
		b.doubtAll(now)
	}
	// The state lists its jobs in no order, and that of Runs is the order in which nodes are told of them.
	slices.SortStableFunc(c.jobs, func(a, b changedJob) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Name, b.Name)) })
	// A job that changes is replaced by another under the same key, in any order.
	latest := make(map[*run]changedJob, len(c.jobs))
	for _, j := range c.jobs {
		if r := b.runOf(now, j); r != nil && j.size >= latest[r].size {
			latest[r] = j
		}
	}
	for r, j := range latest {
		if c.all && j.size > 0 {
			r.dropLost(now, b.Seen, j)
		}
		if j.size == 0 || j.hostlist != nil {
			r.place(now, at, j)
		}
	}
	if c.all {
		b.endMissing(now, latest)
	}
	if c.all && c.recovering {
		b.doubtAll(now)
	}
	if c.listed {
		b.noteList(latest)
	}
	b.Fence, b.Seen = c.fence, max(b.Seen, c.at)
	b.ceilings.note(now, c.ceiling)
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
	r.Title, r.Owner, r.Priority, r.Number = j.Title, j.Owner, j.Priority, j.Number
	r.weigh(now, j)
	if tag := wire.JobTag(j.Key()); !slices.Contains(r.Tags, tag) {
		r.Tags, b.byTag[tag] = append(r.Tags, tag), r
	}
	return r
}

func shorten(list string) string {
	if len(list) > maxMembers {
		return strings.Clone(list[:maxMembers]) + "..."
	}
	return list
}

func (b *Book) endMissing(now int64, listed map[*run]changedJob) {
	for _, r := range b.Runs {
		if _, found := listed[r]; !found && r.Ended == 0 {
			r.place(now, b.Seen, changedJob{})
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
			if r := b.byTag[t.Job]; r != nil {
				r.hearTally(now, t, b.roomIn(r), limit)
			}
			if t.Dated && !t.Closed && !b.knows(t.Job) && len(b.unknown) < maxUnknown {
				b.unknown = append(b.unknown, wire.NodeStay{Node: t.Node, Stay: wire.Stay{Job: t.Job, Void: true}})
			}
		}
	case *wire.Draws:
		for _, d := range m.Jobs {
			if d.Job == 0 {
				b.hearIdle(now, m.Manager, d)
			} else if r := b.byTag[d.Job]; r != nil && r.Ended == 0 {
				r.hearDraw(now, m.Manager, d)
			}
		}
	}
}

// roomIn reports whether a run may take one more tally.
func (b *Book) roomIn(r *run) bool {
	if b.crowded {
		return r.tallies() < r.Nodes
	}
	return r.tallies() < talliesPerNode*r.Nodes
}

// Ended returns the records of ended jobs that have changed since the last call, and forgets the jobs that have lingered.
func (b *Book) Ended(now int64) (records []Record) {
	lingering, spare := b.countTallies()
	b.crowded = spare > maxSpare
	b.findSharers(now, b.Runs)
	b.Runs = slices.DeleteFunc(b.Runs, func(r *run) bool {
		if r.Ended == 0 || lingering <= maxLingering && r.awaitsTallies(now) {
			return false
		}
		if !r.archived {
			records, r.archived = append(records, r.record(now)), true
		}
		since := now - r.Closed // is negative if the clock was set back
		over := since < 0 || since > longLinger || since > linger && !r.lacksTallies()
		if !over && lingering <= maxLingering {
			return false
		}
		lingering -= r.bulk()
		b.forget(r)
		return true
	})
	return records
}

// bulk is what an ended run counts for against maxLingering.
func (r *run) bulk() int { return max(r.tallies(), r.Nodes) + runTallies }

// countTallies counts those that maxLingering and maxSpare bound.
func (b *Book) countTallies() (lingering, spare int) {
	for _, r := range b.Runs {
		if r.Ended != 0 {
			lingering += r.bulk()
		} else {
			spare += max(r.tallies()-r.Nodes, 0)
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
			b.findSharers(now, []*run{r})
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
