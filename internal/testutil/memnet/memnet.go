// Package memnet is a network in memory. Nothing in it waits in a system call, so the daemons that use
// it can run on the virtual time of package synctest.
package memnet

import (
	"bytes"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"wattlease/internal/protocol/datagram"
)

const (
	// latency is the time that a datagram or a dial takes. It keeps an exchange from going on for ever at one instant.
	latency = 100 * time.Microsecond
	// queueLength bounds the datagrams or connections that wait at an address. More are lost.
	queueLength = 8192
	// firstFreePort is the first that the network picks by itself.
	firstFreePort = 10_000
)

// Network implements rootd.Network. It is safe for concurrent use.
type Network struct {
	mu        sync.Mutex
	ports     map[netip.AddrPort]*port
	listeners map[string]*listener
	conns     []*conn
	picked    uint16 // how many ports it has picked
}

// New returns a network with no addresses taken.
func New() *Network {
	return &Network{ports: map[netip.AddrPort]*port{}, listeners: map[string]*listener{}}
}

// FreeAddress returns one that it has not returned before.
func (n *Network) FreeAddress() netip.AddrPort {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.picked++
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), firstFreePort+n.picked)
}

// Close ends every connection.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.conns {
		_ = c.Close() // it cannot fail
	}
}

// Bind implements datagram.Network.
func (n *Network) Bind(addr netip.AddrPort, arrived func()) (datagram.Port, error) {
	if addr.Port() == 0 {
		addr = n.FreeAddress()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ports[addr] != nil {
		return nil, syscall.EADDRINUSE
	}
	n.ports[addr] = &port{n, addr, make(chan packet, queueLength), arrived}
	return n.ports[addr], nil
}

// port implements datagram.Port.
type port struct {
	network *Network
	addr    netip.AddrPort
	queue   chan packet
	arrived func()
}

type packet struct {
	from netip.AddrPort
	data []byte
}

func (p *port) Addr() netip.AddrPort { return p.addr }

func (p *port) Send(to netip.AddrPort, data []byte) {
	p.network.mu.Lock()
	peer := p.network.ports[to]
	p.network.mu.Unlock()
	if peer == nil {
		return
	}
	sent := packet{p.addr, bytes.Clone(data)}
	time.AfterFunc(latency, peer.arrived)
	select {
	case peer.queue <- sent: // at once, which keeps them in order; a peer that is awake may see it early
	default:
	}
}

func (p *port) Receive() (netip.AddrPort, []byte) {
	select {
	case got := <-p.queue:
		return got.from, got.data
	default:
		return netip.AddrPort{}, nil
	}
}

func (p *port) Close() {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	delete(p.network.ports, p.addr)
}
