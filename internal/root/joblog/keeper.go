package joblog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const (
	// The book reads what the loop has left for it this often. Ended jobs are written that often, and the book itself more seldom still.
	readGap, writeGap, bookGap = 100 * time.Millisecond, 3 * time.Second, 30 * time.Second

	// scrubGap is how often the whole archive is checked for damage.
	scrubGap = 10 * time.Minute

	// These bound what waits for the book, and for a disk that has stalled.
	maxWaiting, maxUnwritten = 1 << 15, 100_000

	// maxRuns is how many runs under one id an answer covers.
	maxRuns = 10_000
)

// Keeper runs one root's Book and archive beside its loop, which never waits for either.
type Keeper struct {
	// These may be set before the first use.
	Now    func() time.Time
	Others int // how many other roots there are

	// These belong to the loop.
	follower  Follower
	state     *state.State
	appliedAt int64

	inbox     chan func(*Book)
	file      file
	following following

	mu        sync.Mutex
	book      *Book
	unwritten []Record // until they are in the archive

	writing    sync.Mutex
	savedEpoch uint64      // of the book in the archive; under writing
	failing    atomic.Bool // the last write failed
	lost       atomic.Bool // the last check found ErrLost
	copying    atomic.Bool // as of the last batch
}

// Open returns the keeper of a data directory. If the archive cannot be read, its running jobs start empty.
func Open(dir string, log *slog.Logger) *Keeper {
	k := &Keeper{Now: time.Now, inbox: make(chan func(*Book), maxWaiting), file: file{path: filepath.Join(dir, FileName), log: log}}
	k.file.now = func() int64 { return k.Now().UnixMilli() }
	book, err := use(&k.file, (*archive).book)
	if err != nil {
		book = NewBook()
	}
	k.book, k.follower.Since = book, book.Fence
	written, _ := use(&k.file, func(a *archive) (int64, error) {
		_, written := a.state()
		return written, nil
	})
	k.following.until, k.following.epoch = cmp.Or(written, k.file.now()), book.Fence.Epoch
	k.resume(shortStop)
	return k
}

// Begin says that the cluster is new, so that the archive lacks nothing.
func (k *Keeper) Begin() {
	_ = k.file.do(func(a *archive) error { // after a failure, the other roots say the same
		a.fill(nil)
		return a.update(func(*change) error { return nil })
	})
}

// Recover says that the log has lost its end. It has all up to some time, which is zero if that is not known.
func (k *Keeper) Recover(kept time.Time) {
	k.withBook(func(b *Book, _ int64) { b.Interrupt(kept.UnixMilli()) })
	k.resume(0)
}

// resume tells the book if the archive's last write is longer ago than some milliseconds.
func (k *Keeper) resume(longerThan int64) {
	_ = k.file.do(func(a *archive) error { // a file that takes this one's place lacks all
		if a.resume(k.file.now(), longerThan) {
			lost, _ := a.state()
			k.withBook(func(b *Book, _ int64) { b.Interrupt(lost[len(lost)-1].From) })
		}
		return nil
	})
}

// Applied must be called on the loop after each change to the state.
func (k *Keeper) Applied(s *state.State) {
	from, now := k.appliedAt, k.file.now()
	if k.state != nil && k.state != s && now-from > shortStop { // a snapshot has taken the place of entries
		k.following.miss(from, now)
	}
	k.following.noteEpoch(now, s)
	k.state, k.appliedAt = s, now
	changes, changed := k.follower.Follow(s)
	if changed && !k.post(func(b *Book, now int64) { b.Apply(now, changes) }) {
		k.follower.Forget()
	}
}

// InTouch must be called on the loop at the start and after each turn. It says whether the root is applying a leader's entries as they come.
func (k *Keeper) InTouch(is bool) { k.following.note(k.file.now(), is) }

