package lab

import (
	"context"
	"slices"
	"strings"
	"time"

	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/layout"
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

// resolve returns the endpoints that targets name now. A follower is not taken from others.
func (r *run) resolve(targets []scenario.Target, others layout.Set) (set layout.Set) {
	r.view.Lock()
	defer r.view.Unlock()
	add := func(role layout.Role, first, last int) {
		for n := max(first, 1); n <= last; n++ {
			set.Add(r.layout.Endpoint(role, n))
		}
	}
	for _, t := range targets {
		switch t.Kind {
		case scenario.TargetNodes:
			for _, n := range t.Nodes {
				add(layout.Node, n, n)
			}
		case scenario.TargetRoot:
			add(layout.Root, t.N, t.N)
		case scenario.TargetLeader:
			add(layout.Root, r.view.leader, r.view.leader)
		case scenario.TargetFollower:
			n := r.follower(func(e layout.Endpoint) bool { return set.Has(e) || others.Has(e) })
			add(layout.Root, n, n)
		case scenario.TargetAllRoots:
			add(layout.Root, 1, r.layout.Roots)
		case scenario.TargetManager:
			add(layout.Manager, t.N, t.N)
		case scenario.TargetEnclaveManager:
			add(layout.Manager, r.view.managers[t.Enclave], r.view.managers[t.Enclave])
		case scenario.TargetAllManagers:
			add(layout.Manager, 1, r.layout.Managers)
		}
	}
	return set
}

// follower picks the root under the fewest faults that neither leads nor is taken,
// or 0. It draws nothing, so that all machines pick the same.
func (r *run) follower(taken func(layout.Endpoint) bool) (best int) {
	for n := 1; n <= r.layout.Roots; n++ {
		if n != r.view.leader && !taken(r.layout.Endpoint(layout.Root, n)) && (best == 0 || r.view.faults[n] < r.view.faults[best]) {
			best = n
		}
	}
	return best
}

// countFault tells follower that a fault on set has begun (1) or ended (-1).
func (r *run) countFault(set layout.Set, change int) {
	r.view.Lock()
	defer r.view.Unlock()
	for n := 1; n <= r.layout.Roots; n++ {
		if set.Has(r.layout.Endpoint(layout.Root, n)) {
			r.view.faults[n] += change
		}
	}
}

// wholeProcesses adds the nodes that share a process with one in set.
func (r *run) wholeProcesses(set layout.Set) (whole layout.Set) {
	for e := range set.All() {
		if whole.Has(e) {
			continue
		}
		for first, last := r.layout.Process(e); first <= last; first++ {
			whole.Add(first)
		}
	}
	return whole
}

func briefly(names []string) string { return brief(strings.Join(names, " ")) }
