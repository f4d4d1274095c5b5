package clock

import (
	"testing"
	"time"
)

func TestAPauseIsNotListenedThrough(t *testing.T) {
	const step = 40 * time.Millisecond
	var c Listening
	c.Advance(Time(step))
	c.Advance(Time(5 * time.Second))
	if got := c.Since(0); got != step+MaxListeningStep {
		t.Errorf("it has listened for %v", got)
	}
}
