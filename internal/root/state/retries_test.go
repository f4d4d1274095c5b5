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
		"reading": {readingOf("", 1000, 0), readingOf("", 2000, 0), maxReadings},
	} {
		a := newAsked(t)
		a.ask(readingOf("", 500, 0), "")
		c.first.ID, c.first.Arrived = "first", 1000
		a.ask(c.first, "")
		for i := range c.kept {
			c.later.ID, c.later.Arrived = fmt.Sprint(i), 2000+int64(i)
			a.ask(c.later, "")
		}
		a = a.restored()
		c.first.Arrived, c.first.Waited = 60_000, 59_000
		if revision := a.ask(c.first, Conflict); revision != 0 {
			t.Errorf("%s: revision %d says that the first try was not saved", name, revision)
		}
		c.first.ID, c.first.Waited = "recent", 10_000
		a.ask(c.first, "")
		c.first.ID, c.first.Arrived = "after the clocks were set back", 500
		a.ask(c.first, "")
	}
}
