package overview

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// circuit is a copy of what may change in a circuit. Of the original, only its name, nodes and size are read.
type circuit struct {
	original, parent     *state.Circuit
	limit, own           power.Watts // its ceiling, and its own limit
	derating             state.Derating
	floors, lowest, held power.Watts
	// level is the lowest water level of the circuit, those around it, and the cap. binder is the circuit that has it, or nil for the cap.
	level  water.Level
	binder *state.Circuit

	overdraws   state.Overdraws
	enforcement state.Enforcement
}

func captureCircuit(now clock.Time, r *root.Root, c *state.Circuit, machine water.Level) circuit {
	captured := circuit{
		original: c, parent: c.Parent, limit: c.Ceiling(), own: c.Limit, floors: c.Floors(), lowest: r.State().LowestLimit(c), held: c.Held(), level: machine,
		overdraws: c.Overdraws(), enforcement: r.State().CircuitEnforcement(c),
	}
	captured.derating, _ = c.Derating()
	lowest := water.Top
	for around := range c.Outward() {
		// Of two at one level, the outer holds the inner there.
		if level := r.CircuitLevel(now, around); level < min(machine, water.TierPeak) && level <= lowest {
			captured.level, captured.binder, lowest = level, around, level
		}
	}
	return captured
}

func (c circuit) binds() bool { return c.binder == c.original }

// bindingOn returns the named limit that is under a circuit's own limit and all others, or "".
func (s Stamp) bindingOn(c *circuit) (name string) {
	if c.limit == c.derating.Of(c.own) {
		return ""
	}
	name, _ = s.Schedule.LowestOn(c.original.Name)
	return name
}

// describeLimitOf names a circuit and says what it is held under.
func (s Stamp) describeLimitOf(c *circuit) string {
	if name := s.bindingOn(c); name != "" {
		return fmt.Sprintf("%s, which limit %s holds under %v%s", c.original.Name, name, c.limit, describeDerating(c.derating))
	}
	return fmt.Sprintf("%s, whose limit is %v%s", c.original.Name, c.limit, describeDerating(c.derating))
}

// circuitCounts is what a summary has of the circuits.
type circuitCounts struct {
	circuits, binding int
	unenforced        int
	overLimit         []circuit       // their reserved floors pass their limits
	overWorst         []string        // theirs would, if their meters or a feed failed
	absent            map[string]bool // the names in loads' tables that no circuit has

	ownLimits map[string]power.Watts // of those that have named limits
}

// countCircuits costs a step for each circuit.
func countCircuits(now clock.Time, r *root.Root, machine water.Level, seen sightings) (counts circuitCounts) {
	counts.circuits, counts.ownLimits = len(r.State().Circuits), map[string]power.Watts{}
	for _, l := range r.State().Schedule.Limits {
		if c := r.State().Circuit(l.Circuit); c != nil {
			counts.ownLimits[c.Name] = c.Limit
		}
	}
	counts.absent = absentCircuits(r.State())
	for _, original := range r.State().Circuits {
		if r.CircuitLevel(now, original) < water.TierPeak && captureCircuit(now, r, original, machine).binds() {
			counts.binding++
		}
		if r.State().CircuitEnforcement(original).With(seen[original]).Standing != state.InForce {
			counts.unenforced++
		}
		if original.Excess() > 0 {
			counts.overLimit = append(counts.overLimit, captureCircuit(now, r, original, machine))
		} else if _, worst := original.Derating(); original.Floors() > worst.Of(original.Limit) {
			counts.overWorst = append(counts.overWorst, original.Name)
		}
	}
	return counts
}

// UnenforcedCircuits counts those whose limits are not enforced.
func (s *Summary) UnenforcedCircuits() int { return s.unenforced }

// waitingForLimits lists the nodes of the parts that still hold too much of the limits that a change has set.
func waitingForLimits(s *state.State, limits []state.AwaitedLimit) (nodes []string) {
	over := map[*state.Enclave]map[*state.Circuit]bool{}
	for _, l := range limits {
		for _, p := range s.Circuit(l.Circuit).Parts {
			if p.Held <= p.Offer {
				continue
			}
			if over[p.Enclave] == nil {
				over[p.Enclave] = map[*state.Circuit]bool{}
			}
			over[p.Enclave][p.Circuit] = true
		}
	}
	for e, circuits := range over {
		for _, n := range e.Members {
			for c := range n.Circuit.Outward() {
				if circuits[c] {
					nodes = append(nodes, n.Name)
					break
				}
			}
		}
	}
	return nodes
}

func (s *Summary) warnOfCircuits(w *warning.List) {
	if s.Doubts.Has(state.DoubtCircuits) {
		w.Add(warning.CircuitsInDoubt, "the roots were recovered and may have lost a circuit or a lowering of one, so all nodes stay at their floors: "+
			"check `wattlease circuit list`, import what is missing, and then say `wattlease confirm`")
	}
	if len(s.overWorst) > 0 && !s.Recovering {
		w.Add(warning.FloorsOverComingLimit, "the reserved floors in circuits %s would not fit if a feed were lost or a meter failed: lower some floors, or power nodes down", briefList(s.overWorst))
	}
	if len(s.overLimit) == 0 || s.Recovering {
		return
	}
	worst := slices.MaxFunc(s.overLimit, func(a, b circuit) int { return cmp.Compare(a.floors-a.limit, b.floors-b.limit) })
	var others []string
	for _, c := range s.overLimit {
		if c.original != worst.original {
			others = append(others, c.original.Name)
		}
	}
	also := ""
	if len(others) > 0 {
		also = ". The same goes for " + briefList(others)
	}
	w.Add(warning.FloorsOverLimit, "the reserved floors in circuit %s, %v, pass its limit by %v, so its nodes stay at their floors: "+
		"lower some floors, power nodes down and say `wattlease node off`, or raise the limit%s", worst.original.Name, worst.floors, worst.floors-worst.limit, also)
}

