package hardware

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/filelock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/protocol/wire"
)

const (
	fileSuffix = ".device"
	magic      = "wattdev1"
)

// ErrBusy is returned for a device that another agent has open.
var ErrBusy = errors.New("another agent has the device open")

// registers is a device's file, as docs/dev/device.md describes it. A write fills
// the slot that is not in force and then raises flips, so a writer may stop or
// die at any instruction.
type registers struct {
	magic  [8]byte
	flips  atomic.Uint64 // slots[flips%2] is in force
	issued uint64        // the highest serial given out
	min    power.Watts
	boot   bootID // deadlines from any other boot are void
	slots  [2]slot
}

type slot struct {
	cap, floor power.Watts
	until      clock.Time // on the device's clock
	expires    clock.Time // the same instant on clock.Uptime
	serial     uint64
	manager    uint64
	rowEnd     atomic.Int64  // the size of the settings file with this write's row, or 0. An agent of 0.5.0 may have left -1
	extra      atomic.Uint64 // no part of a write: the first slot has the id, and the second the hold
	enclave    [wire.MaxName + 1]byte
}

// bootID is the kernel's, as text, padded with zeros.
type bootID [96]byte

var thisBoot = sync.OnceValues(func() (id bootID, err error) {
	text, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	copy(id[:], bytes.TrimSpace(text))
	return id, err
})

// Path returns the file of a node's device.
func Path(dir, node string) string { return filepath.Join(dir, url.PathEscape(node)+fileSuffix) }

func (r *registers) inForce() *slot { return &r.slots[r.flips.Load()%2] }
func (r *registers) spare() *slot   { return &r.slots[(r.flips.Load()+1)%2] }

func (r *registers) id() *atomic.Uint64   { return &r.slots[0].extra }
func (r *registers) hold() *atomic.Uint64 { return &r.slots[1].extra }

func (r *registers) heldAt() power.Watts { return power.Watts(r.hold().Load()) }

// fill prepares the spare slot.
func (s *slot) fill(w model.Write, expires clock.Time) {
	s.rowEnd.Store(0)
	s.cap, s.floor, s.until, s.expires = w.Cap, w.Floor, w.Until, expires
	s.serial, s.manager = w.Serial, uint64(w.Manager)
	clear(s.enclave[copy(s.enclave[:], w.Enclave):])
}

func (s *slot) write() model.Write {
	enclave, _, _ := bytes.Cut(s.enclave[:], []byte{0})
	setting := device.Setting{Cap: s.cap, Floor: s.floor, Until: s.until, Enclave: string(enclave), Manager: uint32(s.manager)}
	return model.Write{Setting: setting, Serial: s.serial}
}

// afterBoot is what the device holds once its machine has rebooted. Even the floor is dropped:
// the file is never synced, so after a power cut it may hold one that is no longer reserved.
func (r *registers) afterBoot() model.Write {
	return model.Write{Setting: device.Setting{Cap: r.min, Floor: r.min}, Serial: r.issued}
}

// lock takes a device's file, which it creates if need be, until
// filelock.Close. The mapping is made through another descriptor, because
// it can outlast a killed process and would keep the lock with it.
func lock(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o644)
	if err != nil {
		return nil, err
	}
	if err = filelock.Take(file); err != nil {
		file.Close()
	}
	if errors.Is(err, filelock.ErrHeld) {
		err = ErrBusy
	}
	return file, err
}

// mapFile maps a file that holds a T, and creates it with zeros if need be.
func mapFile[T any](path string) (*T, error) {
	size := unsafe.Sizeof(*new(T))
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC|unix.O_NOFOLLOW, 0o644)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return nil, err
	}
	if stat.Size == 0 { // written, not truncated, so that a full disk is an error now and no SIGBUS later
		if _, err := unix.Write(fd, make([]byte, size)); err != nil {
			return nil, err
		}
	} else if stat.Size != int64(size) {
		return nil, errNotDevice
	}
	memory, err := unix.MmapPtr(fd, 0, nil, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return (*T)(memory), err
}

var errNotDevice = errors.New("not a device file of this version")

func unmap[T any](mapped *T) {
	if mapped != nil {
		_ = unix.MunmapPtr(unsafe.Pointer(mapped), unsafe.Sizeof(*mapped)) // fails only on a bad address
	}
}

// resume takes over from the last agent. logged is the size of the settings file.
func (r *registers) resume(limits datasheet.Range, logged int64) (rebooted bool, err error) {
	boot, err := thisBoot()
	if err != nil {
		return false, fmt.Errorf("read the boot id: %w", err)
	}
	if r.magic != [8]byte{} && string(r.magic[:]) != magic {
		return false, errNotDevice
	}
	r.min, rebooted = limits.Min, r.boot != boot
	spare := r.spare()
	switch end := spare.rowEnd.Load(); {
	case rebooted:
		r.hold().Store(0)
		spare.fill(r.afterBoot(), 0)
		r.flips.Add(1)
	case max(r.inForce().rowEnd.Load(), 0) < end && end <= logged:
		r.flips.Add(1) // the last agent died just after recording this write
	}
	r.spare().rowEnd.Store(0)
	r.inForce().rowEnd.Store(0) // from now on only rows of this agent's file are compared
	r.clamp(limits)
	if rebooted || r.id().Load() == 0 { // anew at each boot, so that machines with copies of one disk differ
		r.id().Store(rand.Uint64() | 1)
	}
	r.boot = boot
	copy(r.magic[:], magic)
	return rebooted, nil
}

// clamp brings the setting within the range, which may not be the one that it was written for.
func (r *registers) clamp(limits datasheet.Range) {
	inForce := r.inForce().write()
	fitted := inForce
	fitted.Cap, fitted.Floor = min(max(inForce.Cap, limits.Min), limits.Max), min(max(inForce.Floor, limits.Min), limits.Max)
	if fitted != inForce {
		r.spare().fill(fitted, r.inForce().expires)
		r.flips.Add(1)
	}
}
