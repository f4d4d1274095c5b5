package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

const limitsNothing = "a cap of %v limits nothing: all nodes together take at most %v"

// Caution says why a valid request may not do what was meant, or returns "". It
// runs on the loop.
func Caution(s *state.State, r *state.Request) string {
	if r.Denied != "" { // it is only recorded, and nothing has bounded what it names
		return ""
	}
	notes := []string{cautionOfMachine(s, r), cautionOfJob(s.Job(r.Name), r), cautionOfSharing(s, r), cautionOfSchedule(s, r), cautionOfNamedLimit(s, r), cautionOfLaterStart(&s.Schedule, r), cautionOfOffNodes(s, r), cautionOfKeys(s, r)}
	if s.Doubts.Has(state.DoubtsThatFreeze) && slices.Contains([]state.Kind{state.SetCap, state.SetLimit, state.AddCircuit, state.ImportCircuits, state.AddLimit, state.ChangeLimit}, r.Kind) {
		notes = slices.Insert(notes, 0, "since the recovery, nodes stay at their floors until `wattlease confirm`")
	}
	return JoinNotes(notes...)
}

// JoinNotes makes one note of those that are not empty.
func JoinNotes(notes ...string) string {
	return strings.Join(slices.DeleteFunc(notes, func(note string) bool { return note == "" }), "; ")
}

// cautionOfLaterStart names the end of a limit that a change shortens by moving only its start.
func cautionOfLaterStart(sc *state.Schedule, r *state.Request) string {
	old, _ := sc.Limit(r.Name)
	l, _ := sc.LimitAfter(r)
	if r.Kind != state.ChangeLimit || l.From <= old.From || l.Until != old.Until || l.Until == calendar.Forever {
		return ""
	}
	return "that makes it shorter, as it still ends " + calendar.Format(inZone(l.Until, l.Zone))
}

