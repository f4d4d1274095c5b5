package agentd

import (
	"log/slog"
	"sync"
	"time"
)

// failureGap spaces the log's lines about failing devices. A device that is broken
// fails many times a second.
const failureGap = 10 * time.Second

// failures logs the errors of a process's devices. Any goroutine may use it.
type failures struct {
	log   *slog.Logger
	nodes []Node

	mu       sync.Mutex
	logged   time.Time
	unlogged int
}

// Failed implements device.Events.
func (f *failures) Failed(index int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.logged) < failureGap {
		f.unlogged++
		return
	}
	f.log.Warn("a device failed; its node falls to its floor unless writes get through",
		"node", f.nodes[index].Name, "error", err, "failures_not_logged", f.unlogged)
	f.logged, f.unlogged = time.Now(), 0
}
