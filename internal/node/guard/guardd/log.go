package guardd

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"
)

const (
	// logQueue is how many lines may wait for a reader that is stuck, and logFlush how long they are waited for at the end.
	logQueue, logFlush = 64, time.Second
	// failureGap spaces the lines about failures, which come many times a second while something is broken.
	failureGap = 10 * time.Second
)

// queuedLog is a log that never blocks, since a full pipe must not hold up the floor. Any goroutine may use it.
type queuedLog struct {
	log      *slog.Logger
	lines    chan func()
	ended    chan struct{}
	failures rate.Sometimes
}

func newQueuedLog(log *slog.Logger) *queuedLog {
	q := &queuedLog{log: log, lines: make(chan func(), logQueue), ended: make(chan struct{}), failures: rate.Sometimes{Interval: failureGap}}
	go func() {
		defer close(q.ended)
		for line := <-q.lines; line != nil; line = <-q.lines {
			line()
		}
	}()
	return q
}

func (q *queuedLog) put(line func()) {
	select {
	case q.lines <- line:
	default:
	}
}

func (q *queuedLog) info(text string, args ...any) { q.put(func() { q.log.Info(text, args...) }) }
func (q *queuedLog) warn(text string, args ...any) { q.put(func() { q.log.Warn(text, args...) }) }

// seldom is warn for a failure that may go on.
func (q *queuedLog) seldom(text string, args ...any) { q.failures.Do(func() { q.warn(text, args...) }) }

func (q *queuedLog) close() {
	q.put(nil)
	select {
	case <-q.ended:
	case <-time.After(logFlush):
	}
}
