package state

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// secondsIn returns the roots' time so many seconds into a test.
func secondsIn(seconds int64) calendar.Period {
	return calendar.Period{From: calendar.First + seconds, Until: calendar.First + seconds + 1}
}

func limitFor(name string, watts power.Watts, from, until int64) Request {
	return Request{Kind: AddLimit, Name: name, Watts: watts, Now: secondsIn(0), Times: &Times{From: calendar.First + from, Until: calendar.First + until}}
}

func readingOf(id string, watts power.Watts, at int64) Request {
	return Request{ID: id, Kind: SetLoad, Name: "cooling", Watts: watts, Now: secondsIn(at), Terms: LoadTerms{new(int64(60)), new(200 * power.Kilowatt)}}
}

func (a asked) wantCeiling(at int64, kilowatts power.Watts) {
	a.t.Helper()
	a.tell(Update{Now: secondsIn(at)})
	if got := a.Ceiling(); got != kilowatts*power.Kilowatt {
		a.t.Errorf("after %d s the ceiling is %v, want %d kW", at, got, kilowatts)
	}
}

func TestALimitIsAppliedAheadAndSurvivesASnapshot(t *testing.T) {
	a := newAsked(t)
	ramped := limitFor("gentle", 500_000, 1000, 1100)
	ramped.Ramp = 60_000
	a.ask(ramped, "")
	a.ask(limitFor("sharp", 300_000, 100, 200), "")
	a = a.restored()
	for _, step := range [][2]int64{{91, 1000}, {92, 300}, {201, 300}, {202, 1000}, {892, 600}, {992, 500}, {1201, 600}, {1601, 1000}} {
		a.wantCeiling(step[0], power.Watts(step[1]))
	}
	if a.Schedule.Active() {
		t.Errorf("limits that are over are kept: %v", a.Schedule.Limits)
	}
}

func TestALimitIsAppliedSoonerForASlowDevice(t *testing.T) {
	a, slow := newAsked(t), datasheet.Ideal
	slow.Settle = 1500 * time.Millisecond
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Device: &slow}, "")
	a.ask(limitFor("sharp", 300_000, 100, 200), "")
	a.wantCeiling(89, 1000)
	a.wantCeiling(90, 300)
}

func TestARemovedLimitIsLeftAtItsRamp(t *testing.T) {
	a := newAsked(t)
	a.leaseAll()
	ramped := limitFor("gentle", 500_000, 0, 1000)
	ramped.Ramp = 60_000
	added := a.ask(ramped, "")
	removed := a.ask(Request{Kind: RemoveLimit, Name: "gentle"}, "")
	if outcome := a.Outcome(added); outcome.ReplacedBy != removed {
		t.Errorf("a limit that was removed before it was in force has the outcome %+v", outcome)
	}
	a.wantCeiling(100, 600)
	a.ask(Request{Kind: RemoveLimit, Name: "gentle"}, "")
	a.wantCeiling(100, 1000)
}

func TestACapGoesDownItsRampAndIsEnforcedAtTheEnd(t *testing.T) {
	a := newAsked(t)
	revision := a.ask(Request{Kind: SetCap, Watts: 800_000, Ramp: 60_000, Now: secondsIn(0)}, "")
	a.wantCeiling(0, 1000)
	a.wantCeiling(150, 850)
	if a.Enforced(revision) {
		t.Error("the cap is called enforced halfway")
	}
	a.wantCeiling(200, 800)
	if !a.Enforced(revision) || a.Cap != 800_000 {
		t.Errorf("at the end the cap is %v, with the outcome %+v", a.Cap, a.Outcome(revision))
	}
	a.ask(Request{Kind: SetCap, Watts: power.Megawatt, Ramp: 60_000, Now: secondsIn(200)}, "")
	a.wantCeiling(250, 850)
	a.ask(Request{Kind: SetCap, Watts: 950_000}, "")
	a.wantCeiling(250, 850) // a lowering raises nothing
	a.ask(Request{Kind: SetCap, Watts: 700_000}, "")
	a.wantCeiling(250, 700)
}

func TestFloorsMustFitWhatIsComing(t *testing.T) {
	a := newAsked(t)
	raise := Request{Kind: SetFloor, Nodes: "n[001-512]", Watts: 200}
	a.ask(limitFor("next-week", 100_000, 600_000, 700_000), "")
	a.wantRefusal(raise, UnderFloors, "limit next-week")
	a.ask(Request{Kind: RemoveLimit, Name: "next-week"}, "")
	reading := readingOf("", 0, 0)
	*reading.Terms.Fallback = 900_000
	a.ask(reading, "")
	a.wantRefusal(raise, UnderFloors, "other loads of 900kW")
}

