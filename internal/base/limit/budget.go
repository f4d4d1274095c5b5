// Package limit shares a server's time, memory and connections between callers,
// so that all of them together stay within a bound and no single one fills it.
package limit

import (
	"maps"
	"sync"
	"time"
)

// Rate is how much work is allowed. The unit of work is the user's choice.
type Rate struct {
	PerSecond float64 // for one caller
	Burst     float64 // that a caller can save up
	Together  float64 // all callers get this many times as much as one; 0 for no bound
}

// largestShare is the most that one piece of work takes of the shared bucket.
const largestShare = 0.8

// Budget is a token bucket for each caller, and one for all of them.
//
// Unlike rate.Limiter it admits work of any size while no earlier work is owed for.
// So small requests cannot starve a large one, and none is too large to be admitted.
// But one piece never empties the shared bucket, or its caller would shut all the others out. Only other pieces of that size wait for its rest.
type Budget struct {
	rate Rate

	mu      sync.Mutex
	full    map[string]time.Time // when each caller's bucket is full again
	allFull time.Time
	allPaid time.Time // like allFull, but it counts each piece of work in full
	sweepAt int       // the size of full at which callers with full buckets are forgotten
}

// NewBudget returns a budget whose buckets are full.
func NewBudget(rate Rate) *Budget { return &Budget{rate: rate, full: map[string]time.Time{}} }

// Worth returns how long one caller takes to earn some work.
func (b *Budget) Worth(work float64) time.Duration {
	return time.Duration(work / b.rate.PerSecond * float64(time.Second))
}

// Take charges for work, unless earlier work takes longer than patience to pay
// off. It returns how long that takes.
func (b *Budget) Take(caller string, work float64, patience time.Duration) (wait time.Duration, taken bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	own, all := later(now, b.full[caller]), b.allFull
	largest := b.rate.Burst * b.rate.Together * largestShare
	if work > largest {
		all = b.allPaid
	}
	wait = max(later(own, all).Sub(now)-b.Worth(b.rate.Burst), 0)
	if wait > patience {
		return wait, false
	}
	b.full[caller] = own.Add(b.Worth(work))
	if b.rate.Together > 0 {
		b.allFull = later(now, b.allFull).Add(b.Worth(min(work, largest) / b.rate.Together))
		b.allPaid = later(now, b.allPaid).Add(b.Worth(work / b.rate.Together))
	}
	if len(b.full) > b.sweepAt {
		maps.DeleteFunc(b.full, func(_ string, full time.Time) bool { return full.Before(now) })
		b.sweepAt = 2*len(b.full) + 64
	}
	return wait, true
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
