package cli

import "testing"

func TestUsageRefusesATimeOfDay(t *testing.T) {
	for day, refused := range map[string]bool{
		"2026-12-01": false, "yesterday": false, "7d": false, "2026-12-01T00:00Z": false,
		"2026-12-01 23:59": true, "yesterday 22:00": true, "12h": true, "2026-12-01T00:00+01:00": true,
	} {
		if _, err := parseDay(day); (err != nil) != refused {
			t.Errorf("%s: got %v", day, err)
		}
	}
}
