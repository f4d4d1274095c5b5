package joblog

import (
	"cmp"
	"context"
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

	// The whole file is checked this often, so that damage is found while the other roots' copies are whole.
	checkGap = time.Hour

	// These bound what waits for the book, and for a disk that has stalled.
	maxWaiting, maxUnwritten = 1 << 15, 100_000

	// MaxRuns is how many of a job's runs are shown.
	MaxRuns = 20
)

// Keeper runs one root's Book and archive beside its loop, which never waits for either.
type Keeper struct {
	// Clock gives the date, and the sum of the steps that it has made since the keeper was opened. It may be replaced before the first use.
	Clock   func() (date time.Time, stepped time.Duration)
	stepped int64 // the book's Stepped as it was opened

	unfinished *Period // what a new file lacks, until the first entry gives that an end; it belongs to the loop

	follower Follower // belongs to the loop
	stalls   stalls   // belongs to the loop
	inbox    chan func(*Book)
	receipts chan func()
	file     file

	mu        sync.Mutex
	book      *Book
	unwritten []Record // until they are in the archive

	writing  sync.Mutex
	written  int64                 // the Stepped of the book that was last saved
	refusing bool                  // the archive had no room for some of the last records
	problem  atomic.Pointer[error] // why the last write failed, or nil

	others others
}

// Open returns the keeper of a data directory. If the archive cannot be read, its running jobs start empty.
// creating says that the cluster is only now being created, so that a new archive lacks nothing.
func Open(dir string, log *slog.Logger, creating bool) *Keeper {
	k := &Keeper{inbox: make(chan func(*Book), maxWaiting), receipts: make(chan func(), maxReceipts)}
	k.Clock = func() (time.Time, time.Duration) { return time.Now(), 0 }
	k.file = file{path: filepath.Join(dir, FileName), log: log, now: k.date}
	if !creating && !exists(k.file.path) {
		k.unfinished = new(Period)
	}
	k.book = k.file.start(creating)
	k.stepped, k.written = k.book.Stepped, k.book.Stepped
	if !creating {
		k.follower.Since = k.book.Fence
	}
	return k
}

func (k *Keeper) date() int64 {
	date, _ := k.Clock()
	return date.UnixMilli()
}

// dated returns a function that calls f with the book's time of this moment.
func (k *Keeper) dated(f func(b *Book, now int64)) func(*Book) {
	date, stepped := k.Clock()
	return func(b *Book) {
		f(b, b.setStepped(date.UnixMilli(), k.stepped+stepped.Milliseconds()))
	}
}

// Applied must be called on the loop after each change to the state.
func (k *Keeper) Applied(s *state.State) {
	// A new file is dated before any other root has been heard, and so by a clock that may be behind.
	if lack := k.unfinished; lack != nil && k.post(func(b *Book, now int64) { b.miss(b.timeOf(lack.From), now) }) {
		k.unfinished = nil
	}
	changes, changed := k.follower.Follow(s)
	if !changed && (changes.replayed || len(k.inbox) >= maxWaiting/2) { // it would only tell the book how far the log has come
		return
	}
	if !k.post(func(b *Book, now int64) { b.Apply(now, changes) }) {
		k.follower.Forget()
	}
}

