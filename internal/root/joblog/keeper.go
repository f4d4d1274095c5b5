// Package joblog keeps the records of ended jobs, their totals by day and the machine's draw, in a file beside the roots' log.
//
// Records are made in package billing, and reach every root through the log, with rising numbers. They are too many for
// snapshots. So a root that has skipped part of the log, or has lost its file, fetches the range that it lacks from another.
package joblog

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/state"
)

const (
	// New records are written this often. With none, the file is still told that often how far the log has come.
	writeGap, idleGap = 3 * time.Second, 30 * time.Second

	// The whole file is checked this often, so that damage is found while the other roots' copies are whole.
	checkGap = time.Hour

	// MaxRuns is how many of a job's runs are shown.
	MaxRuns = 20
)

// Keeper runs one root's archive beside its loop, which never waits for the disk.
type Keeper struct {
	// Clock gives the date. It may be replaced before the first use.
	Clock func() time.Time

	file  file
	whole atomic.Bool // as the head was last read: the others have no job that this archive lacks

	opened bool // the last state has a book; only Applied uses this

	mu       sync.Mutex
	follower follower
	others   map[int]other
	problem  string // why the last write failed
	copying  failedCopy

	writing sync.Mutex
	logged  string // the last trouble, until records have been written again
}

// Open returns the keeper of a data directory. creating says that the cluster is only now being created, so that a new archive lacks nothing.
func Open(dir string, log *slog.Logger, creating bool) *Keeper {
	k := &Keeper{Clock: time.Now, others: map[int]other{}}
	k.file = file{path: filepath.Join(dir, FileName), log: log, now: k.date}
	k.follower = k.file.start(creating)
	if creating {
		k.follower.position = position{}
	}
	return k
}

func (k *Keeper) date() int64 { return k.Clock().UnixMilli() }

func (k *Keeper) withFollower(f func(*follower)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	f(&k.follower)
}

// Applied must be called on the loop after each change to the state.
func (k *Keeper) Applied(s *state.State) {
	s.Follow(func(b *state.Booked) { k.withFollower(func(f *follower) { f.follow(s, b, k.date) }) })
	if s.Format() < state.Format4 || !k.opened { // up to the entry that opens the book, the follower reads the state itself
		k.opened = s.Book().LastRecord != 0
	}
}

// Run returns once ctx has ended. Call Close afterwards.
func (k *Keeper) Run(ctx context.Context) {
	var work sync.WaitGroup
	every := func(gap time.Duration, f func()) { work.Go(func() { repeat(ctx, gap, f) }) }
	every(writeGap, func() { _ = k.Save(false) }) // it logs its errors
	every(idleGap, func() { _ = k.Save(true) })
	every(idleGap, func() { _ = k.file.use(k.file.putBack) }) // the next try may succeed
	every(checkGap, func() { _ = k.file.check() })            // it logs what it finds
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

// Close writes what is left. The loop and the book's desk must have stopped.
func (k *Keeper) Close() error {
	k.withFollower(func(f *follower) {
		if f.book != nil {
			f.running.follow(f.book, f.book.Image().Runs, 0)
		}
	})
	_ = k.Save(true)               // it logs its error
	_ = k.file.use(k.file.putBack) // or the next start says that the file is gone
	return k.file.close()
}

// Save writes the records that the log has brought. Unless always is set, it writes nothing if there are none.
func (k *Keeper) Save(always bool) error {
	k.writing.Lock()
	defer k.writing.Unlock()
	var news news
	k.withFollower(func(f *follower) { news = f.take(always) })
	if !always && news.canWait() {
		return nil
	}
	refused := 0
	err := k.file.use(func(a *archive) (err error) {
		refused, err = a.save(news, k.date())
		return err
	})
	problem := ""
	if err != nil {
		problem = err.Error()
	}
	k.withFollower(func(f *follower) {
		f.settle(news, err == nil)
		k.problem = problem
	})
	if refused > 0 {
		problem = "one day's jobs have taken all the room"
	}
	if problem != "" && problem != k.logged {
		k.file.log.Error("jobs' records cannot be written", "file", k.file.path, "cause", problem)
	}
	if problem != "" || len(news.records) > 0 {
		k.logged = problem
	}
	return err
}

func (k *Keeper) view(look func(*contents)) error {
	return k.file.use(func(a *archive) error { return a.view(look) })
}

// Runs returns the records of a job's last runs, the newest first. Call AwaitWhole first.
func (k *Keeper) Runs(id string) ([]billing.Record, error) { return k.RunsOfUser(id, "") }

// RunsOfUser is Runs for one user's, or with "" for anybody's. A scheduler may give an id again.
func (k *Keeper) RunsOfUser(id, user string) (records []billing.Record, _ error) {
	err := k.view(func(c *contents) {
		cursor, prefix := c.jobs.Bucket.Cursor(), idPrefix(id)
		cursor.Seek(jobKey(billing.Key{ID: id, Started: -1})) // past them all
		for key, value := cursor.Prev(); bytes.HasPrefix(key, prefix) && len(records) < MaxRuns; key, value = cursor.Prev() {
			var stored storedRecord
			c.jobs.read(key, value, &stored)
			if r := stored.asSaved(); user == "" || r.Owner.User == user {
				records = append(records, r)
			}
		}
		c.fail(c.Lacks.check())
	})
	return records, err
}

// Usage sums the jobs that ended from one day to another. Call AwaitWhole first.
func (k *Keeper) Usage(by Grouping, first, last Day) (usage Usage, _ error) {
	err := k.view(func(c *contents) { usage = c.usage(by, first, last) })
	return usage, err
}
