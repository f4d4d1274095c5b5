package manager

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A machine and a whole copy of it have one name, one key and one ID. Only the root leader decides which is
// which (root/presence/addresses.go). A manager keeps two rules, so that neither machine can answer for the other:
//
//   - It serves only the run that answers at the roster's address. That is the machine whose floor the
//     roots have reserved for the node, and the one that a successor will call.
//   - It introduces to the leader every agent that it hears and does not serve, since the leader may not hear it.

const (
	// unservedGap spaces the introductions of one agent. The leader takes a machine for silent after 5 s.
	unservedGap = 2 * time.Second
	// elsewhereGap spaces those of a served agent whose reports come from another address than the roster's.
	// It is long, because all of a cluster's machines may be on two networks for good.
	elsewhereGap = 16 * time.Second
)

// resident is what a manager knows of the agent at the roster's address for a node.
type resident struct {
	run      uint64 // the last to be heard from there, or to answer a probe that was sent there; 0 for none
	question uint64 // the number that such probes carry; 0 until one is needed
}

// introductions remembers which agents have lately been asked to announce themselves.
type introductions struct {
	unserved, elsewhere recentAgents
	questions           uint64 // counts the residents' questions
}

// recentAgents is a set that is emptied at intervals.
type recentAgents struct {
	agents  map[agentAt]bool
	emptied clock.Time
}

type agentAt struct {
	node string
	addr netip.AddrPort
}

// add reports whether the agent is new in this interval.
func (r *recentAgents) add(now clock.Time, interval time.Duration, agent agentAt) bool {
	if r.agents == nil || now.Sub(r.emptied) >= interval {
		r.agents, r.emptied = map[agentAt]bool{}, now
	}
	known := r.agents[agent]
	r.agents[agent] = true
	return !known
}

// senderOf returns the member that a report speaks for, or nil.
func (m *Manager) senderOf(now clock.Time, from netip.AddrPort, r *wire.Report) *member {
	introduce := func(recent *recentAgents, gap time.Duration) {
		ourEpoch := r.Fence.Epoch == m.welcome.Leader.Epoch // restored roots may reach only the agents that list them
		if ourEpoch && recent.add(now, gap, agentAt{r.Node, from}) {
			m.out.Send(from, &wire.Probe{Node: r.Node, Serial: r.Serial})
		}
	}
	switch n := m.memberOf(r); {
	case n == nil:
	case !n.lease.Accepts(r):
		if from == n.listed || r.Run != 0 && r.Run == n.resident.run {
			n.lease.HearSuccessor(now, r)
		} else if n.Successor != 0 && r.Hardware == n.Successor { // it may be on a second network
			n.askWhoResides()
		}
	case from == n.listed:
		n.resident.run = r.Run
		return n
	case r.Run == n.resident.run: // its machine has a second network, or a new address
		introduce(&m.introductions.elsewhere, elsewhereGap)
		return n
	default:
		n.askWhoResides()
	}
	introduce(&m.introductions.unserved, unservedGap)
	return nil
}

// relist takes a new address from the roster. A run that was heard anywhere else gets no grant until it has answered there.
func (n *member) relist(addr netip.AddrPort) {
	n.listed, n.callGap, n.resident = addr, 0, resident{}
	if n.heardFrom == addr {
		n.resident.run = n.lease.Run()
	}
}

func (n *member) askWhoResides() {
	m := n.enclave.manager
	if n.resident.question == 0 {
		m.introductions.questions++
		n.resident.question = m.introductions.questions
	}
	if n.listed.IsValid() {
		m.out.Send(n.listed, &wire.Probe{Node: n.Node, Serial: n.Serial, Echo: n.resident.question})
	}
}

// receiveAnnounce takes in the answer to a probe. All but those to askWhoResides are for the leader.
func (m *Manager) receiveAnnounce(from netip.AddrPort, a *wire.Announce) {
	if n := m.members[a.Node]; n != nil && a.Echo != 0 && a.Echo == n.resident.question {
		n.resident.run = a.Run
		return
	}
	m.out.Send(m.root, &wire.RelayedAnnounce{Session: m.config.Session, From: from, Announce: *a})
}

func (m *Manager) relayProbe(p *wire.RelayedProbe) {
	if p.Session == m.config.Session {
		m.out.Send(p.To, &p.Probe)
	}
}

// awaitsOtherLease reports whether a new run at a new address must wait until the last one's lease has run out. An agent
// that has restarted finds that lease in its device. One that does not may be on another machine, and both would hold the same watts.
func (n *member) awaitsOtherLease(now clock.Time, from netip.AddrPort, r *wire.Report) bool {
	another := n.lease.Run() != 0 && r.Run != n.lease.Run() && from != n.heardFrom
	if n.Hold != 0 && now.Sub(n.lease.Heard()) > lease.Stretch(lease.NodeTerm)+lease.Aftermath(n.Timing.Settle) {
		return false // its lease may never run out, so the roots tell another machine apart
	}
	return another && r.Until <= r.Clock && n.lease.Granted() > 0
}
