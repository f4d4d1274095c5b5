package sim

import (
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// perDatagram is about how many grants or reports fit one.
const perDatagram = 12

// socket is a manager's, or the one that the nodes of an agent share. Messages that it exchanges
// with one peer above it at one instant are a datagram: they arrive together, and cost their sender
// less. Faults still hit each alone, as in the lab.
type socket struct {
	in, out flight
	nodes   []*node
}

// flight is the last datagram in one direction.
type flight struct {
	peer  *process
	sent  clock.Time
	room  int // messages
	delay time.Duration
}

func (w *world) shareSockets() {
	if w.nodesPerProcess == 0 {
		return
	}
	for _, m := range w.managers {
		m.socket = new(socket)
	}
	if w.ownAddresses {
		return
	}
	for nodes := range slices.Chunk(w.nodes, w.nodesPerProcess) {
		shared := &socket{nodes: nodes}
		for _, n := range nodes {
			n.socket, n.addr = shared, nodes[0].addr
		}
	}
}

// receiver returns the process that a message to an address is for, or nil.
func (w *world) receiver(addr netip.AddrPort, m wire.Message) *process {
	p := w.processAt(addr)
	if p == nil || p.socket == nil {
		return p
	}
	for _, n := range p.socket.nodes {
		if n.name == m.Route().Node {
			return &n.process
		}
	}
	return p
}

// transit returns how long a message that is sent now takes on a sound network.
func (w *world) transit(k *packet) time.Duration {
	from, to := k.from, k.to
	f, peer := new(flight), to
	switch {
	case from.role < to.role && from.socket != nil:
		f = &from.socket.out
	case from.role > to.role && to.socket != nil:
		f, peer = &to.socket.in, from
	}
	if f.room == 0 || f.peer != peer || f.sent != w.now {
		if from.role != to.role { // roots talk to each other off their loops
			from.spent += from.costs.datagramOut
		}
		if from.role == wire.RoleNode || to.role == wire.RoleNode {
			w.agentDatagrams++
		}
		k.leads = true
		*f = flight{peer, w.now, perDatagram, from.spent + w.span(w.latency/2, w.latency*3/2)}
	}
	f.room--
	return f.delay
}
