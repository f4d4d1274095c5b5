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
		"": "", "-1h": "", "7": "", "12/01/2026": "", "2026-02-30": "",
	} {
		if got, err := ParsePast(text, now); (err != nil) != (want == "") || err == nil && got.Format(time.RFC3339) != want {
			t.Errorf("%q: got %v, %v", text, got, err)
		}
	}
}
