package overview

import (
	"cmp"
	"fmt"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/water"
	"wattlease/internal/root/state"
)

// Why says what limits a node, a job, an enclave, a circuit or the nodes of a hostlist. kind may say which of those the subject is.
func (d *Detail) Why(subject, kind string) (api.Why, error) {
	why, members, err := d.find(subject, kind)
	if err != nil {
		return why, err
	}
	why.Members, why.Usage, why.Limits = members.hostlist(), d.usage(members), []api.Limit{}
	if why.Kind == "circuit" {
		why.Circuit = new(d.describeCircuit(d.circuitNamed(subject)))
	}
	for limit, g := range groupBy(members, d.limitOf) {
		described := api.Limit{Code: limit.code, Nodes: g.hostlist(), Count: len(g), Uncertain: limit.uncertain}
		if limit.code == "circuit" {
			described.Circuits, described.Text = d.explainCircuits(limit, g)
		} else {
			described.Text = d.explain(limit)
		}
		if limit.watched {
			described.Text = "only watched, so nothing holds it back. If it were enforced: " + described.Text
		}
		if limit.code == "limit" {
			described.Limit = d.BindingLimit()
		}
		why.Limits = append(why.Limits, described)
	}
	slices.SortFunc(why.Limits, func(a, b api.Limit) int {
		return cmp.Or(b.Count-a.Count, cmp.Compare(a.Code, b.Code), cmp.Compare(a.Text, b.Text))
	})
	return why, nil
}

// limit is what holds a node back.
type limit struct {
	code      string
	priority  power.Priority  // only where the cap or a circuit does
	limits    datasheet.Range // only where one of those or the hardware does
	allowed   power.Watts     // the hardware's own maximum, only where a lower one is registered and does
	own       power.JobRange  // only where its job's maximum does, or its minimum has given way
	floor     power.Watts     // only where that is above its job's maximum
	uncertain bool            // nothing is seen to, but the readings cannot prove it
	paced     bool            // a circuit holds other nodes of its job, which is in lockstep
	watched   bool            // it only would, since the node is watched
}

// unseenText is the answer where the readings show no throttling and cannot rule it out.
const unseenText = "cannot tell: no throttling is seen, but the sensors can miss short peaks above the setting. A higher floor would show whether the draw rises"

// atHighest reports whether some watts are the highest setting of a range, to within the steps that shares move in.
func atHighest(watts power.Watts, r datasheet.Range) bool { return watts >= r.Max-r.Max/100 }

func (d *Detail) limitOf(m *member) limit {
	l := limit{code: d.limitCode(m), watched: m.reported != nil && m.reported.Mode == datasheet.Watch}
	switch l.code {
	case "cap", "limit", "circuit", "site":
		l.priority, l.limits, l.paced = priorityOf(d.jobOf(m)), m.limits, d.pacerOf(m) != nil
	case "job_max", "under_minimum":
		if l.own = d.jobsOf(m).commonRange(); l.code == "job_max" && m.floor > l.own.Max {
			l.floor = m.floor
		}
	case "hardware":
		l.limits = m.limits
		if m.reported != nil && m.reported.Max > m.limits.Max {
			l.allowed = m.reported.Max
		}
	case "none":
		l.uncertain = m.reported == nil || !m.reported.SeesEveryPeak() && !atHighest(m.Setting, m.reported.Range)
	}
	return l
}

// levelOf returns the water level that a node is served at, and the circuit that sets it. That is nil if the cap does.
func (d *Detail) levelOf(m *member) (water.Level, *branch) {
	b := cmp.Or(d.pacerOf(m), d.tree().byState[m.circuit])
	if b == nil {
		return d.view.Level, nil
	}
	return b.level, d.tree().byState[b.binder]
}

// pacerOf returns the circuit of other nodes that this one keeps in lockstep with, or nil.
// Only some jobs of an enclave are told their paces, so it goes by which level the setting is nearer to.
func (d *Detail) pacerOf(m *member) *branch {
	slowest, own := d.tree().slowest[m.job], d.view.Level
	if b := d.tree().byState[m.circuit]; b != nil {
		own = b.level
	}
	if slowest == nil || slowest.level >= own {
		return nil
	}
	tier := int(water.TierOf(priorityOf(m.job)))
	between := power.Watts((slowest.level.Within(tier) + own.Within(tier)) / 2 * float64(m.limits.Span()))
	if m.Setting > max(m.floor+between, m.job.Range.Min+m.job.Range.Min/20) {
		return nil
	}
	return slowest
}

