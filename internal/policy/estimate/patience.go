package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Patience learns whether one kind of fall is usually soon over in an enclave: the gap
// between two jobs, or a job's first dip. A slow device's watts take so long to go and to
// come back that they are then better left where they are.
type Patience struct {
	// lasting is how far the recent falls that outlasted the wait outweigh those that did
	// not, from -1 to 1.
	lasting float64
}

// Fall is one node's wait for its demand to return. The zero value is none.
type Fall struct {
	until  clock.Time
	had    power.Watts
	depth  power.Watts // the most that its want has been under that
	weight float64     // of its outcome, for each watt of depth
}

// Wait returns for how long a fall may be waited out. It is 0 for a device that is quick
// enough to need no patience.
func Wait(t datasheet.Timing) time.Duration {
	if handOver(t) < slowHandOver {
		return 0
	}
	return handOver(t) * 6 / 5
}

// NewFall returns the fall of a node that had some setting. It and its peers in the
// enclave, which fall with it, count as one piece of evidence.
func NewFall(now clock.Time, had power.Watts, peers int, r datasheet.Range, t datasheet.Timing) Fall {
	if Wait(t) == 0 {
		return Fall{}
	}
	return Fall{until: now.Add(Wait(t)), had: had, weight: 1 / float64(averaged*peers*int(max(r.Span(), 1)))}
}

// Want returns what to keep for a node that would otherwise get want. Once the fall is over,
// or has outlasted the wait, Want learns from it and clears it.
func (p *Patience) Want(now clock.Time, f *Fall, want power.Watts, over bool) power.Watts {
	if f.had == 0 {
		return want
	}
	if over || now > f.until {
		outcome := 1.0
		if over {
			outcome = -1
		}
		p.lasting += (outcome - p.lasting) * f.weight * float64(f.depth)
		*f = Fall{}
		return want
	}
	f.depth = max(f.depth, f.had-want)
	if p.lasting >= 0 {
		return want
	}
	return max(want, f.had)
}
