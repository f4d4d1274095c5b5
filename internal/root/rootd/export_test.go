package rootd

import (
	"net/netip"

	"wattlease/internal/protocol/wire"
)

// Deliver hands the loop a message as if it had come in a datagram.
func (s *Server) Deliver(m wire.Message) {
	s.post(func() { handler{s}.Receive(s.config.Clock.Now(), netip.MustParseAddrPort("127.0.0.1:1"), m) })
}
