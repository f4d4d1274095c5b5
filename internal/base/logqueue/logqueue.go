// Package logqueue keeps a log whose reader has hung from holding up the program that writes it.
package logqueue

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// maxQueued is how many bytes wait for the reader. Lines beyond that are dropped, and counted in the log.
const maxQueued = 8 << 20

// Writer passes whole lines on, in order, from another goroutine. It is safe for concurrent use.
type Writer struct {
	to io.Writer

	mu      sync.Mutex
	lines   [][]byte
	queued  int // bytes, with those being written
	dropped int
	drained chan struct{} // closed when the queue is next empty; nil while it is
}

// New returns a Writer. Call Flush before the program exits.
func New(to io.Writer) *Writer { return &Writer{to: to} }

// Write takes one line, and never waits or fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.queued >= maxQueued {
		w.dropped++
		return len(line), nil
	}
	w.push(append([]byte(nil), line...))
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	return len(line), nil
}

func (w *Writer) push(line []byte) { w.lines, w.queued = append(w.lines, line), w.queued+len(line) }

func (w *Writer) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.lines) > 0 {
		line := w.lines[0]
		w.lines[0], w.lines = nil, w.lines[1:]
		w.mu.Unlock()
		_, _ = w.to.Write(line) // there is nowhere to report that the log failed
		w.mu.Lock()
		if w.queued -= len(line); w.dropped > 0 {
			w.push(fmt.Appendf(nil, "time=%s level=WARN msg=\"the log was not read, so lines were dropped here\" lines=%d\n", time.Now().Format(time.RFC3339), w.dropped))
			w.dropped = 0
		}
	}
	close(w.drained)
	w.drained = nil
}

// Flush waits until every line is written, but no longer than limit.
func (w *Writer) Flush(limit time.Duration) {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(limit):
		}
	}
}
