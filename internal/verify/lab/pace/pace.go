// Package pace lets synchronous jobs run on real processes. A job's nodes are in many processes,
// which may be paused or killed while the job goes on, so the lab keeps all work clocks itself. Through
// shared memory the simulated hardware tells it of every setting, and reads back each node's demand.
package pace

import (
	"fmt"
	"os"
	"path/filepath"
	"sort"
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

	// changesKept covers the oldest instant that a sensor asks about. It is 5 s if the demand changes in every tick.
	changesKept = 512

	// settingsKept is how many settings may land on one node between two of the lab's ticks.
	settingsKept = 32
)

// slot is one node's part of the shared memory. Each of its rings has a single writer, which
// fills in an entry before it counts it.
type slot struct {
	settings [settingsKept]Setting
	changed  atomic.Int64 // how many changes the lab has written
	changes  [changesKept]change
}

// change is a node's demand from the start of a tick on.
type change struct{ tick, demand int32 }

// Setting is a write that has landed, on the true clock.
type Setting struct {
	At, Expires clock.Time
	Cap, Floor  power.Watts
}

// Table is the shared memory. Nodes count from 0.
type Table struct {
	ticks  *atomic.Int64   // of how many the lab has written the demands
	landed []atomic.Uint64 // how many settings each node's hardware has written. The lab reads all in every tick, so they lie together
	slots  []slot
}

// Open maps the table in dir, and creates it if need be. It stays mapped for as long as the process runs.
func Open(dir string, nodes int) (Table, error) {
	f, err := os.OpenFile(filepath.Join(dir, file), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return Table{}, err
	}
	defer f.Close()
	const counter = 8 // bytes
	slotsAt := counter * (1 + nodes)
	size := slotsAt + nodes*int(unsafe.Sizeof(slot{}))
	if err := f.Truncate(int64(size)); err != nil {
		return Table{}, err
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return Table{}, fmt.Errorf("map %s: %w", f.Name(), err)
	}
	return Table{
		ticks:  (*atomic.Int64)(unsafe.Pointer(&memory[0])),
		landed: unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&memory[counter])), nodes),
		slots:  unsafe.Slice((*slot)(unsafe.Pointer(&memory[slotsAt])), nodes),
	}, nil
}

// Landed tells the lab of a node's new setting.
func (t Table) Landed(node int, s Setting) {
	t.slots[node].settings[t.landed[node].Load()%settingsKept] = s
	t.landed[node].Add(1)
}

// Demand returns a node's demand at a recent time after time zero, and a later time before which that does
// not change. If the lab is late, it returns the latest that there is.
func (t Table) Demand(node int, at time.Duration) (_ power.Watts, until time.Duration) {
	n, tick := &t.slots[node], int64(at/lockstep.Tick)
	end, changed := max(t.ticks.Load(), tick+1), n.changed.Load()
	oldest := max(changed-changesKept+1, 0)
	next := oldest + 1 + int64(sort.Search(int(changed-oldest-1), func(i int) bool {
		return int64(n.changes[(oldest+1+int64(i))%changesKept].tick) > tick
	}))
	if next < changed {
		end = int64(n.changes[next%changesKept].tick)
	}
	return power.Watts(n.changes[(next-1)%changesKept].demand), time.Duration(end) * lockstep.Tick
}
