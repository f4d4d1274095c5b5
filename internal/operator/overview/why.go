package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/cause"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// Why says what limits a node, a job, an enclave, a circuit or the nodes of a hostlist. kind may say which of those the subject is.
func (d *Detail) Why(subject, kind string) (api.Why, error) {
	why, members, err := d.find(subject, kind)
	if err != nil {
		return why, err
	}
	why.Members, why.Usage = members.hostlist(), d.usage(members)
	if why.Kind == "circuit" {
		why.Circuit = new(d.describeCircuit(d.circuitNamed(subject)))
	}
	var asked []*state.Job
	if why.Kind == "job" {
		asked = d.jobsCalled(why.Subject)
	}
	why.Limits = d.describeLimits(members, asked)
	return why, nil
}

func (d *Detail) describeLimits(members group, asked []*state.Job) []api.Limit {
	limits, groups := []api.Limit{}, groupBy(members, d.limitOf)
	for rank, l := range slices.SortedFunc(maps.Keys(groups), func(a, b limit) int {
		return cmp.Or(len(groups[b])-len(groups[a]), cmp.Compare(a.code, b.code), cmp.Compare(groups[a][0].name, groups[b][0].name))
	}) {
		limits = append(limits, d.describeHeld(l, groups[l], asked, d.onlyOf == "" && rank*len(d.members) < adviceWork))
	}
	return limits
}

// adviceWork bounds the lines of one answer that get advice, times the machine's nodes. Each such line works out the whole machine's shares a few times.
const adviceWork = 100_000

// atHardware is the code for a node at its highest setting.
const atHardware = "hardware"

// limit is what some nodes have in common that share a line of the answer.
type limit struct {
	code      string
	priority  power.Priority  // only where the cap or a circuit holds them
	limits    datasheet.Range // only where one of those or the hardware does
	allowed   power.Watts     // the hardware's own maximum, only where a lower one is registered and does
	own       power.JobRange  // only where a job's maximum does, or its minimum has given way
	maximumOf *state.Job      // that job
	floor     power.Watts     // only where that is above its job's maximum
	uncertain bool            // nothing is seen to, but the readings cannot prove it
	paced     bool            // a circuit holds other nodes of its job, which is in lockstep
	watched   bool            // it only would, since the node is watched
}

// describeHeld makes one line of the answer. asked is the job that the question is about, if any.
func (d *Detail) describeHeld(l limit, nodes group, asked []*state.Job, advised bool) api.Limit {
	described := api.Limit{Code: l.code, Nodes: nodes.hostlist(), Count: len(nodes), Uncertain: l.uncertain}
	if j := d.jobOf(nodes[0]); asked == nil && j != nil {
		asked = []*state.Job{j}
	}
	var causes []cause.Cause
	var minimums string
	switch l.code {
	case cause.Circuit:
		binders := d.bindersAmong(nodes)
		var names []string
		for _, b := range binders {
			names, causes = append(names, b.original.Name), append(causes, d.bounds(b).Name(wire.ByCircuit))
		}
		slices.Sort(names)
		described.Circuits = hostlist.Compress(names)
		described.Text, minimums = d.explainCircuits(l, binders, described.Circuits), d.minimumsAmong(binders[0].members)
	case cause.Cap, cause.Limit, cause.Site, "floors":
		causes = []cause.Cause{d.bounds(nil).Name(wire.ByCap)}
		described.Text, minimums = d.explainCeiling(l), d.minimumsAmong(d.all)
	case cause.JobMax:
		causes, described.Text = []cause.Cause{{Code: l.code}}, l.explainMaximum(asked, d.onlyOf)
	default:
		if described.Text = d.explain(l); l.allowed != 0 {
			causes = []cause.Cause{{Code: l.code}}
		}
	}
	if causes != nil {
		described.Limit = causes[0].Limit
	}
	if causes != nil && advised {
		described.Advice = d.advise(nodes, asked, causes)
		described.Text += ". " + d.describeAdvice(described.Advice, causes[0])
	}
	if described.Text += minimums; l.watched {
		described.Text = "only watched, so nothing holds it back. If it were enforced: " + described.Text
	}
	return described
}

// unseenText is the answer where the readings show no throttling and cannot rule it out.
const unseenText = "cannot tell: no throttling is seen, but the sensors can miss short peaks above the setting. A higher floor would show whether the draw rises"

// atHighest reports whether some watts are the highest setting of a range, to within the steps that shares move in.
func atHighest(watts power.Watts, r datasheet.Range) bool { return watts >= r.Max-r.Max/100 }

