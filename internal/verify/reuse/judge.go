package reuse

import (
	"fmt"
	"slices"
	"time"
)

const (
	ticksWithin = int(Within / TickPeriod)
	ticksWindow = int(Window / TickPeriod)
)

// roundingError keeps a sum that is exactly at its allowance from being taken for more.
const roundingError = 1e-9

// Healthy reports whether all of a time was healthy for a job, or for the Machine.
// Times count from the first sample.
type Healthy func(job int, from, to time.Duration) bool

// Breach is a time during which the promise was broken.
type Breach struct {
	Job      int // or Machine
	From, To time.Duration
	What     string
}

// Judge applies a rule to the ticks of one run.
type Judge struct {
	Breaches []Breach
	// MostOwed is the most that the machine was owed for Within in all during a healthy Window,
	// as a share of the cap. MostOwedToJob is the same for any job, as a share of its ranges.
	MostOwed, MostOwedToJob float64

	rule     *Rule
	healthy  Healthy
	now      time.Duration // when the next tick begins
	behind   time.Duration // when a healthy account was last over its allowance
	memory   memory
	accounts []account // the machine's, then each job's
	// unhindered has each job's second account, by the ideal in which none of its nodes waits.
	unhindered []account
}

// account follows the machine or one job.
type account struct {
	watts, base float64   // in the present tick: what is owed, and what that is a share of
	owed        []float64 // the shares of its last ticks: at most a Window of them, and all healthy
	lastBreach  int       // its number from 1, or 0 for none
}

// NewJudge returns a judge for a run with so many jobs.
func (r *Rule) NewJudge(jobs int, healthy Healthy) *Judge {
	return &Judge{rule: r, healthy: healthy, accounts: make([]account, 1+jobs), unhindered: make([]account, jobs)}
}

// Add takes the next tick. Only the last of a run may lack samples.
func (j *Judge) Add(t *Tick) {
	if !t.Full() {
		return
	}
	j.addUp(t)
	j.now += TickPeriod
	for i := range j.accounts {
		j.noteOwed(i-1, &j.accounts[i])
	}
	for i := range j.unhindered {
		j.noteOwed(i, &j.unhindered[i])
	}
}

// Clear returns for how long neither the machine nor any job has been owed too much.
func (j *Judge) Clear() time.Duration { return j.now - j.behind }

// addUp works out what the machine and each job are owed. The machine is owed its nodes' whole
// ideals, and a job only the lowered ones.
func (j *Judge) addUp(t *Tick) {
	full := j.memory.add(t.lowest, int(j.rule.Memory/TickPeriod))
	machine := &j.accounts[0]
	machine.base = float64(t.cap)
	for i, n := range t.last {
		var lowest ideals // before the run, the ideal is 0
		if full {
			lowest = j.memory.lowest(i)
		}
		machine.watts += max(float64(lowest.whole)-float64(n.bound), 0)
		if n.job >= 0 {
			j.accounts[1+n.job].add(n, lowest.lowered)
			j.unhindered[n.job].add(n, lowest.unhindered)
		}
	}
}

// add counts one of a job's nodes in the present tick.
func (a *account) add(n standing, ideal float32) {
	a.watts += max(float64(ideal)-float64(n.bound), 0)
	a.base += float64(n.span)
}

// noteOwed adds the tick that has just ended to the account of a job or of the Machine, and judges
// the window that ends with it.
func (j *Judge) noteOwed(job int, a *account) {
	watts, base := a.watts, a.base
	a.watts, a.base = 0, 0
	if base == 0 || !j.healthy(job, j.now-TickPeriod, j.now) {
		a.owed = nil
		return
	}
	share := watts / base
	a.owed = append(a.owed[max(len(a.owed)+1-ticksWindow, 0):], share)
	most, allowed, what := &j.MostOwedToJob, j.rule.jobShare, "is owed more than %.3g%% of its nodes' ranges for 10 s of 20"
	if job == Machine {
		most, allowed, what = &j.MostOwed, j.rule.shares[0], "its nodes are owed more than %.3g%% of the cap for 10 s of 20"
	}
	if share > *most && a.ticksAbove(*most) >= ticksWithin {
		*most = slices.Sorted(slices.Values(a.owed))[len(a.owed)-ticksWithin]
	}
	limit := allowed + roundingError
	if share <= limit {
		return
	}
	j.behind = j.now
	if a.ticksAbove(limit) >= ticksWithin {
		since := len(a.owed) - slices.IndexFunc(a.owed, func(share float64) bool { return share > limit })
		j.report(&j.accounts[1+job], Breach{job, j.now - time.Duration(since)*TickPeriod, j.now, fmt.Sprintf(what, 100*allowed)})
	}
}

func (a *account) ticksAbove(share float64) (count int) {
	for _, owed := range a.owed {
		if owed > share {
			count++
		}
	}
	return count
}

// report lists a breach, or extends the account's last one if the two overlap.
func (j *Judge) report(a *account, b Breach) {
	if a.lastBreach > 0 && j.Breaches[a.lastBreach-1].To > b.From {
		j.Breaches[a.lastBreach-1].To = b.To
		return
	}
	j.Breaches = append(j.Breaches, b)
	a.lastBreach = len(j.Breaches)
}
