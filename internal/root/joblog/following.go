package joblog

import (
	"sync"

	"wattlease/internal/root/state"
)

// following knows up to when a root has followed the log, and what it has missed before then. An archive vouches
// for no later time, since a recovery may yet drop the jobs that others saw end meanwhile. Its lock is never held for long.
type following struct {
	mu     sync.Mutex
	until  int64
	next   int64 // takes the place of until if the root is still in touch lastTallies later; 0 while it is not
	behind bool
	epoch  uint64 // the newest that the book has seen
	missed Lost   // until the archive has been told
}

// note takes the replica's word on whether it is in touch. That word lags, most of all after the process
// was paused, and a job's record waits for its tallies. So a moment counts only once the word has stood for that long.
func (f *following) note(now int64, inTouch bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case !inTouch:
		f.next, f.behind = 0, true
	case f.next == 0 || now < f.next:
		f.next, f.behind = now, false
	case now-f.next >= lastTallies:
		f.until, f.next, f.behind = f.next, now, f.paused(now)
	}
}

func (f *following) paused(now int64) bool { return f.next != 0 && now-f.next > 2*lastTallies }

// noteEpoch misses all the time since the root was last in touch, if a recovery has begun the state's epoch.
func (f *following) noteEpoch(now int64, s *state.State) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if s.Epoch > f.epoch && len(s.Gaps) > 0 {
		f.missed = f.missed.with(f.until, now)
	}
	f.epoch = max(f.epoch, s.Epoch)
}

func (f *following) miss(from, until int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.missed = f.missed.with(from, until)
}

// tell brings an archive's coverage up to date. It also returns how far the root has followed the log, and whether it has fallen behind since.
func (f *following) tell(c *coverage, now int64) (until int64, behind bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range f.missed {
		c.miss(p.From, p.Until)
	}
	f.missed = nil
	c.locked(func() { c.followed = min(f.until, now) })
	return f.until, f.behind || f.paused(now)
}
