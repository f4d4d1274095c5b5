package root

import (
	"net/netip"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// The leader begins a quarantine on an agent's word, and ends it only on evidence of a test. That an agent or a
// manager knows of no quarantine is no evidence: either may be new.

// watchQuarantines asks for the readings that may end a quarantine, a test or a clearing.
func (l *leader) watchQuarantines(now clock.Time) {
	for _, e := range l.enclaves {
		if slices.ContainsFunc(e.Members, func(n *state.Node) bool { return n.OnTrial || n.Testing || n.Cleared }) {
			e.wantReadings(now)
		}
	}
}

func (l *leader) recordTrial(t state.Trial) {
	if u := &l.next.update; len(u.Trials) < maxOverdraws && l.state.Format() >= state.Format5 {
		u.Trials, l.news = append(u.Trials, t), true
	}
}

// noteCaught takes an agent's word on its device. After an operator's clearing, only a new overdraw counts.
func (l *leader) noteCaught(n *state.Node, caught, overdrawn bool) {
	if caught && !n.OnTrial && (!n.Cleared || overdrawn) {
		l.recordTrial(state.Trial{Node: n.Name, On: true})
	}
}

func (l *leader) noteTrial(n *state.Node, r wire.Reading) {
	switch {
	case r.OnTrial:
		l.noteCaught(n, true, r.Overdrawn())
	case r.Passed && (n.OnTrial || n.Testing):
		l.recordTrial(state.Trial{Node: n.Name, Passed: true, Partly: r.Partly})
	case r.Trusted && n.Cleared && !n.Testing:
		l.recordTrial(state.Trial{Node: n.Name})
	case r.Trusted && n.OnTrial && n.Addr.IsValid(): // its manager may be new, and have missed the test
		l.root.out.Send(n.Addr, &wire.Probe{Node: n.Name, Serial: l.state.KeySerial(n.Name), TellRoots: true})
	}
}

// noteAnnouncedTrial keeps a node's quarantine while it has no manager.
func (l *leader) noteAnnouncedTrial(from netip.AddrPort, m *wire.Announce, n *state.Node) {
	switch {
	case m.OnTrial && (m.Orphaned || m.Overdrawn || !m.Served):
		l.noteCaught(n, true, m.Overdrawn)
	case m.OnTrial: // its manager has newer readings
		l.byName[n.Enclave].wantReadings(l.passed)
	case !n.OnTrial:
	case !m.Passed:
		l.handOnTrial(from, m)
	default:
		if r := l.byName[n.Enclave].lastReading(n.Name); r.Trusted && n.Overdraw == 0 { // or the announcement may be a late one
			l.recordTrial(state.Trial{Node: n.Name, Passed: true, Partly: r.Partly})
		}
	}
}

// noteStrayTrial takes an announcement of a machine that gets no lease.
func (l *leader) noteStrayTrial(from netip.AddrPort, m *wire.Announce, stray state.Stray) {
	caught := m.OnTrial && (!stray.Cleared || m.Overdrawn)
	switch {
	case caught && !stray.OnTrial, stray.OnTrial && m.Passed && m.Within:
		l.recordTrial(state.Trial{Node: m.Node, On: caught, Stray: m.Hardware.ID})
	case stray.OnTrial && !m.OnTrial && !m.Passed:
		l.handOnTrial(from, m)
	}
}

func (l *leader) handOnTrial(to netip.AddrPort, m *wire.Announce) {
	l.root.out.Send(to, &wire.Probe{Node: m.Node, Serial: m.Serial, Echo: m.Run, OnTrial: true})
}

func (e *enclave) lastReading(node string) wire.Reading {
	readings := e.tenure.readings.whole
	if i := slices.Index(readings.Names, node); i >= 0 {
		return readings.Nodes[i]
	}
	return wire.Reading{}
}
