package drawlog

import (
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestTheFirstSecondsOf1970AreRecorded(t *testing.T) {
	for first := range int64(60) {
		var r Recorder
		var log Log
		r.Note(Terms{At: 1000 * first})
		r.Add(Second{Number: first, From: 1000 * first, Sums: map[string]wire.Sum{"": {Measured: 100}}}, func(int64) []Limit { return nil })
		log.Apply(r.Take(), func() {})
		if got := log.Open.Sum().Joules; got != 100 {
			t.Errorf("second %d has %v J", first, got)
		}
	}
}
