package calendar

import (
	"slices"
	"testing"
	"time"
)

func TestDaysAsTyped(t *testing.T) {
	for typed, want := range map[string]string{
		"mon-fri": "mon-fri", "Saturday, SUN": "sat-sun", "fri-mon": "mon,fri-sun", "tues,thurs": "tue,thu", "sun-sat": "mon-sun", "Weekdays": "mon-fri", "fri,weekends": "fri-sun",
		"": "", "mo-fr": "", "mon-": "", "mon,,tue": "", "1-5": "", "mon-wed-fri": "",
	} {
		if days, err := ParseDays(typed); (err != nil) != (want == "") || err == nil && days.String() != want {
			t.Errorf("%q was read as %v, %v; want %q", typed, days, err, want)
		}
	}
}

func TestWholeDaysInARowAreOnePeriod(t *testing.T) {
	berlin := zone(t, "Europe/Berlin")
	midnight := func(day int) int64 { return time.Date(2027, time.March, day, 0, 0, 0, 0, berlin).Unix() }
	days, _ := ParseDays("sat-mon")
	periods := Hours{Days: days}.Around(midnight(24), OffsetsOf(berlin))
	for _, want := range []Period{{From: midnight(20), Until: midnight(23)}, {From: midnight(27), Until: midnight(30)}} { // summer time begins in the second
		if !slices.Contains(periods, want) {
			t.Errorf("%v lacks %v", periods, want)
		}
	}
}
