package state

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

func TestAMachineMayNotGoUncappedPastALaterLimit(t *testing.T) {
	for room, want := range map[power.Watts]bool{200: true, 199: false} {
		a, watching := newAsked(t), machine("n001", 1, 1, 100)
		watching.Hardware.Mode = datasheet.Watch
		a.hear(watching)
		a.tell(Update{Overdraws: []Overdraw{{Node: "n001", Draw: 300}}})
		a.ask(Request{Kind: AddLimit, Name: "later", Watts: a.Floors() + room, Now: someTime, Times: &Times{From: someTime.From + 1000}}, "")
		if got := a.MayGoUncapped("n001", watching.Hardware); got != want {
			t.Errorf("with %v above the floors: %v", room, got)
		}
	}
}
