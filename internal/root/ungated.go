package root

import (
	"net/netip"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// noteBoots takes the enclave's new roll call. An ungated node that has been silent for a whole lease may be booting.
// A shorter silence is that of a takeover or of an agent's restart, for which nobody should be cut.
func (e *enclave) noteBoots() {
	readings, u := &e.tenure.readings.rollCall, &e.leader.next.update
	var silent map[*state.Node]clock.Time
	for i, n := range e.Members {
		if !n.IsUngated() || n.Unlimited != 0 || readings.Nodes[i].Heard() {
			continue
		}
		since, known := e.silentUngated[n]
		if !known || readings.At.Sub(e.bootsNoted) > lease.NodeTerm { // it may have answered in between
			since = readings.At
		}
		if silent == nil {
			silent = map[*state.Node]clock.Time{}
		}
		if silent[n] = since; readings.At.Sub(since) >= lease.NodeTerm && len(u.Booting) < maxOverdraws {
			u.Booting, e.leader.news = append(u.Booting, n.Name), true
		}
	}
	e.silentUngated, e.bootsNoted = silent, readings.At
}

// answerGuard tells an agent once the log has what only format 7 keeps of its guard. Until then it goes on announcing that.
func (l *leader) answerGuard(from netip.AddrPort, m *wire.Announce) {
	if n := l.state.Node(m.Node); m.Unrecorded && l.state.Format() >= state.Format7 && n != nil && n.Hardware != nil && *n.Hardware == m.Hardware {
		l.root.out.Send(from, &wire.Probe{Node: m.Node, Serial: m.Serial, Echo: m.Run, Recorded: true})
	}
}