func (d *Detail) limitOf(m *member) limit {
	l := limit{code: d.limitCode(m), watched: m.reported != nil && m.reported.Mode == datasheet.Watch}
	switch l.code {
	case cause.Cap, cause.Limit, cause.Circuit, cause.Site:
		l.priority, l.limits, l.paced = priorityOf(d.jobOf(m)), m.limits, d.pacerOf(m) != nil
	case cause.UnderMinimum:
		if d.onlyOf == "" || d.jobsOf(m).sharing == nil { // or it may be another user's
			l.own = d.jobsOf(m).commonRange()
		}
	case cause.JobMax:
		l.own = d.jobsOf(m).commonRange()
		if l.maximumOf = d.jobsOf(m).withMaximum(l.own.Max); m.floor > l.own.Max {
			l.floor = m.floor
		}
	case atHardware:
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
	between := power.Watts((slowest.level.Within(tier)*float64(m.wholeRange().Span()) + own.Within(tier)*float64(m.limits.Span())) / 2)
	if m.Setting > max(m.floor+between, m.job.Range.Min+m.job.Range.Min/20) {
		return nil
	}
	return slowest
}

// floorsTakeAll reports whether they leave under a thousandth of a limit, which is
// too little to make any priority worth blaming.
func floorsTakeAll(limit, floors power.Watts) bool { return limit-floors < limit/1000 }

func (s Stamp) heldByRecovery() bool { return s.capUnnamed || s.HeldByRecovery() }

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
		return cause.HoldOff
	case !d.enclaves[m.enclave].Answering:
		return "no_manager"
	case m.moving:
		return "moving"
	case !m.Answering:
		return "silent"
	case slices.Contains(d.simulations.mayBeReal, m.name):
		return "simulated"
	case m.Departing && !m.Peaking:
		return m.departureCode()
	case d.isQuarantined(m):
		return "probation"
	case m.atJobsMax(d.jobsOf(m)):
		return cause.JobMax
	case atHighest(min(m.Setting, m.Want), m.limits):
		return atHardware
	case d.heldByRecovery() && m.Setting <= m.floor: // whatever it is thought to want
		return cause.HoldOff
	case !m.Throttled:
		return "none"
	case m.testing && m.heldForTest():
		return "testing"
	}
	return d.shortageCode(m)
}

// bounds returns those over the nodes that a circuit holds. It takes nil for none.
func (d *Detail) bounds(binder *branch) cause.Bounds {
	bounds := cause.Bounds{Recovering: d.heldByRecovery(), Limit: d.BindingLimit(), Site: d.siteBinds(), SiteLimit: d.view.Loan.SiteLimit()}
	if binder != nil {
		bounds.Circuit, bounds.CircuitLimit = binder.original.Name, binder.named
	}
	return bounds
}

// shortageCode says what keeps watts from a node that is served and wants more. Where floors or minimums take all of a limit, it names those.
func (d *Detail) shortageCode(m *member) string {
	level, binder := d.levelOf(m)
	priority, minimumsBind := priorityOf(d.jobOf(m)), d.minimumsBind(level)
	code := cause.Of(cause.Node{
		Priority: priority, Level: d.view.Level, UnderMinimum: minimumsBind && d.jobsOf(m).commonRange().Min > m.floor,
		InCircuit: binder != nil && level < cause.Met(priority), Ramped: d.Schedule.Ramp != 0, Ramping: d.view.Ramping,
	}, d.bounds(binder)).Code
	switch {
	case code == cause.HoldOff:
	case floorsTakeAll(d.Gross(), d.Lowest):
		return "floors"
	case minimumsBind && code != cause.UnderMinimum:
		return "minimums"
	}
	return code
}

func (d *Detail) explainCeiling(l limit) string {
	share := l.shareAt(d.view.Level, d.Summary)
	if l.code == "floors" {
		return fmt.Sprintf("at the floor because the floors, %v, leave nothing of %s", d.neededFloors(), d.describeCeiling())
	}
	if l.code != cause.Site {
		return fmt.Sprintf("limited by %s: %s", d.describeCeiling(), share)
	}
	base, loan := d.Tie.Base.Watts, d.view.Loan
	paid := d.Uncredited()
	if floorsTakeAll(base+loan.Watts-paid, d.neededFloors()) {
		share = "the floors leave nothing of that"
	}
	if paid > 0 {
		share = fmt.Sprintf("the hall's own loads take %v of that, and %s", paid.Round(), share)
	}
	if loan.Stage == offers.Alone && loan.Watts > 0 {
		return fmt.Sprintf("limited by this hall's base of %v and the loan of %v that it keeps without its site: %s. `wattlease status` says why", base, loan.Watts.Round(), share)
	}
	if loan.Stage == offers.Alone {
		return fmt.Sprintf("limited by this hall's base of %v, since it gets no loan from its site: %s. `wattlease status` says why", base, share)
	}
	held := ""
	if name := loan.SiteLimit(); name != "" && name != state.CapRamp {
		held = fmt.Sprintf(" is under its limit %s of %v, and", name, loan.Site.Binding.Watts)
	}
	return fmt.Sprintf("limited by the site, which%s lends this hall %v above its base of %v: %s. A higher cap here would not help", held, loan.Watts.Round(), base, share)
}

