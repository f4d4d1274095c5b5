package lab

import (
	"context"
	"errors"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/lab/process"
	"wattlease/internal/verify/player"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// firstGrants lets the last nodes to join get their first grants.
const firstGrants = 300 * time.Millisecond

func (r *run) faultCues() (cues []cue) {
	for _, e := range r.Scenario.Events {
		if e.Do.IsRequest() || r.missed(e.At) {
			continue
		}
		if e.Do == scenario.MeterFault || e.HitsReader() {
			cues = append(cues, cue{at: e.At, do: func(ctx context.Context) { r.check(r.injectInFeed(ctx, &e)) }})
			continue
		}
		if e.Do == scenario.Drift { // setZero has seen to the nodes
			e.Target = slices.DeleteFunc(slices.Clone(e.Target), namesNodes)
		}
		if len(e.Target) > 0 {
			cues = append(append(cues, r.lookUpCues(&e)...), cue{at: e.At, do: func(ctx context.Context) { r.check(r.inject(ctx, &e)) }})
		}
	}
	return cues
}

func (r *run) localPart(set layout.Set) layout.Set {
	return r.layout.Where(func(e layout.Endpoint) bool { return set.Has(e) && r.local(e) })
}

// newLine returns the line of this machine's part of a fault.
func (r *run) newLine(f player.Fault) *record.Fault {
	f.Hit = r.localPart(f.Hit)
	line := r.targets.Line(f)
	line.ToUS = unlifted
	return &line
}

// inject makes this machine's part of a fault, records it, and lifts it in time.
func (r *run) inject(ctx context.Context, e *scenario.Event) error {
	f, skipped := r.targets.Aim(e)
	if skipped != nil {
		r.tell("%s: skipped, as %v", e.Do, skipped)
		return nil
	}
	mine, began := r.localPart(f.Hit), fault.True.Now()
	lift, err := r.impose(e, f.Hit, mine, f.Others, began)
	if err != nil {
		return err
	}
	inEffect := fault.True.Now()
	line := r.newLine(f)
	line.FromUS = inEffect.Microseconds()
	if len(mine) > 0 {
		r.note(func(h *history) { h.faults = append(h.faults, line) })
		r.tell("%s %s", e.Do, briefly(line.Target))
	}
	end := inEffect.Add(e.For)
	if e.Do == scenario.Drift || e.Do == scenario.Hang { // which lift themselves
		end = max(inEffect, began.Add(e.For))
	}
	if e.For == 0 || !sleepUntil(ctx, end) {
		return nil
	}
	r.note(func(*history) { line.ToUS = end.Microseconds() })
	r.targets.Lifted(f)
	if len(mine) > 0 {
		defer r.tell("end of %s %s", e.Do, briefly(line.Target))
	}
	return lift()
}

// impose returns once the fault is fully in effect on mine, the local part of target.
func (r *run) impose(e *scenario.Event, target, mine, from layout.Set, now clock.Time) (lift func() error, err error) {
	switch e.Do {
	case scenario.Kill:
		lift = func() error { return errors.Join(r.swapDisks(mine, e.Disk), r.each(mine, (*process.Process).Revive)) }
		return lift, r.each(mine, func(p *process.Process) error { p.Kill(); return nil })
	case scenario.Pause:
		lift = func() error { return r.each(mine, (*process.Process).Resume) }
		return lift, r.each(mine, func(p *process.Process) error { p.Pause(); return nil })
	case scenario.Hang:
		hang := fault.Hang{Target: mine, To: endOf(e, now)}
		return func() error { return nil }, r.board.Change(func(rules *fault.Rules) { rules.Hangs = append(rules.Hangs, hang) })
	case scenario.Cut:
		return post(r.board, func(rules *fault.Rules) *[]*fault.Cut { return &rules.Cuts },
			&fault.Cut{Target: mine, From: from, OneWay: e.OneWay})
	case scenario.Degrade:
		return post(r.board, func(rules *fault.Rules) *[]*fault.Degrade { return &rules.Degrades },
			&fault.Degrade{Target: target, Loss: e.Loss, Duplicate: e.Duplicate, Delay: e.Delay, Jitter: e.Jitter})
	default:
		lift = func() error { return nil } // a drift has its end in it
		return lift, r.board.Change(func(rules *fault.Rules) { rules.Drifts = append(rules.Drifts, newDrift(e, mine, now)) })
	}
}

// post adds a rule to one of the board's lists, and returns how to take it off.
func post[T any](board *fault.Board, list func(*fault.Rules) *[]*T, rule *T) (lift func() error, err error) {
	lift = func() error {
		return board.Change(func(rules *fault.Rules) {
			*list(rules) = slices.DeleteFunc(slices.Clone(*list(rules)), func(other *T) bool { return other == rule })
		})
	}
	return lift, board.Change(func(rules *fault.Rules) { *list(rules) = append(*list(rules), rule) })
}
