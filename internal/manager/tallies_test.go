package manager

import (
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestAStoppedAgentsCountsAreNotAddedToAnAnswerThatHasThem(t *testing.T) {
	var heard nodeTallies
	heard.agent(1).counters = counters{{At: 1000}, {At: 1200, Counts: wire.Counts{Millis: 200, Joules: 400}}}
	for recalls, want := range map[int64]int64{0: 1400, 500: 1000, 1300: 1400} {
		tally := wire.Tally{Span: wire.Span{From: 1000, Until: 3000}, Counts: wire.Counts{Millis: 500, Joules: 1000}}
		if heard.addStopped(&wire.Report{Run: 2, Recalls: recalls}, &tally); tally.Joules != want {
			t.Errorf("an agent that recalls the time from %d has %d J, and not %d", recalls, tally.Joules, want)
		}
	}
}
