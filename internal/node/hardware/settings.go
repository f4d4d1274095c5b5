package hardware

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/clock"
	"wattlease/internal/node/device"
	"wattlease/internal/verify/record"
)

// settingsLog appends to a settings file of the lab's record.
type settingsLog struct {
	file *os.File
	fd   uintptr
	size int64
	rows []byte // not yet written
}

func openSettingsLog(path string) (*settingsLog, error) {
	file, err := record.OpenSettings(path)
	if err != nil {
		return nil, err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &settingsLog{file: file, fd: file.Fd(), size: size}, nil
}

// add queues a row, and returns what the file's size will be with it.
func (l *settingsLog) add(at clock.Time, node string, s device.Setting, expires clock.Time) int64 {
	const microsecond = int64(time.Microsecond)
	l.rows = record.AppendSetting(l.rows, record.Setting{
		TimeUS: int64(at) / microsecond, UntilUS: int64(max(at, expires)) / microsecond,
		Node: node, Cap: s.Cap, Floor: s.Floor, Enclave: s.Enclave, Manager: s.Manager,
	})
	return l.size + int64(len(l.rows))
}

// flush hands the rows to the kernel, which keeps them whatever becomes of the
// process. The call is raw so that the runtime's monitor thread stays asleep.
func (l *settingsLog) flush() error {
	for rest := l.rows; len(rest) > 0; {
		n, _, errno := unix.RawSyscall(unix.SYS_WRITE, l.fd, uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)))
		switch errno {
		case 0:
			rest = rest[n:]
		case unix.EINTR:
		default:
			return fmt.Errorf("append to %s: %w", l.file.Name(), errno)
		}
	}
	l.size += int64(len(l.rows))
	l.rows = l.rows[:0]
	return nil
}
