package limit

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// A process that allocates floodBytes between two looks gets slackBytes for the next slackLife.
	floodBytes = 32 << 20
	lookGap    = 200 * time.Millisecond
	slackBytes = 128 << 20
	slackLife  = 30 * time.Second
)

// SpaceCollections makes the garbage collector run less often while the process allocates
// fast, as a root does when its API is flooded. It returns when ctx ends.
//
// Each collection waits several times for every thread. On a machine that is short of cores,
// that holds up the loop that renews leases for tens of milliseconds. The collector lets garbage
// grow by as much as is in use, so an unused block puts it off by a fixed amount. A higher GOGC
// would do so by a multiple, which a large cluster's root cannot spare. A heap that, with
// the stacks, is larger than the block has that room already, and gets none.
func SpaceCollections(ctx context.Context) {
	var s slack
	percent := 100
	heap := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	for tick := time.Tick(lookGap); ctx.Err() == nil; <-tick {
		metrics.Read(heap)
		live := heap[1].Value.Uint64() + heap[2].Value.Uint64()
		s.look(time.Now(), heap[0].Value.Uint64(), live)
		if want := garbagePercent(live); want != percent && os.Getenv("GOGC") == "" {
			percent = want
			debug.SetGCPercent(percent)
		}
	}
	runtime.KeepAlive(s.block)
}

// garbagePercent is Go's GOGC. Most of a large root's heap is its nodes, which make no garbage, so it need not double between collections.
func garbagePercent(live uint64) int {
	if live > 2*slackBytes+slackBytes/4 {
		return 40
	}
	return 100
}

type slack struct {
	block     []byte
	until     time.Time
	allocated uint64 // by the process, as of the last look
}

func (s *slack) look(now time.Time, allocated, live uint64) {
	flooded := allocated-s.allocated >= floodBytes
	s.allocated = allocated
	switch {
	case live > 2*slackBytes+slackBytes/4: // with the block, and a little more so that it does not come and go
		s.block = nil
	case flooded && s.block == nil && live < slackBytes:
		s.block, s.until = make([]byte, slackBytes), now.Add(slackLife)
	case flooded:
		s.until = now.Add(slackLife)
	case now.After(s.until):
		s.block = nil
	}
}
