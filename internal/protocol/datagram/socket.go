package datagram

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// BufferLimit lowers the size of buffers that the kernel is asked for. Only tests set
// it: they need a stock kernel's limit, and that cannot be set for one namespace.
var BufferLimit = math.MaxInt32

// socket is a non-blocking UDP socket that Go's poller does not know of.
type socket struct {
	fd     int
	addr   netip.AddrPort
	buffer int // the smaller of the two that the kernel gave, if any were asked for
}

// listen binds a socket. An invalid IP stands for every address, of both
// families where the machine has IPv6. With join, it shares the address with a
// socket that has called share.
func listen(addr netip.AddrPort, buffer int, join bool) (socket, error) {
	ip := addr.Addr().Unmap()
	if !ip.IsValid() {
		s, err := listen(netip.AddrPortFrom(netip.IPv6Unspecified(), addr.Port()), buffer, join)
		if !errors.Is(err, unix.EAFNOSUPPORT) {
			return s, err
		}
		ip = netip.IPv4Unspecified()
	}
	family, local := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Port: int(addr.Port()), Addr: ip.As16()})
	if ip.Is4() {
		family, local = unix.AF_INET, &unix.SockaddrInet4{Port: int(addr.Port()), Addr: ip.As4()}
	}
	s := socket{addr: netip.AddrPortFrom(ip, addr.Port())}
	var err error
	if s.fd, err = unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err == nil {
		if err = s.bind(local, buffer, join); err != nil {
			_ = unix.Close(s.fd)
		}
	}
	if err != nil {
		return s, fmt.Errorf("listen on UDP %s: %w", s.addr, err)
	}
	return s, nil
}

func (s *socket) bind(local unix.Sockaddr, buffer int, join bool) error {
	if join {
		if err := s.share(); err != nil {
			return err
		}
	}
	if s.addr.Addr().Is6() {
		if err := unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0); err != nil {
			return err
		}
	}
	if buffer > 0 {
		s.buffer = min(s.grow(unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, buffer), s.grow(unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, buffer))
	}
	if err := unix.Bind(s.fd, local); err != nil {
		return err
	}
	bound, err := unix.Getsockname(s.fd)
	switch bound := bound.(type) {
	case *unix.SockaddrInet4:
		s.addr = netip.AddrPortFrom(s.addr.Addr(), uint16(bound.Port))
	case *unix.SockaddrInet6:
		s.addr = netip.AddrPortFrom(s.addr.Addr(), uint16(bound.Port))
	}
	return err
}

// share lets other sockets of this user join the address. The kernel deals senders
// out among them.
func (s *socket) share() error {
	return unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
}

// grow asks for a buffer size, and returns what it got. Only a privileged process
// may pass the machine's limit; for others the kernel silently gives less.
func (s *socket) grow(privileged, ordinary, size int) int {
	size = min(size, BufferLimit)
	if unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, privileged, size) != nil {
		_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, ordinary, size)
	}
	doubled, _ := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, ordinary) // 0 on failure, which draws the warning
	return doubled / 2                                                // Linux reports its bookkeeping allowance too
}

// sockaddr is a struct sockaddr_in or sockaddr_in6.
type sockaddr [unix.SizeofSockaddrInet6]byte

// set stores addr. An IPv6 socket takes an IPv4 destination as it is.
func (a *sockaddr) set(addr netip.AddrPort) {
	*a = sockaddr{}
	binary.BigEndian.PutUint16(a[2:], addr.Port())
	if ip := addr.Addr().Unmap(); ip.Is4() {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[4:]) = ip.As4()
	} else {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
		*(*[16]byte)(a[8:]) = ip.As16()
	}
}

func (a *sockaddr) get() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[2:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[8:])).Unmap(), port)
}

// mmsghdr is the kernel's struct of that name.
type mmsghdr struct {
	unix.Msghdr
	length uint32
}

// batch is the storage for one recvmmsg or sendmmsg. It must not be copied.
type batch struct {
	headers [batchSize]mmsghdr
	vectors [batchSize]unix.Iovec
	peers   [batchSize]sockaddr
	data    [batchSize][slotSize]byte
}

func newBatch() *batch {
	b := new(batch)
	for i := range b.headers {
		b.vectors[i].Base = &b.data[i][0]
		b.vectors[i].SetLen(slotSize)
		b.headers[i].Msghdr = unix.Msghdr{Name: &b.peers[i][0], Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[i], Iovlen: 1}
	}
	return b
}

// receive fills the slots from first on, and returns the number of datagrams.
func (b *batch) receive(fd, first int) int {
	n, _ := b.transfer(unix.SYS_RECVMMSG, fd, first, batchSize) // an unconnected socket's only error is "empty"
	for i := range n {
		b.headers[first+i].Namelen = unix.SizeofSockaddrInet6
	}
	return n
}

// send sends some of the slots from up to end through fd, and returns how many.
func (b *batch) send(fd, from, end int) (int, error) {
	n, errno := b.transfer(unix.SYS_SENDMMSG, fd, from, end)
	if errno != 0 {
		return 0, errno
	}
	return n, nil
}

func (b *batch) transfer(call uintptr, fd, from, end int) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&b.headers[from])), uintptr(end-from), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}
