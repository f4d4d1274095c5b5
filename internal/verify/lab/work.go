package lab

import (
	"context"
	"errors"

	"wattlease/internal/verify/lab/pace"
)

// errSyncAcrossMachines refuses a scenario whose work clocks would need memory that machines do not share.
var errSyncAcrossMachines = errors.New("a job with sync runs only on one machine; run the scenario without --machines, or take sync out")

// workCues returns the cue that keeps the work clocks of synchronous jobs going, if there are any.
func (r *run) workCues() ([]cue, error) {
	if !r.Scenario.Synchronous() {
		return nil, nil
	}
	table, err := pace.Open(r.scratch, r.Scenario.Machine.Nodes)
	if err != nil {
		return nil, err
	}
	keeper := pace.NewKeeper(table, r.Scenario)
	return []cue{{do: func(ctx context.Context) {
		for sleepUntil(ctx, r.zero.Add(keeper.Due())) {
			keeper.Step(r.zero)
		}
	}}}, nil
}
