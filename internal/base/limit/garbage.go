package limit

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// A heap of over largeHeap bytes may grow by largePercent between two collections. Less saves memory, and costs CPU.
const largeHeap, largePercent = 288 << 20, 40

// SpaceCollections has a large heap collected before it has doubled, since most of a large root's heap is its nodes, which
// make no garbage. It returns when ctx ends, or at once if the environment sets GOGC.
func SpaceCollections(ctx context.Context) {
	const usualPercent, lookGap = 100, 200 * time.Millisecond
	live, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, usualPercent
	for tick := time.Tick(lookGap); ctx.Err() == nil && os.Getenv("GOGC") == ""; <-tick {
		wanted := usualPercent
		if metrics.Read(live); live[0].Value.Uint64() > largeHeap {
			wanted = largePercent
		}
		if wanted != percent { // each change stops all goroutines for a moment
			percent = wanted
			debug.SetGCPercent(percent)
		}
	}
}
