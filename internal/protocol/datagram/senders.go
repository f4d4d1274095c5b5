package datagram

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// maxSenders bounds the sockets of one address. With stock buffers they hold about
// half a million small datagrams: the calls to over 20,000 dead nodes.
const maxSenders = 1024

var errAllFull = fmt.Errorf("the send buffers of %d sockets are full", maxSenders)

// senders lists the sockets that share one address. The first is in use, and the
// second is the one that has had longest to drain.
//
// A datagram for a machine that is powered off waits about 3 s for an answer to ARP,
// and takes up its socket's send buffer all that time. A few dozen such machines fill
// a stock buffer, and the kernel then refuses heartbeats and grants for the living
// too. Buffers are counted for each socket, so a full one is left to drain and
// another takes over.
type senders []int

func (s senders) rotate() {
	full := s[0]
	copy(s, s[1:])
	s[len(s)-1] = full
}

func (u *udp) send(out *batch, from, end int) (int, error) {
	if u.bothFamilies {
		if end = u.endOfOwnFamily(out, from, end); end == from {
			return u.sendInOtherFamily(out, from)
		}
	}
	n, err := out.send(u.senders[0], from, end)
	if !errors.Is(err, unix.EAGAIN) {
		return n, err
	}
	u.senders.rotate()
	n, err = out.send(u.senders[0], from, end)
	if !errors.Is(err, unix.EAGAIN) {
		return n, err
	}
	// Even the socket that has rested longest is full.
	if len(u.senders) == maxSenders {
		return 0, errAllFull
	}
	if err := u.widen(1); err != nil {
		return 0, err
	}
	return out.send(u.senders[0], from, end)
}

// widen adds sockets to the address, for their buffers. The first was bound
// unshared, so a second process still finds the address taken.
func (u *udp) widen(more int) error {
	err := u.sockets[0].share()
	for ; more > 0 && err == nil; more-- {
		err = u.add(u.addr, true)
	}
	return err
}
