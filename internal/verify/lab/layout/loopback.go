package layout

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
)

const (
	// loopbackPorts is how many ports a lab takes. One would do, with an address
	// for each node, but Linux walks all sockets of a port for every datagram sent
	// to a dead one.
	loopbackPorts = 128

	// Ports are drawn from below the kernel's ephemeral range.
	lowestPort, blocks = 16384, 128
)

// ClaimLoopback places l on free ports of this machine. The ports are held on
// 127.0.0.1 and used from 127.0.0.2 on, so they stay taken for other labs and
// for wildcard listeners while a process is dead, until release is called.
func (l *Layout) ClaimLoopback() (release func(), err error) {
	for _, block := range rand.Perm(blocks) {
		first := lowestPort + block*loopbackPorts
		if release, err = hold(first, 1+l.Roots); err == nil {
			l.Machines = []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 2})}
			l.FirstPort, l.Ports = first, loopbackPorts
			return release, nil
		}
	}
	return nil, fmt.Errorf("found no %d free loopback ports in a row: %w", loopbackPorts, err)
}

// hold binds a block of ports for UDP, and the first streams of them for TCP too.
func hold(first, streams int) (release func(), err error) {
	var held []io.Closer
	release = func() {
		for _, socket := range held {
			socket.Close()
		}
	}
	for i := range loopbackPorts + streams {
		var socket io.Closer
		if ip := net.IPv4(127, 0, 0, 1); i < loopbackPorts {
			socket, err = net.ListenUDP("udp4", &net.UDPAddr{IP: ip, Port: first + i})
		} else {
			socket, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: ip, Port: first + i - loopbackPorts})
		}
		if err != nil {
			release()
			return nil, err
		}
		held = append(held, socket)
	}
	return release, nil
}
