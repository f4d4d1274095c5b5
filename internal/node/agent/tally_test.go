package agent

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

func TestATallyLeavesOutAPauseAndIsSentThreeTimesOnceClosed(t *testing.T) {
	const period = 100 * time.Millisecond
	var counts tallies
	var now clock.Time
	read := func(samples int, u usage) {
		for range samples {
			now = now.Add(period)
			counts.count(now, period, u)
		}
	}
	read(3, usage{draw: 1200})
	counts.setJob(now, period, 7)
	read(10, usage{draw: 2000, lacks: 500, cause: wire.ByCircuit})
	now = now.Add(time.Minute)
	read(10, usage{draw: 3000})
	now = now.Add(period / 2)
	counts.setJob(now, period, 0)

	want := []wire.Tally{{
		Job: 7, ID: 1, Closed: true, Millis: 2050, Joules: 5150, Withheld: 500, First: 1200, Last: 3000,
		Throttled: [wire.Causes]uint64{wire.ByCircuit: 1000},
	}}
	sends := 0
	for range 600 {
		got := counts.report(now)
		if len(got) > 0 && !slices.Equal(got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
		sends += len(got)
		read(1, usage{draw: 1200})
	}
	if sends != closedSends {
		t.Errorf("it was sent %d times", sends)
	}
}
