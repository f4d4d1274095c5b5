package manager

import (
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestAnOldAgentsCountsAnswerForAllOfItsJobOnce(t *testing.T) {
	var s standIn
	s.hear(11_000, wire.JobCount{ID: 1, Age: 1000, Millis: 1000, Joules: 3000})
	if _, ready := s.tally(14_000, wire.Span{From: 10_000, Until: 12_000}); ready {
		t.Error("it answers for time that has yet to be counted")
	}
	for _, late := range []int64{0, 5000} {
		s.hear(15_000+late, wire.JobCount{ID: 1, Age: 5000 + late, Millis: 5000, Joules: 11_000, Closed: true})
	}
	var sum wire.Counts
	for from := int64(10_000); from < 16_000; from += 2000 {
		if tally, ready := s.tally(20_000, wire.Span{From: from, Until: from + 2000}); ready {
			sum.Add(tally.Counts, 1)
		}
	}
	if sum != (wire.Counts{Millis: 5000, Joules: 11_000}) {
		t.Errorf("the answers add up to %+v", sum)
	}
}
