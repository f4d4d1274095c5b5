package apiserver

import (
	"cmp"
	"context"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// checked is what the state says of a change that is not made.
type checked struct {
	overview.Stamp
	refusal *state.Refusal
	note    string
}

// check asks the state once it holds every change that was saved before the call.
func (s *server) check(ctx context.Context, q *queued) (now checked, _ error) {
	ctx, cancel := context.WithTimeout(ctx, commitWait)
	defer cancel()
	if _, err := s.confirmed.fresh(ctx); err != nil {
		return now, err
	}
	var failure error
	err := s.visit(ctx, q, func(r *root.Root, done func()) {
		defer done()
		failure = cmp.Or(callerOf(ctx).recheck(r), r.Date(&q.Request))
		r.State().FindRemovals(&q.Request)
		now = checked{overview.CaptureStamp(r.State()), r.State().Check(&q.Request), overview.Caution(r.State(), &q.Request)}
	})
	return now, cmp.Or(err, failure)
}

// preview answers a dry run.
func (s *server) preview(ctx context.Context, q *queued) (api.Saved, error) {
	c := callerOf(ctx)
	now, err := s.check(ctx, q)
	switch {
	case err != nil:
		return api.Saved{}, err
	case now.refusal != nil:
		return api.Saved{}, s.refused(ctx, &q.Request, now.refusal, 0)
	}
	c.seen = now.Stamp
	saved := api.Saved{Revision: now.Changed, Note: now.note}
	err = s.withDetail(ctx, func(d *detail) error {
		if !d.Complete() {
			saved.Note = cmp.Or(saved.Note, "some managers have sent no readings, so the preview keeps their nodes at their floors")
		}
		names, err := hostlist.Expand(q.Nodes)
		if q.Kind == state.NodesOff && !q.Spare {
			saved.Note = cmp.Or(d.StillHeard(names), saved.Note)
		}
		saved.Preview = d.Preview(&q.Request, names)
		if !jobReaders.allow(c.Role) {
			saved.Preview.Effects, saved.Preview.Circuits, saved.Preview.Hidden = []api.Effect{}, nil, true
		}
		return err
	})
	return saved, err
}
