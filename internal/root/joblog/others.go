package joblog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"wattlease/internal/protocol/lease"
)

const (
	// copyGap is how often a root reads each other's feed, unless a question is waiting.
	copyGap = 3 * time.Second

	// Gather waits this long for a majority of the roots, and that long for the rest.
	majorityWait, restWait = 4 * time.Second, 300 * time.Millisecond
)

// ErrAllDamaged lasts until an operator acts, so that no backup without the past replaces one that has it.
var ErrAllDamaged = errors.New("no root has whole records, since " + FileName + " was damaged or deleted. Restore a backup, or remove " +
	FileName + damagedSuffix + " from the roots' data directories to go on without the lost jobs")

// ErrForeign says that the other root holds another cluster. Nothing is copied from it, and nothing waits for it.
var ErrForeign = errors.New("that root holds another cluster's data")

// Fetch returns the result of another root's Feed.
type Fetch func(Cursor) ([]byte, error)

// others is what a keeper knows of the other roots' archives.
type others struct {
	mu    sync.Mutex
	roots map[int]*other
	whole atomic.Bool // as the head was last read: they have no job that this archive lacks
}

// other describes the last round of copying from one root. Rounds are numbered as they begin.
type other struct {
	wake         chan struct{}
	begun, ended int
	err          error // why the round that ended did not get all that root's records
	last         batch // the last of that round, without its records

	inherited atomic.Uint64 // the book's lapses when that root was last asked for its running jobs
}

func (o *others) with(f func(map[int]*other)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	f(o.roots)
}

// read checks the whole file before anyone begins to copy it.
func (k *Keeper) read(after Cursor) (b batch, err error) {
	at := k.date()
	readBatch := func(a *archive) (err error) {
		b, err = a.read(after)
		return err
	}
	err = k.file.use(readBatch)
	if err == nil && b.anew {
		err = k.file.check()
	}
	b.At = at
	return b, err
}

// Feed returns what another root lacks. That includes the jobs that have only just ended.
func (k *Keeper) Feed(after Cursor) (data []byte) {
	if after == runningFeed {
		k.withBook(func(b *Book, now int64) { data = b.running(now) })
		return data
	}
	var fence lease.Fence
	var ending []Record
	k.withBook(func(b *Book, now int64) {
		k.collect(b, now)
		fence, ending = b.Fence, b.ending(now)
	})
	unwritten := k.Save(false)
	b, err := k.read(after)
	if err != nil {
		return encode(batch{Next: after, Problem: err.Error()})
	}
	b.Damaged, b.Problem = k.file.wasDamaged(), k.ownProblem()
	if unwritten == nil {
		b.Fence, b.Ending = fence, ending
	}
	return encode(b)
}

func (k *Keeper) fence() (fence lease.Fence) {
	k.withBook(func(b *Book, _ int64) { fence = b.Fence })
	return fence
}

// Copy follows the other roots' archives until ctx ends. It returns at once.
func (k *Keeper) Copy(ctx context.Context, roots map[int]Fetch) {
	k.others.mu.Lock()
	defer k.others.mu.Unlock()
	k.others.roots = map[int]*other{}
	for id, fetch := range roots {
		o := &other{wake: make(chan struct{}, 1)}
		k.others.roots[id] = o
		go k.follow(ctx, id, fetch, o)
	}
	go repeat(ctx, time.Second, func() {
		if h, err := k.head(); err == nil && h.Lacks.Sought {
			_ = k.gather(ctx) // now, since a root may be down by the time that somebody asks
		}
	})
}

func (k *Keeper) follow(ctx context.Context, id int, fetch Fetch, o *other) {
	for gap := time.Duration(0); ; gap = min(2*gap+100*time.Millisecond, copyGap) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(gap):
		case <-o.wake:
		}
		k.others.with(func(map[int]*other) { o.begun++ })
		_ = k.inheritFrom(id, fetch, o) // the next round tries again
		last, err := k.copyAll(id, fetch)
		last.Records, last.Totals, last.Ending = nil, nil, nil
		k.others.with(func(map[int]*other) { o.ended, o.last, o.err = o.begun, last, err })
	}
}

func (k *Keeper) head() (h head, _ error) {
	err := k.file.use(func(a *archive) (err error) {
		h, err = a.head()
		return err
	})
	k.others.whole.Store(err == nil && !h.Lacks.Sought)
	return h, err
}

// Copying reports whether other roots may have jobs, or parts of running ones, that this one has yet to copy. It is up to a second old, and never waits for the disk.
func (k *Keeper) Copying() bool { return !k.others.whole.Load() || k.awaitsInheritance() }

