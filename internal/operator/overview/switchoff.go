package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// FloorsAbove returns by how much the floors pass the cap or limit that a refused request asked for, or 0.
func FloorsAbove(r *state.Request, refusal *state.Refusal) power.Watts {
	if !r.Kind.SetsLimit() || refusal.Code != state.UnderFloors {
		return 0
	}
	return cmp.Or(refusal.LowestLimit, refusal.LowestCap) - r.Watts
}

// AdviseSwitchingOff adds to a refusal how many nodes would free so many watts of floors, and if named is set, which.
func (d *Detail) AdviseSwitchingOff(problem *api.Problem, excess power.Watts, named bool) {
	nodes := d.all
	if b := d.circuitNamed(problem.Circuit); b != nil {
		nodes = b.members
	}
	var chosen group
	idle := 0
	for _, m := range d.leastMissed(nodes) {
		if excess <= 0 {
			break
		}
		if chosen, excess = append(chosen, m), excess-max(m.reserved, m.floor); d.isIdle(m) {
			idle++
		}
	}
	if excess > 0 || len(chosen) == len(nodes) { // the number is more likely a slip
		return
	}
	problem.SwitchOffCount = len(chosen)
	problem.Message += fmt.Sprintf(". To make room, switch off %s, %d of them idle", text.Count(len(chosen), "node", "nodes"), idle)
	if named {
		lost := jobIDs{}
		for _, m := range chosen {
			lost.add(d.jobsOf(m))
		}
		problem.SwitchOff = chosen.hostlist()
		problem.Message += fmt.Sprintf(": power them down, and say `wattlease node off '%s'`", problem.SwitchOff)
		if len(lost) > 0 {
			problem.Message += fmt.Sprintf(". That takes nodes from %v", lost)
		}
	}
}

// isIdle goes by the sensor too, since a job may not have been announced.
func (d *Detail) isIdle(m *member) bool {
	busy := m.Answering && (m.Throttled || wire.Fell(m.Draw-m.limits.Min, m.limits.Span()))
	return d.jobOf(m) == nil && !busy
}

// leastMissed puts idle nodes first, the highest floors ahead so that fewer are needed. Whole jobs follow, from the lowest
// priority and the smallest up, since a job that loses one node is lost. Busy nodes of which no job is known come after those of normal priority.
func (d *Detail) leastMissed(nodes group) group {
	idle := groupBy(nodes, d.isIdle)
	ordered := slices.SortedStableFunc(slices.Values(idle[true]), func(a, b *member) int { return cmp.Compare(b.reserved, a.reserved) })
	inJob := groupBy(idle[false], d.jobOf)
	unannounced := inJob[nil]
	delete(inJob, nil)
	rank := func(j *state.Job) int {
		return slices.Index([]power.Priority{power.Low, power.Normal, power.High}, j.Priority)
	}
	for _, j := range slices.SortedFunc(maps.Keys(inJob), func(a, b *state.Job) int {
		return cmp.Or(rank(a)-rank(b), len(d.inJob[a])-len(d.inJob[b]), cmp.Compare(a.Name, b.Name))
	}) {
		if j.Priority == power.High {
			ordered, unannounced = append(ordered, unannounced...), nil
		}
		ordered = append(ordered, inJob[j]...)
	}
	return append(ordered, unannounced...)
}
