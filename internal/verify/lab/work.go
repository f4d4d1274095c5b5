package lab

import (
	"context"
	"errors"

	"wattlease/internal/verify/feed"
	"wattlease/internal/verify/lab/pace"
)

// errSyncAcrossMachines refuses a scenario whose work clocks would need memory that machines do not share.
var errSyncAcrossMachines = errors.New("a job with sync runs only on one machine; run the scenario without --machines, or take sync out")

// paced reports whether the lab follows every node's draw, as synchronous jobs and a meter need.
func (r *run) paced() bool { return r.Scenario.Synchronous() || r.Scenario.Machine.Meter != nil }

// workCues returns the cue that keeps the work clocks of synchronous jobs going, and the meter, if there are any.
func (r *run) workCues() ([]cue, error) {
	if !r.paced() {
		return nil, nil
	}
	table, err := pace.Open(r.scratch, r.Scenario.Machine.Nodes)
	if err != nil {
		return nil, err
	}
	keeper := pace.NewKeeper(table, r.Scenario)
	return []cue{{do: func(ctx context.Context) {
		for sleepUntil(ctx, r.zero.Add(keeper.Due())) {
			at := keeper.Now()
			if draw := keeper.Step(r.zero); r.feed != nil {
				r.feed.with(func(m *feed.Meter) { m.Add(r.zero.Add(keeper.Now()), at, draw) })
			}
		}
	}}}, nil
}
