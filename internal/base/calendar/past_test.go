package calendar

import (
	"testing"
	"time"
)

func TestParsePast(t *testing.T) {
	berlin, err := Location("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	now := time.Date(2027, 1, 5, 10, 0, 0, 0, berlin)
	for text, want := range map[string]string{
		"90m": "2027-01-05T08:30:00+01:00", "7d": "2026-12-29T10:00:00+01:00", "2026-07-01": "2026-07-01T00:00:00+02:00",
		"yesterday": "2027-01-04T00:00:00+01:00", "yesterday 22:00": "2027-01-04T22:00:00+01:00", "2026-12-01T00:00:00Z": "2026-12-01T01:00:00+01:00",
		"+1h": "2027-01-05T11:00:00+01:00", "+1d": "2027-01-06T10:00:00+01:00", "+1h ago": "",
		"": "", "-1h": "", "7": "", "12/01/2026": "", "2026-02-30": "",
	} {
		if got, err := ParsePast(text, now); (err != nil) != (want == "") || err == nil && got.Format(time.RFC3339) != want {
			t.Errorf("%q: got %v, %v", text, got, err)
		}
	}
}

func TestParsePeriod(t *testing.T) {
	now := time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)
	for typed, want := range map[[2]string]string{
		{"22:00", "06:00"}: "4 22:00 5 06:00", {"22:00", "23:00"}: "4 22:00 4 23:00", {"9:00", "11:00"}: "5 09:00 5 11:00",
		{"2027-01-03 00:00", "23:59"}: "3 00:00 3 23:59", {"yesterday 22:00", "06:00"}: "4 22:00 5 06:00", {"2027-01-02", "12:00"}: "2 00:00 2 12:00",
		{"3d", "06:00"}: "2 10:00 5 06:00", {"yesterday", "yesterday"}: "4 00:00 5 00:00", {"12 hours ago", "10h"}: "4 22:00 5 00:00",
	} {
		if since, until, err := ParsePeriod(typed[0], typed[1], now); err != nil || since.Format("2 15:04 ")+until.Format("2 15:04") != want {
			t.Errorf("%q: got %v to %v, %v", typed, since, until, err)
		}
	}
}

func TestParseLength(t *testing.T) {
	for typed, want := range map[string]time.Duration{
		"2d": 2 * Day, "+1w": 7 * Day, "1d12h": 36 * time.Hour, "90min": 90 * time.Minute, "1 hour 30 mins": 90 * time.Minute, "500ms": time.Second / 2,
		"": 0, "2": 0, "-1h": 0, "1.5d": 0, "1 month": 0, "1d12": 0, "99999d": 0,
	} {
		if got, err := ParseLength(typed); got != want || (err != nil) != (want == 0) {
			t.Errorf("%q: got %v, %v", typed, got, err)
		}
	}
}
