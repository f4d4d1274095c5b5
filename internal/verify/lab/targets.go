package lab

import (
	"context"
	"slices"
	"time"

	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/scenario"
)

// lookAhead is how long before an event the lab starts asking who its targets are.
// Asking only when it fires would make it late whenever no root answers.
const lookAhead = 200 * time.Millisecond

// lookUpCues keep the view fresh up to the moment of an event that needs it.
func (r *run) lookUpCues(e *scenario.Event) (cues []cue) {
	for _, g := range r.groups {
		names := func(kind scenario.TargetKind) bool {
			return slices.ContainsFunc(slices.Concat(e.Target, e.From), func(t scenario.Target) bool { return t.Kind == kind && t.Concerns(g.number) })
		}
		if names(scenario.TargetLeader) || names(scenario.TargetFollower) {
			cues = append(cues, r.lookUntil(e.At, func(ctx context.Context) { _, _ = r.status(ctx, g) }))
		}
		if names(scenario.TargetEnclaveManager) {
			cues = append(cues, r.lookUntil(e.At, func(ctx context.Context) { r.lookUpManagers(ctx, g) }))
		}
	}
	return cues
}

// lookUntil calls look again and again in the last moments before a time.
func (r *run) lookUntil(at time.Duration, look func(context.Context)) cue {
	return cue{at: at - lookAhead, do: func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, r.zero.Add(at).Sub(fault.True.Now()))
		defer cancel()
		look(ctx)
		for sleep(ctx, quickPoll) {
			look(ctx)
		}
	}}
}
