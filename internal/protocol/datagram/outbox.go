package datagram

import (
	"net/netip"

	"wattlease/internal/protocol/wire"
)

// unsent is the reason counted for a datagram that could not be sealed, or that
// the kernel refused.
const unsent = "unsent"

// Outbox returns the outbox of one socket, for use on the loop's goroutine.
// Messages leave at the end of the turn, or sooner when a batch is full.
func (l *Loop) Outbox(socket int) wire.Outbox { return outbox{l, socket} }

type outbox struct {
	*Loop
	socket int
}

func (o outbox) Send(to netip.AddrPort, m wire.Message) {
	if m.Route().To == wire.RoleRoot {
		o.useRoots()
	}
	if !to.IsValid() { // the kernel would take the zero address for this machine
		return
	}
	data, err := o.config.Sealer.Seal(o.out.data[o.queued][:0], m)
	if err != nil {
		o.drop(unsent, to, err)
		return
	}
	if p := (Packet{Socket: o.socket, Peer: to, Outbound: true}); o.passes(p, data) {
		o.enqueue(p, len(data))
	}
}

// enqueue takes the datagram that was written into the first free slot.
func (l *Loop) enqueue(p Packet, length int) {
	l.out.peers[l.queued].set(p.Peer)
	l.out.vectors[l.queued].SetLen(length)
	l.via[l.queued] = p.Socket
	if l.queued++; l.queued == batchSize {
		l.flush()
	}
}

func (l *Loop) flush() {
	queued := l.queued
	l.queued = 0
	if l.failure == nil && l.config.Commit != nil {
		l.failure = l.config.Commit()
	}
	for from := 0; from < queued && l.failure == nil; {
		end := from + 1
		for end < queued && l.via[end] == l.via[from] {
			end++
		}
		for from < end {
			n, err := l.send(l.via[from], from, end)
			l.counters.sent.Add(uint64(n))
			if from += n; err != nil { // about the first datagram alone
				l.drop(unsent, l.out.peers[from].get(), err)
				from++
			}
		}
	}
}
