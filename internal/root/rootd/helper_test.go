package rootd

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
)

type stoppedClock clock.Time

func (c stoppedClock) Now() clock.Time { return clock.Time(c) }

func TestShortWorkIsHandedOverOnceHeartbeatsAreOverdue(t *testing.T) {
	for silence, want := range map[time.Duration]bool{breathGap: false, 3 * breathGap: true} {
		s := &Server{config: Config{Clock: stoppedClock(silence)}}
		if got := (helper{s}).Takes(time.Microsecond); got != want {
			t.Errorf("%v after the last heartbeat, Takes gives %v", silence, got)
		}
	}
}
