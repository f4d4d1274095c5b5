package clock

import (
	"testing"
	"time"
)

func TestAPauseIsNoTimeOfListening(t *testing.T) {
	var c Listening
	c.Advance(Time(40 * time.Millisecond))
	c.Advance(Time(5 * time.Second))
	if listened := c.Since(0); listened != 40*time.Millisecond+MaxListeningStep {
		t.Errorf("it has listened for %v", listened)
	}
}
