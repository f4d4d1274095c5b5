package datagram

import (
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Network stands in for the machine's own. A loop on one makes no system call that waits, so tests can run it on virtual time.
type Network interface {
	// Bind takes an address, or a free port for port 0. Any goroutine may call arrived, after each datagram.
	Bind(addr netip.AddrPort, arrived func()) (Port, error)
}

// Port is an address on a Network. None of its methods waits.
type Port interface {
	Addr() netip.AddrPort
	Send(to netip.AddrPort, datagram []byte)
	// Receive returns the oldest datagram that has arrived, or nil.
	Receive() (from netip.AddrPort, datagram []byte)
	Close()
}

// standIn is the medium of a loop on a Network.
type standIn struct {
	port  Port
	wake  chan struct{}
	timer *time.Timer
	fired atomic.Bool
}

func openStandIn(config Config) (medium, netip.AddrPort, error) {
	s := &standIn{wake: make(chan struct{}, 1)}
	var err error
	if s.port, err = config.Network.Bind(config.Addr, s.ring); err != nil {
		return nil, config.Addr, err
	}
	s.timer = time.AfterFunc(longestNap, func() {
		s.fired.Store(true)
		s.ring()
	})
	return s, s.port.Addr(), nil
}

func (s *standIn) run(turn func() (stop bool)) error {
	for !turn() {
		<-s.wake
	}
	return nil
}

// ready always names the bell and the port, since a needless look at them costs nothing here.
func (s *standIn) ready() []unix.EpollEvent {
	events := []unix.EpollEvent{{Fd: sourceBell}, {Fd: 0}}
	if s.fired.Swap(false) {
		events = append(events, unix.EpollEvent{Fd: sourceTimer})
	}
	return events
}

func (s *standIn) arm(wait time.Duration)     { s.timer.Reset(wait) }
func (s *standIn) sleep(length time.Duration) { time.Sleep(length) }

func (s *standIn) ring() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *standIn) receive(_ int, in *batch, first int) int {
	for i := first; i < batchSize; i++ {
		from, datagram := s.port.Receive()
		if datagram == nil {
			return i - first
		}
		in.peers[i].set(from)
		in.headers[i].length = uint32(copy(in.data[i][:], datagram))
	}
	return batchSize - first
}

func (s *standIn) send(out *batch, from, end int) (int, error) {
	for i := from; i < end; i++ {
		s.port.Send(out.peers[i].get(), out.data[i][:out.vectors[i].Len])
	}
	return end - from, nil
}

func (s *standIn) close() {
	s.timer.Stop()
	s.port.Close()
}
