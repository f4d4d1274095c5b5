package presence

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

func TestOnlyTheStrayThatIsHeardIsSaidToRun(t *testing.T) {
	h := New(state.New(), nil)
	h.note(speaker{"n1", true}, 2)
	for id, runs := range map[uint64]bool{1: false, 2: true} {
		if h.MayHearStray(state.Stray{Node: "n1", Hardware: &datasheet.Hardware{ID: id}}) != runs {
			t.Errorf("machine %d should be heard: %v", id, runs)
		}
	}
}