// servedBefore reports whether a's wants are all met before b gets anything.
func servedBefore(a, b power.Priority) bool {
	return a != b && (a == power.High || b == power.Low)
}

// floorsTakeAll reports whether they leave under a thousandth of a limit, which is
// too little to make any priority worth blaming.
func floorsTakeAll(limit, floors power.Watts) bool { return limit-floors < limit/1000 }

func (s Stamp) heldByRecovery() bool {
	return s.Recovering || s.capUnnamed || s.Doubts.Has(state.DoubtsThatFreeze)
}

func (d *Detail) limitCode(m *member) string {
	switch {
	case m.state() == api.NodeOff:
		return "off"
	case m.outsider != nil:
		return "unregistered"
	case m.heldSilently() > 0 && d.enclaves[m.enclave].Answering:
		return "held"
	case !m.Answering && d.keys[m.name] != "":
		return "key"
	case d.stalled:
		return "stalled"
	case !d.enclaves[m.enclave].Answering && d.heldByRecovery(): // a manager would not free it
		return "hold_off"
	case !d.enclaves[m.enclave].Answering:
		return "no_manager"
	case m.moving:
		return "moving"
	case !m.Answering:
		return "silent"
	case m.Departing:
		return m.departureCode()
	case m.atJobsMax(d.jobsOf(m)):
		return "job_max"
	case atHighest(min(m.Setting, m.Want), m.limits):
		return "hardware"
	case m.OnTrial:
		return "probation"
	case !m.Throttled:
		return "none"
	}
	return d.shortageCode(m)
}

// shortageCode says what keeps watts from a node that is served and wants more.
func (d *Detail) shortageCode(m *member) string {
	level, binder := d.levelOf(m)
	filling, _, spare := level.Split()
	switch {
	case d.heldByRecovery():
		return "hold_off"
	case floorsTakeAll(d.Gross(), d.Lowest):
		return "floors"
	case d.minimumsBind(level):
		return m.shortageCode(d.jobOf(m))
	case d.Schedule.Ramp != 0 && spare && level < water.TierSpare: // it is held where it dipped to
		return "ramp"
	case spare || servedBefore(priorityOf(d.jobOf(m)), filling):
		return "catching_up"
	case binder != nil:
		return "circuit"
	case d.view.Ramping:
		return "ramp"
	case d.siteBinds():
		return "site"
	case d.BindingLimit() != "":
		return "limit"
	}
	return "cap"
}

func (d *Detail) explain(l limit) string {
	if l.allowed != 0 {
		return fmt.Sprintf("at about the registered maximum, %v, though the hardware allows %v; see `wattlease node set --max`", l.limits.Max, l.allowed)
	}
	if l.floor != 0 {
		return fmt.Sprintf("at its floor of %v, which outranks its job's own maximum of %v; see `wattlease floor set` and `wattlease job set --max`", l.floor, l.own.Max)
	}
	if l.uncertain {
		return unseenText
	}
	if l.code == "site" {
		return d.explainSite(l)
	}
	if l.code != "cap" && l.code != "limit" {
		return map[string]string{
			"none":          "not limited by power: nothing is being throttled",
			"no_manager":    "at the floor, or about to be, because no manager answers for the enclave, unless it keeps its setting; see `wattlease status`",
			"stalled":       "at the floor, or about to be, because a limit is due and the roots cannot write their log, unless it keeps its setting; see `wattlease status`",
			"held":          "the agent does not answer and the node may not have fallen, so its last grant stays reserved. " + howToFreeHolds,
			"moving":        "at the floor while moving to another enclave",
			"silent":        "at the floor because the agent does not answer; check `wattlease node` there, and the network",
			"key":           "at the floor because its key was revoked or replaced, and no agent runs with a new one; see `wattlease node rotate-key`",
			"hardware":      fmt.Sprintf("at about the hardware's highest setting, %v; a higher cap would not help", l.limits.Max),
			"job_max":       fmt.Sprintf("at its job's own maximum, %v; `wattlease job set --max` changes that", l.own.Max),
			"minimums":      "at the floor because other jobs' minimums take all that the floors leave" + d.minimumsAmong(d.all),
			"under_minimum": fmt.Sprintf("under its job's minimum of %v, for which a limit leaves too little; see `wattlease status`", l.own.Min),
			"departing":     "the device does not follow its grants; look for another program that sets its limit, and read the agent's log",
			"probation":     "at or near the floor for now: the device drew more than it was granted, and has yet to obey for long enough",
			"floors":        fmt.Sprintf("at the floor because the floors, %v, leave nothing of %s. For more, raise %s or lower other nodes' floors", d.neededFloors(), d.describeCeiling(), d.grossNoun()),
			"ramp":          fmt.Sprintf("throttled for now: the machine's draw may rise by only %v; see `wattlease ramp`", d.Schedule.Ramp.Beyond(d.Schedule.Band)),
			"hold_off":      "at the floor after a recovery of the roots; `wattlease status` says what ends that",
			"off":           "an operator has said that it is powered down; `wattlease node on` brings it back",
			"unregistered":  "at the floor because it is not registered; see `wattlease node add`",
			"catching_up":   "throttled for the moment: demand has just risen, and the watts for it are on their way",
		}[l.code]
	}
	remedy := l.remedy(d.grossNoun())
	if d.Schedule.Loaded != 0 {
		remedy += ", or lower the other loads"
	}
	return fmt.Sprintf("limited by %s: %s. For more, raise %s%s", d.describeCeiling(), l.shareAt(d.view.Level, d.Summary), remedy, idleFloors(d.all, d.Ceiling())+d.minimumsAmong(d.all))
}