// copyAll takes in all that is new in another root's archive, and returns the last batch. That has no Fence unless
// it says what the other archive lacks as of an entry that this root had seen: a root that lags does not know what it will skip.
func (k *Keeper) copyAll(root int, fetch Fetch) (batch, error) {
	for {
		began, fence := time.Now(), k.fence()
		_ = k.Save(false) // so that the head has what the book has missed; it logs its errors
		before, err := k.head()
		if err != nil {
			return batch{}, err
		}
		data, err := fetch(before.Cursors[root])
		if err != nil {
			return batch{}, err
		}
		var b batch
		if err := decoder.Unmarshal(data, &b); err != nil {
			return batch{}, fmt.Errorf("root %d's records: %w", root, err)
		}
		if b.More || fence == (lease.Fence{}) || b.Fence.Less(fence) {
			b.Fence = lease.Fence{}
		}
		if err := k.file.use(func(a *archive) error { return a.copy(root, &b, before) }); err != nil || !b.More {
			return b, err
		}
		time.Sleep(min(time.Since(began), time.Second)) // which leaves the disk and a core to the log
	}
}

// copy takes the head as it was when the batch was asked for.
func (a *archive) copy(root int, b *batch, before head) error {
	filled := before.Lacks
	if b.Fence != (lease.Fence{}) {
		filled.fill(b.Lacks)
	}
	if !filled.equal(before.Lacks) { // this root may have skipped those jobs, and from now on answers for their time
		b.Records = append(b.Records, b.Ending...)
	}
	if b.Next == before.Cursors[root] && filled.equal(before.Lacks) {
		return nil
	}
	return a.update(func(c *change) error {
		if !c.has(Cursor{before.ID, before.Place}) {
			return errCopying
		}
		c.Cursors[root] = b.Next
		if c.Lacks.equal(before.Lacks) {
			c.Lacks = filled
		}
		return b.putInto(c)
	})
}

// Gather returns nil once the archive has every job that had ended when it was called, with the best record that a
// majority of the roots had. No mark of an earlier copy would do, as this root may have been cut off since.
func (k *Keeper) Gather(ctx context.Context) error {
	k.awaitTallies(ctx, "")
	return k.gather(ctx)
}

func (k *Keeper) gather(ctx context.Context) error {
	if err := k.Save(false); err != nil {
		return fmt.Errorf("the newest cannot be written, and would be missing: %w", err)
	}
	before, err := k.head()
	if err != nil {
		return err
	}
	return k.conclude(k.readOthers(ctx, before.Lacks.Sought))
}

// GatherFrom copies once from each other root in turn, and answers as Gather does. It is for a simulator, which keeps its own time and so cannot use Copy.
func (k *Keeper) GatherFrom(roots []Fetch) error {
	var read []batch
	for id, fetch := range roots {
		if last, err := k.copyAll(id, fetch); err == nil && last.Problem == "" {
			read = append(read, last)
		}
	}
	return k.conclude(read, len(roots)+1, 0)
}

// conclude takes the last batches of the other roots that have just been copied, the number of all roots, and that of the foreign ones.
func (k *Keeper) conclude(read []batch, roots, foreign int) error {
	if 2*(len(read)+1) <= roots {
		return errCopying
	}
	return k.file.use(func(a *archive) error {
		h, err := a.head()
		lags := func(b batch) bool { return b.Fence == lease.Fence{} }
		switch {
		case err != nil || !h.Lacks.Sought:
			return err
		case len(read)+1+foreign < roots || slices.ContainsFunc(read, lags):
			return errCopying
		case h.Lacks.beginsAtZero() && !h.Lacks.PastGivenUp && (k.file.wasDamaged() || slices.ContainsFunc(read, func(b batch) bool { return b.Damaged })):
			return ErrAllDamaged
		}
		return a.update(func(c *change) error {
			c.Lacks.Sought = false // no root has those jobs, so answers name the periods from now on
			return nil
		})
	})
}

// readOthers has a new round of copying begin with each other root. It returns the last batches of those that succeed in time.
// If all are needed, it waits as long for the last as for a majority.
func (k *Keeper) readOthers(ctx context.Context, needsAll bool) (read []batch, roots, foreign int) {
	earlier := map[*other]int{}
	k.others.with(func(all map[int]*other) {
		for _, o := range all {
			earlier[o] = o.begun
			select {
			case o.wake <- struct{}{}:
			default:
			}
		}
	})
	roots = len(earlier) + 1
	for began := time.Now(); ; time.Sleep(2 * time.Millisecond) {
		read, foreign = nil, 0
		waiting, wait := false, majorityWait
		k.others.with(func(map[int]*other) {
			for o, round := range earlier {
				waiting = waiting || o.ended <= round
				if o.ended > round && o.err == nil && o.last.Problem == "" {
					read = append(read, o.last)
				}
				if o.ended > round && errors.Is(o.err, ErrForeign) {
					foreign++
				}
			}
		})
		if !needsAll && 2*(len(read)+1) > roots {
			wait = restWait
		}
		if !waiting || ctx.Err() != nil || time.Since(began) > wait {
			return read, roots, foreign
		}
	}
}

// Problems says why roots cannot write their records, with this one's under 0.
func (k *Keeper) Problems() map[int]string {
	problems := map[int]string{0: k.ownProblem()}
	k.others.with(func(all map[int]*other) {
		for id, o := range all {
			problems[id] = o.last.Problem
		}
	})
	maps.DeleteFunc(problems, func(_ int, problem string) bool { return problem == "" })
	return problems
}