func cautionOfMachine(s *state.State, r *state.Request) string {
	switch {
	case r.Kind == state.ConfirmCircuits && !s.Doubts.Has(state.DoubtCircuits):
		return "no recovery has put the circuits in doubt"
	case r.Kind == state.ConfirmTokens && !s.Doubts.Has(state.DoubtKeys):
		return "no recovery has put the tokens in doubt"
	case r.Kind == state.SetCap && s.Doubts.Has(state.DoubtFeed):
		return "the first cap after a recovery is also the feed; if the building delivers more, an admin can say so with `wattlease feed set`"
	case r.Kind == state.SetCap && r.Watts > s.Cap: // a lowering must not wait for the sum
		if most := sumOfMaxima(s); r.Watts-s.Schedule.Loaded > most && !s.IsSite {
			return fmt.Sprintf(limitsNothing, r.Watts, most)
		}
	case r.Kind == state.SetFeed && r.Watts > s.Feed:
		if most := sumOfMaxima(s); r.Watts-s.Schedule.Loaded > most && !s.IsSite {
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
	}
	return ""
}

func cautionOfJob(j *state.Job, r *state.Request) string {
	switch {
	case r.Kind.EndsJob() && j == nil:
		return fmt.Sprintf("no running job has the id %q", r.Name)
	case r.Kind == state.StartJob && r.Reason != "" && j.PinnedFor(r.Owner) && j.Priority != r.Priority: // a scheduler gives no reason, and knows of no pins
		return fmt.Sprintf("the job keeps the priority %v that an operator gave it; only `wattlease job priority` changes that", j.Priority)
	}
	return ""
}

// cautionOfSharing is for a job that is started by hand. A scheduler gives no reason, and means to share.
func cautionOfSharing(s *state.State, r *state.Request) string {
	if r.Kind != state.StartJob || r.Reason == "" {
		return ""
	}
	others := jobIDs{}
	_ = hostlist.Each(r.Nodes, func(name []byte) { // the state refuses a bad list
		if n := s.Node(string(name)); n != nil {
			others.add(nodeJobs{job: n.Job(), sharing: n.Sharing()})
		}
	})
	if delete(others, r.Name); len(others) == 0 {
		return ""
	}
	return fmt.Sprintf("it shares nodes with %v, and a shared node gets the highest priority of its jobs; `wattlease job end` ends a job that is over", others)
}

// jobIDs collects the jobs of some nodes for a sentence.
type jobIDs map[string]bool

func (ids jobIDs) add(n nodeJobs) {
	for _, j := range n.all() {
		ids[j.Name] = true
	}
}

// String names the first few. It does not sort them all, since it may run on the loop.
func (ids jobIDs) String() string {
	const named = 5
	var first []string
	for id := range ids {
		place, _ := slices.BinarySearch(first, id)
		first = slices.Insert(first, place, id)[:min(len(first)+1, named)]
	}
	list := strings.Join(first, ", ")
	switch {
	case len(ids) == 1:
		return "job " + list
	case len(ids) > named:
		return fmt.Sprintf("jobs %s and %d more", list, len(ids)-named)
	}
	return "jobs " + list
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
	load, _ := s.Schedule.Load(r.Name)
	switch {
	case r.Kind == state.ConfirmLimits && !s.Doubts.Has(state.DoubtLimits|state.DoubtDisks):
		return "no recovery has put the limits in doubt"
	case r.Kind == state.SetRamp && r.Ramp != 0 && r.Band == 0 && (s.Schedule.Ramp == 0 || s.Schedule.Band != 0):
		return "under a ramp with no --band, a job whose draw swings stays near the level of its dips, and a new job gets its power only at that rate"
	case r.Kind == state.SetLoad && load.KeepsTerms(r):
		return fmt.Sprintf("load %s gets no longer TTL and no lower fallback, since a newer TTL or fallback has already arrived; if none was sent, check the senders' clocks", r.Name)
	case r.Kind == state.SetLoad && load.Outdates(r) && r.Watts < load.Watts:
		return fmt.Sprintf("load %s stays at %v, since a newer reading has already arrived; if none was sent, check the senders' clocks", r.Name, load.Watts)
	case r.Kind == state.SetLoad && r.Table == nil && s.Floors() > s.CeilingAfter(r):
		return fmt.Sprintf("a load of %v leaves too little for the floors of %v, so all nodes go to their floors", r.Watts, s.Floors())
	case r.Kind == state.SetCap && hasLowerLimit(&s.Schedule, r.Watts):
		return fmt.Sprintf("limit %s, of %v, is lower, and still holds", s.Schedule.Binding, s.Schedule.Lowest)
	case r.Kind == state.SetCap && s.CapNow() < r.Watts && r.Watts < s.Cap:
		return fmt.Sprintf("the cap's ramp is at %v now, so a cap of %v lets the machine take more, not less", s.CapNow(), r.Watts)
	}
	return ""
}

func cautionOfNamedLimit(s *state.State, r *state.Request) string {
	l, found := s.Schedule.LimitAfter(r)
	switch c := s.Circuit(l.Circuit); {
	case !found:
	case c != nil && l.Watts >= c.Limit:
		return fmt.Sprintf("a limit of %v holds nothing back while that of circuit %s is %v", l.Watts, c.Name, c.Limit)
	case l.Watts >= s.Cap && !s.CapUnnamed():
		return fmt.Sprintf("a limit of %v holds nothing back while the cap is %v", l.Watts, s.Cap)
	case l.Ramp != 0 && l.Lowest(s.WindowAt(r.Now)) < s.Gross():
		return fmt.Sprintf("the limit starts too soon for its ramp, so what the machine may take falls at once from %v to %v, and only then at %v", s.Gross(), l.Lowest(s.WindowAt(r.Now)), l.Ramp)
	case l.Actor != r.Actor:
		return fmt.Sprintf("limit %s is that of %s, who may need to be told", l.Name, l.Actor)
	}
	return ""
}

// cautionOfOffNodes is for a limit that will have `node on` refused. That holds from now, however far off the limit's start is.
func cautionOfOffNodes(s *state.State, r *state.Request) string {
	l, found := s.Schedule.LimitAfter(r)
	if !found || s.OffCount() == 0 {
		return ""
	}
	lowest := lowestWithAllOn(s, s.Circuit(l.Circuit))
	if l.Watts >= lowest {
		return ""
	}
	return fmt.Sprintf("from now until the limit has ended, the nodes that are off cannot all be switched on, by you or by Slurm; their floors would need a limit of %v", lowest)
}

// lowestWithAllOn returns the lowest limit on a circuit, or on the machine if c is nil, under which every node that is off could
// be switched on. Other loads count at their fallbacks, as they will then.
func lowestWithAllOn(s *state.State, c *state.Circuit) power.Watts {
	lowest := s.Needed(c) + s.RoomUnder(c, state.Worst).Loads
	for n := range s.OffNodes() {
		if !s.HasFloor(n.Name) && (c == nil || slices.Contains(slices.Collect(n.Circuit.Outward()), c)) {
			lowest += max(n.TargetFloor(), n.Dormant)
		}
	}
	return lowest
}

func hasLowerLimit(sc *state.Schedule, watts power.Watts) bool {
	return sc.Binding != "" && sc.Binding != state.CapRamp && sc.Lowest < watts
}

// cautionOfKeys is for a revocation that is repeated after a recovery, which may have lost the circuit that it names.
func cautionOfKeys(s *state.State, r *state.Request) string {
	unknown, advice := s.UnfinishedRevocations(r), ""
	if r.Kind == state.RevokeKeys && s.Doubts.Has(state.DoubtKeys) {
		unknown, advice = slices.AppendSeq(unknown, maps.Keys(s.WithoutKeys(r.Nodes))), ", so add it before you confirm"
	}
	if len(unknown) == 0 {
		return ""
	}
	slices.Sort(unknown)
	names := api.Shorten(hostlist.Compress(slices.Compact(unknown)), 200)
	if r.Kind != state.RevokeKeys {
		return "the keys of " + names + " were revoked after a recovery, so the nodes there lose any key from before that, and fall to their floors"
	}
	return "the roots know no node or circuit named " + names +
		", so for now only nodes of those names lose their keys; those of a circuit that the recovery lost do once it is added again" + advice
}
