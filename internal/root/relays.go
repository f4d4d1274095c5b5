package root

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// A machine that is cut off from the roots may still be heard by a manager. So the leader's probes
// also go through managers, which pass the answers back. A machine that any of them hears is thus counted.

const (
	// strayRound is the least time between two probes of one stray. Its overdraw may go unnoticed for that long.
	strayRound = time.Second
	// straysPerSweep bounds that work where thousands of nodes have been removed.
	straysPerSweep = 16
)

// relays is what the leader needs to reach machines through managers.
type relays struct {
	turn int // counts the probes, so that each goes through another manager

	strays       []state.Stray // that this round has yet to probe
	round, swept clock.Time
}

// relayProbe sends a probe through the node's manager, and through one other. The turns of the others are scrambled:
// in a plain rotation, as many machines as there are managers would each meet the same one in every round.
func (l *leader) relayProbe(to netip.AddrPort, p wire.Probe) {
	type relay struct {
		addr    netip.AddrPort
		session wire.Session
	}
	var chosen, others []relay
	n := l.state.Node(p.Node)
	for addr, h := range l.placer.Managers.Up {
		if n != nil && h.Session == l.byName[n.Enclave].Manager {
			chosen = append(chosen, relay{addr, h.Session})
		} else {
			others = append(others, relay{addr, h.Session})
		}
	}
	const golden = 0x9e3779b97f4a7c15 // as in Fibonacci hashing
	l.relays.turn++
	if len(others) > 0 {
		chosen = append(chosen, others[int(uint64(l.relays.turn)*golden>>48)*len(others)>>16])
	}
	for _, m := range chosen {
		l.root.out.Send(m.addr, &wire.RelayedProbe{Session: m.session, To: to, Probe: p})
	}
}

// probeStrays asks the machines that have no lease for their floors and their conduct. No manager calls them, so
// after a takeover nobody else would hear one that is cut off from the roots.
func (l *leader) probeStrays(now clock.Time) {
	r := &l.relays
	if now.Sub(r.swept) < sweep {
		return
	}
	r.swept = now
	if len(r.strays) == 0 && now.Sub(r.round) >= strayRound {
		r.strays, r.round = l.state.Strays(), now
		slices.SortStableFunc(r.strays, func(a, b state.Stray) int { return cmp.Compare(a.Node, b.Node) })
	}
	due := min(len(r.strays), straysPerSweep)
	for _, stray := range r.strays[:due] {
		if stray.Addr.IsValid() && l.state.MayCall(stray.FoundIn) {
			l.relayProbe(stray.Addr, wire.Probe{Node: stray.Node, Serial: l.state.KeySerial(stray.Node)})
		}
	}
	r.strays = r.strays[due:]
}
