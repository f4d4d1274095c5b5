package guardd

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/power"
)

// Lock keeps any guard from starting on a socket, until this process unlocks it or dies.
func Lock(socket string) (unlock func(), err error) {
	if err := os.MkdirAll(filepath.Dir(socket), 0o755); err != nil {
		return nil, fmt.Errorf("%w; run as root, or choose another --socket", err)
	}
	file, err := os.OpenFile(socket+".lock", os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("%w; run as root, or choose another --socket", err)
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("another guard is serving %s; stop that one first", socket)
		}
		return nil, err
	}
	return func() { file.Close() }, nil
}

// floorFile keeps a node's floor from one guard to the next. It counts only until the
// machine boots, since the roots may have freed that floor while the machine was off. So it needs no sync.
type floorFile struct {
	path  string
	id    uint64      // the machine's
	saved power.Watts // by this process; 0 if it has saved none
}

const floorFormat = "machine %x floor %d W\n"

func floorFileOf(config Config) floorFile {
	return floorFile{path: config.Socket + ".floor", id: config.ID}
}

// load returns 0 if no floor was saved since the machine booted, or the file cannot be read. The lowest setting is always safe.
func (f *floorFile) load() power.Watts {
	var id uint64
	var floor int64
	text, _ := os.ReadFile(f.path)
	if _, err := fmt.Sscanf(string(text), floorFormat, &id, &floor); err != nil || id != f.id {
		return 0
	}
	return power.Watts(floor)
}

func (f *floorFile) save(floor power.Watts) error {
	if floor == f.saved {
		return nil
	}
	f.saved = 0
	if err := os.WriteFile(f.path, fmt.Appendf(nil, floorFormat, f.id, int64(floor)), 0o600); err != nil {
		return err
	}
	f.saved = floor
	return nil
}
