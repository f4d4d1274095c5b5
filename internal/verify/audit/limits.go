package audit

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// noCircuit is the number of a circuit that the machine does not have.
const noCircuit = -1

// limit is the cap, or a circuit's limit. Both follow the same rules.
type limit struct {
	where, noun string // in violations
	nodes       []int
	changes     []*change // what the scenario starts with, then the saved ones
}

// CircuitMargin is how near one circuit came to its limit.
type CircuitMargin struct {
	scenario.Circuit
	Least power.Watts // that the bounds were under the limit in force; negative if they passed it
}

func (a *auditor) readLimits() {
	m := a.machine
	first := func(watts power.Watts) []*change {
		return []*change{{watts: watts, sent: longAgo, applied: longAgo, done: longAgo}}
	}
	everyNode := make([]int, m.Nodes)
	for i := range everyNode {
		everyNode[i] = i + 1
	}
	a.wiring, a.circuitNumbers = m.Wiring(), m.CircuitNumbers()
	a.limits = []limit{{"the machine", "cap", everyNode, first(m.Cap)}}
	for _, c := range m.Circuits {
		a.limits = append(a.limits, limit{"circuit " + c.Name, "limit", c.Nodes, first(c.Limit)})
		a.margins = append(a.margins, CircuitMargin{Circuit: c})
	}
}

func (a *auditor) theCap() *limit { return &a.limits[scenario.WholeMachine] }

// firstLimits returns the scenario's cap and limits, by circuit.
func (a *auditor) firstLimits() []power.Watts {
	all := make([]power.Watts, len(a.limits))
	for i := range all {
		all[i] = a.limits[i].changes[0].watts
	}
	return all
}

// after returns the limit once so many saved changes have happened.
func (l *limit) after(happened int) power.Watts {
	next, _ := slices.BinarySearchFunc(l.changes, happened+1, func(c *change, position int) int { return cmp.Compare(c.position, position) })
	return l.changes[next-1].watts
}

// minusInForce returns the limit in force, negated: the highest that has a claim.
func (l *limit) minusInForce(replaces func(*change) int64) signal {
	claims := claimsOf(l.changes, replaces)
	var times []int64
	for _, c := range claims {
		times = append(times, c.from, c.to)
	}
	slices.Sort(times)
	var s signal
	var before power.Watts
	for _, at := range slices.Compact(times) {
		var highest power.Watts
		for _, c := range claims {
			if c.holds(at) {
				highest = max(highest, c.watts)
			}
		}
		s.add(at, before-highest)
		before = highest
	}
	return s
}

// dueDuring returns a request whose deadline falls within an excess, or nil.
func (l *limit) dueDuring(e excess, deadline func(*change) int64) *change {
	if i := slices.IndexFunc(l.changes[1:], func(c *change) bool { return e.holds(deadline(c)) }); i >= 0 {
		return l.changes[1+i]
	}
	return nil
}

// timelyWrite is the longest write with which settings can fit a lowering within LowerWithin. A cut may have to wait for another write.
const timelyWrite = 2 * time.Second

// LoweringTime returns how long the settings have to fit a lowering, given the slowest device.
func LoweringTime(slowest datasheet.Timing) time.Duration {
	return LowerWithin + 2*max(slowest.Write-timelyWrite, 0)
}

// checkLimit checks that the settings fit the cap or a circuit's limit. So must the bounds,
// which shows that no watt is granted again before it has settled.
func (a *auditor) checkLimit(circuit int, longestSettle time.Duration) {
	margin := a.checkFits(&a.limits[circuit], longestSettle)
	if circuit == scenario.WholeMachine {
		a.capMargin = margin
	} else {
		a.margins[circuit-1].Least = margin
	}
}

// checkFits returns the least margin between the bounds and the limit in force.
func (a *auditor) checkFits(l *limit, longestSettle time.Duration) power.Watts {
	within := LoweringTime(a.machine.Slowest())
	margin := a.checkSumFits(l, "settings", a.settingsUnder(l), within)
	if longestSettle > 0 { // or else the bounds are the settings
		margin = a.checkSumFits(l, "bounds", a.sumLevels(l.nodes, level.boundOf), within+longestSettle)
	}
	return margin
}

// deadlineOf returns when each change of a limit replaces those before it. Each is worked out once, as that visits every node.
func (a *auditor) deadlineOf(l *limit, within time.Duration) func(*change) int64 {
	deadlines := make(map[*change]int64, len(l.changes))
	for _, c := range l.changes {
		deadlines[c] = min(c.done, a.possibleFrom(l, c)+microseconds(within))
	}
	return func(c *change) int64 { return deadlines[c] }
}

// settingsUnder returns the sum of the settings of a limit's nodes, in time order.
func (a *auditor) settingsUnder(l *limit) signal {
	if l == a.theCap() {
		return a.settingChanges()
	}
	return a.sumLevels(l.nodes, level.settingOf)
}

// checkSumFits checks a sum against the limit in force, which a lowering takes over once it
// is done, or some time after it was applied. It returns the least margin between the two.
func (a *auditor) checkSumFits(l *limit, name string, sum signal, within time.Duration) power.Watts {
	deadline := a.deadlineOf(l, within)
	over := sum.plus(l.minusInForce(deadline))
	margin := -over.highest(a.judged())
	for _, e := range a.excessesOf(over, a.judged()) {
		a.violatedDuring(Cap, e, l.where, "the %s sum to as much as %v over the %s in force", name, e.peak, l.noun)
		if c := l.dueDuring(e, deadline); c != nil && deadline(c) == c.done {
			a.violatedDuring(CapChange, e, a.describe(c), "called done while the %s were over it", name)
		} else if c != nil {
			a.violatedDuring(CapChange, e, a.describe(c), "the %s do not fit it %v after it was saved", name, within)
		}
	}
	return margin
}
