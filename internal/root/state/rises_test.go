package state

import (
	"math/rand/v2"
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
)

// newRising has a limit of 500 kW that ends after 100 s, and then rises by 1 kW a second.
func newRising(t *testing.T) asked {
	a, ramped := newAsked(t), limitFor("dr", 500_000, 0, 100)
	ramped.Ramp = 60_000
	a.ask(ramped, "")
	return a
}

func TestANewRateCountsOnlyFromItsChange(t *testing.T) {
	a := newRising(t)
	a.ask(changeOf("dr", 10, 700_000, &Times{For: 1000}), "")
	a.ask(Request{Kind: ChangeLimit, Name: "dr", Now: secondsIn(110), Ramp: 6000}, "")
	a = a.restored()
	a.wantCeiling(110, 600)
	a.wantCeiling(210, 610)
}

func TestOnlyASecondRemovalSkipsTheRise(t *testing.T) {
	a := newRising(t)
	a.wantCeiling(150, 549)
	a.ask(Request{Kind: RemoveLimit, Name: "dr"}, "")
	a = a.restored()
	a.wantCeiling(160, 559)
	a.wantSpells("dr", [3]int64{500, 0, 100})
	a.ask(Request{Kind: RemoveLimit, Name: "dr"}, "")
	a.wantCeiling(160, 1000)
}

func TestARiseOutlastsALowerCap(t *testing.T) {
	for _, loweredAt := range []int64{50, 150} {
		a := newRising(t)
		a.ask(Request{Kind: SetCap, Watts: 400_000, Now: secondsIn(loweredAt)}, "")
		a.wantCeiling(160, 400)
		a = a.restored()
		a.ask(Request{Kind: SetCap, Watts: power.Megawatt}, "")
		a.wantCeiling(170, 569)
		if a.wantCeiling(610, 1000); len(a.Schedule.Limits) != 0 {
			t.Errorf("the rise is over, but the limits are %+v", a.Schedule.Limits)
		}
	}
}

func TestNoChangeOfADailyLimitMovesTheCeilingAfterItsHours(t *testing.T) {
	const hour = 3600
	until := func(end int64) *Times {
		return &Times{Daily: &calendar.Hours{Start: 60, End: end}, Zone: "UTC", Offsets: calendar.OffsetsOf(time.UTC)}
	}
	for seed := range uint64(20) {
		a, rng := newAsked(t), rand.New(rand.NewPCG(seed, 0))
		a.ask(Request{Kind: AddLimit, Name: "night", Watts: 500_000, Ramp: power.Rate(6000 * rng.IntN(2)), Now: secondsIn(0), Times: until(hour)}, "")
		for at := int64(hour + 10); at < 3*hour; at += 1 + rng.Int64N(300) {
			a.tell(Update{Now: secondsIn(at)})
			before := a.Ceiling()
			changes := []Request{{Watts: power.Watts(200_000 + rng.IntN(600_000))}, {Ramp: power.Rate(1000 + rng.IntN(9000))}, {Times: until(120 + 60*rng.Int64N(58))}}
			r := changes[rng.IntN(len(changes))]
			r.Kind, r.Name, r.Now = ChangeLimit, "night", secondsIn(at)
			if a.ask(r, ""); a.Ceiling() != before {
				t.Fatalf("seed %d: after %d s the ceiling jumped from %v to %v", seed, at, before, a.Ceiling())
			}
		}
	}
}

func TestARiseAboveTheCapKeepsNoName(t *testing.T) {
	for rate, want := range map[power.Rate]power.Watts{60_000: 569, 6000: 1000} {
		a := newRising(t)
		a.ask(Request{Kind: SetCap, Watts: 400_000, Now: secondsIn(150)}, "")
		a.wantCeiling(160, 400)
		next := limitFor("dr", 500_000, 9000, 9900)
		next.Ramp, next.Now = rate, secondsIn(160)
		a.ask(next, "")
		a.ask(Request{Kind: SetCap, Watts: power.Megawatt}, "")
		a.wantCeiling(170, want)
	}
}

func TestAFallingCapNeverStartsAboveThePresentOne(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetCap, Watts: 500_000}, "")
	a.ask(Request{Kind: SetCap, Watts: power.Megawatt, Ramp: 60, Now: secondsIn(0)}, "")
	a.ask(Request{Kind: SetCap, Watts: 495_000, Ramp: 6_000_000, Now: secondsIn(0)}, "")
	a.wantCeiling(0, 500)
	a.wantCeiling(1, 495)
}

func TestAFallThatOutlastsTheCalendarIsRefused(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetFeed, Watts: power.Max}, "")
	a.ask(Request{Kind: SetCap, Watts: power.Max}, "")
	a.ask(Request{Kind: SetCap, Watts: power.Megawatt, Ramp: 1, Now: secondsIn(0)}, Invalid)
	a.ask(Request{Kind: SetCap, Watts: power.Megawatt, Ramp: 1000, Now: secondsIn(0)}, "")
}

func TestARemovalAfterAnOutageBeginsItsRiseThen(t *testing.T) {
	a, removal := newRising(t), Request{Kind: RemoveLimit, Name: "dr"}
	if removal.NeedsTime() {
		removal.Now = secondsIn(50)
	}
	a.ask(removal, "")
	a.wantCeiling(60, 510)
}

func TestARemovalFromBeforeFormat5CountsAsTheFirst(t *testing.T) {
	a := newRising(t)
	a.ask(Request{Kind: RemoveLimit, Name: "dr"}, "")
	a.Schedule.Limits[0].Removed = false
	a.enterFormat5()
	a.ask(Request{Kind: RemoveLimit, Name: "dr"}, "")
	a.wantCeiling(1, 1000)
}
