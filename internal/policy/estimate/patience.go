package estimate

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// waits are those that a Patience chooses from, as multiples of breakEven.
var waits = [...]float64{0, 0.4, 0.7, 1, 1.3}

// Patience learns for how long one kind of fall is best waited out in an enclave: the gap
// between two jobs, or a job's first dip. A slow device's watts take so long to go and to
// come back that they are better left where they are, if the fall is soon over.
type Patience struct {
	// losses is what each of the waits would have lost on the recent falls, in multiples of breakEven.
	losses [len(waits)]float64
	best   int
}

// Fall is one node's wait for its demand to return. The zero value is none.
type Fall struct {
	began  clock.Time
	timing datasheet.Timing
	had    power.Watts
	depth  power.Watts // the most that its want has been under that
	weight float64     // of its outcome, for each watt of depth
}

// NewFall returns the fall of a node that had some setting. It and its peers in the
// enclave, which fall with it, count as one piece of evidence.
func NewFall(now clock.Time, had power.Watts, peers int, r datasheet.Range, t datasheet.Timing) Fall {
	return Fall{began: now, timing: t, had: had, weight: 1 / (float64(2 * averaged * peers * int(max(r.Span(), 1))))}
}

// Wait returns the length of a job after which a gap may be waited out.
func Wait(t datasheet.Timing) time.Duration { return BreakEven(t) * 4 / 5 }

func freeing(t datasheet.Timing) time.Duration { return t.Write + t.Settle + controlDelay }

// BreakEven returns the length of a fall that loses as much if it is waited out as if it is not.
func BreakEven(t datasheet.Timing) time.Duration { return 2*freeing(t) + 2*t.Write }

// Want returns what to keep for a node that would otherwise get want. Once the fall is over,
// or has outlasted every wait, Want learns from it and clears it.
func (p *Patience) Want(now clock.Time, f *Fall, want power.Watts, over bool) power.Watts {
	if f.had == 0 {
		return want
	}
	age := float64(now.Sub(f.began)) / float64(BreakEven(f.timing))
	if over || age > waits[len(waits)-1]+0.5 {
		p.learn(f, age)
		*f = Fall{}
		return want
	}
	f.depth = max(f.depth, f.had-want)
	if age >= waits[p.best] {
		return want
	}
	return max(want, f.had)
}

func (p *Patience) learn(f *Fall, length float64) {
	gone := float64(freeing(f.timing)) / float64(BreakEven(f.timing))
	for i, wait := range waits {
		loss := min(length, wait) + min(max(length-wait, 0)/gone, 1)
		p.losses[i] += (loss - p.losses[i]) * f.weight * float64(f.depth)
	}
	p.best = slices.Index(p.losses[:], slices.Min(p.losses[:]))
}
