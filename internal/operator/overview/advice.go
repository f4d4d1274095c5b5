package overview

import (
	"cmp"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/cause"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// No rule says which remedy suits which cause. Each is tried on the model that previews use, and is advised if the nodes gain by it.

// attempt is a model on which one remedy is tried, for some nodes that are held back.
type attempt struct {
	*model
	d     *Detail
	then  Stamp // with the cap, the limits and the loads as changed so far
	nodes group
	jobs  []*state.Job // the job that was asked about, in its parts, or else one on those nodes

	before []power.Watts // all draws, with no change
	steps  []api.Step

	siteGross power.Watts // the site's ceiling before its loads, once a step has raised that
}

// advise returns the remedies that would give some nodes more, if these causes hold them.
func (d *Detail) advise(nodes group, jobs []*state.Job, causes []cause.Cause) (advice []api.Advice) {
	remedies := []func(*attempt) bool{func(a *attempt) bool { return a.liftInTurn(causes) }}
	if code := causes[0].Code; code != cause.JobMax && code != atHardware {
		remedies = append(remedies, (*attempt).raiseBase, (*attempt).raiseFloor, (*attempt).raisePriority, (*attempt).lowerLoads,
			func(a *attempt) bool { return a.lowerIdleFloors(causes[0]) })
	}
	a := d.newAttempt(nodes, jobs)
	before := a.draws()
	for _, helps := range remedies {
		if a.steps != nil {
			a = d.newAttempt(nodes, jobs)
		}
		if a.before = before; helps(a) {
			advice = append(advice, api.Advice{Steps: a.steps})
		}
	}
	return advice
}

func (d *Detail) newAttempt(nodes group, jobs []*state.Job) *attempt {
	a := &attempt{model: d.model(&d.Machine), d: d, then: d.Stamp, nodes: nodes, jobs: jobs}
	for i := range a.members { // the true want of a node that is held back is hidden, and advice must not count on its being small
		if m := &a.members[i]; m.Answering && (m.Throttled || m.atJobsMax(m.nodeJobs)) {
			m.Want = m.limits.Max
		}
	}
	return a
}

func (a *attempt) modelled(n *member) *member { return &a.members[a.d.places[n.name]] }

// gains reports whether the nodes would draw more, by over a hundredth of their ranges.
func (a *attempt) gains(draws []power.Watts) bool {
	var more, spans power.Watts
	for _, n := range a.nodes {
		place := a.d.places[n.name]
		more, spans = more+draws[place]-a.before[place], spans+n.limits.Span()
	}
	return more > spans/100
}

// helpedBy notes a step that has been made in the model.
func (a *attempt) helpedBy(step api.Step) bool {
	a.steps = append(a.steps, step)
	return a.gains(a.draws())
}

// liftInTurn lifts the causes, and then whatever takes their place at about the same watts.
func (a *attempt) liftInTurn(causes []cause.Cause) bool {
	const mostTurns = 8
	for range mostTurns {
		made := len(a.steps)
		for _, c := range causes {
			a.lift(c)
		}
		if len(a.steps) == made {
			return false
		}
		a.ceiling = a.then.Ceiling()
		a.limitCircuits(&a.then.Schedule)
		draws := a.draws()
		if a.gains(draws) || !slices.ContainsFunc(a.nodes, a.lacked) { // a cause that the model misses holds them all the same
			return true
		}
		causes = append(a.d.reached(a.model, draws, a.then, a.withPacers()), cause.Cause{Code: cause.JobMax}, cause.Cause{Code: atHardware})
	}
	return false
}

func (a *attempt) lacked(n *member) bool { return a.before[a.d.places[n.name]] < a.modelled(n).Want }

// withPacers returns the nodes, and those that they keep in lockstep with.
func (a *attempt) withPacers() group {
	nodes := slices.Clip(a.nodes)
	for j := range groupBy(a.nodes, a.d.jobOf) {
		if rangeOf(j).Lockstep {
			nodes = append(nodes, a.d.inJob[j]...)
		}
	}
	return nodes
}

// reached returns the bounds over some nodes that a model's draws fill: the ceiling, the site's loan, and then circuits as a tree.
func (d *Detail) reached(m *model, draws []power.Watts, then Stamp, nodes group) (causes []cause.Cause) {
	taken := m.floors + m.aside
	for i, draw := range draws {
		taken += max(draw-m.members[i].floor, 0)
	}
	if taken >= m.ceiling-m.ceiling/200 {
		causes = append(causes, cause.Bounds{Limit: then.BindingLimit()}.Name(wire.ByCap))
	}
	if m.siteBinds {
		causes = append(causes, cause.Bounds{Site: true, SiteLimit: d.view.Loan.SiteLimit()}.Name(wire.ByCap))
	}
	around := map[*branch]bool{}
	for _, n := range nodes {
		for b := d.tree().byState[n.circuit]; b != nil && !around[b]; b = b.outer {
			around[b] = true
		}
	}
	for _, b := range d.tree().ordered {
		if c := m.circuits[b.original.Name]; around[b] && c.binds {
			limit := then.bindingOn(&circuit{original: b.original, own: c.own, limit: c.limit})
			causes = append(causes, cause.Bounds{Circuit: c.name, CircuitLimit: limit}.Name(wire.ByCircuit))
		}
	}
	return causes
}

// lift takes one cause away, if an operator can.
func (a *attempt) lift(c cause.Cause) {
	step := api.Step{Do: api.RaiseCap}
	if c.Limit != "" && c.Limit != state.CapRamp {
		step = api.Step{Do: api.RaiseLimit, Name: c.Limit}
	}
	switch schedule, feed := &a.then.Schedule, cmp.Or(a.then.Feed, power.Max); {
	case c.Code == cause.JobMax:
		a.liftJobMaximums()
		return
	case c.Code == atHardware:
		a.liftNodeMaximums()
		return
	case c.Code == cause.Site && a.d.view.Loan.Stage == offers.Alone, c.Code == cause.Cap && a.then.Cap >= feed:
		return
	case c.Code == cause.Site:
		a.liftSite(step)
		return
	case c.Limit != "":
		schedule.Limits = slices.DeleteFunc(slices.Clone(schedule.Limits), func(l state.NamedLimit) bool { return l.Name == c.Limit })
		*schedule = schedule.During(schedule.Window)
	case c.Code == cause.Circuit:
		a.circuits[c.Circuit].own, step = power.Max, api.Step{Do: api.RaiseCircuit, Name: c.Circuit}
	default:
		a.then.Cap = feed
	}
	a.steps = append(a.steps, step)
}

// liftSite takes the site's limit away, and after that raises its cap to its feed.
func (a *attempt) liftSite(step api.Step) {
	site := cmp.Or(a.d.view.Loan.Site, &wire.SiteCeiling{})
	gross := cmp.Or(a.siteGross, site.Gross())
	if a.siteGross = site.Cap; gross >= site.Cap {
		a.siteGross, step = cmp.Or(site.Feed, power.Max), api.Step{Do: api.RaiseCap}
	}
	if a.siteGross <= gross {
		return
	}
	a.site = siteModel{sure: power.Max}
	if now := a.d.siteModel(); now.rivals != nil && a.siteGross < power.Max {
		a.site = a.d.siteModelBeside(now.lending(now.rivals.Room+a.siteGross-site.Gross()), a.then.Schedule.Loaded)
	}
	step.AtSite = true
	a.steps = append(a.steps, step)
}

// isAt reports whether a node now draws about a maximum, or more.
func (a *attempt) isAt(n *member, most power.Watts) bool {
	return most != 0 && atHighest(a.before[a.d.places[n.name]], datasheet.Range{Max: most})
}

func (a *attempt) liftJobMaximums() {
	for _, n := range a.nodes {
		m := a.modelled(n)
		for most := m.commonRange().Max; a.isAt(n, most); most = m.commonRange().Max {
			j := m.withMaximum(most)
			a.replaceJob(j.Name, withRange(j, power.JobRange{Min: j.Range.Min, Lockstep: j.Range.Lockstep}))
			a.steps = append(a.steps, api.Step{Do: api.RaiseJobMax, Name: j.Name})
		}
	}
}

func (a *attempt) liftNodeMaximums() {
	var lowered group
	for _, n := range a.nodes {
		if m := a.modelled(n); n.reported != nil && m.limits.Max < n.reported.Max && a.isAt(n, m.limits.Max) {
			m.limits.Max, m.Want, lowered = n.reported.Max, n.reported.Max, append(lowered, n)
		}
	}
	if lowered != nil {
		a.steps = append(a.steps, api.Step{Do: api.RaiseNodeMax, Nodes: lowered.hostlist()})
	}
}

// raiseBase adds half of what the site lends to all its halls.
func (a *attempt) raiseBase() bool {
	if a.site.rivals == nil || !a.d.siteBinds() {
		return false
	}
	rivals := *a.site.rivals
	more := min(rivals.Room/2, a.ceiling-a.site.sure)
	rivals.Room -= more
	rivals.First = max(rivals.First-more, 0)
	a.site.sure, a.site.rivals = a.site.sure+more, &rivals
	return a.helpedBy(api.Step{Do: api.RaiseBase, AtSite: true, Name: a.d.Tie.Hall, ToW: int64(a.site.sure)})
}

// raiseFloor tries about the highest floor that would not be refused.
func (a *attempt) raiseFloor() bool {
	fits, refused := power.Watts(0), power.Max
	for _, n := range a.nodes {
		fits, refused = max(fits, n.floor), min(refused, n.limits.Max)
	}
	present := fits
	for refused-fits > present/50 {
		floor := (fits + refused) / 2
		if a.d.barsFloors(a.nodes, func(n *member) power.Watts { return floor - n.floor }) == "" {
			fits = floor
		} else {
			refused = floor
		}
	}
	if fits == present {
		return false
	}
	for _, n := range a.nodes {
		a.setFloor(n, fits)
	}
	return a.helpedBy(api.Step{Do: api.RaiseFloor, Nodes: a.nodes.hostlist(), ToW: int64(fits)})
}

func (a *attempt) setFloor(n *member, floor power.Watts) {
	a.floors, a.modelled(n).floor = a.floors+floor-n.floor, floor
}

func (a *attempt) raisePriority() bool {
	for _, j := range a.jobs {
		if j.Priority != power.High {
			a.replaceJob(j.Name, withPriority(j, power.High))
			a.steps = append(a.steps, api.Step{Do: api.RaisePriority, Name: j.Name})
		}
	}
	if a.steps == nil {
		return false
	}
	a.nodes = slices.DeleteFunc(slices.Clone(a.nodes), func(n *member) bool { // the others pay for it
		return !slices.ContainsFunc(a.jobs, func(j *state.Job) bool { return a.d.jobsOf(n).has(j.Name) })
	})
	return a.gains(a.draws())
}

func (a *attempt) lowerLoads() bool {
	if a.then.Schedule.Loaded == 0 {
		return false
	}
	a.ceiling, a.site = a.then.Gross(), a.d.siteModelBeside(a.d.siteModel(), 0)
	return a.helpedBy(api.Step{Do: api.LowerLoads})
}

func (a *attempt) lowerIdleFloors(c cause.Cause) bool {
	idle, _ := a.d.idleFloors(c)
	for _, n := range idle {
		a.setFloor(n, n.limits.Min)
	}
	return idle != nil && a.helpedBy(api.Step{Do: api.LowerFloors, Nodes: idle.hostlist()})
}

// idleFloors returns the nodes under a cause whose raised floors keep watts unused, and those watts.
func (d *Detail) idleFloors(c cause.Cause) (idle group, unused power.Watts) {
	nodes := d.all
	if b := d.circuitNamed(c.Circuit); b != nil {
		nodes = b.members
	}
	for _, m := range nodes {
		if spare := m.floor - max(m.Want, m.limits.Min); m.Answering && spare > 0 {
			idle, unused = append(idle, m), unused+spare
		}
	}
	return idle, unused
}
