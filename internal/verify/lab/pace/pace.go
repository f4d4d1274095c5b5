// Package pace lets synchronous jobs run on real processes. A job's nodes are in many processes,
// which may be paused or killed while the job goes on, so the lab keeps all work clocks itself. Through
// shared memory the simulated hardware tells it of every setting, and reads back each node's demand.
package pace

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/lockstep"
)

const (
	file = "pace"

	// ticksKept covers the oldest instant that a sensor asks about: one sample and one window ago.
	ticksKept = 256

	// settingsKept is how many settings may land on one node between two of the lab's ticks.
	settingsKept = 32
)

// slot is one node's part of the shared memory. Each of its rings has a single writer, which
// fills in an entry before it counts it.
type slot struct {
	landed   atomic.Uint64 // how many settings the node's hardware has written
	settings [settingsKept]Setting
	ticks    atomic.Int64 // how many demands the lab has written
	demands  [ticksKept]int32
}

// Setting is a write that has landed, on the true clock.
type Setting struct {
	At, Expires clock.Time
	Cap, Floor  power.Watts
}

// Table is the shared memory. Nodes count from 0.
type Table []slot

// Open maps the table in dir, and creates it if need be. It stays mapped for as long as the process runs.
func Open(dir string, nodes int) (Table, error) {
	f, err := os.OpenFile(filepath.Join(dir, file), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size := nodes * int(unsafe.Sizeof(slot{}))
	if err := f.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", f.Name(), err)
	}
	return unsafe.Slice((*slot)(unsafe.Pointer(&memory[0])), nodes), nil
}

// Landed tells the lab of a node's new setting.
func (t Table) Landed(node int, s Setting) {
	n := &t[node]
	n.settings[n.landed.Load()%settingsKept] = s
	n.landed.Add(1)
}

// Demand returns a node's demand at a recent time after time zero. If the lab is late, it returns the latest that there is.
func (t Table) Demand(node int, at time.Duration) power.Watts {
	n := &t[node]
	tick := min(int64(at/lockstep.Tick), n.ticks.Load()-1)
	return power.Watts(n.demands[tick%ticksKept])
}
