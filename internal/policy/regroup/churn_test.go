package regroup

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/verify/generate"
	"wattlease/internal/verify/scenario"
)

// TestChurn plays the announced jobs of a Halcyon-sized day. With -v it prints what regrouping cost.
func TestChurn(t *testing.T) {
	const tick = 100 * time.Millisecond
	s, err := generate.Day("churn", 1, "")
	if err != nil {
		t.Fatal(err)
	}
	m := newModel(append(slices.Repeat([]int{256}, 37), 128)...)
	jobs := slices.DeleteFunc(s.Jobs, func(j scenario.Job) bool { return j.Unannounced })
	var started, busyMoves, idleMoves, spans, samples, over int
	fewest, most := len(m.members), len(m.members)
	for now := time.Duration(0); now < s.Duration; now += tick {
		due := func(at time.Duration) bool { return now-tick < at && at <= now }
		for _, job := range jobs {
			if due(job.End) {
				m.end(job.ID)
			}
		}
		for _, job := range jobs {
			if due(job.Start) {
				m.start(job.ID, s.Machine.NodeNames(job.Nodes))
				started += len(job.Nodes)
			}
		}
		for node := range m.step(t) {
			if m.jobOf[node] == "" {
				idleMoves++
			} else {
				busyMoves++
			}
		}
		fewest, most = min(fewest, len(m.members)), max(most, len(m.members))
		if now%time.Second == 0 && m.planner.Waiting() == 0 {
			for job, nodes := range m.nodesOf {
				span := m.span(job)
				spans, samples, over = spans+span, samples+1, over+max(0, span-Span(len(nodes)))
			}
		}
	}
	t.Logf("%d jobs started on %d nodes; moved %d busy and %d idle nodes; mean span %.3f; %d to %d enclaves",
		len(jobs), started, busyMoves, idleMoves, float64(spans)/float64(samples), fewest, most)
	if samples == 0 || over > 0 {
		t.Errorf("in %d samples, jobs were in %d more enclaves than their spans", samples, over)
	}
	if busyMoves > started {
		t.Errorf("moved %d busy nodes to gather %d", busyMoves, started)
	}
}
