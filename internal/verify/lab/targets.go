package lab

import (
	"context"
	"slices"
	"strings"
	"time"

	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/scenario"
)

// lookAhead is how long before an event the lab starts asking who its targets are.
// Asking only when it fires would make it late whenever no root answers.
const lookAhead = 200 * time.Millisecond

// lookUpCues keep the view fresh up to the moment of an event that needs it.
func (r *run) lookUpCues(e *scenario.Event) (cues []cue) {
	until := func(look func(context.Context), kinds ...scenario.TargetKind) {
		if slices.ContainsFunc(slices.Concat(e.Target, e.From), func(t scenario.Target) bool { return slices.Contains(kinds, t.Kind) }) {
			cues = append(cues, cue{at: e.At - lookAhead, do: func(ctx context.Context) {
				ctx, cancel := context.WithTimeout(ctx, r.zero.Add(e.At).Sub(fault.True.Now()))
				defer cancel()
				for look(ctx); sleep(ctx, quickPoll); {
					look(ctx)
				}
			}})
		}
	}
	until(func(ctx context.Context) { _, _ = r.status(ctx) }, scenario.TargetLeader, scenario.TargetFollower)
	until(r.lookUpManagers, scenario.TargetEnclaveManager)
	return cues
}

func briefly(names []string) string { return brief(strings.Join(names, " ")) }
