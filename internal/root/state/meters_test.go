package state

import (
	"strings"
	"testing"

	"wattlease/internal/base/power"
)

func meterSays(watts power.Watts, at int64) Request {
	r := readingOf("", watts, at)
	r.Metered = true
	return r
}

func TestWhichReadingsOfAMeterAreBelieved(t *testing.T) {
	// A step's reading comes at that second, and the load then counts for so many watts.
	type step struct {
		at           int64
		reads, count power.Watts
	}
	for name, steps := range map[string][]step{
		"a rise, and a fall by half":       {{1, 90_000, 90_000}, {2, 45_000, 45_000}},
		"a steep fall that lasts":          {{1, 15_000, 40_000}, {31, 14_000, 40_000}, {32, 16_000, 16_000}},
		"a meter that sinks":               {{1, 21_000, 21_000}, {2, 11_000, 21_000}, {3, 6000, 21_000}, {4, 20_000, 20_000}},
		"one that sinks while doubted":     {{1, 15_000, 40_000}, {20, 8000, 40_000}, {32, 4100, 40_000}},
		"one that sinks after it lasted":   {{1, 15_000, 40_000}, {32, 8000, 8000}, {33, 8000, 8000}, {34, 4100, 8000}},
		"halvings that are 30 s apart":     {{1, 21_000, 21_000}, {32, 11_000, 11_000}, {63, 6000, 6000}},
		"and that end near zero":           {{1, 21_000, 21_000}, {32, 11_000, 11_000}, {63, 6000, 6000}, {94, 3100, 3100}, {125, 1600, 3100}, {140, 2500, 2500}},
		"halvings that take an hour":       {{600, 21_000, 21_000}, {1200, 11_000, 11_000}, {1800, 6000, 6000}, {2400, 3100, 3100}, {3000, 1600, 1600}, {3600, 900, 900}},
		"one that is interrupted":          {{1, 15_000, 40_000}, {20, 40_000, 40_000}, {21, 15_000, 40_000}, {40, 15_000, 40_000}},
		"one with silence in it":           {{1, 15_000, 40_000}, {100, 15_000, 40_000}, {131, 15_000, 15_000}},
		"one that falls again":             {{1, 15_000, 40_000}, {32, 3000, 40_000}, {63, 3000, 3000}},
		"one that follows a wrong unit":    {{1, 40, 40_000}, {35, 15_000, 40_000}},
		"a wrong unit, until the fallback": {{1, 40, 40_000}, {40, 40, 40_000}, {80, 0, 200_000}, {81, 40_000, 40_000}},
		"more than the feed, and back":     {{1, 40_000_000, 40_000_000}, {2, 41_000_000, 41_000_000}, {3, 39_000, 39_000}},
		"more than the feed, then nothing": {{1, 40_000_000, 40_000_000}, {2, 40, 40_000}},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAsked(t)
			a.ask(meterSays(40_000, 0), "")
			for _, s := range steps {
				a.ask(meterSays(s.reads, s.at), "")
				a = a.restored()
				if doubted := a.Schedule.Loads[0].Doubt != nil; a.Schedule.Loaded != s.count || doubted != (s.reads != s.count) {
					t.Fatalf("after %+v the load counts for %v, and doubted is %v", s, a.Schedule.Loaded, doubted)
				}
			}
		})
	}
}

func TestAnOperatorConfirmsAReadingAndOwnsTheFallback(t *testing.T) {
	a := newAsked(t)
	a.ask(meterSays(40_000, 0), "")
	a.ask(meterSays(0, 1), "")
	if confirmed := a.ask(readingOf("", 0, 2), ""); a.Schedule.Loaded != 0 || a.Changed != confirmed {
		t.Errorf("the load counts for %v, and the last change is %d and not %d", a.Schedule.Loaded, a.Changed, confirmed)
	}
	for _, terms := range []LoadTerms{{Fallback: new(power.Watts(1))}, {TTL: new(int64(MaxTTL))}, {new(int64(0)), new(power.Watts(0))}} {
		r := meterSays(1000, 3)
		r.Terms = terms
		a.ask(r, "")
		if l := a.Schedule.Loads[0]; l.Watts != 1000 || l.TTL != 60 || l.Fallback != 200_000 {
			t.Errorf("a meter has left the load as %+v", l)
		}
	}
}

func TestOnlyTheReadingsThatFloorTheMachineOrEndThatAreRecorded(t *testing.T) {
	a := newAsked(t)
	first := a.ask(meterSays(40_000, 0), "")
	for at, watts := range []power.Watts{41_000, 40_000_000, 41_000_000, 40_000, 41_000} {
		a.ask(meterSays(watts, int64(at)), "")
	}
	events := a.restored().Events
	if len(events) != 2 || !strings.Contains(events[0].Request.Title, "to their floors") || events[0].Was != "41kW" || a.Changed != first {
		t.Errorf("%d events, and the last change is %d", len(events), a.Changed)
	}
}

// A root that knows only format 2 may apply the same entries, and must not come to differ.
func TestFormat2BelievesEveryReading(t *testing.T) {
	s := New()
	s.Apply(1, Command{Format: OldestSharedFormat, Genesis: &Genesis{Epoch: 1, Limits: Limits{Min: 100, Max: 300, EnclaveSize: 64}, Cap: power.Megawatt, Nodes: "n[01-64]"}})
	for i, watts := range []power.Watts{40_000, 40, 40_000_000} {
		r := meterSays(watts, 0)
		if i == 1 {
			*r.Terms.Fallback = 50
		}
		s.Apply(s.Revision+1, Command{Format: OldestSharedFormat, Request: &r})
		if l := s.Schedule.Loads[0]; l.Watts != watts || l.Fallback != *r.Terms.Fallback || l.Plausible != 0 {
			t.Errorf("a reading of %v leaves %+v", watts, l)
		}
	}
	s.Apply(s.Revision+1, Command{Format: OldestSharedFormat, Request: new(meterSays(40, 0))})
	if len(s.Events) != 0 || s.History[0].Request.Metered {
		t.Error("the history has what format 2 lacks")
	}
}
