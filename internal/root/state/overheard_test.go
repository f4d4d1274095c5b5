package state

import "testing"

func TestAnAgentThatCannotBeReadHasTheHighestSettingReservedOnce(t *testing.T) {
	a := newAsked(t)
	before := a.Floors()
	for range 2 {
		if a.tell(Update{Overheard: []string{"n001", "unknown"}}); a.Floors() != before+a.Max {
			t.Fatalf("the floors went from %v to %v", before, a.Floors())
		}
	}
}
