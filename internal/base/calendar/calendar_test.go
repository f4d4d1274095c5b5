package calendar

import (
	"strings"
	"testing"
	"time"
)

func zone(t *testing.T, name string) *time.Location {
	location, err := Location(name)
	if err != nil {
		t.Fatal(err)
	}
	return location
}

func TestOffsetsAgreeWithTheTimePackage(t *testing.T) {
	for _, name := range []string{"UTC", "Europe/Berlin", "America/Chicago", "Australia/Lord_Howe", "Africa/Casablanca", "Asia/Kolkata"} {
		location := zone(t, name)
		offsets := OffsetsOf(location)
		for at := First; at < Last; at += 7 * 3600 {
			if _, want := time.Unix(at, 0).In(location).Zone(); offsets.at(at) != int64(want) {
				t.Fatalf("%s at %d: got an offset of %d, want %d", name, at, offsets.at(at), want)
			}
		}
	}
}

func TestDailyHoursAcrossSummerTime(t *testing.T) {
	for _, c := range []struct{ hours, noon, from, until string }{
		{"22:00-06:00", "2027-03-27", "2027-03-27T21:00:00Z", "2027-03-28T04:00:00Z"},
		{"22:00-06:00", "2027-10-30", "2027-10-30T20:00:00Z", "2027-10-31T05:00:00Z"},
		{"02:15-02:45", "2027-03-28", "2027-03-28T00:15:00Z", "2027-03-28T01:45:00Z"}, // skipped
		{"02:15-02:45", "2027-10-31", "2027-10-31T00:15:00Z", "2027-10-31T01:45:00Z"}, // twice
		{"18:00-24:00", "2027-06-01", "2027-06-01T16:00:00Z", "2027-06-01T22:00:00Z"},
	} {
		hours, _ := ParseHours(c.hours)
		noon, _ := time.Parse(time.RFC3339, c.noon+"T12:00:00Z")
		p := hours.Around(noon.Unix(), OffsetsOf(zone(t, "Europe/Berlin")))[2]
		if from, until := time.Unix(p.From, 0).UTC().Format(time.RFC3339), time.Unix(p.Until, 0).UTC().Format(time.RFC3339); from != c.from || until != c.until {
			t.Errorf("%s on %s: got %s to %s, want %s to %s", c.hours, c.noon, from, until, c.from, c.until)
		}
	}
	for _, bad := range []string{"", "22:00", "22-06", "25:00-06:00", "06:00-06:00", "00:00-24:00", "24:00-06:00", "22:00-06:00-07:00"} {
		if hours, err := ParseHours(bad); err == nil {
			t.Errorf("%q was read as %v", bad, hours)
		}
	}
}

func TestTimesAsTyped(t *testing.T) {
	now := time.Date(2027, time.March, 27, 15, 0, 0, 0, zone(t, "Europe/Berlin"))
	for _, c := range []struct{ from, until, want string }{
		{"14:00", "18:00", "Sat 2027-03-27 14:00 CET (+01:00) to Sat 2027-03-27 18:00 CET (+01:00)"},
		{"Tomorrow 14:00", "18:00:30", "Sun 2027-03-28 14:00 CEST (+02:00) to Sun 2027-03-28 18:00:30 CEST (+02:00)"},
		{"now", "6:00", "Sat 2027-03-27 15:00 CET (+01:00) to Sun 2027-03-28 06:00 CEST (+02:00)"},
		{"2027-04-01T12:00Z", "2027-04-02T09:00", "Thu 2027-04-01 14:00 CEST (+02:00) to Fri 2027-04-02 09:00 CEST (+02:00)"},
		{"tomorrow 02:30", "", "does not exist in Europe/Berlin"},
		{"22:00", "02:00", "does not exist in Europe/Berlin"},
		{"2027-10-31 02:30", "", "occurs twice"},
		{"2027-02-30 10:00", "", "not understood"},
		{"tomorrow", "tomorrow", "Sun 2027-03-28 00:00 CET (+01:00) to Mon 2027-03-29 00:00 CEST (+02:00)"},
		{"4pm", "7:30PM", "Sat 2027-03-27 16:00 CET (+01:00) to Sat 2027-03-27 19:30 CET (+01:00)"},
		{"soon", "18:00", "not understood"},
		{"03/04/2027 10:00", "", "not understood"},
	} {
		from, err := ParseStart(c.from, now)
		var until time.Time
		if err == nil {
			until, err = ParseEnd(c.until, now, from)
		}
		got := Format(from) + " to " + Format(until)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("from %q until %q: got %q, want %q", c.from, c.until, got, c.want)
		}
	}
}
