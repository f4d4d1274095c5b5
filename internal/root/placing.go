package root

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/policy/placement"
	"wattlease/internal/protocol/wire"
)

// An enclave is a placement.Source.

func (e *enclave) Status(now clock.Time) placement.Status {
	t := &e.tenure
	return placement.Status{
		Name: e.Name, Manager: e.Manager, Assigned: e.Fence != 0, Guarded: e.Guarded,
		Size: e.Size, Members: len(e.Members), Answering: int(t.summary.Totals.Answering),
		Reporting: e.heardLately(now) && t.summary.Roster != 0, Confirmed: t.since, Stuck: e.stuck() > 0, LastStuck: t.stuck,
	}
}

func (e *enclave) MemberNames() []string { return e.Sums().Names }

func (e *enclave) SilentNames() (names []string) {
	readings := &e.tenure.readings.whole
	for i, r := range readings.Nodes {
		if !r.Answering {
			names = append(names, readings.Names[i])
		}
	}
	return names
}

func (e *enclave) Target(node string) (t wire.Target, member bool) {
	n := e.leader.state.Node(node)
	if n == nil {
		return t, false
	}
	return wire.Target{Node: node, Addr: n.Addr, Serial: e.leader.state.KeySerial(node)}, n.Enclave == e.Name
}

func (e *enclave) AwaitsNodes() bool { return e.Sums().Leavers || e.leader.presence.Probes(e.Name) }
