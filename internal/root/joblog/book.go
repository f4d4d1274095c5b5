package joblog

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Times are in milliseconds.
const (
	// An ended job still takes tallies for this long, or for that long while some are missing. Agents repeat
	// each for 10 s, and for longer if no root has it.
	linger, longLinger = 30_000, int64(wire.TallyLife / time.Millisecond)
	// lastTallies is how long those of a job's end take to come, when nothing fails.
	lastTallies = 1000
	// tallyAge is the most by which a running node's tally is behind.
	tallyAge = 6500

	maxMembers = 400 // bytes
)

// A flood of notices must not fill memory. These count tallies, which take up to 400 bytes each.
const (
	// Ended jobs may hold this many, with runTallies more for each job. Past it the oldest linger no more.
	maxLingering, runTallies = 300_000, 8
	// Running jobs may hold this many beyond one for each of their nodes. Past it they take no more of those.
	maxSpare = 300_000
	// So many tags of unknown jobs are kept. Most are of jobs that are long over.
	maxStrangers = 100_000
)

// Book follows the running jobs, and those that have just ended. It does no I/O. Its exported fields are what a restart keeps.
//
// Its times are Unix milliseconds less Stepped, so that a step of the roots' clocks changes no job's length.
// It takes the present as such a time. Entries and records have dates.
type Book struct {
	Fence lease.Fence // of the last entry that it has seen
	Seen  int64       // the latest date of those entries
	Exact bool        // Fence counts all entries. In a book of format 1 it counts only those that changed a job

	// Stepped sums the steps that a majority of the roots' clocks has made.
	Stepped int64 `cbor:",omitempty"`

	lastStep step

	// Listed is the time of the last list, up to which the running jobs are known to have run.
	Listed int64 `cbor:",omitempty"`

	// Known is the time from which the book has every job that has ended. Before it, a node may have counted for one that it lacks.
	Known int64

	Runs []*run `cbor:"-"`

	byKey     map[Key]*run
	byTag     map[uint32]*run
	strangers map[uint32]bool // tags that tallies have named as their previous job, and that no run had
	ceilings  ceilings
	served    state.Served
	crowded   bool   // the running jobs have passed maxSpare
	writes    uint64 // that have begun
	lapses    uint64 // counts the times that it may have missed part of a running job; see inherit.go
	missed    lack   // the times whose jobs it has skipped, until the archive has noted them

	circuitJoules map[string]uint64
}

// NewBook returns an empty one.
func NewBook() *Book { return (&Book{Exact: true}).index() }

func (b *Book) index() *Book {
	b.byKey, b.byTag = make(map[Key]*run, len(b.Runs)), make(map[uint32]*run, len(b.Runs))
	b.circuitJoules, b.strangers = map[string]uint64{}, map[uint32]bool{}
	b.lapses = uint64(len(b.Runs))
	for _, r := range b.Runs {
		b.byKey[r.key()], r.unsaved = r, map[uint64]uint64{}
		for _, tag := range r.Tags {
			b.byTag[tag] = r
		}
	}
	return b
}

// pieces encodes the book, and then each run whose record may still change. Copying it all as one
// piece would stop the whole process, and so its heartbeats, if the collector began meanwhile.
func (b *Book) pieces() [][]byte {
	pieces, saved := [][]byte{nil}, *b
	for _, r := range b.Runs {
		if r.final() && !b.awaitsList(r) {
			saved.Known = max(saved.Known, r.Ended)
		} else {
			pieces = append(pieces, encode(r))
		}
	}
	pieces[0] = encode(saved)
	return pieces
}

