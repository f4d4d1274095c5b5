package overview

import (
	"cmp"
	"fmt"
	"slices"

	"wattlease/internal/api"
	"wattlease/internal/power"
)

// Why says what limits the node with that name, or else the job with that id.
func (d *Detail) Why(subject string) (why api.Why, found bool) {
	why = api.Why{Subject: subject, Kind: "node"}
	members := group{d.node(subject)}
	if members[0] == nil {
		why.Kind, members = "job", nil
		for j, nodes := range d.inJob {
			if j.Name == subject {
				members = nodes
			}
		}
	}
	why.Usage = members.usage()
	for code, g := range groupBy(members, d.limit) {
		why.Limits = append(why.Limits, api.Limit{Code: code, Nodes: g.hostlist(), Count: len(g), Text: d.explain(code, g[0])})
	}
	slices.SortFunc(why.Limits, func(a, b api.Limit) int { return cmp.Or(b.Count-a.Count, cmp.Compare(a.Code, b.Code)) })
	return why, len(members) > 0
}

// servedBefore reports whether a's wants are all met before b gets anything.
func servedBefore(a, b power.Priority) bool {
	return a != b && (a == power.High || b == power.Low)
}

func (d *Detail) limit(m *member) string {
	filling, _, spare := d.view.Level.Split(d.Max - d.Min)
	switch {
	case !d.enclaves[m.enclave].Answering:
		return "no_manager"
	case m.moving:
		return "moving"
	case !m.Answering:
		return "silent"
	case !m.Throttled:
		return "none"
	case m.Setting >= d.Max-d.Max/100: // shares move in steps
		return "hardware"
	case d.holdingOff():
		return "hold_off"
	case spare || servedBefore(m.priority(), filling):
		return "catching_up"
	}
	return "cap"
}

func (d *Detail) explain(code string, m *member) string {
	if code != "cap" {
		return map[string]string{
			"none":        "not limited by power: nothing is being throttled",
			"no_manager":  "at the floor, or about to be, because no manager answers for the enclave; see `wattlease status`",
			"moving":      "at the floor while moving to another enclave",
			"silent":      "at the floor because the agent does not answer; check `wattlease node` there, and the network",
			"hardware":    fmt.Sprintf("at about the hardware's highest setting, %v; a higher cap would not help", d.Max),
			"hold_off":    "at the floor until the leases from before the restore have run out",
			"catching_up": "throttled for the moment: demand has just risen, and the watts for it are on their way",
		}[code]
	}
	filling, level, _ := d.view.Level.Split(d.Max - d.Min)
	share := fmt.Sprintf("%v-priority nodes get at most about %v above the floor", filling, level.Round())
	if filling != m.priority() {
		share = fmt.Sprintf("higher priorities take all that the floors leave, so %v-priority nodes stay at the floor", m.priority())
	}
	remedy := "the cap, the floor or the job's priority"
	if m.priority() == power.High {
		remedy = "the cap or the floor"
	}
	return fmt.Sprintf("limited by the cap of %v: %s. For more, raise %s", d.Cap, share, remedy)
}
