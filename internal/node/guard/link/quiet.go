package link

import (
	"cmp"
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Both ends share their machine with jobs. An ordinary system call wakes the Go runtime's monitor, which then
// polls on another core until the process is idle. So a socket is read and written by raw calls, which never block on it.

func read(conn net.Conn, buffer []byte) (int, error) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return conn.Read(buffer)
	}
	n, err := call(socket, syscall.RawConn.Read, unix.SYS_READ, buffer)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func write(conn net.Conn, packet []byte) (err error) {
	if socket, isSocket := conn.(syscall.Conn); isSocket {
		_, err = call(socket, syscall.RawConn.Write, unix.SYS_WRITE, packet)
	} else {
		_, err = conn.Write(packet)
	}
	return err
}

// call repeats a system call until the socket is ready for it. await is the method of syscall.RawConn that waits in between.
func call(socket syscall.Conn, await func(syscall.RawConn, func(fd uintptr) bool) error, number uintptr, data []byte) (n int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var failure error
	err = await(raw, func(fd uintptr) (done bool) {
		count, _, errno := unix.RawSyscall(number, fd, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		if errno == 0 {
			n = int(count)
		} else if errno != unix.EAGAIN {
			failure = errno
		}
		return errno != unix.EAGAIN
	})
	return n, cmp.Or(err, failure)
}
