package root

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/policy/placement"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// placementSource implements placement.Source.
type placementSource struct{ *enclave }

func (e placementSource) Status(now clock.Time) placement.Status {
	t := &e.tenure
	return placement.Status{
		Name: e.Name, Manager: e.Manager, Assigned: e.Fence != 0, Size: e.Size, Members: len(e.Members),
		InTouch: e.heardLately(now), Confirmed: t.since, Roster: t.summary.Roster, SentRoster: t.roster.version,
		Answering: e.answering(), Lossy: t.summary.Lossy, Deaf: t.summary.Deaf, Stuck: e.stuck() > 0, LastStuck: t.stuck,
	}
}

func (e placementSource) MemberName(i int) string { return e.Members[i].Name }

func (e placementSource) SilentNames() (names []string) {
	readings := &e.tenure.readings.whole
	for i, r := range readings.Nodes {
		if !r.Answering {
			names = append(names, readings.Names[i])
		}
	}
	return names
}

func (e placementSource) Target(node string) (t wire.Target, member bool) {
	n := e.leader.state.Node(node)
	if n == nil {
		return t, false
	}
	return wire.Target{Node: node, Addr: n.Addr, Serial: e.leader.state.KeySerial(node)}, n.Enclave == e.Name
}

func (e placementSource) HasAddresses() bool {
	return slices.ContainsFunc(e.Members, func(n *state.Node) bool { return n.Addr.IsValid() })
}

func (e placementSource) AwaitsNodes() bool {
	return e.hasLeavers() || e.leader.agents.IsProbingIn(e.Name)
}

func (e placementSource) WantReadings(now clock.Time) { e.wantReadings(now) }

// answering returns how many of the enclave's nodes its manager last said that it hears.
func (e *enclave) answering() int { return int(e.tenure.summary.Totals.Answering) }

func (e *enclave) hasLeavers() bool {
	return slices.ContainsFunc(e.Members, func(n *state.Node) bool { return n.Leaving != 0 })
}
