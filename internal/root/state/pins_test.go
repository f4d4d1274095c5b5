package state

import (
	"testing"

	"wattlease/internal/base/power"
)

func TestAnOperatorsPriorityOutlastsThePauseBetweenTwoPods(t *testing.T) {
	for name, c := range map[string]struct {
		end    Kind
		next   Request
		second float64
		want   power.Priority
	}{
		"the next pod":      {EndJob, Request{Resize: true, Owner: ana}, 400, power.High},
		"a plain start":     {EndJob, Request{Owner: ana}, 31, power.Low},
		"another owner's":   {EndJob, Request{Resize: true, Owner: Owner{User: "bob"}}, 31, power.Low},
		"a much later one":  {EndJob, Request{Resize: true, Owner: ana}, 700, power.Low},
		"one after a clear": {ClearJob, Request{Resize: true, Owner: ana}, 31, power.Low},
	} {
		d := newDated(t)
		d.start(10)
		d.do(20, Request{Kind: SetJobPriority, Name: "7", Priority: power.High})
		d.do(30, Request{Kind: c.end, Name: "7"})
		c.next.Kind, c.next.Name, c.next.Nodes, c.next.Priority = StartJob, "7", "n002", power.Low
		if d.do(c.second, c.next); d.Job("7").Priority != c.want || len(d.Runs.Pins) > 0 {
			t.Errorf("%s has the priority %v, and %+v are kept", name, d.Job("7").Priority, d.Runs.Pins)
		}
	}
}
