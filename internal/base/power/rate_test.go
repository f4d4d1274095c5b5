package power

import "testing"

func TestRatesAsTyped(t *testing.T) {
	for typed, want := range map[string]Rate{
		"1MW/min": 1_000_000, "20 kW / s": 1_200_000, "30MW/h": 500_000,
		"1MW": 0, "1/min": 0, "0W/min": 0, "1W/h": 0, "-1MW/min": 0, "1MW/day": 0, "10GW/s": 0,
	} {
		if got, err := ParseRate(typed); got != want || (err == nil) != (want != 0) {
			t.Errorf("%q: got %v and %v, want %v", typed, got, err, want)
		}
	}
	if got := MaxRate.Over(1 << 40); got != Max {
		t.Errorf("the steepest rate for ever comes to %v", got)
	}
}
