package placement

import (
	"maps"
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// Silence cannot tell a dead manager from one that waits for a core, so on busy cores the wait for it takes a third of a lease.
// A machine can tell: it refuses datagrams for a process that has ended. So the leader knocks at the port of a manager that has missed a heartbeat.
// A machine that is lost refuses nothing, and its managers are still found by their silence. See journal/quick-takeovers.md.

// knockAfter is the silence of a manager after which the leader knocks, and the time between knocks. Less knocks for ordinary jitter.
const knockAfter = 80 * time.Millisecond

// Knock is datagram.Loop.Knock.
type Knock func(to netip.AddrPort, m wire.Message, refused func(now clock.Time))

// knocks is what a leader has found at the managers' ports.
type knocks struct {
	ports map[wire.Session]*port
	// misleading says that a manager has outlived a refusal. Then a firewall or a NAT refuses the knocks, and none counts.
	misleading bool
}

type port struct {
	knocked clock.Time // on the managers' clock
	refused clock.Time // first, on the leader's own clock; 0 for never
}

// knock tries the port of each manager that is silent. It also tries each once while it is heard, which shows whether refusals mislead.
func (p *Placer) knock() {
	ms := &p.Managers
	if p.Knock == nil || ms.knocks.misleading {
		return
	}
	for _, m := range ms.list {
		if m.up && (ms.knocks.ports[m.Session] == nil || ms.Since(m.heard) > knockAfter) {
			p.knockAt(m.Session, m.addr)
		}
	}
	for _, e := range p.Enclaves {
		if last, known := ms.Before.seen[e.status.Manager]; known && e.manager == nil {
			p.knockAt(e.status.Manager, last.addr)
		}
	}
	maps.DeleteFunc(ms.knocks.ports, func(s wire.Session, at *port) bool {
		return ms.bySession[s] == nil && ms.Since(at.knocked) > unlistedAfter
	})
}

func (p *Placer) knockAt(s wire.Session, addr netip.AddrPort) {
	ms := &p.Managers
	at := ms.knocks.ports[s]
	if at != nil && (at.refused != 0 || ms.Since(at.knocked) < knockAfter) {
		return
	}
	if at == nil {
		if at = new(port); ms.knocks.ports == nil {
			ms.knocks.ports = map[wire.Session]*port{}
		}
		ms.knocks.ports[s] = at
	}
	at.knocked = ms.Time
	p.Knock(addr, &wire.Survey{Session: s}, func(now clock.Time) { // a survey of no nodes
		if at.refused == 0 {
			at.refused = now
		}
	})
}

// hearEcho takes in that a manager has had an answer which the leader sent at some time.
func (k *knocks) hearEcho(s wire.Session, sent clock.Time) {
	if at := k.ports[s]; at != nil && at.refused != 0 && sent > at.refused {
		k.misleading = true
	}
}

// hasEnded reports whether a manager's machine says that it no longer runs.
func (k *knocks) hasEnded(s wire.Session) bool {
	at := k.ports[s]
	return at != nil && at.refused != 0 && !k.misleading
}
