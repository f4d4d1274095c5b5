// Package wire defines the datagrams of the lease protocol and their encoding.
// Each carries whole state, so loss, duplication and reordering are harmless.
package wire

import "net/netip"

// Outbox sends messages. Send does not block and keeps no reference to m.
type Outbox interface {
	Send(to netip.AddrPort, m Message)
}
