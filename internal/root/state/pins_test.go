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

func TestAnOperatorsPriorityOutlastsASuspension(t *testing.T) {
	for name, goOn := range map[string]func(d *dated){
		"a list resumes it": func(d *dated) { d.list(7200, "running", 10, 30, 0) },
		"its preemptor ends": func(d *dated) {
			d.do(40, Request{Kind: StartJob, Name: "urgent", Nodes: seven.Nodes})
			notes := ListNotes{Began: map[string]int64{"7": atSecond(10)}, Ran: map[string]int64{"7": 15_000}, Suspended: 1}
			d.do(60, Request{Kind: ReconcileJobs, Jobs: []ListedJob{{Name: "urgent", Nodes: seven.Nodes}, seven}, Notes: notes})
			d.do(7200, Request{Kind: EndJob, Name: "urgent"})
		},
	} {
		d := newDated(t)
		d.start(10)
		d.do(20, Request{Kind: SetJobPriority, Name: "7", Priority: power.High})
		if d.list(30, "held", 10, 15, 0); d.Job("7") != nil {
			t.Fatal("a suspended job runs")
		}
		if goOn(d); d.Job("7") == nil || d.Job("7").Priority != power.High {
			t.Errorf("once %s, the job is %+v", name, d.Job("7"))
		}
	}
}
