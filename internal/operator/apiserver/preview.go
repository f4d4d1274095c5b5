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
	refusal   *state.Refusal
	note      string
	effective state.Request // the part of the request that would be followed
}

// check asks the state once it holds every change that was saved before the call.
func (s *server) check(ctx context.Context, q *queued) (now checked, _ error) {
	ctx, cancel := context.WithTimeout(ctx, commitWait)
	defer cancel()
	if _, err := s.confirmed.fresh(ctx); err != nil {
		return now, err
	}
	var failure error
	request, answers := q.Request, make(chan checked, 1)
	err := s.visit(ctx, q, func(r *root.Root, done func()) {
		request.Refused = q.Refused
		failure = cmp.Or(callerOf(ctx).recheck(r), r.Date(&request))
		r.Look(state.EffortToVisit(q.work+r.State().Unnamed(&request)), func(current *state.State) {
			defer done()
			current.FindRemovals(&request)
			answers <- checked{overview.CaptureStamp(current), current.Check(&request), overview.Caution(current, &request), current.WithoutEndedJobs(request)}
		})
	})
	if err = cmp.Or(err, failure); err != nil {
		return now, err
	}
	select {
	case now = <-answers:
		q.Request = request
		return now, nil
	case <-ctx.Done():
		return now, ctx.Err()
	}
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
	c.seen = &now.Stamp
	if !staff.allow(c.Role) { // a researcher may sign out, and may know nothing of the machine
		return api.Saved{}, nil
	}
	saved := api.Saved{Revision: now.Changed, Note: now.note}
	err = s.withDetail(ctx, func(d *detail) error {
		if !d.Complete() {
			saved.Note = cmp.Or(saved.Note, "some managers have sent no readings, so the preview keeps their nodes at their floors")
		}
		names, err := hostlist.Expand(q.Nodes)
		if q.Kind == state.NodesOff && !q.Spare {
			saved.Note = cmp.Or(d.StillHeard(names), saved.Note)
		}
		saved.Preview = d.Preview(&now.effective, names)
		saved.Note = overview.JoinNotes(saved.Note, d.NoteOfDepartures(), d.NoteOfDips(&now.effective, names, saved.Preview))
		if !jobReaders.allow(c.Role) {
			saved.Preview.Effects, saved.Preview.Circuits, saved.Preview.Hidden = []api.Effect{}, nil, true
		}
		return err
	})
	return saved, err
}
