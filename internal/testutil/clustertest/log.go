package clustertest

import (
	"log/slog"
	"strings"
	"sync"
	"testing"
)

// shownLines is how much of the log a failed test prints.
const shownLines = 40

// Log collects what the daemons in a test's process say.
type Log struct {
	mu   sync.Mutex
	text strings.Builder
}

// NewLog returns a log whose end is printed if the test fails.
func NewLog(tb testing.TB) *Log {
	l := &Log{}
	tb.Cleanup(func() {
		if tb.Failed() {
			lines := strings.SplitAfter(l.String(), "\n")
			tb.Logf("the log ends:\n%s", strings.Join(lines[max(0, len(lines)-shownLines):], ""))
		}
	})
	return l
}

// Root returns the logger for one root.
func (l *Log) Root(id int) *slog.Logger {
	return slog.New(slog.NewTextHandler(l, &slog.HandlerOptions{Level: slog.LevelDebug})).With("by", id)
}

func (l *Log) Write(data []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(data)
}

func (l *Log) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}
