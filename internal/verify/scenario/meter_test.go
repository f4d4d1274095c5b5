package scenario

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
)

const metered = `
duration: 60s
machine:
  nodes: 64
  cap: 200kW
  meter: {sample: 1s, late: 3s, error: 0.01, other_most: 50kW, other_rise: 5kW, other: [[0s, 30kW], [5s, 35kW], [25s, 40kW]]}
events:
  - {at: 1s, do: meter_fault, fault: frozen, for: 5s}
  - {at: 2s, do: kill, target: [reader, "root:1"], for: 5s, disk: empty}
`

func TestAMeteredScenarioSurvivesBeingWritten(t *testing.T) {
	s, err := Parse([]byte(metered))
	if err != nil {
		t.Fatal(err)
	}
	written, _ := Marshal(s)
	again, err := Parse(written)
	if !reflect.DeepEqual(s, again) || len(s.Events) != 3 || s.Events[1].HitsReader() || !s.Events[2].HitsReader() {
		t.Errorf("%v:\n%s", err, written)
	}
}

func TestMistakesInAMeter(t *testing.T) {
	for _, c := range [][3]string{
		{"[25s, 40kW]", "[24s, 40kW]", "rises by 10kW"},
		{"other_most: 50kW", "other_most: 39kW", "above other_most"},
		{"cap: 200kW", "cap: 126kW", "the lowest cap that fits is 126.8kW"},
		{"sample: 1s", "sample: 0s", "from 100ms"},
		{"  meter:", "  #", "has no meter"},
		{"frozen", "stuck", "not one of"},
		{"do: kill, target: [reader, \"root:1\"], for: 5s, disk: empty", "do: cut, target: reader", "killed or paused"},
	} {
		if _, err := Parse([]byte(strings.Replace(metered, c[0], c[1], 1))); !strings.Contains(fmt.Sprint(err), c[2]) {
			t.Errorf("%s: %v", c[1], err)
		}
	}
}
