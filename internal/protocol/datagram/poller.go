package datagram

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sockets are known to the poller by their index, and these by name.
const (
	sourceTimer = -1 - iota
	sourceBell
)

// poller gathers the sockets, a timer and a bell into one epoll set, on which
// the loop's goroutine parks like on any socket.
//
// Between parks the loop makes only raw, non-blocking system calls. An ordinary
// call would wake the runtime's monitor thread, and a Go timer is late by up to
// a millisecond.
type poller struct {
	set     *os.File
	setFD   int
	timer   *os.File
	timerFD int
	bell    *os.File
	events  [batchSize]unix.EpollEvent
}

func newPoller() (*poller, error) {
	setFD, setErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timerFD, timerErr := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC)
	bellFD, bellErr := unix.Eventfd(0, unix.EFD_CLOEXEC)
	err := errors.Join(setErr, timerErr, bellErr)
	if err == nil {
		err = unix.SetNonblock(setFD, true) // which makes NewFile hand it to Go's poller
	}
	p := &poller{
		set: os.NewFile(uintptr(setFD), "epoll"), setFD: setFD,
		timer: os.NewFile(uintptr(timerFD), "timer"), timerFD: timerFD,
		bell: os.NewFile(uintptr(bellFD), "bell"),
	}
	if err == nil { // edge-triggered, so that neither needs to be read
		err = errors.Join(p.watch(timerFD, sourceTimer, unix.EPOLLET), p.watch(bellFD, sourceBell, unix.EPOLLET))
	}
	if err != nil {
		p.close()
		return nil, fmt.Errorf("start the event loop: %w", err)
	}
	return p, nil
}

func (p *poller) watch(fd, source int, flags uint32) error {
	return unix.EpollCtl(p.setFD, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | flags, Fd: int32(source)})
}

// run calls turn at once and after every event, until it returns true.
func (p *poller) run(turn func() (stop bool)) error {
	conn, err := p.set.SyscallConn()
	if err != nil {
		return err
	}
	return conn.Read(func(uintptr) bool { return turn() })
}

// ready returns the sources that have something now. Each event's Fd is a source.
func (p *poller) ready() []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.setFD), uintptr(unsafe.Pointer(&p.events)), batchSize, 0, 0, 0)
	if errno != 0 { // a call that does not wait is not interrupted
		panic("epoll_pwait: " + errno.Error())
	}
	return p.events[:n]
}

// arm replaces the timer. The wait must be positive.
func (p *poller) arm(wait time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timerFD), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0); errno != 0 {
		panic("timerfd_settime: " + errno.Error())
	}
}

// sleep keeps the thread, so no other goroutine runs meanwhile. A signal ends it early.
func (*poller) sleep(length time.Duration) {
	spec := unix.NsecToTimespec(int64(length))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&spec)), 0, 0)
}

// ring causes an event. Any goroutine may call it, even after close.
func (p *poller) ring() {
	if conn, err := p.bell.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { // fails only once closed
			one := uint64(1)
			_, _, _ = unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
		})
	}
}

// yield gives other goroutines the core. It makes an ordinary system call to wake
// the runtime's monitor, which looks at their sockets while the loop stays busy.
func yield() {
	_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
	runtime.Gosched()
}

func (p *poller) close() {
	for _, f := range []*os.File{p.set, p.timer, p.bell} {
		_ = f.Close() // nothing is buffered
	}
}
