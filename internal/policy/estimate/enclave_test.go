package estimate

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
)

// The job's last node is light, and is lifted to the others' level in case it only waits for them.
func TestNewRostersProlongNoUnusedLift(t *testing.T) {
	bmc, _ := datasheet.Named("bmc")
	member := wire.Member{Job: 1, Range: datasheet.Range{Min: 1200, Max: 3100}, Timing: bmc.Timing}
	var e Enclave
	var nodes [4]Node
	light, now := &nodes[3], clock.Time(time.Hour)
	for range 15 {
		now = now.Add(time.Second)
		e.Regroup(now, func(yield func(*Node, *wire.Member) bool) {
			for i := range nodes {
				yield(&nodes[i], &member)
			}
		})
		for i := range nodes {
			sensed := wire.Sensed{Draw: 2000, Bound: 2000, Error: 7, AtBound: true}
			if &nodes[i] == light {
				sensed.Draw, sensed.AtBound = 1250, false
			}
			nodes[i].Hear(now, &wire.Report{Clock: now, Want: 3100, Sensed: sensed}, Supply{})
		}
		e.Update(now, func(int) {})
	}
	if !light.job.lifts.withdrawn {
		t.Error("the lift has not been withdrawn")
	}
}
