package drawlog

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

func TestASecondWithAnImpossibleLoadIsUnmeasuredAndStillShowsAnExcess(t *testing.T) {
	var r Recorder
	var log Log
	for i, draw := range []power.Watts{70, 70, 130, 70} {
		second, terms := int64(i), Terms{Loads: 20}
		if i == 1 || i == 2 {
			terms = Terms{LoadUnknown: true}
		}
		terms.At = 1000 * second
		r.Note(terms)
		r.Add(Second{Number: second, From: terms.At, Sums: map[string]wire.Sum{"": {Measured: draw}}}, func(int64) []Limit { return []Limit{{Name: "dr", Watts: 100, Until: 4000}} })
		log.Apply(r.Take(), func() {})
	}
	if tally := log.Tallies[0]; tally.Span != (Span{Millis: 2000, Joules: 180, Peak: 90}) || tally.Over != 1000 {
		t.Errorf("the tally is %+v", tally)
	}
}
