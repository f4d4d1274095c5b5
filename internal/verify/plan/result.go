package plan

import (
	"fmt"
	"math/bits"

	"wattlease/internal/base/power"
)

var priorities = [...]power.Priority{power.High, power.Normal, power.Low}

// Jobs are grouped by size in powers of eight: 1 to 7 nodes, 8 to 63, and so on.
const bitsPerClass, sizeClasses = 3, 8

func sizeClass(nodes int) int { return min((bits.Len(uint(nodes))-1)/bitsPerClass, sizeClasses-1) }

// Result is what one machine does under one cap.
type Result struct {
	Nodes int
	Cap   power.Watts

	// These are counted over the plan's period. Work is in node-seconds at full speed.
	CappedS, DemandJ, WithheldJ, WorkS float64

	All        Tally
	Unfinished int // jobs, when the replay was given up
	bySize     [sizeClasses]Tally
	byPriority [len(priorities)]Tally

	uncapped *Result // the same machine with no cap
}

// Capped reports whether the machine has a cap.
func (r *Result) Capped() bool { return r != r.uncapped }

// WorkPct compares the work with that of the same machine with no cap.
func (r *Result) WorkPct() float64 { return 100 * r.WorkS / r.uncapped.WorkS }

// WithheldPct is the share of the demanded energy that the cap withheld.
func (r *Result) WithheldPct() float64 { return 100 * r.WithheldJ / r.DemandJ }

// Tally sums some jobs, also those that end after the period.
type Tally struct {
	Jobs        int
	WaitS       float64
	RanS, DoneS float64 // the node-seconds that they took, and would have taken at full speed
}

func (t *Tally) add(more Tally) {
	*t = Tally{t.Jobs + more.Jobs, t.WaitS + more.WaitS, t.RanS + more.RanS, t.DoneS + more.DoneS}
}

// SlowdownPct is how much longer the jobs ran than at full speed. It is infinite if they ran and got nowhere.
func (t Tally) SlowdownPct() float64 {
	if t.RanS <= t.DoneS {
		return 0
	}
	return 100 * (t.RanS/t.DoneS - 1)
}

// MeanWaitS is the mean time from a job's submission to its start.
func (t Tally) MeanWaitS() float64 { return t.WaitS / float64(t.Jobs) }

// group is the jobs of one size or one priority.
type group struct {
	name string
	Tally
}

// groups leaves out those that have no jobs, which are the same in every result.
func (r *Result) groups() (bySize, byPriority []group) {
	for class, t := range r.bySize {
		if t.Jobs > 0 {
			bySize = append(bySize, group{fmt.Sprintf("%d-%d nodes", 1<<(bitsPerClass*class), 1<<(bitsPerClass*(class+1))-1), t})
		}
	}
	for i, t := range r.byPriority {
		if t.Jobs > 0 {
			byPriority = append(byPriority, group{priorities[i].String() + " priority", t})
		}
	}
	return bySize, byPriority
}