// idleFloors names the nodes whose raised floors keep over a hundredth of a limit unused, or returns "".
func idleFloors(nodes group, limit power.Watts) string {
	var idle group
	var unused power.Watts
	for _, m := range nodes {
		if spare := m.floor - max(m.Want, m.limits.Min); m.Answering && spare > 0 {
			idle, unused = append(idle, m), unused+spare
		}
	}
	if unused <= limit/100 {
		return ""
	}
	return fmt.Sprintf(". The floors of %s reserve %v that they do not use, which lowering them would free", shorten(idle.hostlist()), unused.Round())
}

// explainCircuits gives one line for all the circuits that bind some nodes, as a large job may span hundreds.
func (d *Detail) explainCircuits(l limit, nodes group) (names, text string) {
	var binders []*branch
	var list []string
	for b := range groupBy(nodes, func(m *member) *branch { _, binder := d.levelOf(m); return binder }) {
		binders, list = append(binders, b), append(list, b.original.Name)
	}
	names = hostlist.Compress(list)
	b := slices.MinFunc(binders, func(a, b *branch) int {
		return cmp.Or(cmp.Compare(a.level, b.level), cmp.Compare(a.original.Name, b.original.Name))
	})
	which := "circuit " + d.describeLimitOf(b.circuit)
	if len(binders) > 1 {
		which = fmt.Sprintf("the circuits %s, and most by %s", shorten(names), d.describeLimitOf(b.circuit))
	}
	if l.paced {
		return names, fmt.Sprintf("in lockstep with its job's nodes that are limited by %s. A higher cap would not help; for more, raise that limit", which)
	}
	if floorsTakeAll(b.limit, b.lowest) {
		return names, fmt.Sprintf("limited by %s: its floors, %v, leave nothing of that. For more, raise the limit or lower its other nodes' floors", which, b.lowest)
	}
	return names, fmt.Sprintf("limited by %s: %s. A higher cap would not help; for more, raise %s%s",
		which, l.shareAt(b.level, d.Summary), l.remedy("the limit"), idleFloors(b.members, b.limit)+d.minimumsAmong(b.members))
}

func (l limit) shareAt(level water.Level, s *Summary) string {
	filling, fraction, _ := level.Split()
	if level == 0 && s.trials.watts+s.overdraws.SetAside > 0 {
		return "all that the floors leave is reserved for devices that have ignored their grants, which `wattlease status` names"
	}
	if level == 0 && s.holds.watts > 0 {
		return "all that the floors leave is reserved for silent nodes, which `wattlease status` names"
	}
	if filling != l.priority {
		return fmt.Sprintf("higher priorities take all that the floors leave, so %v-priority nodes stay at the floor", l.priority)
	}
	return fmt.Sprintf("%v-priority nodes get at most about %v above the floor", filling, power.Watts(fraction*float64(l.limits.Span())).Round())
}

func (l limit) remedy(limit string) string {
	if l.priority == power.High {
		return limit + " or the floor"
	}
	return limit + ", the floor or the job's priority"
}
