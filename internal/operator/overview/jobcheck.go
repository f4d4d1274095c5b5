package overview

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/cause"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// candidate is a job that may start.
type candidate struct {
	job   *state.Job
	nodes group
	want  power.Watts
}

// enough returns the mean of its nodes at which the job counts as getting its want.
func (c candidate) enough() power.Watts { return c.want * 99 / 100 }

// CheckJob says what a job would get on some nodes, now and under each limit that starts within so many seconds.
// The job takes the place of any that is on those nodes, and the ones that are off are switched on for it.
func (d *Detail) CheckJob(names []string, want power.Watts, priority power.Priority, within int64) (api.JobCheck, error) {
	nodes, unknown := d.named(slices.Compact(slices.Sorted(slices.Values(names))))
	switch {
	case unknown != "":
		return api.JobCheck{}, fmt.Errorf("node %s is not registered", unknown)
	case len(nodes) == 0:
		return api.JobCheck{}, errors.New("the hostlist names no node")
	}
	if weakest := slices.MinFunc(nodes, func(a, b *member) int { return cmp.Compare(a.limits.Max, b.limits.Max) }); want > weakest.limits.Max {
		return api.JobCheck{}, fmt.Errorf("a want is for each node, and %s takes at most %v, not %v", weakest.name, weakest.limits.Max, want)
	}
	c := candidate{&state.Job{Priority: priority}, nodes, want}
	check := api.JobCheck{Nodes: len(nodes), WantW: int64(want)}
	check.Now, check.PowerShort = d.outlook(c, d.Stamp)
	if bar := d.barsSwitchingOn(nodes); bar != "" {
		check.Now = api.Outlook{Effects: []api.Effect{}, Binds: bar + ", which leaves no room for the floors of the nodes that are off"}
		check.PowerShort = true
		return check, nil
	}
	worst := check.Now
	for _, then := range d.hardestFor(nodes, d.comingLows(within)) {
		outlook, short := d.outlook(c, then)
		check.PowerShort = check.PowerShort || short
		if outlook.GetsW < worst.GetsW {
			worst, check.Coming = outlook, &outlook
			outlook.From = inZone(then.Schedule.Window.From, "")
		}
	}
	check.Fits = worst.GetsW >= int64(c.enough())
	return check, nil
}

// OffAmong returns those of the nodes that are off.
func (d *Detail) OffAmong(names []string) []string {
	nodes, _ := d.named(names)
	return slices.DeleteFunc(nodes, func(m *member) bool { return m.state() != api.NodeOff }).names()
}

// barsSwitchingOn names what would have `node on` refused for those of the nodes that are off, however late it comes, or returns "".
func (d *Detail) barsSwitchingOn(nodes group) string {
	off := slices.DeleteFunc(slices.Clone(nodes), func(n *member) bool { return n.state() != api.NodeOff })
	return d.barsFloors(off, func(n *member) power.Watts { return n.floor - floorsOf(n.strays) })
}

// barsFloors does so for any growth of some nodes' floors.
func (d *Detail) barsFloors(nodes group, growth func(*member) power.Watts) string {
	var total power.Watts
	inCircuit := map[*branch]power.Watts{}
	for _, n := range nodes {
		if more := growth(n); more > 0 {
			total += more
			for b := d.tree().byState[n.circuit]; b != nil; b = b.outer {
				inCircuit[b] += more
			}
		}
	}
	floors := d.neededFloors() + total
	switch room := d.CapRoom(state.Worst); {
	case total == 0:
		return ""
	case room.Beside(floors) < 0 && room.Name == "":
		return fmt.Sprintf("the cap of %v", room.Limit)
	case room.Beside(floors) < 0:
		return fmt.Sprintf("limit %s of %v", room.Name, room.Limit)
	case d.Bound() && d.Tie.Base.Watts != 0 && d.BaseRoom(state.Worst).Beside(floors) < 0:
		return fmt.Sprintf("the hall's base of %v", d.Tie.Base.Watts)
	}
	for _, b := range d.tree().ordered {
		if more := inCircuit[b]; more > 0 {
			if room := d.Schedule.CircuitRoom(b.original.Name, b.own, state.Worst); room.Beside(b.lowest+more) < 0 {
				return fmt.Sprintf("a limit of %v on circuit %s", room.Gross(), b.original.Name)
			}
		}
	}
	return ""
}

