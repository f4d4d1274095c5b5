package sim

import (
	"reflect"
	"slices"

	"wattlease/internal/root/billing"
	"wattlease/internal/verify/scenario"
)

// These checks are made once a billing seed's faults are over, and its corrections have been saved.

// checkSharing works out from the records' dates alone which run each node counted for, and holds each bill to that. So no joule is
// billed twice. And unless one of the run's agents has stopped, all of that time must be measured but what a restore has lost the log of.
func (b *billingRun) checkSharing() {
	for _, r := range b.read {
		job := b.jobOf(r.ID)
		if b.shares != nil {
			return // see checkAgainstSchedule
		}
		var own, unknown int64
		var drawn float64
		for _, node := range job.Nodes {
			for _, p := range b.countedFor(r, node) {
				own, drawn = own+p.Length(), drawn+b.joules([]int{node}, p.From, p.Until)
				unknown += billing.Period{From: max(p.From, b.undatedEnd(r).From), Until: min(p.Until, b.undatedEnd(r).Until)}.Length() + b.lostOf(p)
				if r.EndGuessed && b.listed != 0 { // its end notice may have been lost since that list, which lies within a count of 2 s
					unknown += billing.Period{From: max(p.From, b.listed-2000), Until: min(p.Until, b.lost.From)}.Length()
				}
			}
		}
		unwatched := slices.ContainsFunc(job.Nodes, func(node int) bool { return b.stopped[node-1] })
		switch rounding := int64(r.Nodes) * (2 + r.Lasted/1000); {
		case r.Measured > own+rounding || float64(r.Sums.Joules) > drawn+b.tolerance(job, r):
			b.t.Errorf("a run had %d node-ms and %.0f J to itself, and the record %+v", own, drawn, r)
		case r.Measured < (own-unknown)*98/100-rounding && !unwatched:
			b.t.Errorf("a run had %d node-ms to itself, and nothing explains the gap of %+v", own, r)
		}
	}
}

// undatedEnd returns the time in which nobody knows whether a job ran, if a list has ended its run with no date. All of that must be a gap.
func (b *billingRun) undatedEnd(r billing.Record) billing.Period {
	for _, p := range b.undated[r.ID] {
		if p.Until == r.Ended || billing.IsMonthsEnd(r.Ended) && p.From < r.Ended && r.Ended < p.Until {
			return p
		}
	}
	return billing.Period{}
}

// checkGuessedEnds demands a gap for all the time that a job ran between a guessed end and its next record.
func (b *billingRun) checkGuessedEnds() {
	for _, r := range b.read {
		until := b.dateOf(endOf(b.jobOf(r.ID)))
		for next := range b.read {
			if next.ID == r.ID && next.Started > r.Started {
				until = min(until, next.Started)
			}
		}
		if had := (until - r.Started) * int64(r.Nodes); r.EndGuessed && r.Measured+r.Sums.Gap < had*99/100 {
			b.t.Errorf("a run had %d node-ms, and the gap does not cover what its record lacks: %+v", had, r)
		}
	}
}

func (b *billingRun) jobOf(id string) scenario.Job {
	return b.jobs[slices.IndexFunc(b.jobs, func(j scenario.Job) bool { return j.ID == id })]
}

// countedFor returns the times in which no guest had taken a node from a run.
func (b *billingRun) countedFor(r billing.Record, node int) []billing.Period {
	own := []billing.Period{{From: b.trueDate(r.Started), Until: b.trueDate(r.Ended)}}
	for _, guest := range b.read {
		if guest.ID != guestOf(r.ID) || !slices.Contains(b.jobOf(guest.ID).Nodes, node) {
			continue
		}
		var rest []billing.Period
		for _, p := range own {
			rest = append(rest, billing.Period{From: p.From, Until: min(p.Until, b.trueDate(guest.Started))}, billing.Period{From: max(p.From, b.trueDate(guest.Ended)), Until: p.Until})
		}
		own = slices.DeleteFunc(rest, func(p billing.Period) bool { return p.Length() == 0 })
	}
	return own
}

// checkRootsAgree demands that every root has the records that the leader gave.
func (b *billingRun) checkRootsAgree() {
	for _, c := range b.clerks {
		if err := b.gather(c); err != nil {
			b.t.Errorf("%s cannot answer: %v", c.root, err)
		}
		for key, r := range b.read {
			if runs, _ := c.Runs(key.ID); !slices.ContainsFunc(runs, func(own billing.Record) bool { return reflect.DeepEqual(own, r) }) {
				b.t.Errorf("%s has %+v, and the leader %+v", c.root, runs, r)
			}
		}
	}
}
