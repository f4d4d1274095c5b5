// Package trace logs when watts pass each stage, to a file for each process in $WATTLEASE_TRACE. It is for trials only.
package trace

import (
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"wattlease/internal/base/clock"
)

// Dir is empty unless a trace is taken.
var Dir = os.Getenv("WATTLEASE_TRACE")

var (
	every, _ = strconv.Atoi(os.Getenv("WATTLEASE_TRACE_EVERY"))
	mu       sync.Mutex
	lines    []byte
	flushing sync.Once
)

// Follows reports whether a node is one of those that are traced.
func Follows(node string) bool {
	number, _ := strconv.Atoi(node[1:])
	return every > 0 && number%every == 0
}

// Add logs one line, after the time in microseconds.
func Add(words ...any) {
	if Dir == "" {
		return
	}
	flushing.Do(func() { go flush() })
	mu.Lock()
	defer mu.Unlock()
	lines = fmt.Appendln(fmt.Appendf(lines, "%d ", clock.Uptime{}.Now().Microseconds()), words...)
}

func flush() {
	file, _ := os.Create(fmt.Sprint(Dir, "/", os.Getpid()))
	for range time.Tick(200 * time.Millisecond) {
		mu.Lock()
		some := lines
		lines = nil
		mu.Unlock()
		_, _ = file.Write(some)
	}
}
