package jobid

import (
	"maps"
	"strings"
	"testing"
)

func TestANameStandsForItsParts(t *testing.T) {
	ids := map[string]uint32{"11_10": 11, "11_2": 14, "11_1": 0, "111_1": 0, "11_x": 0, "11": 0, "50+1": 0, "50+0": 0, "a+1": 0, "5": 0, "climate_1": 0}
	for name, want := range map[string]string{
		"11": "11_1 11_2 11_10", "11_[2-9,10%4]": "11_2 11_10", "50": "50+0 50+1", "51": "50+1", "14": "11_2", "14_[2]": "",
		"1": "", "11_1": "", "12": "", "50_[0-1]": "", "climate": "", "": "",
	} {
		parts := Parts(name, maps.All(ids))
		if got := strings.Join(parts, " "); got != want {
			t.Errorf("%q: got %q, want %q", name, got, want)
		}
	}
}
