package overview

import (
	"cmp"
	"fmt"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

// Why says what limits a node, a job, an enclave or the nodes of a hostlist.
func (d *Detail) Why(subject string) (why api.Why, found bool) {
	kind, members := d.find(subject)
	why = api.Why{Subject: subject, Kind: kind, Usage: d.usage(members)}
	for limit, g := range groupBy(members, d.limitOf) {
		why.Limits = append(why.Limits, api.Limit{Code: limit.code, Nodes: g.hostlist(), Count: len(g), Text: d.explain(limit)})
	}
	slices.SortFunc(why.Limits, func(a, b api.Limit) int {
		return cmp.Or(b.Count-a.Count, cmp.Compare(a.Code, b.Code), cmp.Compare(a.Text, b.Text))
	})
	return why, len(members) > 0
}

func (d *Detail) find(subject string) (kind string, _ group) {
	if m := d.entryOf(subject); m != nil {
		return "node", group{m}
	}
	for j, members := range d.inJob {
		if j.Name == subject {
			return "job", members
		}
	}
	if i := slices.IndexFunc(d.enclaves, func(e enclave) bool { return e.Name == subject }); i >= 0 {
		return "enclave", d.inEnclave[i]
	}
	names, _ := hostlist.Expand(subject) // what is no hostlist names nothing
	slices.Sort(names)
	if members, unknown := d.named(slices.Compact(names)); unknown == "" {
		return "nodes", members
	}
	return "", nil
}

// limit is what holds a node back.
type limit struct {
	code     string
	priority power.Priority  // only where the cap does
	limits   datasheet.Range // only where the cap or the hardware does
}

func (d *Detail) limitOf(m *member) limit {
	l := limit{code: d.limitCode(m)}
	if l.code == "cap" {
		l.priority = priorityOf(d.jobOf(m))
	}
	if l.code == "cap" || l.code == "hardware" {
		l.limits = m.limits
	}
	return l
}

// servedBefore reports whether a's wants are all met before b gets anything.
func servedBefore(a, b power.Priority) bool {
	return a != b && (a == power.High || b == power.Low)
}

// floorsTakeTheCap reports whether they leave under a thousandth of it, which is
// too little to make any priority worth blaming.
func (s *Summary) floorsTakeTheCap() bool { return s.Cap-s.Lowest < s.Cap/1000 }

func (d *Detail) limitCode(m *member) string {
	filling, _, spare := d.view.Level.Split()
	switch {
	case m.state() == api.NodeOff:
		return "off"
	case m.outsider != nil:
		return "unregistered"
	case !d.enclaves[m.enclave].Answering:
		return "no_manager"
	case m.moving:
		return "moving"
	case !m.Answering:
		return "silent"
	case m.Departing:
		return "departing"
	case min(m.Setting, m.Want) >= m.limits.Max-m.limits.Max/100: // shares move in steps
		return "hardware"
	case !m.Throttled:
		return "none"
	case d.Recovering || d.capUnnamed:
		return "hold_off"
	case d.floorsTakeTheCap():
		return "floors"
	case spare || servedBefore(priorityOf(d.jobOf(m)), filling):
		return "catching_up"
	}
	return "cap"
}

func (d *Detail) explain(l limit) string {
	if l.code != "cap" {
		return map[string]string{
			"none":         "not limited by power: nothing is being throttled",
			"no_manager":   "at the floor, or about to be, because no manager answers for the enclave; see `wattlease status`",
			"moving":       "at the floor while moving to another enclave",
			"silent":       "at the floor because the agent does not answer; check `wattlease node` there, and the network",
			"hardware":     fmt.Sprintf("at about the hardware's highest setting, %v; a higher cap would not help", l.limits.Max),
			"departing":    "the device does not follow its grants; look for another program that sets its limit, and read the agent's log",
			"floors":       fmt.Sprintf("at the floor because the floors, %v, leave nothing of the cap of %v. For more, raise the cap or lower other nodes' floors", d.Lowest, d.Cap),
			"hold_off":     "at the floor after a recovery of the roots; `wattlease status` says what ends that",
			"off":          "an operator has said that it is powered down; `wattlease node on` brings it back",
			"unregistered": "at the floor because it is not registered; see `wattlease node add`",
			"catching_up":  "throttled for the moment: demand has just risen, and the watts for it are on their way",
		}[l.code]
	}
	filling, level, _ := d.view.Level.Split()
	share := fmt.Sprintf("%v-priority nodes get at most about %v above the floor", filling, power.Watts(level*float64(l.limits.Span())).Round())
	if filling != l.priority {
		share = fmt.Sprintf("higher priorities take all that the floors leave, so %v-priority nodes stay at the floor", l.priority)
	}
	remedy := "the cap, the floor or the job's priority"
	if l.priority == power.High {
		remedy = "the cap or the floor"
	}
	return fmt.Sprintf("limited by the cap of %v: %s. For more, raise %s", d.Cap, share, remedy)
}