// Tallied takes a wire.Tallies, a wire.Draws or a wire.PartDraws, on the loop.
func (k *Keeper) Tallied(m wire.Message) {
	if len(k.inbox) >= maxWaiting/2 { // they are repeated, and changes are not
		return
	}
	switch original := m.(type) {
	case *wire.Tallies:
		m = &wire.Tallies{Session: original.Session, List: slices.Clone(original.List)}
	case *wire.Draws:
		m = &wire.Draws{Session: original.Session, Jobs: slices.Clone(original.Jobs)}
	case *wire.PartDraws:
		news := k.follower.NameCircuits(original)
		k.post(func(b *Book, _ int64) { b.HearCircuits(news) })
		return
	}
	k.post(func(b *Book, now int64) { b.Hear(now, m) })
}

func (k *Keeper) post(f func(b *Book, now int64)) bool {
	now := k.Now().UnixMilli()
	select {
	case k.inbox <- func(b *Book) { f(b, now) }:
		return true
	default:
		return false
	}
}

// withBook calls f once the book has all that the loop has left for it.
func (k *Keeper) withBook(f func(b *Book, now int64)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for range len(k.inbox) {
		(<-k.inbox)(k.book)
	}
	f(k.book, k.Now().UnixMilli())
}

// Run returns once ctx has ended. Call Close afterwards.
func (k *Keeper) Run(ctx context.Context) {
	var work sync.WaitGroup
	every := func(gap time.Duration, f func()) {
		work.Go(func() {
			for ctx.Err() == nil {
				select {
				case <-time.After(gap - rand.N(gap/4)): // or roots that started together would all hold up their logs' disks at once
					f()
				case <-ctx.Done():
				}
			}
		})
	}
	every(readGap, func() { k.withBook(func(*Book, int64) {}) })
	every(writeGap, func() { k.withBook(k.collect) }) // apart from the writes, which may stall
	every(writeGap, func() { _ = k.write(false) })
	every(bookGap, func() { _ = k.write(true) })
	every(writeGap, func() {
		_, err := k.Lost()
		k.lost.Store(errors.Is(err, ErrLost))
	})
	every(scrubGap, func() { _ = k.file.do((*archive).scrub) }) // a damaged file is set aside
	work.Wait()
}

// Close saves the book.
func (k *Keeper) Close() error {
	_ = k.write(true) // a failure is logged
	return k.file.close()
}

func (k *Keeper) collect(b *Book, now int64) {
	for _, r := range append(b.Ended(now), b.takeIdle(now)...) {
		if len(k.unwritten) < maxUnwritten {
			k.unwritten = append(k.unwritten, r)
		} else {
			k.following.miss(r.Ended, now+writeGap.Milliseconds())
		}
	}
}

// write saves the jobs that have ended, and perhaps the book. After a failure it tries both until both are saved.
func (k *Keeper) write(withBook bool) error {
	k.writing.Lock()
	defer k.writing.Unlock()
	var records []Record
	var book [][]byte
	k.withBook(func(b *Book, now int64) {
		k.collect(b, now)
		records = k.unwritten
		if withBook || k.failing.Load() || b.Fence.Epoch != k.savedEpoch { // or a restart would take the last recovery for a new one
			book, k.savedEpoch = b.pieces(), b.Fence.Epoch
		}
	})
	if len(records) == 0 && book == nil {
		return nil
	}
	refused, err := use(&k.file, func(a *archive) (int, error) {
		k.following.tell(&a.coverage, k.file.now())
		return a.save(records, book)
	})
	var left []Record
	if err != nil {
		left = bestOfEach(slices.Clone(records))
	}
	k.withBook(func(*Book, int64) { k.unwritten = slices.Concat(left, k.unwritten[len(records):]) })
	if err == nil && refused > 0 {
		err = errors.New("one day's jobs have taken all the room")
	}
	if failed := k.failing.Swap(err != nil); err != nil && !failed {
		k.file.log.Error("jobs' records cannot be written", "file", k.file.path, "cause", err)
	}
	return err
}

