package state

import (
	"fmt"
	"testing"
)

func TestANoticeVisitsNoNodeInQuarantine(t *testing.T) {
	allocations := func(caught int) float64 {
		a := newAsked(t)
		var u Update
		for i := range caught {
			name := fmt.Sprintf("n%03d", i+1)
			a.hear(machine(name, uint64(i+1), 1, 100))
			u.Trials = append(u.Trials, Trial{Node: name, On: true})
		}
		a.tell(u)
		if len(a.Reserves()) == 0 {
			t.Fatal("nothing is reserved")
		}
		notices := func() {
			a.ask(Request{Kind: StartJob, Name: "j", Nodes: "n512"}, "")
			a.ask(Request{Kind: EndJob, Name: "j"}, "")
		}
		notices()
		return testing.AllocsPerRun(20, notices)
	}
	if few, many := allocations(1), allocations(400); many > few+40 {
		t.Errorf("a job costs %v allocations beside one quarantine, and %v beside 400", few, many)
	}
}
