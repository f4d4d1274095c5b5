package datagram

import (
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// medium is what a loop waits on and sends through: the machine's UDP, or a stand-in for that.
// The methods without a comment are described at poller.
type medium interface {
	run(turn func() (stop bool)) error
	ready() []unix.EpollEvent
	arm(wait time.Duration)
	sleep(length time.Duration)
	ring()
	close()

	// receive fills the slots from first on with what a ready source has, and returns the number of datagrams.
	receive(source int, in *batch, first int) int
	// send sends some of the slots from up to end, and returns how many. An error is about the first slot alone.
	send(out *batch, from, end int) (int, error)
}

// udp is the sockets of one address.
type udp struct {
	*poller
	addr    netip.AddrPort // as it was bound
	buffer  int            // as in Config
	sockets []socket       // the first, and those that joined it for their buffers
	senders senders

	bothFamilies bool // see useBothFamilies
	other        *socket
}

func openUDP(config Config) (medium, netip.AddrPort, error) {
	p, err := newPoller()
	if err != nil {
		return nil, config.Addr, err
	}
	u := &udp{poller: p, buffer: config.Buffer}
	if err := u.open(config); err != nil {
		u.close()
		return nil, config.Addr, err
	}
	return u, u.addr, nil
}

func (u *udp) open(config Config) error {
	if err := u.add(config.Addr, false); err != nil {
		return err
	}
	u.addr = u.sockets[0].addr
	given := u.sockets[0].buffer
	if given >= u.buffer {
		return nil
	}
	config.Log.Info("socket buffers are limited; for the best speed raise the sysctls net.core.rmem_max and wmem_max",
		slog.Int("bytes", given), slog.Int("wanted", u.buffer))
	return u.widen(min(u.buffer/max(given, 1), widest) - 1)
}

func (u *udp) add(addr netip.AddrPort, join bool) error {
	s, err := listen(addr, u.buffer, join)
	if err != nil {
		return err
	}
	u.sockets = append(u.sockets, s)
	u.senders = slices.Insert(u.senders, 0, s.fd)
	return u.watch(s.fd, len(u.sockets)-1, 0)
}

func (u *udp) receive(source int, in *batch, first int) int {
	return in.receive(u.sockets[source].fd, first)
}

func (u *udp) close() {
	for _, s := range u.sockets {
		_ = unix.Close(s.fd) // nothing is buffered
	}
	u.sockets = nil
	u.poller.close()
}
