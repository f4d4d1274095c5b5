package state

import (
	"fmt"
	"testing"
)

func TestARetryThatIsOlderThanAllResultsIsNotAppliedAgain(t *testing.T) {
	for name, c := range map[string]struct {
		first, later Request
		kept         int
	}{
		"notice":  {Request{Kind: StartJob, Name: "A", Nodes: "n001"}, Request{Kind: EndJob, Name: "A"}, maxNotices},
		"change":  {Request{Kind: SetCap, Watts: 900_000}, Request{Kind: ConfirmLimits}, MaxHistory},
		"refusal": {Request{Kind: SetCap, Watts: 900_000, IfRevision: 10_000}, Request{Kind: SetCap, Watts: 900_000, IfRevision: 1 << 60}, MaxHistory},
		"reading": {readingOf("", 1000, 0), readingOf("", 2000, 0), maxReadings},
	} {
		a := newAsked(t)
		a.ask(readingOf("", 500, 0), "")
		c.first.ID, c.first.Arrived = "first", 1000
		outcome := map[string]Code{"refusal": Conflict}[name]
		a.ask(c.first, outcome)
		for i := range c.kept {
			c.later.ID, c.later.Arrived = fmt.Sprint(i), 2000+int64(i)
			a.ask(c.later, outcome)
		}
		a = a.restored()
		c.first.Arrived, c.first.Waited = 60_000, 59_000
		if revision := a.ask(c.first, Conflict); revision != 0 {
			t.Errorf("%s: revision %d says that the first try was not saved", name, revision)
		}
		c.first.ID, c.first.Waited = "recent", 10_000
		a.ask(c.first, "")
		c.first.ID, c.first.Arrived, c.first.IfRevision = "after the clocks were set back", 500, 0
		a.ask(c.first, "")
	}
}

func TestRefusalsPushNoChangeOutOfTheHistory(t *testing.T) {
	a := newAsked(t)
	raise := Request{ID: "raise", Kind: SetCap, Watts: 900_000}
	first := a.ask(raise, "")
	a.ask(Request{Kind: SetCap, Watts: 500_000}, "")
	for i := range MaxHistory + 100 {
		if a.ask(Request{ID: fmt.Sprint(i), Kind: RemoveLimit, Name: "none"}, NotFound); i == MaxHistory {
			a = a.restored()
		}
	}
	if again := a.ask(raise, ""); again != first || a.Cap != 500_000 || len(a.History) != MaxHistory+2 || a.Answered("0") {
		t.Errorf("the retry got revision %d for %d, the cap is %v, and the history has %d entries", again, first, a.Cap, len(a.History))
	}
}
