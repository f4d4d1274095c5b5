package guardd

import (
	"fmt"
	"os"

	"wattlease/internal/base/power"
)

// floorFile keeps a node's floor from one guard to the next. It counts only until the
// machine boots, since the roots may have freed that floor while the machine was off. So it needs no sync.
type floorFile struct {
	path  string
	id    uint64      // the machine's
	saved power.Watts // by this process; 0 if it has saved none
}

const floorFormat = "machine %x floor %d W\n"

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
