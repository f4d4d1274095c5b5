package datagram

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// knockWait is how long a knock waits to be refused. It covers the longest round trip that leases survive.
const knockWait = 600 * time.Millisecond

// Knock sends a message that needs no answer. If the peer's machine replies that nothing listens on that port, it calls refused on the
// loop's goroutine. Such a reply is not signed, and a firewall may send it too. Only the handler may call Knock.
//
// Each knock has a socket of its own. Linux tells only a connected socket of a refusal, unless all of a socket's calls may fail with one.
func (l *Loop) Knock(to netip.AddrPort, m wire.Message, refused func(now clock.Time)) {
	sealed, err := l.config.Sealer.Seal(nil, m)
	if err != nil || l.config.Network != nil || !l.passes(Packet{Peer: to, Outbound: true, Sealed: sealed}) {
		return
	}
	go func() {
		if isRefused(l.addr.Addr(), to, sealed) {
			_ = l.Post(context.Background(), func() { refused(l.config.Clock.Now()) }) // it fails only once the loop has ended
		}
	}()
}

func isRefused(from netip.Addr, to netip.AddrPort, datagram []byte) bool {
	var local *net.UDPAddr
	if !from.IsUnspecified() {
		local = net.UDPAddrFromAddrPort(netip.AddrPortFrom(from, 0))
	}
	conn, err := net.DialUDP("udp", local, net.UDPAddrFromAddrPort(to))
	if err != nil {
		return false
	}
	defer conn.Close()
	if err = conn.SetDeadline(time.Now().Add(knockWait)); err == nil {
		_, err = conn.Write(datagram)
	}
	if err == nil {
		_, err = conn.Read(datagram)
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
