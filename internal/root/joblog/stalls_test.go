package joblog

import (
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestAPausedRootBillsNothingByTalliesThatWaitedForIt(t *testing.T) {
	s := newSite(t)
	s.SendReceipts()
	tallies := s.lastTallies(7000)
	for _, tally := range tallies {
		tally.Edges.Opening[0].Watts = 3000
	}
	turn := func(millis int64, age uint64) {
		s.now, tallies[0].Age, tallies[1].Age = s.now+millis, age, age
		s.Tallied(&wire.Tallies{List: tallies}, nil)
		s.SendReceipts()
	}
	s.endAt(8000)
	turn(22_000, 7000) // it wakes
	turn(1500, 7000)   // and is slow to read the rest
	if got := must(s.Runs("7"))[0]; got.Measured != 0 {
		t.Errorf("%+v", got)
	}
	for range 10 {
		s.now += 100
		s.SendReceipts()
	}
	turn(0, uint64(s.now-1000)) // the agents' next repeat
	s.wantBill(14_000, 14_000)
}
