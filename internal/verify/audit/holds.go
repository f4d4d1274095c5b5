package audit

import (
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// fallsBy returns by when a node must be at its floor if it gets no grant after some time. A hang gives it up to its reclaim_after more.
func (a *auditor) fallsBy(node int, lastGrant int64) int64 {
	hold, usual := a.sheets[node-1].Hold, lastGrant+floorWithin
	if hold == 0 {
		return usual
	}
	end := usual
	for i := range a.faults {
		if f := &a.faults[i]; f.do == scenario.Hang && f.target.nodes[node] && f.from <= end {
			end = max(end, f.to)
		}
	}
	if hold.Endless() {
		return end
	}
	return min(end, usual+microseconds(time.Duration(hold)))
}

// possibleFrom returns when the time for a lowering begins. That is when it was applied, unless the grants
// of silent nodes that have holds and the others' floors do not fit it. Then it is once they do.
func (a *auditor) possibleFrom(l *limit, c *change) int64 {
	if c.applied == longAgo || !slices.ContainsFunc(l.nodes, func(node int) bool { return a.sheets[node-1].Hold != 0 }) {
		return c.applied
	}
	from := c.applied
	for from <= a.end {
		byCluster := make([]power.Watts, a.machine.Clusters())
		window, next := interval{from, from + microseconds(LoweringTime(a.machine.Slowest()))}, never
		for _, node := range l.nodes {
			watts, until := a.leastSetting(node, window)
			byCluster[a.machine.ClusterOf(node)] += watts
			next = min(next, until)
		}
		least := byCluster[scenario.Top]
		for i, h := range a.machine.Halls { // a base is to a site what a floor is to a cluster
			least += max(byCluster[i+1], h.Base)
		}
		if least <= c.watts || next == never {
			break
		}
		from = next
	}
	return from
}

// leastSetting returns the least that a node can be cut to within a window. If that is for a silence, it also returns when that ends.
func (a *auditor) leastSetting(node int, window interval) (least power.Watts, until int64) {
	rows, sheet := a.Settings.Rows[node-1], a.sheets[node-1]
	least = sheet.Min
	if i := newestAt(rows, window.from); i >= 0 {
		least = power.Watts(rows[i].Floor)
	}
	silent := a.silence(node, window)
	if silent.empty() {
		return least, never
	}
	// A cut that landed just before the silence may not have been acknowledged.
	first := newestAt(rows, silent.from-floorWithin-microseconds(sheet.Settle))
	for _, row := range rows[max(first, 0) : newestAt(rows, window.to)+1] {
		least = max(least, power.Watts(row.Cap))
	}
	return least, min(silent.to, a.end+1)
}

// silence returns the span of the faults in a window through which a node may keep its setting. Unless
// its hold is `keep`, only a hang does that: under any other fault its lease runs out in time.
func (a *auditor) silence(node int, window interval) interval {
	if cluster := a.machine.ClusterOf(node); cluster != scenario.Top {
		h := a.halls[cluster-1]
		return h.silence(node-h.Nodes[0]+1, window)
	}
	span, hold := interval{never, longAgo}, a.sheets[node-1].Hold
	if hold == 0 {
		return span
	}
	add := func(i interval) {
		if !i.within(window).empty() {
			span = interval{min(span.from, i.from), max(span.to, i.to)}
		}
	}
	keeps := hold == datasheet.KeepSetting
	for i := range a.faults {
		switch f := &a.faults[i]; {
		case keeps && f.silences(node):
			add(f.interval)
		case f.do == scenario.Hang && f.target.nodes[node]:
			add(interval{f.from, min(f.to, a.fallsBy(node, f.from))})
		}
	}
	if keeps {
		for _, outage := range a.outageTimes() {
			add(outage)
		}
	}
	return span
}

// silences reports whether a fault may keep a node from its manager for as long as it lasts.
// A manager that is cut from every node is replaced, unless no other works, which is an outage.
func (f *fault) silences(node int) bool {
	if f.do != scenario.Cut {
		return (f.halts() || f.hampers()) && f.target.nodes[node]
	}
	fromSome := slices.Contains(f.other.nodes[1:], false)
	return f.target.nodes[node] && anyOf(f.other.managers) || f.other.nodes[node] && anyOf(f.target.managers) && fromSome
}
