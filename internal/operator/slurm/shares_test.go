package slurm

import (
	"testing"
	"time"

	"wattlease/internal/operator/api"
)

func TestAJobsShareIsWhatItHoldsOfItsAverageNode(t *testing.T) {
	s := sharing{cpus: map[string]int{"n1": 8, "n2": 8}}
	for _, c := range []struct {
		nodes, allocated, perNode, perJob string
		want                              api.Share
	}{
		{"n[1-2]", "cpu=6,mem=2G,node=2,gres/gpu=3,gres/gpu:a100=3", "gres:gpu:1", "N/A", api.Share{GPUs: 1.5, CPUs: 3}},
		{"n[1-2]", "cpu=2,node=2", "gres:gpu:a100:2,gres:gpu:v100,gres:nic:4", "N/A", api.Share{GPUs: 3, CPUs: 1}},
		{"n1", "cpu=2,node=1", "N/A", "gres/gpu=4", api.Share{GPUs: 4, CPUs: 2}},
		{"n1", "cpu=2,node=1", "gres/gpu", "N/A", api.Share{GPUs: 1, CPUs: 2}},
		{"n1", "cpu=2,node=1,gres/gpumem=9", "N/A", "N/A", api.Share{CPUs: 2}},
		{"n[1-2]", "cpu=16,node=2,gres/gpu=3", "N/A", "N/A", api.Share{}},
		{"n2", "cpu=4,node=4,gres/gpu=8", "gres:gpu:2", "N/A", api.Share{GPUs: 2, CPUs: 1}}, // the other nodes' epilogs are over
		{"n2", "cpu=12,node=4", "gres:gpu:2", "N/A", api.Share{GPUs: 2, CPUs: 3}},
		{"n2", "cpu=32,node=4", "N/A", "N/A", api.Share{}},
		{"n[1-2]", "cpu=4,node=1", "N/A", "N/A", api.Share{CPUs: 4}}, // it has just given back a node
		{"", "cpu=2,node=1", "N/A", "N/A", api.Share{}},
	} {
		if got := s.shareOf(c.nodes, allocation{c.allocated, c.perNode, c.perJob}); got != c.want {
			t.Errorf("%+v gives %+v", c, got)
		}
	}
}

func TestARowFromBeforeAResizeHasTheShareOfThatTime(t *testing.T) {
	standIns(t, map[string]string{"sacct": `echo "${SLURM_TIME_FORMAT%?s}900|7|cpu=10,node=2"`})
	seven := job{number: "7", nodes: "n[1-2]"}
	d := dater{
		queue:   map[string]queuedJob{"7": {job: seven, start: time.Unix(910, 0)}},
		sharing: sharing{cpus: map[string]int{"n1": 8, "n2": 8}, allocations: map[string]allocation{"7": {allocated: "cpu=2,node=1", perJob: "gres:gpu:2"}}},
	}
	records := []record{{job: seven, key: recordKey{"7", 900}, start: 910, resized: true}}
	d.addShares(t.Context(), records)
	expect(t, records[0].share, api.Share{GPUs: 1, CPUs: 5})
}