// Tallied takes a wire.Tallies, a wire.Draws or a wire.PartDraws, on the loop. acknowledge may be nil; see SendReceipts.
func (k *Keeper) Tallied(m wire.Message, acknowledge func([]wire.TallyName)) {
	if len(k.inbox) >= maxWaiting/2 || k.stalls.mayHaveWaited(k.steadyTime()) { // they are repeated, and changes are not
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
	k.post(func(b *Book, now int64) { k.queueReceipt(acknowledge, b.Hear(now, m)) })
}

func (k *Keeper) post(f func(b *Book, now int64)) bool {
	select {
	case k.inbox <- k.dated(f):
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
	k.dated(f)(k.book)
}

// Run returns once ctx has ended. Call Close afterwards.
func (k *Keeper) Run(ctx context.Context) {
	var work sync.WaitGroup
	every := func(gap time.Duration, f func()) { work.Go(func() { repeat(ctx, gap, f) }) }
	every(readGap, func() { k.withBook(func(*Book, int64) {}) })
	every(writeGap, func() { k.withBook(k.collect) }) // apart from the writes, which may stall
	every(writeGap, func() { _ = k.Save(false) })     // it logs its errors
	every(bookGap, func() { _ = k.Save(true) })
	every(bookGap, func() { _ = k.file.keepNamed() }) // the next try may succeed
	every(checkGap, func() { _ = k.file.check() })    // it logs what it finds
	work.Wait()
}

func repeat(ctx context.Context, gap time.Duration, f func()) {
	for ctx.Err() == nil {
		select {
		case <-time.After(gap - rand.N(gap/4)): // or roots that started together would all hold up their logs' disks at once
			f()
		case <-ctx.Done():
		}
	}
}

// Close saves the book.
func (k *Keeper) Close() error {
	_ = k.Save(true)       // it logs its error
	_ = k.file.keepNamed() // or the next start says that the file is gone
	return k.file.close()
}

func (k *Keeper) collect(b *Book, now int64) {
	ended := b.Ended(now)
	room := min(len(ended), maxUnwritten-len(k.unwritten))
	k.unwritten = append(k.unwritten, ended[:room]...)
	for _, r := range ended[room:] {
		b.miss(b.timeOf(r.Ended), now)
	}
}

// Save writes the jobs that have ended, and perhaps the book.
func (k *Keeper) Save(withBook bool) error {
	k.writing.Lock()
	defer k.writing.Unlock()
	var records []Record
	var book [][]byte
	var missed []Period
	var w write
	stepped := k.written
	k.withBook(func(b *Book, now int64) {
		k.collect(b, now)
		records, missed, b.missed = k.unwritten, b.missed.Periods, lack{}
		if withBook || missed != nil || b.Stepped != stepped { // or a restart would miss the same entries again, or the step
			book, stepped = b.pieces(), b.Stepped
		}
		w = b.beginWrite(book != nil)
	})
	if len(records) == 0 && book == nil {
		return nil
	}
	refused := 0
	err := k.file.use(func(a *archive) (err error) {
		refused, err = a.save(records, book, missed...)
		return err
	})
	k.withBook(func(b *Book, _ int64) {
		if err == nil {
			k.unwritten, k.written = slices.Clone(k.unwritten[len(records):]), stepped
			w.succeeded()
		} else {
			b.missed.add(missed...)
		}
	})
	if refused > 0 && !k.refusing {
		k.file.log.Error("jobs' records cannot be written", "file", k.file.path, "cause", "one day's jobs have taken all the room")
	}
	k.refusing = refused > 0 || k.refusing && len(records) == 0
	k.report(err)
	return err
}

// report logs each trouble once.
func (k *Keeper) report(err error) {
	before := k.ownProblem()
	k.problem.Store(&err)
	if k.ownProblem() != before && err != nil {
		k.file.log.Error("jobs' records cannot be written", "file", k.file.path, "cause", err)
	}
}

// ownProblem returns "" if the last write succeeded.
func (k *Keeper) ownProblem() string {
	if err := k.problem.Load(); err != nil && *err != nil {
		return (*err).Error()
	}
	return ""
}

// awaitTallies waits a moment for the last tallies of a job that has just ended, or with no id of any.
func (k *Keeper) awaitTallies(ctx context.Context, id string) {
	var asked int64
	k.withBook(func(_ *Book, now int64) { asked = now })
	for awaits := true; ctx.Err() == nil; time.Sleep(readGap / 4) {
		k.withBook(func(b *Book, now int64) { awaits = b.awaitsTallies(now, asked, id) })
		if !awaits {
			return
		}
	}
}

// Job returns a job's last runs, the newest first. Only a running job is answered for while other roots' records are out of reach.
func (k *Keeper) Job(ctx context.Context, id string) ([]Record, error) {
	if runs, _ := k.Runs(id); len(runs) > 0 && runs[0].Ended == 0 {
		return runs, nil
	}
	k.awaitTallies(ctx, id)
	if err := k.gather(ctx); err != nil {
		return nil, err
	}
	return k.Runs(id)
}

// Runs is Job for this root's own records alone. With an error, they are only those in memory.
func (k *Keeper) Runs(id string) ([]Record, error) {
	var records []Record
	k.withBook(func(b *Book, now int64) {
		records = b.Records(now, id)
		for _, r := range k.unwritten {
			if r.ID == id {
				records = append(records, r)
			}
		}
	})
	err := k.file.use(func(a *archive) error {
		stored, err := a.records(id, MaxRuns)
		records = append(records, stored...)
		return err
	})
	if len(records) == 0 {
		return nil, err
	}
	return bestOfEach(records), err
}

// bestOfEach keeps one record for each run: the one that is running, or else the best.
func bestOfEach(records []Record) []Record {
	for i, r := range records {
		if slices.ContainsFunc(records, func(other Record) bool { return r.outlives(&other) }) {
			records[i] = *r.Afterwards
		}
	}
	slices.SortStableFunc(records, func(a, b Record) int { return cmp.Compare(b.Started, a.Started) })
	best := records[:1]
	for _, r := range records[1:] {
		switch last := &best[len(best)-1]; {
		case r.Key != last.Key:
			best = append(best, r)
		case last.Ended != 0 && r.better(last):
			*last = r
		}
	}
	return best[:min(len(best), MaxRuns)]
}

// Usage sums the jobs that ended from one day to another. Call Gather first.
func (k *Keeper) Usage(by Grouping, first, last Day) (usage Usage, _ error) {
	err := k.file.use(func(a *archive) (err error) {
		usage, err = a.usage(by, first, last)
		return err
	})
	return usage, err
}

// Classes sums the running jobs by priority.
func (k *Keeper) Classes() (classes map[power.Priority]Class) {
	k.withBook(func(b *Book, now int64) { classes = b.Classes(now) })
	return classes
}
