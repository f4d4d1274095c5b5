package joblog

import (
	"errors"
	"maps"
	"slices"
	"sync"
)

// shortStop is for how many milliseconds a root may be away and count as having missed nothing, since the log brings it those jobs.
const shortStop = 60_000

// ErrCopying means that this root may lack records which it is about to get from the others.
var ErrCopying = errors.New("it is still copying the other roots' records")

// ErrLost means that no root that answers has a whole archive, and that no operator has accepted that.
var ErrLost = errors.New("they are damaged or missing on every root that answers. Start any root that is down. If none is, restore a backup, or remove " +
	FileName + damagedSuffix + " from the roots' data directories to go on without them")

// progress is how far another root's feed has been read.
type progress int

const (
	untried progress = iota
	unreachable
	partRead
	wholeRead // once is enough, since this root's own book sees every job that ends later
)

// coverage knows what an archive lacks. No answer is given from one until check allows it.
type coverage struct {
	mu       sync.Mutex
	lost     Lost
	written  int64            // the jobs that ended until then have been saved; 0 in a file of an older version
	followed int64            // what written will be after the next save; see following
	roots    map[int]progress // since the archive was opened, or last missed something
}

// state returns what the archive's head keeps.
func (c *coverage) state() (lost Lost, written int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lost, c.written
}

func (c *coverage) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// miss notes a period whose jobs were not recorded. Another root may have them.
func (c *coverage) miss(from, until int64) {
	c.locked(func() {
		c.lost = c.lost.with(from, until)
		clear(c.roots)
	})
}

// resume notes that nothing was recorded since the last write, and reports true, if that is longer ago than some milliseconds.
func (c *coverage) resume(now, longerThan int64) bool {
	_, written := c.state()
	stopped := written != 0 && now-written > longerThan
	if stopped {
		c.miss(written, now)
	}
	return stopped
}

// fill follows the last batch of another archive, which says what that one lacks.
func (c *coverage) fill(other Lost) { c.locked(func() { c.lost = c.lost.alsoIn(other) }) }

func (c *coverage) note(root int, p progress) {
	c.locked(func() {
		if c.roots[root] != wholeRead {
			c.roots[root] = p
		}
	})
}

func (c *coverage) hasRead(root int) (read bool) {
	c.locked(func() { read = c.roots[root] == wholeRead })
	return read
}

// awaitsOthers reports whether the archive is new, and one of the other roots, which may have the past, has yet to be read.
func (c *coverage) awaitsOthers(others int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	read := slices.DeleteFunc(slices.Collect(maps.Values(c.roots)), func(p progress) bool { return p != wholeRead })
	return c.lost.unexplained() && len(read) < others
}

// check returns nil once every other root has been read or found unreachable, and those read make a majority with this one.
// If all lack the past, it goes on without that, unless keptDamaged reports a file that an operator should see to first.
func (c *coverage) check(others int, keptDamaged func() bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var count [wholeRead + 1]int
	for _, p := range c.roots {
		count[p]++
	}
	switch {
	case count[wholeRead]+count[unreachable] < others || count[wholeRead] < (others+1)/2:
		return ErrCopying
	case !c.lost.unexplained():
		return nil
	case count[unreachable] > 0 || keptDamaged():
		return ErrLost
	}
	c.lost = slices.Clone(c.lost)
	c.lost[0].From = Beginning
	return nil
}