// backlog returns the records that wait for a disk which has refused them.
func (k *Keeper) backlog() (records []Record) {
	if k.failing.Load() {
		k.withBook(func(*Book, int64) { records = k.unwritten })
	}
	return records
}

// answer reads the archive, if that has all the records that any root can give it. Every answer goes through it.
func answer[T any](k *Keeper, read func(*archive) (T, error)) (T, error) {
	return use(&k.file, func(a *archive) (none T, _ error) {
		k.following.tell(&a.coverage, k.file.now())
		err := a.check(k.Others, k.file.keptDamaged)
		if errors.Is(err, ErrCopying) && k.failing.Load() {
			err = fmt.Errorf("%w, and cannot write them to its disk", err)
		}
		if err != nil {
			return none, err
		}
		return read(a)
	})
}

// Lost returns the periods whose ended jobs this root lacks.
func (k *Keeper) Lost() (Lost, error) {
	return answer(k, func(a *archive) (Lost, error) {
		lost, _ := a.state()
		return lost, nil
	})
}

// Trouble reports whether the last write failed, and whether ErrLost was lately found. It never waits.
func (k *Keeper) Trouble() (unsaved, lost bool) { return k.failing.Load(), k.lost.Load() }

// Copying reports whether this root began with no records, and may yet get them from another. It never waits.
func (k *Keeper) Copying() bool { return k.copying.Load() }

// AwaitTallies waits a moment for the last tallies of a job that has just ended, or with no id of any.
func (k *Keeper) AwaitTallies(ctx context.Context, id string) {
	asked := k.Now().UnixMilli()
	for awaits := true; ctx.Err() == nil; time.Sleep(readGap / 4) {
		k.withBook(func(b *Book, now int64) { awaits = b.awaitsTallies(now, asked, id) })
		if !awaits {
			return
		}
	}
}

// Job returns a job's last runs, the newest first.
func (k *Keeper) Job(ctx context.Context, id string) ([]Record, error) {
	if k.AwaitTallies(ctx, id); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	var records []Record
	k.withBook(func(b *Book, now int64) {
		records = b.Records(now, id)
		for _, r := range k.unwritten {
			if r.ID == id {
				records = append(records, r)
			}
		}
	})
	if slices.ContainsFunc(records, func(r Record) bool { return r.Ended != 0 }) {
		_ = k.write(false) // a record that has been read must outlast a crash, and a failure is warned of
	}
	stored, err := answer(k, func(a *archive) ([]Record, error) { return a.records(id, maxRuns) })
	records = append(records, stored...)
	if err != nil || len(records) == 0 {
		return nil, err
	}
	records = bestOfEach(records)
	return records[:min(len(records), maxRuns)], nil
}

// bestOfEach keeps one record for each run: the one that is running, or else the best.
func bestOfEach(records []Record) []Record {
	slices.SortStableFunc(records, func(a, b Record) int { return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(b.Started, a.Started)) })
	best := records[:min(len(records), 1)]
	for _, r := range records[len(best):] {
		switch last := &best[len(best)-1]; {
		case r.Key != last.Key:
			best = append(best, r)
		case last.Ended != 0 && r.better(last):
			*last = r
		}
	}
	return best
}

// Usage sums the jobs that ended from one day to another. Those that have only just ended need a Flush.
func (k *Keeper) Usage(by Grouping, first, last Day) (Usage, error) {
	backlog := k.backlog()
	usage, err := answer(k, func(a *archive) (Usage, error) { return a.usage(by, first, last, backlog) })
	k.addIdle(&usage, first, last)
	return usage, err
}

// Stays returns what a leader should tell nodes now. Call it every StaysGap.
func (k *Keeper) Stays() (stays []wire.NodeStay) {
	k.withBook(func(b *Book, now int64) { stays = b.Stays(now) })
	return stays
}

// Classes sums the running jobs by priority.
func (k *Keeper) Classes() (classes map[power.Priority]Class) {
	k.withBook(func(b *Book, now int64) { classes = b.Classes(now) })
	return classes
}
