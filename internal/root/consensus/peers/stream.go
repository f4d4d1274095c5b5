package peers

import (
	"errors"
	"io"
	"net"
	"syscall"
	"unsafe"
)

// stream is a TCP connection that can be read and written with raw system calls.
// An ordinary call wakes the Go runtime's monitor thread, which for small, frequent
// messages costs more than the call does.
type stream struct {
	net.Conn
	raw syscall.RawConn // nil on a test's network, which has only ordinary reads and writes

	rawReads  bool
	rawWrites bool   // these never wait, but keep what the socket cannot take
	backlog   []byte // what they kept
}

func newStream(conn net.Conn) (*stream, error) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return &stream{Conn: conn}, nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &stream{Conn: conn, raw: raw}, nil
}

func transfer(call, fd uintptr, b []byte) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	return max(int(n), 0), errno
}

func (s *stream) Read(b []byte) (n int, err error) {
	if !s.rawReads || s.raw == nil || len(b) == 0 {
		return s.Conn.Read(b)
	}
	var errno syscall.Errno
	err = s.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(syscall.SYS_READ, fd, b)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (s *stream) Write(b []byte) (int, error) {
	if !s.rawWrites {
		return s.Conn.Write(b)
	}
	sent := 0
	if len(s.backlog) == 0 { // a failure is met again in catchUp
		_ = s.raw.Control(func(fd uintptr) { sent, _ = transfer(syscall.SYS_WRITE, fd, b) })
	}
	s.backlog = append(s.backlog, b[sent:]...)
	return len(b), nil
}

// catchUp writes the backlog, however long that takes.
func (s *stream) catchUp() (err error) {
	if len(s.backlog) > 0 {
		_, err = s.Conn.Write(s.backlog)
		s.backlog = nil
	}
	return err
}

// streamListener accepts streams.
type streamListener struct{ net.Listener }

func (l streamListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newStream(conn)
}
