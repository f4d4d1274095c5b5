package slurm

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

func TestWithNoAccountingScontrolDatesAResizeThatAListHasFound(t *testing.T) {
	s := &accountedSite{t: t}
	standIns(t, map[string]string{"scontrol": fmt.Sprintf("echo '   ResizeTime=%d'", siteBegin+9950)})
	last := Reconciled{asked: time.Unix(siteBegin+10_000, 0), known: map[string]*api.Job{"1": {Members: "n[1-3]"}, "2": {Members: "n[4-5]"}}}
	for number, nodes := range map[string]string{"1": "n1", "2": "n4,n5"} {
		last.queue = append(last.queue, queuedJob{job: job{number: number, nodes: nodes}, phase: running, start: time.Unix(siteBegin+9900, 0), used: 100 * time.Second})
	}
	expect(t, (&dater{roots: s}).sendResizes(t.Context(), last), nil)
	expect(t, len(s.requests), 1)
	runs := s.requests[0].Runs
	expect(t, scheduler.IsResize(runs, 1) && runs[1].Nodes == "n1", true)
	expect(t, runs[1].Started.Unix(), siteBegin+9950)
}