// tree is the circuits of a Detail, with their nodes.
type tree struct {
	ordered []*branch // each is followed by those inside it, by name
	byState map[*state.Circuit]*branch
	slowest map[*state.Job]*branch // for each job in lockstep, the one that holds some of its nodes lowest
}

type branch struct {
	*circuit
	named   string // the limit that sets its ceiling, or ""
	outer   *branch
	depth   int
	members group // those of the circuits inside it too
}

// buildTree costs a step for each circuit of each node.
func (d *Detail) buildTree() *tree {
	t := &tree{byState: make(map[*state.Circuit]*branch, len(d.circuitCopies)), slowest: map[*state.Job]*branch{}}
	inside := map[*state.Circuit][]*circuit{}
	for i := range d.circuitCopies {
		c := &d.circuitCopies[i]
		inside[c.parent] = append(inside[c.parent], c)
	}
	var add func(parent *state.Circuit, depth int)
	add = func(parent *state.Circuit, depth int) {
		for _, c := range inside[parent] {
			b := &branch{circuit: c, named: d.bindingOn(c), outer: t.byState[parent], depth: depth}
			t.ordered = append(t.ordered, b)
			t.byState[c.original] = b
			add(c.original, depth+1)
		}
	}
	add(nil, 0)
	direct := groupBy(d.all, func(m *member) *state.Circuit { return m.circuit })
	for _, innermost := range t.ordered {
		for b := innermost; b != nil; b = b.outer {
			b.members = append(b.members, direct[innermost.original]...)
		}
		for _, m := range direct[innermost.original] {
			if slowest := t.slowest[m.job]; rangeOf(m.job).Lockstep && innermost.binder != nil && (slowest == nil || innermost.level < slowest.level) {
				t.slowest[m.job] = innermost
			}
		}
	}
	return t
}

// circuitNamed returns nil if there is none.
func (d *Detail) circuitNamed(name string) *branch {
	c := d.copyOf(name)
	if c == nil {
		return nil
	}
	return d.tree().byState[c.original]
}

func (d *Detail) copyOf(name string) *circuit {
	i, found := slices.BinarySearchFunc(d.circuitCopies, name, func(c circuit, name string) int { return strings.Compare(c.original.Name, name) })
	if !found {
		return nil
	}
	return &d.circuitCopies[i]
}

// AllCircuits lists the circuits as a tree.
func (d *Detail) AllCircuits() api.Circuits { return d.describeCircuits(d.tree().ordered) }

// Circuits lists a circuit and those inside it.
func (d *Detail) Circuits(name string) (_ api.Circuits, found bool) {
	all := d.tree().ordered
	first := slices.Index(all, d.circuitNamed(name))
	if first < 0 {
		return api.Circuits{}, false
	}
	end := first + 1
	for end < len(all) && all[end].depth > all[first].depth {
		end++
	}
	return d.describeCircuits(all[first:end]), true
}

func (d *Detail) describeCircuits(listed []*branch) api.Circuits {
	circuits := make([]api.Circuit, len(listed))
	for i, b := range listed {
		circuits[i] = d.describeCircuit(b)
	}
	return api.Circuits{Time: d.Time, Revision: d.Changed, Circuits: circuits}
}

func (d *Detail) describeCircuit(b *branch) api.Circuit {
	var membersFloors power.Watts // the rest of the circuit's belong to machines that get no lease
	for _, m := range b.members {
		membersFloors += m.reserved
	}
	totals := d.boundedTotals(b.members, membersFloors+b.held)
	if second := d.lastSecond.Sums[b.original.Name]; d.countsTwice(totals.Draw+totals.Unmeasured+b.floors-membersFloors, b.floors+b.held+totals.Excess, second) {
		second.Unmeasured = max(second.Unmeasured-(b.floors-membersFloors), 0)
		totals = withSecond(totals, second)
	}
	verdict := b.enforcement.With(d.sightings[b.original])
	described := api.Circuit{
		Name: b.original.Name, Depth: b.depth, Members: b.original.Nodes, Binds: b.binds(), Overdrawn: b.overdraws.Machines,
		LimitW: int64(b.own), CeilingW: int64(b.limit), BindingLimit: d.bindingOn(b.circuit), LoadW: int64(b.derating.Load), AloneW: int64(b.derating.Alone),
		EnforcedW: int64(verdict.Watts), Standing: api.Standing(verdict.Standing), FloorsW: int64(b.floors), HeldW: int64(b.held),
		Usage: usageOf(len(b.members), totals),
	}
	addUsage(&described.Usage, unleased(b.floors-membersFloors))
	described.Watching = d.describeWatching(described.Name, verdict)
	described.MarginW = described.CeilingW - described.DrawW
	if b.parent != nil {
		described.Parent = b.parent.Name
	}
	return described
}

// unleased is the usage of machines outside the enclaves, which may be drawing their floors.
func unleased(floors power.Watts) api.Usage {
	return usageOf(0, wire.Totals{Setting: floors, Want: floors, Unmeasured: floors})
}
