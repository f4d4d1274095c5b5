package lab

import (
	"context"
	"errors"
	"time"

	"wattlease/internal/base/priority"
	"wattlease/internal/verify/feed"
	"wattlease/internal/verify/lab/fault"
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
	// The work clocks and the meter stand for the world, which waits for no process.
	return []cue{{do: func(ctx context.Context) { priority.Run(2*priority.Root, func() { r.keepPace(ctx, keeper) }) }}}, nil
}

func (r *run) keepPace(ctx context.Context, keeper *pace.Keeper) {
	told := time.Second / 2
	for sleepUntil(ctx, r.zero.Add(keeper.Due())) {
		at := keeper.Now()
		if behind := fault.True.Now().Sub(r.zero) - at; behind > 2*told {
			told = behind
			r.tell("the lab is %v behind its nodes, so their demand and the meter's readings are stale; it needs a free core", behind.Round(time.Second/10))
		}
		if draw := keeper.Step(r.zero); r.feed != nil {
			r.feed.with(func(m *feed.Meter) { m.Add(r.zero.Add(keeper.Now()), at, draw) })
		}
	}
}