// Apply takes in what a Follower has found.
func (b *Book) Apply(now int64, c Changes) {
	b.ceilings.note(now, c.ceiling)
	b.served = c.served
	if c.replayed {
		return
	}
	if present := b.Stepped; b.predatesStep(now, c.at) && !c.skipped {
		b.Stepped = b.lastStep.before
		defer func() { b.Stepped = present }()
	}
	at := cmp.Or(b.timeOf(c.at), now)
	if c.listed {
		b.correctEnds(now, at, &c.times)
		b.addMissedStarts(now, at, &c)
	}
	// A job that changes is replaced by another under the same key, in any order.
	sizes := make(map[*run]int, len(c.jobs))
	dates := map[*run]int64{}
	for _, j := range c.jobs {
		r := b.runOf(now, at, j)
		if r != nil {
			sizes[r], dates[r] = max(sizes[r], j.size), b.timeOf(j.ended)
		}
		if r != nil && r.Ended == 0 {
			r.EndStep = b.Stepped
		}
		if j.size > 0 {
			r.Changed = at
		}
		if j.size > 0 && j.At < c.recovered {
			r.Recovered = c.recovered
		}
	}
	for r, size := range sizes {
		if size > 0 {
			r.resize(now, at, size)
		} else {
			b.end(now, at, dates[r], r, &c)
		}
	}
	b.noteLoans(at, &c)
	for _, u := range c.unseen {
		b.addUnseen(now, u)
	}
	if c.skipped {
		b.noteSkip(now, sizes, c.began)
	}
	if c.listed {
		b.Listed = at
		for _, r := range b.Runs {
			r.Revived = nil
		}
	}
	b.Fence, b.Seen, b.Exact = c.fence, max(b.Seen, b.timeOf(c.at)), true
}

// end takes the time of an entry that ends a run, and that of the end itself if the entry gives one.
func (b *Book) end(now, at, dated int64, r *run, c *Changes) {
	switch {
	case dated == 0 && r.Ended == 0 && r.Revived != nil && (r.Revived.Over || !c.noticed):
		r.guessEnd(now, r.Revived.Known, r.Revived.At)
	case dated != 0 && dated < r.Resized && r.Revived != nil: // it had ended in this book too, and the archive has that record
		r.guessEnd(now, dated, r.Revived.At)
	default:
		r.resize(now, b.endByList(r, &c.times, cmp.Or(dated, at)), 0)
	}
}

// timeOf returns the book's time at a date, or 0 for none.
func (b *Book) timeOf(date int64) int64 {
	if date == 0 {
		return 0
	}
	return date - b.Stepped
}

// miss notes that the archive may lack the jobs that ended from one time, or from 0, until now. That may seem earlier, by a clock that is behind.
func (b *Book) miss(from, now int64) {
	if from != 0 {
		from += b.Stepped
	}
	b.missed.add(Period{from, max(now+b.Stepped, from+1)})
}

// runOf returns nil for the end of a job that the book does not have.
func (b *Book) runOf(now, at int64, j changedJob) *run {
	key := Key{j.Name, j.At}
	r := b.byKey[key]
	if j.size == 0 {
		return r
	}
	if r == nil {
		r = b.open(now, key)
	}
	r.Title, r.Owner, r.Priority, r.RanBefore = j.Title, j.Owner, j.Priority, max(r.RanBefore, j.RanBefore)
	if tag := wire.JobTag(j.Key()); !slices.Contains(r.Tags, tag) {
		r.Tags, b.byTag[tag] = append(r.Tags, tag), r
		if b.strangers[tag] { // tallies have overtaken the entry
			b.doubtFree(func(h heardTally) bool { return h.Tally.Previous == tag })
		}
	}
	if j.Started != r.Listed || j.size > r.Size {
		members := shorten(j.hostlist())
		if r.Nodes > 0 && (members != r.Members || j.size > r.Size) {
			r.Grown = at
		}
		if j.size >= r.Nodes {
			r.Members = members
		}
		r.Listed, r.Revived = j.Started, nil
	}
	if j.revived != nil {
		recovered := b.timeOf(j.revived.At)
		r.Revived = &revival{At: min(recovered, now), Known: min(max(b.timeOf(j.revived.Known), b.Seen), recovered)}
	}
	return r
}

// open adds a run that has no nodes yet.
func (b *Book) open(now int64, key Key) *run {
	started := key.Started - b.Stepped
	r := &run{Record: Record{Key: Key{key.ID, started}}, Resized: started, Opened: now, StartStep: b.Stepped, EndStep: b.Stepped, unsaved: map[uint64]uint64{}}
	b.byKey[key], b.Runs = r, append(b.Runs, r)
	if now-started > tallyAge {
		b.lapses++
	}
	return r
}

// addUnseen adds an ended run that is all gap.
func (b *Book) addUnseen(now int64, u state.UnseenRun) {
	r := b.open(now, Key{u.Line.Name, u.From})
	r.Title, r.Owner, r.Priority, r.Members = u.Line.Title, u.Line.Owner, u.Line.Priority, shorten(u.Line.Nodes)
	r.resize(now, r.Started, u.Size)
	r.resize(now, b.timeOf(u.Until), 0)
}

