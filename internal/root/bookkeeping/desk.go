package bookkeeping

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// mostQueued bounds the work that waits at a Desk, and so its memory. Whoever brings more waits for room.
	mostQueued = 30_000

	// Admit lets a desk fall mostLag behind, or leastLag while an entry is coming that may wait for it.
	mostLag, leastLag = 250 * time.Millisecond, 20 * time.Millisecond
)

// Desk does all work on a book in the order in which it was handed in, on a goroutine of its own.
// So the book may be behind the log, but nobody who goes through the desk can tell.
// A nil Desk does the work at once, as the simulator needs.
type Desk struct {
	mu    sync.Mutex
	done  sync.Cond // some work
	queue []queued  // the first is being done

	awaited atomic.Int32 // by so many callers of Admit
}

type queued struct {
	work  func()
	since time.Time
}

// NewDesk returns an idle one. It needs no stopping, but Wait for it before anything that its work uses is closed.
func NewDesk() *Desk {
	d := new(Desk)
	d.done.L = &d.mu
	return d
}

// Post hands in work, which must not call Post or Wait.
func (d *Desk) Post(work func()) {
	if d == nil {
		work()
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.queue) >= mostQueued {
		d.done.Wait()
	}
	if d.queue = append(d.queue, queued{work, time.Now()}); len(d.queue) == 1 {
		go d.run(work)
	}
}

func (d *Desk) run(work func()) {
	for work != nil {
		work()
		d.mu.Lock()
		d.queue[0], work = queued{}, nil
		if d.queue = d.queue[1:]; len(d.queue) > 0 {
			work = d.queue[0].work
		}
		d.done.Broadcast()
		d.mu.Unlock()
	}
}

// Wait returns once all work is done. The caller then has the book to itself, until it posts more.
func (d *Desk) Wait() {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.queue) > 0 {
		d.done.Wait()
	}
}

// Admit holds up whoever is about to propose an entry that gives the desk work, while that is far behind. If the entry
// may itself wait for the desk, leases would wait too, so all are then held up until the desk is nearly idle. Anyone may call it.
func (d *Desk) Admit(ctx context.Context, mayWait bool) {
	if mayWait {
		d.awaited.Add(1)
		defer d.awaited.Add(-1)
	}
	for ctx.Err() == nil {
		if lag, _ := d.Lag(); lag <= leastLag || lag <= mostLag && d.awaited.Load() == 0 {
			return
		}
		time.Sleep(leastLag / 2)
	}
}

// Lag returns how long ago the oldest work that is not done was handed in, or false if there is none. Anyone may call it.
func (d *Desk) Lag() (_ time.Duration, busy bool) {
	if d == nil {
		return 0, false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.queue) == 0 {
		return 0, false
	}
	return time.Since(d.queue[0].since), true
}
