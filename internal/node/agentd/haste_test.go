package agentd

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/clock"
)

func TestAnAgentHurriesOnlyWhileItsTurnsAreLate(t *testing.T) {
	var told []bool
	h, now := haste{hurry: func(on bool) { told = append(told, on) }}, clock.Time(time.Hour)
	turn := func(sleep, late time.Duration) {
		now = now.Add(late)
		h.begin(now)
		now = now.Add(sleep)
		h.due = now
	}
	turn(2*time.Second, 0)
	if turn(0, lateTurn/2); len(told) > 0 {
		t.Fatal("it hurries after a long sleep, or for a hiccup")
	}
	turn(0, 2*lateTurn)
	turn(hasteLasts/2, 2*lateTurn)
	if turn(hasteLasts, 0); !slices.Equal(told, []bool{true}) {
		t.Fatalf("after two late turns it has said %v", told)
	}
	if turn(0, 0); !slices.Equal(told, []bool{true, false}) {
		t.Errorf("in the end it has said %v", told)
	}
}
