package limit

import (
	"context"
	"sync"
	"time"
)

// Turns runs work whose cost is not known beforehand. Each turn is followed by a
// rest of the same length, and a caller has one turn at a time, so its backlog
// delays others by at most one piece of work.
type Turns struct {
	all     chan struct{}
	callers sync.Map // of string to chan struct{}
}

// NewTurns returns turns that keep half as many cores busy as may run at once.
func NewTurns(atOnce int) *Turns { return &Turns{all: make(chan struct{}, atOnce)} }

// Run returns the error of work, or that of ctx if it ends before the turn comes.
func (t *Turns) Run(ctx context.Context, caller string, work func() error) error {
	stored, _ := t.callers.LoadOrStore(caller, make(chan struct{}, 1))
	own := stored.(chan struct{})
	if err := enter(ctx, own); err != nil {
		return err
	}
	if err := enter(ctx, t.all); err != nil {
		<-own
		return err
	}
	began := time.Now()
	defer func() {
		AfterRest(time.Since(began), func() {
			<-t.all
			<-own
		})
	}()
	return work()
}

// AfterRest calls release once rest has passed, and does not wait for that. Unlike time.AfterFunc, it
// makes no timer for a rest of zero, which would crash the race detector (journal/virtual-time.md).
func AfterRest(rest time.Duration, release func()) {
	go func() {
		time.Sleep(rest)
		release()
	}()
}

func enter(ctx context.Context, places chan<- struct{}) error {
	select {
	case places <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