func (l limit) explainMaximum(asked []*state.Job, onlyOf string) string {
	whose := "its job's own maximum"
	if !slices.ContainsFunc(asked, func(j *state.Job) bool { return j.Range.Max == l.own.Max }) {
		if onlyOf != "" && l.maximumOf.Owner.User != onlyOf {
			return "at the maximum of another job on the same nodes"
		}
		whose = fmt.Sprintf("the maximum of job %s on the same nodes", l.maximumOf.Name)
	}
	if l.floor != 0 {
		return fmt.Sprintf("at its floor of %v, which outranks %s, %v", l.floor, whose, l.own.Max)
	}
	return fmt.Sprintf("at %s, %v", whose, l.own.Max)
}

func (d *Detail) explain(l limit) string {
	if l.allowed != 0 {
		return fmt.Sprintf("at about the registered maximum, %v, though the hardware allows %v", l.limits.Max, l.allowed)
	}
	if l.uncertain {
		return unseenText
	}
	if l.code == cause.UnderMinimum && l.own.Min == 0 {
		return "under the minimum of a job on these nodes, for which a limit leaves too little"
	}
	return map[string]string{
		"none":          "not limited by power: nothing is being throttled",
		"no_manager":    "at the floor, or about to be, because no manager answers for the enclave, unless it keeps its setting; see `wattlease status`",
		"stalled":       "at the floor, or about to be, because a limit is due and the roots cannot write their log, unless it keeps its setting; see `wattlease status`",
		"held":          "the agent does not answer and the node may not have fallen, so its last grant stays reserved. " + howToFreeHolds + d.holds.hint,
		"moving":        "at the floor while moving to another enclave",
		"silent":        "at the floor because the agent does not answer; check `wattlease node` there, and the network" + d.aboutUnlimited(),
		"key":           "at the floor because its key was revoked or replaced, and no agent runs with a new one; see `wattlease node rotate-key`",
		"hardware":      fmt.Sprintf("at about the hardware's highest setting, %v; a higher cap would not help", l.limits.Max),
		"minimums":      "at the floor because other jobs' minimums take all that the floors leave" + d.minimumsAmong(d.all),
		"under_minimum": fmt.Sprintf("under its job's minimum of %v, for which a limit leaves too little; see `wattlease status`", l.own.Min),
		"departing":     "the device does not follow its grants; read the agent's log, and look for another program that sets its limit",
		"simulated":     "at the floor because its agent was given no mode, and only simulates the machine; give it a guard, or --simulate",
		"probation":     "at or near the floor because the device drew more than it was granted, and is quarantined. " + howToEndQuarantines,
		"testing":       "near the floor for a few readings, while this load tests the device for `wattlease node test`; `wattlease node clear` ends the test",
		"ramp":          fmt.Sprintf("throttled for now: the machine's draw may rise by only %v; see `wattlease ramp`", d.Schedule.Ramp.Beyond(d.Schedule.Band)),
		"hold_off":      "at the floor " + d.describeHoldOff() + "; `wattlease status` says what ends that",
		"off":           "an operator has said that it is powered down; `wattlease node on` brings it back",
		"unregistered":  "at the floor because it is not registered; see `wattlease node add`",
		"catching_up":   "throttled for the moment: demand has just risen, and the watts for it are on their way",
	}[l.code]
}

func (s Stamp) describeHoldOff() string {
	if s.capUnnamed && s.RecoveredIn == 0 {
		return "until the first cap is named"
	}
	return "after a recovery of the roots"
}

// bindersAmong returns the circuits that hold some nodes, the tightest first.
func (d *Detail) bindersAmong(nodes group) []*branch {
	binders := groupBy(nodes, func(m *member) *branch { _, binder := d.levelOf(m); return binder })
	return slices.SortedFunc(maps.Keys(binders), func(a, b *branch) int {
		return cmp.Or(cmp.Compare(a.level, b.level), cmp.Compare(a.original.Name, b.original.Name))
	})
}

// explainCircuits gives one line for all of them, as a large job may span hundreds.
func (d *Detail) explainCircuits(l limit, binders []*branch, names string) string {
	b := binders[0]
	which := "circuit " + d.describeLimitOf(b.circuit)
	if len(binders) > 1 {
		which = fmt.Sprintf("the circuits %s, and most by %s", shorten(names), d.describeLimitOf(b.circuit))
	}
	if l.paced {
		return fmt.Sprintf("in lockstep with its job's nodes that are limited by %s. A higher cap would not help", which)
	}
	if floorsTakeAll(b.limit, b.lowest) {
		return fmt.Sprintf("limited by %s: its floors, %v, leave nothing of that", which, b.lowest)
	}
	return fmt.Sprintf("limited by %s: %s. A higher cap would not help", which, l.shareAt(b.level, d.Summary))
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
