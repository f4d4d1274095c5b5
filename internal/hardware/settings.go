package hardware

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"wattlease/internal/clock"
	"wattlease/internal/device"
	"wattlease/internal/record"
)

// longestRow is more than any row of a settings file takes.
const longestRow = 1024

// settingsLog appends to a settings file of the lab's record.
type settingsLog struct {
	file *os.File
	fd   uintptr
	size int64
	rows []byte // not yet written
}

func openSettingsLog(path string) (*settingsLog, error) {
	if err := TrimSettings(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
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

// TrimSettings removes the half of a row that SIGKILL can leave at the end of a
// settings file. That row's write never landed. No process may be appending.
func TrimSettings(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	tail := make([]byte, min(size, longestRow))
	if _, err := file.ReadAt(tail, size-int64(len(tail))); err != nil {
		return err
	}
	if torn := len(tail) - 1 - bytes.LastIndexByte(tail, '\n'); torn > 0 {
		return os.Truncate(path, size-int64(torn))
	}
	return nil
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
