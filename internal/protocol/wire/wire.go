// Package wire defines the datagrams of the lease protocol and their encoding.
// Each carries whole state, so loss, duplication and reordering are harmless.
package wire

import "net/netip"

// Outbox sends messages. Send does not block and keeps no reference to m.
type Outbox interface {
	Send(to netip.AddrPort, m Message)
}

// Process names the process that sent a message, which tells two agents of any version apart. It is
// no part of the message's encoding: the receiver takes it from the seal.
type Process uint64

// Sent notes the process in a message that it has sent, if that has a place for it.
func (p Process) Sent(m Message) {
	switch m := m.(type) {
	case *Announce:
		m.Process = p
	case *Pong:
		m.Process = p
	}
}