func TestReadingsAreNoChangesAndAreAppliedOnce(t *testing.T) {
	a := newAsked(t)
	a.ask(readingOf("first", 100_000, 0), "")
	history, changed := len(a.History), a.Changed
	a.ask(readingOf("late", 50_000, 1), "")
	a.leaseAll()
	newest := a.ask(readingOf("newest", 150_000, 2), "")
	for _, root := range []asked{a.restored(), a} {
		root.Apply(a.Revision+1, Command{Request: new(readingOf("late", 50_000, 3))})
		root.wantCeiling(3, 850)
	}
	if len(a.History) != history || a.Changed != changed || a.Enforced(newest) {
		t.Errorf("readings left %d entries in the history, the last change at %d, and the outcome %+v", len(a.History)-history, a.Changed, a.Outcome(newest))
	}
	a.wantCeiling(52, 850)
	a.wantCeiling(53, 800) // in force by 62 s
	a.ask(readingOf("", 2*power.Megawatt, 60), "")
	a.wantCeiling(200, 0) // silence frees nothing
}

func TestAReadingThatIsUndoneBeforeItIsMetIsReplaced(t *testing.T) {
	a := newAsked(t)
	a.ask(readingOf("", 0, 0), "")
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: a.Headroom(), Held: a.Headroom()}}})
	explained := readingOf("", 150_000, 1)
	explained.Reason = "a new chiller"
	recorded, plain := a.ask(explained, ""), a.ask(readingOf("", 140_000, 2), "")
	lower, kept := a.ask(readingOf("", 100_000, 3), ""), a.ask(readingOf("", 100_000, 4), "")
	removed := a.ask(Request{Kind: RemoveLoad, Name: "cooling"}, "")
	a = a.restored()
	for revision, by := range map[uint64]uint64{recorded: plain, plain: lower, lower: removed, kept: removed} {
		if outcome := a.Outcome(revision); outcome != (Outcome{ReplacedBy: by}) {
			t.Errorf("revision %d has the outcome %+v, want it replaced by %d", revision, outcome, by)
		}
	}
	for i := range 3 * maxOutcomes {
		a.ask(readingOf("", 1000-power.Watts(i), int64(i)), "")
	}
	if outcomes := a.Schedule.Outcomes; !a.Outcome(plain).Forgotten || max(len(outcomes.Unmet), len(outcomes.Replaced)) > maxOutcomes {
		t.Errorf("after many more readings the outcome is %+v, with %d and %d kept", a.Outcome(plain), len(outcomes.Unmet), len(outcomes.Replaced))
	}
}

func TestTooManyLimitsAndLoads(t *testing.T) {
	a := newAsked(t)
	for i := range MaxLimits {
		a.ask(limitFor(fmt.Sprint("l", i), 500_000, 100, 200), "")
	}
	a.wantRefusal(limitFor("more", 500_000, 100, 200), Conflict, "at most 100 limits")
	for i := range MaxLoads {
		a.ask(Request{Kind: SetLoad, Name: fmt.Sprint("l", i), Now: secondsIn(0)}, "")
	}
	a.ask(readingOf("", 1, 0), Conflict)
}

func TestALimitThatAnotherHidesStillHoldsUpRenewals(t *testing.T) {
	a := newAsked(t)
	a.ask(limitFor("low", 300_000, 0, 1000), "")
	a.ask(limitFor("hidden", 500_000, 100, 200), "")
	if !a.Covers(secondsIn(50)) || a.Covers(secondsIn(95)) {
		t.Error("renewals must go on until a limit is near, and no longer")
	}
}

func TestAnOlderReadingDoesNotLowerALoad(t *testing.T) {
	a := newAsked(t)
	read := func(kilowatts power.Watts, taken, saved int64) {
		r := readingOf("", kilowatts*power.Kilowatt, saved)
		r.Taken = secondsIn(taken).From * 1000
		a.ask(r, "")
	}
	read(80, 8, 10)
	a = a.restored()
	read(30, 3, 10)
	a.wantCeiling(10, 920)
	read(90, 1, 11)
	read(40, 4, 11)
	a.wantCeiling(11, 910)
	read(20, 12, 12)
	a.wantCeiling(12, 980)
	read(10, -3600, 11+newestFor) // the meter's clock has been set back
	a.wantCeiling(11+newestFor, 980)
	read(10, -3599, 12+newestFor)
	a.wantCeiling(12+newestFor, 990)
}
