package datagram

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"

	"wattlease/internal/protocol/seal"
)

// A train is several datagrams for one address, which go through the kernel as one and are cut apart at the end: UDP segmentation offload.
// The kernel cuts at equal lengths, so all but the last are padded with zeros. Only a peer that knows quick tags skips those.

// longestTrain is in bytes. More saves little, and a full queue drops a train whole.
const longestTrain = 8 * seal.MaxDatagram

// cutApart is the control message that makes a send a train.
var cutApart = func() (control struct {
	unix.Cmsghdr
	length uint16
},
) {
	control.Level, control.Type, control.length = unix.SOL_UDP, unix.UDP_SEGMENT, seal.MaxDatagram
	control.SetLen(unix.CmsgLen(2))
	return control
}()

// takesTrains reports whether a medium does. A kernel before 4.18 would ignore cutApart.
func takesTrains(m medium) bool {
	u, ok := m.(*udp)
	if !ok {
		return false
	}
	_, err := unix.GetsockoptInt(u.sockets[0].fd, unix.SOL_UDP, unix.UDP_SEGMENT)
	return err == nil
}

// refusesTrains reports whether an error for a train says that its route takes none, as through IPsec or with a small MTU.
func refusesTrains(err error) bool {
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EMSGSIZE)
}

func datagramsIn(train []byte) int { return (len(train) + seal.MaxDatagram - 1) / seal.MaxDatagram }

// paddingFor returns the room that is left in a train's last datagram.
func paddingFor(train []byte) int { return datagramsIn(train)*seal.MaxDatagram - len(train) }

// load has a slot send a datagram or a train.
func (b *batch) load(slot int, data []byte) {
	header := &b.headers[slot]
	b.vectors[slot].Base, header.Control = &data[0], (*byte)(unsafe.Pointer(&cutApart))
	b.vectors[slot].SetLen(len(data))
	if header.SetControllen(0); len(data) > seal.MaxDatagram {
		header.SetControllen(unix.CmsgLen(2))
	}
}
