// Package layout says where each part of a lab's cluster runs and listens. It is
// arithmetic alone, so that every process of every machine agrees on it without
// holding a table of 100,000 addresses.
package layout

import (
	"encoding/binary"
	"net/netip"
	"sort"
)

// Endpoint numbers a root, a manager or a node: first the roots, from 0, then
// the managers, then the nodes.
type Endpoint int

// Role is the kind of an endpoint.
type Role string

// The roles.
const (
	Root    Role = "root"
	Manager Role = "manager"
	Node    Role = "node"
)

// Layout is a cluster's size and its machines.
type Layout struct {
	Roots, Managers, Nodes int   // in all clusters together
	Halls                  []int // the last node of each; see clusters.go
	NodesPerProcess        int
	OwnAddresses           bool // each node has an address, and not each agent

	// Each machine has a row of slots: its lab's, one for every root and manager,
	// whether it runs there or not, then one for each of its agents or nodes. They take
	// Ports ports from FirstPort on, and then the same ports of the next address.
	Machines  []netip.Addr // IPv4
	FirstPort int
	Ports     int
}

// Endpoints returns how many there are.
func (l Layout) Endpoints() int { return l.Roots + l.Managers + l.Nodes }

// Endpoint returns a role's nth endpoint, counted from 1.
func (l Layout) Endpoint(role Role, n int) Endpoint {
	switch role {
	case Root:
		return Endpoint(n - 1)
	case Manager:
		return Endpoint(l.Roots + n - 1)
	default:
		return Endpoint(l.Roots + l.Managers + n - 1)
	}
}

// Role is the inverse of Endpoint.
func (l Layout) Role(e Endpoint) (role Role, n int) {
	switch i := int(e); {
	case i < l.Roots:
		return Root, i + 1
	case i < l.Roots+l.Managers:
		return Manager, i - l.Roots + 1
	default:
		return Node, i - l.Roots - l.Managers + 1
	}
}

// Process returns the first and last of the endpoints that share e's process.
func (l Layout) Process(e Endpoint) (first, last Endpoint) {
	role, n := l.Role(e)
	if role != Node {
		return e, e
	}
	agent := l.groupOf(n, l.NodesPerProcess)
	return l.Endpoint(Node, l.firstOf(agent, l.NodesPerProcess)), l.Endpoint(Node, l.firstOf(agent+1, l.NodesPerProcess)-1)
}

// MachineOf returns the index of the machine that runs e.
func (l Layout) MachineOf(e Endpoint) int {
	switch role, n := l.Role(e); role {
	case Root:
		return (n - 1) % len(l.Machines)
	case Manager:
		return l.rootsOnly() + (n-1)%(len(l.Machines)-l.rootsOnly())
	default:
		return sort.Search(len(l.Machines), func(m int) bool { return l.agentsBefore(m+1) > l.groupOf(n, l.NodesPerProcess) })
	}
}

// rootsOnly is how many machines run nothing but a root. Given enough machines
// the roots have theirs to themselves, so that a fault there hits nothing else.
func (l Layout) rootsOnly() int {
	if len(l.Machines) >= 2*l.Roots {
		return l.Roots
	}
	return 0
}

// agentsBefore counts the nodes' processes on the machines before m.
func (l Layout) agentsBefore(m int) int {
	return l.Agents() * max(0, m-l.rootsOnly()) / (len(l.Machines) - l.rootsOnly())
}

// nodesPerAddr returns how many neighbouring nodes share an address.
func (l Layout) nodesPerAddr() int {
	if l.OwnAddresses {
		return 1
	}
	return l.NodesPerProcess
}

// addrsBefore counts the nodes' addresses on the machines before m.
func (l Layout) addrsBefore(m int) int {
	if l.OwnAddresses {
		return l.firstOf(l.agentsBefore(m), l.NodesPerProcess) - 1
	}
	return l.agentsBefore(m)
}

// Slots returns the length of machine m's row.
func (l Layout) Slots(m int) int {
	return 1 + l.Roots + l.Managers + l.addrsBefore(m+1) - l.addrsBefore(m)
}

// LabAddr returns where machine m's lab answers clock probes.
func (l Layout) LabAddr(m int) netip.AddrPort { return l.slotAddr(m, 0) }

// Addr returns where e listens.
func (l Layout) Addr(e Endpoint) netip.AddrPort {
	m, slot := l.MachineOf(e), 1+int(e)
	if role, n := l.Role(e); role == Node {
		slot = 1 + l.Roots + l.Managers + l.groupOf(n, l.nodesPerAddr()) - l.addrsBefore(m)
	}
	return l.slotAddr(m, slot)
}

// At returns the first endpoint that listens on addr.
func (l Layout) At(addr netip.AddrPort) (Endpoint, bool) {
	ip, port := addr.Addr().Unmap(), int(addr.Port())-l.FirstPort
	if !ip.Is4() || port < 0 || port >= l.Ports {
		return 0, false
	}
	for m, first := range l.Machines {
		slot := (number(ip)-number(first))*l.Ports + port
		if slot < 1 || slot >= l.Slots(m) {
			continue
		}
		e := Endpoint(slot - 1)
		if role, place := l.Role(e); role == Node {
			e = l.Endpoint(Node, l.firstOf(l.addrsBefore(m)+place-1, l.nodesPerAddr()))
		}
		return e, true
	}
	return 0, false
}

func (l Layout) slotAddr(m, slot int) netip.AddrPort {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], uint32(number(l.Machines[m])+slot/l.Ports))
	return netip.AddrPortFrom(netip.AddrFrom4(ip), uint16(l.FirstPort+slot%l.Ports))
}

func number(ip netip.Addr) int { return int(binary.BigEndian.Uint32(ip.AsSlice())) }
