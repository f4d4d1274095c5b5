package rootd

import (
	"context"
	"net"
	"net/netip"

	"wattlease/internal/base/dial"
	"wattlease/internal/protocol/datagram"
)

// Network stands in for the machine's own, so that tests can run roots on virtual time.
type Network interface {
	datagram.Network
	Listen(addr netip.AddrPort) (net.Listener, error)
	Dial(ctx context.Context, network, address string) (net.Conn, error)
}

// Network returns Config.Network.
func (s *Server) Network() Network { return s.config.Network }

func (c Config) listen(addr netip.AddrPort) (net.Listener, error) {
	if c.Network != nil {
		return c.Network.Listen(addr)
	}
	return net.ListenTCP("tcp", net.TCPAddrFromAddrPort(addr))
}

// dial returns nil for the machine's own network.
func (c Config) dial() dial.Func {
	if c.Network != nil {
		return c.Network.Dial
	}
	return nil
}
