package lab

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/clock"
	"wattlease/internal/verify/lab/fault"
)

// cue is something to set going at a time of the scenario.
type cue struct {
	at      time.Duration
	do      func(context.Context)
	awaited bool // the run does not end before do calls run.open.Done
}

// perform starts each cue on time and on a goroutine of its own, so that a slow
// one delays no other.
func (r *run) perform(ctx context.Context, cues []cue) {
	slices.SortStableFunc(cues, func(a, b cue) int { return cmp.Compare(a.at, b.at) })
	for _, c := range cues {
		if !sleepUntil(ctx, r.zero.Add(c.at)) {
			return
		}
		if c.awaited {
			r.open.Add(1)
		}
		r.tasks.Go(func() { c.do(ctx) })
	}
}

// missed reports whether a time of the scenario passed before this lab started,
// which happens only to one that rejoins a run.
func (r *run) missed(at time.Duration) bool {
	return r.zero.Add(at) < r.began
}

// sleepUntil waits for a true time, and returns false if ctx ends first. Go's
// timers run on a clock that may be slewed, and are late by up to a millisecond,
// so they only get it close.
func sleepUntil(ctx context.Context, t clock.Time) bool {
	const near = 2 * time.Millisecond
	for ctx.Err() == nil {
		switch left := t.Sub(fault.True.Now()); {
		case left <= 0:
			return true
		case left <= near:
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(left))), nil) // woken early, it sleeps again
		default:
			select {
			case <-time.After(left - near - left/8):
			case <-ctx.Done():
			}
		}
	}
	return false
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func nowMicros() int64 { return fault.True.Now().Microseconds() }
