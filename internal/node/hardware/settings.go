package hardware

import (
	"errors"
	"fmt"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/clock"
	"wattlease/internal/node/device"
)

// SettingsFile is a file that gets a row for every write that lands.
type SettingsFile struct {
	Open   func() (*os.File, error)        // for appending, after its last whole row
	Append func(rows []byte, r Row) []byte // the format
}

// Row is a write that has landed. Its times are true times.
type Row struct {
	At      clock.Time
	Node    string
	Setting device.Setting
	Expires clock.Time // no earlier than At
}

type settingsLog struct {
	*SettingsFile
	file *os.File
	fd   uintptr
	size int64
	rows []byte // not yet written
}

func openSettingsLog(settings *SettingsFile) (*settingsLog, error) {
	file, err := settings.Open()
	if err != nil {
		return nil, err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &settingsLog{SettingsFile: settings, file: file, fd: file.Fd(), size: size}, nil
}

// add queues a row, and returns what the file's size will be with it.
func (l *settingsLog) add(row Row) int64 {
	l.rows = l.Append(l.rows, row)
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