// comingLows returns the state as it will be at each start of a limit within so many seconds, in order. A hall counts its site's limits too.
func (d *Detail) comingLows(within int64) (lows []Stamp) {
	now, starts := d.Schedule.Now.Until, map[int64]bool{}
	for _, l := range d.Schedule.Limits {
		if next, found := l.Next(now); found && next.From > now && next.From <= now+within {
			starts[next.From] = true
		}
	}
	now = d.Time.Unix() // a schedule with no limits keeps no time
	for _, start := range d.sitesStarts() {
		if start <= now+within {
			starts[max(start, now)] = true
		}
	}
	for _, start := range slices.Sorted(maps.Keys(starts)) {
		then := d.Stamp
		then.Schedule = d.Schedule.During(calendar.Period{From: start, Until: start})
		lows = append(lows, then)
	}
	return lows
}

// bounds are the limits of one time, as far as they can differ from another's.
type bounds struct {
	ceiling, fromSite power.Watts
	own, others       []power.Watts // the named limits on circuits that have some of a job's nodes, and on the rest
}

// leavesNoMoreThan reports whether the job gets at most what it does under other bounds. A lower limit on a circuit of other
// nodes frees watts for it. One on a circuit of its own may do either, if other jobs are there too.
func (b bounds) leavesNoMoreThan(other bounds) bool {
	for i, limit := range b.others {
		if limit < other.others[i] {
			return false
		}
	}
	return b.ceiling <= other.ceiling && b.fromSite <= other.fromSite && slices.Equal(b.own, other.own)
}

// hardestFor leaves out the times that cannot be the worst for a job on some nodes, since each takes a second to play on the largest machines.
func (d *Detail) hardestFor(nodes group, times []Stamp) (hardest []Stamp) {
	isOwn := map[string]bool{}
	for _, n := range nodes {
		for c := range n.circuit.Outward() {
			isOwn[c.Name] = true
		}
	}
	var all []bounds // now, and at each time
	for _, then := range append([]Stamp{d.Stamp}, times...) {
		site := d.siteModelBeside(d.siteModelAt(then.Schedule.Window.From), then.Schedule.Loaded)
		b := bounds{ceiling: then.Ceiling(), fromSite: site.sure}
		if site.rivals != nil {
			b.fromSite += site.rivals.Room
		}
		for _, l := range d.Schedule.Limits {
			switch _, lowest := then.Schedule.LowestOn(l.Circuit); {
			case isOwn[l.Circuit]:
				b.own = append(b.own, lowest)
			case l.Circuit != "":
				b.others = append(b.others, cmp.Or(lowest, power.Max))
			}
		}
		all = append(all, b)
	}
	for i, then := range times {
		b, earlier, later := all[i+1], all[:i+1], all[i+2:]
		asHard := func(other bounds) bool { return other.leavesNoMoreThan(b) }
		harder := func(other bounds) bool { return asHard(other) && !b.leavesNoMoreThan(other) }
		if !slices.ContainsFunc(earlier, asHard) && !slices.ContainsFunc(later, harder) {
			hardest = append(hardest, then)
		}
	}
	return hardest
}

// sitesStarts returns the seconds at which a hall will get less from its site, as far as it knows.
func (d *Detail) sitesStarts() (starts []int64) {
	if ends := d.keptLoanEnds(); ends != 0 {
		return []int64{ends}
	}
	if loan := d.view.Loan; loan != nil && loan.Site != nil {
		for _, l := range loan.Site.Coming {
			starts = append(starts, l.From)
		}
	}
	return starts
}

