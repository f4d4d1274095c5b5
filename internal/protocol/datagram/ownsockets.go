package datagram

import (
	"net/netip"

	"wattlease/internal/protocol/seal"
)

// ownSockets is the medium of an agent whose nodes each have an address of their own.
type ownSockets struct {
	*udp
	byNode map[string]int // each node's descriptor
}

func openOwnSockets(config Config) (medium, netip.AddrPort, error) {
	p, err := newPoller()
	if err != nil {
		return nil, config.Addr, err
	}
	o := &ownSockets{udp: &udp{poller: p}, byNode: make(map[string]int, len(config.NodeAddrs))}
	for node, addr := range config.NodeAddrs {
		if err := o.add(addr, false); err != nil {
			o.close()
			return nil, addr, err
		}
		o.byNode[node] = o.sockets[len(o.sockets)-1].fd
	}
	return o, config.Addr, nil
}

func (o *ownSockets) send(out *batch, from, _ int) (int, error) {
	return out.send(o.byNode[string(seal.Node(out.data[from][:]))], from, from+1)
}
