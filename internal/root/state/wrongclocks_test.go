package state

import (
	"testing"

	"wattlease/internal/base/calendar"
)

// disagreeing returns the time so many seconds into a test, by one right clock and one that is off.
func disagreeing(seconds, off int64) calendar.Period {
	return calendar.Period{From: secondsIn(seconds + min(off, 0)).From, Until: secondsIn(seconds + max(off, 0)).Until}
}

func TestAFallGoesOnWhenAFastClockIsOutvoted(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetCap, Watts: 500_000, Ramp: 60_000, Now: disagreeing(0, 3600)}, "")
	a.tell(Update{Now: disagreeing(100, 3600)})
	a.wantCeiling(100, 900)
	a.wantCeiling(300, 700)
	if a.wantCeiling(500, 500); a.Cap != 500_000 {
		t.Errorf("the cap is %v at the end of its fall", a.Cap)
	}
}

func TestARiseGoesOnWhenASlowClockIsOutvoted(t *testing.T) {
	const start = 5000
	for name, begin := range map[string]func(a asked){
		"of the cap": func(a asked) {
			a.ask(Request{Kind: SetCap, Watts: 500_000}, "")
			a.ask(Request{Kind: SetCap, Watts: 1_000_000, Ramp: 60_000, Now: disagreeing(start, -3600)}, "")
		},
		"after a limit's removal": func(a asked) {
			a.ask(Request{Kind: AddLimit, Name: "heat", Watts: 500_000, Ramp: 60_000, Now: disagreeing(start, -3600)}, "")
			a.ask(Request{Kind: RemoveLimit, Name: "heat"}, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAsked(t)
			begin(a)
			a.tell(Update{Now: disagreeing(start+100, -3600)})
			a.wantCeiling(start+100, 600+waver)
			a.wantCeiling(start+300, 800+waver)
		})
	}
}

func TestALimitKeepsItsLengthWhileTheClocksDisagree(t *testing.T) {
	const start, length = 5000, 100
	for _, off := range []int64{3600, -3600} {
		for _, mended := range []int64{50, 1000} {
			a := newAsked(t)
			a.ask(Request{Kind: AddLimit, Name: "heat", Watts: 500_000, Times: &Times{For: length}, Now: disagreeing(start, off)}, "")
			for second := int64(1); second <= length+10; second++ {
				now := secondsIn(start + second)
				if second < mended {
					now = disagreeing(start+second, off)
				}
				a.tell(Update{Now: now})
				if holds := a.Ceiling() == 500_000; !holds && second <= length || holds && second > length+6 {
					t.Fatalf("with a clock %d s off until second %d, the ceiling is %v at second %d", off, mended, a.Ceiling(), second)
				}
			}
		}
	}
}
