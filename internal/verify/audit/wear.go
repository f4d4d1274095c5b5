package audit

import (
	"slices"
	"time"

	"wattlease/internal/verify/record"
)

const minute = 60 * second

// wornNodes counts the nodes whose settings changed more often than their devices' budgets of writes allow.
func (a *auditor) wornNodes() (worn int) {
	counts := make([]int, a.batches())
	a.eachNode(func(batch, node int, rows []record.Row) {
		if budget := a.sheets[node-1].WritesPerMin; budget > 0 && overspent(a.countedChanges(node, rows), budget, duration(a.end-a.zero)) {
			counts[batch]++
		}
	})
	for _, count := range counts {
		worn += count
	}
	return worn
}

// countedChanges returns when writes changed a node's setting. It leaves out the cuts that follow a lowering, since safety outranks the budget.
func (a *auditor) countedChanges(node int, rows []record.Row) (times []int64) {
	run, before, excused := interval{a.zero + 1, a.end}, a.sheets[node-1].Min, a.afterLowerings(node) // the first setting may land at time zero itself
	for row, tenure := range a.tenures(rows) {
		setting := row.At(row.TimeUS)
		forced := setting < before && slices.ContainsFunc(excused, func(i interval) bool { return i.holds(row.TimeUS) })
		if setting != before && !forced && run.holds(row.TimeUS) {
			times = append(times, row.TimeUS)
		}
		before = row.At(max(tenure.to-1, tenure.from))
	}
	return times
}

// afterLowerings returns the times that the node's cap and circuits had to fit their lowerings.
func (a *auditor) afterLowerings(node int) (times []interval) {
	within := microseconds(LoweringTime(a.sheets[node-1].Timing))
	for circuit := range a.wiring.Around(node) {
		changes := a.limits[circuit].changes
		for i, c := range changes[1:] {
			if c.watts < changes[i].watts {
				times = append(times, interval{c.applied, c.applied + within})
			}
		}
	}
	return times
}

// overspent reports whether some changes, in time order, pass a budget over the run, or twice the budget in any minute.
func overspent(changes []int64, perMinute int, run time.Duration) bool {
	for i := 2 * perMinute; i < len(changes); i++ {
		if changes[i]-changes[i-2*perMinute] < minute {
			return true
		}
	}
	return time.Duration(len(changes))*time.Minute > time.Duration(perMinute)*run
}
