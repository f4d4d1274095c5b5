package audit

import (
	"encoding/json"
	"os"
	"slices"
	"strings"

	"wattlease/internal/base/trace"
)

// traceGoals writes, for the large jobs' ends and starts, the ideal of each traced node and its settings afterwards.
func (w *sampler) traceGoals() {
	type node struct {
		Name          string
		Own           bool
		Hall          int32
		Span          int32
		Before, Ideal float64
		Until         int64 // its job's end
		Announced     bool
		Rows          [][3]int64
	}
	type event struct {
		Job   string
		At    int64
		Nodes []node
	}
	var events []event
	for _, job := range w.Scenario.Jobs {
		e := event{Job: job.ID, At: w.instant(job.End)}
		if strings.HasSuffix(job.ID, "training") {
			e.At = w.instant(job.Start)
		} else if !strings.HasSuffix(job.ID, "climate") {
			continue
		}
		r := w.replay()
		r.advance(e.At - 1)
		before := slices.Clone(r.nodes)
		r.advance(e.At + 1)
		for i := range r.nodes {
			now := &r.nodes[i]
			n := node{Name: w.machine.NodeName(i + 1), Hall: now.Hall, Span: now.Span, Before: before[i].Ideal, Ideal: now.Ideal, Until: min(w.end, now.demandUntil)}
			if !trace.Follows(n.Name) {
				continue
			}
			_, n.Own = slices.BinarySearch(job.Nodes, i+1)
			if now.Job >= 0 {
				n.Until, n.Announced = w.instant(w.Scenario.Jobs[now.Job].End), !w.Scenario.Jobs[now.Job].Unannounced
			}
			n.Rows = [][3]int64{{e.At, int64(now.setting)}}
			for _, row := range w.Settings.Rows[i] {
				if row.TimeUS > e.At && row.TimeUS < e.At+40e6 && int64(row.Cap) != n.Rows[len(n.Rows)-1][1] {
					n.Rows = append(n.Rows, [3]int64{row.TimeUS, int64(row.Cap), int64(row.Manager)})
				}
			}
			e.Nodes = append(e.Nodes, n)
		}
		events = append(events, e)
	}
	data, _ := json.Marshal(events)
	_ = os.WriteFile(trace.Dir+"/events.json", data, 0o600)
}
