package overview

import (
	"cmp"
	"maps"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/operator/api"
)

// Nodes describes the named nodes, or all by name if none is named. A state that
// is not empty leaves out the others. If a name is not known, it returns that.
func (d *Detail) Nodes(names []string, state string) (nodes []api.Node, unknown string) {
	members, unknown := d.named(names)
	if unknown != "" {
		return nil, unknown
	}
	if len(names) == 0 {
		members = slices.AppendSeq(slices.Clone(d.all), maps.Values(d.outside))
	}
	members = slices.DeleteFunc(members, func(m *member) bool { return state != "" && m.state() != state && d.doubtOf(m) != state })
	if len(names) == 0 {
		slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.name, b.name) })
	}
	nodes = make([]api.Node, len(members))
	described := hardwareCache{}
	for i, m := range members {
		nodes[i] = d.describeNode(m, described)
	}
	return nodes, ""
}

func (d *Detail) describeNode(m *member, described hardwareCache) api.Node {
	n := api.Node{Name: m.name, State: m.state(), FloorW: int64(m.floor), SettingW: int64(m.Setting), DrawW: m.draw(), Address: addressOf(m.addr), Version: m.version}
	n.Key, n.Doubt, n.Tested, n.PartlyTested = d.keys[m.name], d.doubtOf(m), m.passed, m.partly
	if m.registered != nil {
		n.Hardware = described.of(*m.registered)
	}
	if m.circuit != nil {
		n.Circuit = m.circuit.Name
		for c := d.copyOf(n.Circuit); c != nil && c.parent != nil; c = d.copyOf(c.parent.Name) {
			n.OuterCircuits = append(n.OuterCircuits, c.parent.Name)
		}
	}
	for _, stray := range m.strays {
		n.Unserved = append(n.Unserved, api.Machine{Address: addressOf(stray.Addr), ReservedW: int64(stray.Floor)})
	}
	if m.outsider != nil {
		n.Enclave = m.outsider.home
		return n
	}
	n.Enclave = d.enclaves[m.enclave].Name
	n.Simulated = m.reported != nil && m.reported.Mode == datasheet.Simulate
	if m.Want != 0 {
		n.WantW = (*int64)(&m.Want)
	}
	if m.reported != nil && m.reported.Described(0) != m.registered.Described(0) {
		n.Reported = new(described.of(m.reported.Sheet))
	}
	switch {
	case m.moving && m.goingOff:
		n.MovingTo = api.MovingOff
	case m.moving:
		n.MovingTo = cmp.Or(m.target, "(removal)")
	}
	if j := d.jobOf(m); j != nil {
		n.Job = j.Name
	}
	return n
}

// StillHeard says which of the named nodes cannot be switched off yet, or returns "".
func (d *Detail) StillHeard(names []string) string {
	members, _ := d.named(names)
	heard := slices.DeleteFunc(members, func(m *member) bool { return !m.Answering })
	if len(heard) == 0 {
		return ""
	}
	return "this is refused until the agents on " + shorten(heard.hostlist()) + " are no longer heard"
}

// hardwareCache writes each data sheet out once, since many nodes share few.
type hardwareCache map[datasheet.Sheet]api.Hardware

func (c hardwareCache) of(sheet datasheet.Sheet) api.Hardware {
	described, found := c[sheet]
	if !found {
		described = describeSheet(sheet)
		c[sheet] = described
	}
	return described
}
