package drawlog

import (
	"slices"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

type Draw struct{ Measured, Unmeasured, Bound power.Watts }

// record plays the seconds from 59 s on, under a limit of 100 W from 61 s to 65 s. Each second is an entry of its own.
func record(loads power.Watts, draws ...Draw) (log Log) {
	var r Recorder
	for i, d := range draws {
		second := 59 + int64(i)
		log.NoteCeiling(1000*second, 1000*second+999, 200-power.Watts(i))
		r.Note(Terms{At: 1000 * second, Loads: loads, Doubt: 0.02, Bounds: map[string]power.Watts{"": d.Bound + loads}})
		r.Add(Second{Number: second, From: 1000 * second, Sums: map[string]wire.Sum{"": {Measured: d.Measured, Unmeasured: d.Unmeasured}}}, func(int64) []Limit {
			return []Limit{{Name: "dr", Watts: 100, From: 61_000, Until: 65_000}}
		})
		if e := r.Take(); e != nil {
			log.Apply(e, func() {})
			log.Apply(e, func() {}) // as a leader would that had been replaced meanwhile
		}
	}
	return log
}

func TestATallyTellsADrawOverTheLimitFromNoiseAndFromSilence(t *testing.T) {
	free := Draw{Measured: 150, Bound: 200}
	log := record(0, free, free, free, Draw{Measured: 60, Unmeasured: 60, Bound: 120}, Draw{Measured: 90, Bound: 100}, Draw{Measured: 102, Bound: 100}, free)
	want := Tally{Name: "dr", From: 61_000, Until: 65_000, Span: Span{Millis: 3500, Joules: 402, Peak: 150}, Before: 150, Over: 1000, Met: 63_000, PeakSinceMet: 102}
	if len(log.Tallies) != 1 || log.Tallies[0] != want {
		t.Errorf("the tallies are %+v", log.Tallies)
	}
	steps := NewSteps(Minute, 2*Minute)
	if steps.Add(&log.Open); steps.Spans[0] != (Span{Millis: 5500, Joules: 702, Peak: 150, LowestCeiling: 194, HighestCeiling: 199}) {
		t.Errorf("the second minute is %+v", steps.Spans[0])
	}
}

func TestCutsThatSilentNodesHaveNotHeardMeetNoLimit(t *testing.T) {
	d := Draw{Measured: 30, Unmeasured: 100, Bound: 100}
	if tally := record(0, d, d, d).Tallies[0]; tally.Met != 0 || tally.Over != 0 {
		t.Errorf("the tally is %+v", tally)
	}
}

func TestOtherLoadsCountAgainstALimitAndNotAsTheMachinesEnergy(t *testing.T) {
	d := Draw{Measured: 90, Bound: 90}
	log := record(20, d, d, d)
	if tally := log.Tallies[0]; tally.Over != 1000 || tally.Span.Peak != 110 || log.Open.Sum().Joules != 270 {
		t.Errorf("the log is %+v", log)
	}
}

func TestADrawFarAboveTheSettingsIsOverBeforeAnyDeviceIsBlamed(t *testing.T) {
	d := Draw{Measured: 115, Bound: 100}
	if tally := record(0, d, d, d).Tallies[0]; tally.Over != 1000 || tally.Met != 0 {
		t.Errorf("the tally is %+v", tally)
	}
}

func TestOneSecondAboveTheSettingsIsOverAndAPeak(t *testing.T) {
	held, excess := Draw{Measured: 99, Bound: 100}, Draw{Measured: 110, Bound: 100}
	if tally := record(0, held, held, held, excess, held, held).Tallies[0]; tally.Over != 1000 || tally.Span.Peak != 110 {
		t.Errorf("the tally is %+v", tally)
	}
}

func TestClocksThatWereFastLeaveNoCeilingInTheFuture(t *testing.T) {
	var log Log
	log.NoteCeiling(0, 100*Minute, 200)
	log.NoteCeiling(Minute, 10*Minute, 150)
	steps := NewSteps(5*Minute, 200*Minute)
	if steps.AddCeilings(log.Ceilings); steps.Spans[0] != (Span{LowestCeiling: 150, HighestCeiling: 150}) {
		t.Errorf("the step is %+v", steps.Spans[0])
	}
}

func TestTheStateKeepsNoCeilingThatAPageHas(t *testing.T) {
	if log := record(0, Draw{}, Draw{}, Draw{}); len(log.Ceilings) != 0 {
		t.Errorf("it keeps %+v", log.Ceilings)
	}
}

// tallies plays 10 s in which the machine draws what the loads leave of 150 W at the end of each second.
func tallies(termsAt func(second int64) Terms, limits ...Limit) []Tally {
	var r Recorder
	r.Note(termsAt(0))
	for second := range int64(10) {
		terms := termsAt(second + 1)
		terms.At = 1000 * (second + 1)
		r.Note(terms)
		r.Add(Second{Number: second, From: 1000 * second, Sums: map[string]wire.Sum{"": {Measured: 150 - terms.Loads}}}, func(date int64) []Limit {
			return slices.DeleteFunc(slices.Clone(limits), func(l Limit) bool { return l.Until <= date })
		})
	}
	return r.Take().Tallies
}

func TestTwoSpellsOfALimitCountEachSecondOnce(t *testing.T) {
	got := tallies(func(int64) Terms { return Terms{} }, Limit{Name: "dr", Watts: 190, Until: 6000}, Limit{Name: "dr", Watts: 180, From: 6000, Until: 10_000, Approaches: true})
	if got[0].Span.Joules != 900 || got[1].Span.Joules != 600 {
		t.Errorf("the tallies are %+v", got)
	}
}

func TestTheWattsOfAFallingLoadCountOnce(t *testing.T) {
	got := tallies(func(second int64) Terms { return Terms{Loads: 60 - 5*power.Watts(second)} }, Limit{Watts: 150, Until: 10_000})[0]
	if got.Over != 0 || got.Span.Peak != 150 {
		t.Errorf("the tally is %+v", got)
	}
}

func TestAFallbackIsNotMeasured(t *testing.T) {
	got := tallies(func(int64) Terms { return Terms{Loads: 60, UnreadLoads: 60} }, Limit{Watts: 140, Until: 10_000})[0]
	if got.Over != 10_000 || got.Span.Millis != 6000 || got.Span.Joules != 900 {
		t.Errorf("the tally is %+v", got)
	}
}

func TestASwingingLoadKeepsItsEnergy(t *testing.T) {
	got := tallies(func(second int64) Terms { return Terms{Loads: 60 * power.Watts(second%2)} }, Limit{Watts: 150, Until: 10_000})[0]
	if got.Span.Joules != 1500 {
		t.Errorf("the tally is %+v", got)
	}
}