func shorten(list string) string {
	if len(list) > maxMembers {
		return strings.Clone(list[:maxMembers]) + "..."
	}
	return list
}

// noteSkip follows entries that this root never saw. It takes the jobs that run after them.
// An empty book that begins with its cluster has missed nothing, or what Import has noted.
func (b *Book) noteSkip(now int64, listed map[*run]int, began bool) {
	if b.Exact && (!began || b.Fence != lease.Fence{}) {
		b.miss(b.Seen, now)
	}
	for _, r := range b.Runs {
		if _, found := listed[r]; !found && r.Ended == 0 {
			r.EndStep = b.Stepped
			r.guessEnd(now, b.Seen, now)
		}
		r.Unseen += int64(r.Size) * max(now-max(b.Seen, r.Started), 0)
		b.lapses++
	}
	b.Known = now
	b.doubtFree(func(h heardTally) bool { return h.Tally.Previous != 0 && h.Opening.At > b.Seen })
}

// doubtFree takes back what freeFrom said of some tallies, while the book lacked the jobs before them. Their next words ask it again.
func (b *Book) doubtFree(chosen func(heardTally) bool) {
	for _, r := range b.Runs {
		for slot, h := range r.Tallies {
			if h.Free != never && chosen(h) {
				h.Free = never
				r.Tallies[slot], r.archived = h, false
			}
		}
	}
}

// Hear takes in a wire.Tallies or a wire.Draws. It returns the tallies that may be acknowledged.
func (b *Book) Hear(now int64, m wire.Message) []wire.TallyName {
	switch m := m.(type) {
	case *wire.Tallies:
		return b.hearTallies(now, m.List)
	case *wire.Draws:
		for _, d := range m.Jobs {
			if r := b.byTag[d.Job]; r != nil && r.Ended == 0 {
				r.hearDraw(now, m.Manager, d)
			}
		}
	}
	return nil
}

func (b *Book) hasRoom(r *run, t *wire.Tally) bool {
	if !b.crowded || len(r.Tallies) < r.Nodes {
		return true
	}
	_, known := r.Tallies[r.slotOf(t)]
	return known
}

// noteHandover looks at a tally for what it shows of the one before it on its node.
func (b *Book) noteHandover(now int64, r *run, slot uint64, t *wire.Tally) {
	_, known := r.Tallies[slot]
	switch previous := b.byTag[t.Previous]; {
	case previous == nil:
		if len(b.strangers) >= maxStrangers {
			clear(b.strangers)
		}
		b.strangers[t.Previous] = true
	case !known && previous != r:
		previous.noteSuccessor(now, t, r)
	}
}

// freeFrom returns the time from which a tally's node was the job's, and counted for no other, or never if that is unknown.
func (b *Book) freeFrom(r *run, t *wire.Tally) int64 {
	previous, since := b.byTag[t.Previous], max(r.Started, r.Grown)
	switch {
	case t.Job != r.Tags[0]: // the job's nodes have changed, and this one may be new to it
		return never
	case previous == nil || previous.EndGuessed:
		return max(since, b.Known)
	case previous.Ended == 0 || previous == r:
		return never
	case previous.Ended <= since+together:
		return since
	}
	return previous.Ended
}

// Ended returns the records of ended jobs that have changed since the last call, and forgets the jobs that have lingered.
func (b *Book) Ended(now int64) (records []Record) {
	lingering, spare := b.countTallies()
	b.crowded = spare > maxSpare
	b.Runs = slices.DeleteFunc(b.Runs, func(r *run) bool {
		if r.Ended == 0 && len(r.Tallies) > r.Nodes {
			r.settle(now)
		}
		if r.Ended == 0 || lingering <= maxLingering && r.awaitsTallies(now) {
			return false
		}
		if !r.archived {
			records, r.archived = append(records, r.record(now)), true
		}
		since := now - r.Closed
		over := since > longLinger || since > linger && r.complete() && !b.awaitsList(r) || since < 0 // a clock that was set back would keep it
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
	b.Known = max(b.Known, min(r.Ended, r.Closed))
	delete(b.byKey, r.key())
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

// ending returns the records of the ended jobs that Ended holds back for their last tallies.
func (b *Book) ending(now int64) (records []Record) {
	for _, r := range b.Runs {
		if r.Ended != 0 && !r.archived {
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
