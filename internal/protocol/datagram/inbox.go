package datagram

import (
	"net/netip"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

// arrival is a message that has yet to be opened.
type arrival struct {
	Packet
	datagram int         // the same for one datagram's messages, and higher for the next; 0 if it is not to be counted
	handle   wire.Handle // of the node that it names, if Config.Expect is set
}

// unpackBatch delivers the messages of the datagrams that have been read. One that is refused does not spoil the others.
func (l *Loop) unpackBatch(datagrams int) {
	if datagrams == 0 {
		return
	}
	now := l.config.Clock.Now() // after the read: leases are timed from arrival
	for i := range datagrams {
		l.unpack(l.in.peers[i].get(), l.in.data[i][:l.in.headers[i].length])
	}
	l.deliverArrivals(now)
}

// unpack adds those of a datagram's messages that need not wait.
func (l *Loop) unpack(peer netip.AddrPort, datagram []byte) {
	number := len(l.arrivals) + 1
	for p := (Packet{Peer: peer}); !p.Joined || len(datagram) > 0 && datagram[0] != 0; p.Joined = true { // zeros pad a train
		if p.Sealed, datagram = seal.Split(datagram); l.passes(p) && !l.postpone(p) {
			l.arrivals = append(l.arrivals, arrival{Packet: p, datagram: number})
		}
	}
}

// arriveLate adds a message that has waited apart from its datagram. The first of a datagram's is counted for it.
func (l *Loop) arriveLate(p Packet) {
	a := arrival{Packet: p}
	if !p.Joined {
		a.datagram = len(l.arrivals) + 1
	}
	l.arrivals = append(l.arrivals, a)
}

func (l *Loop) deliverArrivals(now clock.Time) {
	if l.config.Expect != nil {
		for i := range l.arrivals { // in a loop of their own, these searches wait for memory together
			l.arrivals[i].handle = l.config.Sealer.HandleOf(l.arrivals[i].Sealed)
		}
	}
	counted := 0
	for a := range cache.Ahead(l.arrivals, l.expect) {
		if l.deliver(a.Packet, now) && a.datagram > counted {
			counted = a.datagram
			l.counters.received.Add(1)
		}
	}
	l.arrivals = l.arrivals[:0]
}

func (l *Loop) expect(a arrival, part cache.Part) {
	if a.handle != 0 {
		l.config.Sealer.Warm(a.handle, part)
		l.config.Expect(a.handle, part)
	}
}

func (l *Loop) deliver(p Packet, now clock.Time) (accepted bool) {
	m, err := l.config.Sealer.Open(p.Sealed)
	if err != nil {
		l.refuse(p.Peer, err)
		return false
	}
	if !l.admits(p.Peer, m) {
		return false
	}
	l.noteAnswer(p.Peer)
	l.handler.Receive(now, p.Peer, m)
	return true
}