// outlook compares the machine with the job and without it, under the limits of one time.
// Power is short if even the nodes that answer and obey would not get enough.
func (d *Detail) outlook(c candidate, then Stamp) (_ api.Outlook, powerShort bool) {
	without, places := d.modelFor(c, then)
	with, _ := d.modelFor(c, then)
	for _, place := range places {
		with.members[place].Want = c.want
	}
	draws := with.draws()
	var gets, lack power.Watts
	for _, place := range places {
		got := min(draws[place], c.want)
		if n := &with.members[place]; n.Answering && with.asides[n.name] == 0 {
			lack += c.enough() - got
		}
		gets += got
	}
	effects := slices.DeleteFunc(compare(without, with, without.draws(), draws).Effects, func(e api.Effect) bool { return e.AfterW > e.BeforeW })
	outlook := api.Outlook{GetsW: int64(gets) / int64(len(places)), Effects: effects, Displaces: with.displaces(without)}
	if outlook.GetsW < int64(c.want) || len(effects) > 0 {
		outlook.Binds = d.bindersOf(c, with, draws, then)
	}
	return outlook, lack > 0
}

// modelFor returns a model in which the job has its nodes and wants nothing yet, and those nodes' places in it.
func (d *Detail) modelFor(c candidate, then Stamp) (m *model, places []int32) {
	m = d.model(&then.Machine)
	for _, n := range c.nodes {
		place, isOn := d.places[n.name]
		if !isOn {
			place, m.members, m.floors = int32(len(m.members)), append(m.members, *n), m.floors+n.floor
			m.members[place].Reading = wire.Reading{Answering: true}
			for b := d.tree().byState[n.circuit]; b != nil; b = b.outer {
				m.circuits[b.original.Name].places = append(m.circuits[b.original.Name].places, place)
			}
		}
		m.members[place].nodeJobs, m.members[place].Want, places = nodeJobs{job: c.job}, 0, append(places, place)
	}
	return m, places
}

// bindersOf names the job's circuits that would be full, the ceiling if that would be reached, and any of its nodes that get no share.
func (d *Detail) bindersOf(c candidate, m *model, draws []power.Watts, then Stamp) string {
	var binders []string
	var causes []cause.Cause
	setAside := slices.DeleteFunc(slices.Clone(c.nodes), func(n *member) bool { return m.asides[n.name] == 0 })
	if len(setAside) > 0 {
		binders = append(binders, "the devices of "+shorten(setAside.hostlist())+", which are quarantined or not capped")
	}
	if len(setAside) < len(c.nodes) { // the others' whole ranges are reserved already, so no higher limit would help them
		causes = d.reached(m, draws, then, c.nodes)
	}
	for _, reached := range causes {
		switch reached.Code {
		case cause.Circuit:
			b := d.circuitNamed(reached.Circuit)
			binders = append(binders, "circuit "+then.describeLimitOf(&circuit{original: b.original, own: b.own, limit: m.circuits[reached.Circuit].limit}))
		case cause.Site:
			binders = append(binders, d.describeSiteAt(then.Schedule.Window.From))
		default:
			binders = append(binders, then.describeCeiling())
		}
	}
	if silent := slices.DeleteFunc(slices.Clone(c.nodes), func(n *member) bool { return n.state() != api.NodeSilent }); len(silent) > 0 {
		binders = slices.Insert(binders, min(len(binders), 1), "the floors of "+shorten(silent.hostlist())+", which do not answer")
	}
	return api.Shorten(strings.Join(binders, "; "), 400)
}

// describeSiteAt names the site's limit, if one will bind at some second.
func (d *Detail) describeSiteAt(second int64) string {
	if site := d.view.Loan.Site; site != nil {
		if l := site.At(second).Binding; l.Name != "" && l.Name != state.CapRamp {
			return fmt.Sprintf("the site's limit %s of %v", l.Name, l.Watts)
		}
	}
	return holdTexts[cause.Site]
}
