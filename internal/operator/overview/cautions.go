package overview

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/root/state"
)

// Caution says why a valid request may not do what was meant, or returns "". It
// runs on the loop.
func Caution(s *state.State, r *state.Request) string {
	notes := []string{cautionOfRecovery(s, r.Kind), cmp.Or(cautionOfMachine(s, r), cautionOfSchedule(s, r)), cautionOfMeter(s, r), cautionOfOffNodes(s, r), cautionOfRamp(s, r)}
	return strings.Join(slices.DeleteFunc(notes, func(note string) bool { return note == "" }), "; ")
}

// cautionOfRecovery says if a change of that kind has no effect yet.
func cautionOfRecovery(s *state.State, kind state.Kind) string {
	limiting := slices.Contains([]state.Kind{state.SetCap, state.AddLimit, state.SetLimit, state.AddCircuit, state.ImportCircuits}, kind)
	if limiting && (s.Unconfirmed.Circuits || s.Unconfirmed.Limits || s.CapUnnamed() && kind != state.SetCap) {
		return "since the recovery, nodes stay at their floors until `wattlease confirm`"
	}
	return ""
}

func cautionOfMachine(s *state.State, r *state.Request) string {
	switch {
	case r.Kind == state.ConfirmCircuits && !s.Unconfirmed.Circuits:
		return "no recovery has put the circuits in doubt"
	case r.Kind == state.SetCap && s.Unconfirmed.Feed:
		return "the first cap after a recovery is also the feed; if the building delivers more, an admin can say so with `wattlease feed set`"
	case r.Kind == state.SetCap && r.Watts > s.Cap: // a lowering must not wait for the sum
		if most := sumOfMaxima(s); r.Watts > most {
			return fmt.Sprintf("a cap of %v limits nothing: all nodes together take at most %v", r.Watts, most)
		}
	case r.Kind == state.SetFeed && r.Watts > s.Feed:
		if most := sumOfMaxima(s); r.Watts > most {
			return fmt.Sprintf("a feed of %v guards against nothing: all nodes together take at most %v", r.Watts, most)
		}
	case r.Kind == state.AddCircuit:
		return cautionOfLimit(s, state.ListedCircuit{Name: r.Name, Nodes: r.Nodes, Limit: r.Watts})
	case r.Kind == state.SetLimit:
		if c := s.Circuit(r.Name); c != nil && r.Watts > c.Limit {
			return cautionOfLimit(s, state.ListedCircuit{Name: c.Name, Nodes: c.Nodes, Limit: r.Watts})
		}
	case r.Kind == state.ImportCircuits: // a sum for each would take too long, and a wrong unit shows in any
		if i := slices.IndexFunc(r.Circuits, func(c state.ListedCircuit) bool { return c.Limit > s.Feed }); i >= 0 {
			return fmt.Sprintf("the limit of %v on %s is above the feed of %v; check its unit", r.Circuits[i].Limit, r.Circuits[i].Name, s.Feed)
		}
	case r.Kind == state.RemoveNodes && namesMember(s, r.Nodes):
		return "their floors stay reserved until you have powered them down and said `wattlease node off`"
	case (r.Kind == state.EndJob || r.Kind == state.SetJobPriority) && s.Job(r.Name) == nil:
		return cautionOfParts(s, r)
	}
	return ""
}

func cautionOfParts(s *state.State, r *state.Request) string {
	var ids []string
	for _, j := range s.JobsNamed(r.Name) {
		ids = append(ids, j.Name)
	}
	switch _, isArray := s.PinFor(r.Name); {
	case isArray && r.Kind == state.SetJobPriority:
		return fmt.Sprintf("this covers %s, and those of its tasks that start later", cmp.Or(hostlist.Brief(ids), "no running task"))
	case ids == nil:
		return fmt.Sprintf("no running job has the id %q", r.Name)
	}
	return "this covers " + hostlist.Brief(ids)
}

// cautionOfLimit lets a breaker be somewhat larger than its nodes, as many are. Twice their most is a slip of a digit or a unit.
func cautionOfLimit(s *state.State, c state.ListedCircuit) string {
	var most power.Watts
	_ = hostlist.Each(c.Nodes, func(name []byte) { // the state refuses a bad list
		if n := cmp.Or(s.Node(string(name)), s.OffNode(string(name))); n != nil {
			most += n.Sheet.Max
		}
	})
	if most == 0 || c.Limit <= 2*most {
		return ""
	}
	return fmt.Sprintf("a limit of %v limits nothing: the nodes of %s take at most %v", c.Limit, c.Name, most)
}

func namesMember(s *state.State, nodes string) (found bool) {
	_ = hostlist.Each(nodes, func(name []byte) { found = found || s.Node(string(name)) != nil }) // the state refuses a bad list
	return found
}

func cautionOfSchedule(s *state.State, r *state.Request) string {
	switch {
	case r.Kind == state.ConfirmLimits && !s.Unconfirmed.Limits:
		return "no recovery has put the limits in doubt"
	case r.Kind == state.AddLimit && r.Watts >= s.Cap && !s.CapUnnamed():
		return fmt.Sprintf("a limit of %v holds nothing back while the cap is %v", r.Watts, s.Cap)
	case r.Kind == state.SetLoad && s.Floors() > s.CeilingAfter(r):
		return fmt.Sprintf("a load of %v leaves too little for the floors of %v, so all nodes go to their floors", s.LoadAfter(r).Watts, s.Floors())
	case r.Kind == state.SetCap && hasLowerLimit(&s.Schedule, r.Watts):
		return fmt.Sprintf("limit %s, of %v, is lower, and still holds", s.Schedule.Binding, s.Schedule.Lowest)
	}
	return ""
}

// cautionOfMeter says what part of a meter's request does not count.
func cautionOfMeter(s *state.State, r *state.Request) string {
	if r.Kind != state.SetLoad {
		return ""
	}
	l := s.LoadAfter(r)
	switch ttl, fallback := r.Terms.TTL, r.Terms.Fallback; {
	case l.Doubt != nil:
		return describeDoubt(l)
	case ttl != nil && *ttl != l.TTL, fallback != nil && *fallback != l.Fallback:
		return fmt.Sprintf("the ttl stays %d s and the fallback %v, as only an operator may change them", l.TTL, l.Fallback)
	}
	return ""
}

// cautionOfOffNodes says if a change leaves no room for the nodes that are off. A scheduler
// that later wakes them is refused, and marks them as down.
func cautionOfOffNodes(s *state.State, r *state.Request) string {
	var within *state.Circuit
	_, limit, loads := s.Tightest()
	switch {
	case r.Kind == state.AddLimit, r.Kind == state.SetCap:
		limit = r.Watts
	case r.Kind == state.SetLimit && s.Circuit(r.Name) != nil:
		within, limit, loads = s.Circuit(r.Name), r.Watts, 0
	case r.Kind == state.SetLoad && !s.IsReading(r):
		before, _ := s.Schedule.Load(r.Name)
		after := s.LoadAfter(r)
		loads += after.WhenSilent() - before.WhenSilent()
	default:
		return ""
	}
	off, needed := s.FloorsWithAllOn(within)
	if off == 0 || needed+loads <= limit {
		return ""
	}
	return fmt.Sprintf("there would be no room for all of the %s off to come back, so from now on `node on` and `slurm on` can be refused: that takes %v, not %v",
		text.Count(off, "node that is", "nodes that are"), needed+loads, limit)
}

func hasLowerLimit(sc *state.Schedule, watts power.Watts) bool {
	return sc.Binding != "" && sc.Binding != state.CapRamp && sc.Lowest < watts
}
