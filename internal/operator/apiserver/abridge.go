package apiserver

import (
	"context"

	"wattlease/internal/base/clock"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// abridge saves the parts of a long list, and leaves the rest of it in request; see state.Abridger. It takes and returns how many nodes that names.
// Lists take turns and have one part under way at a time, so their parts need no room in the notices' queue.
func (s *server) abridge(ctx context.Context, request *state.Request, named int) (int, error) {
	a := state.NewAbridger(*request, named, callerOf(ctx).seen.JobWork)
	if a == nil {
		return named, nil
	}
	if err := s.longLists.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer s.longLists.Release(1)
	for !a.Done() {
		var part *state.Request
		err := s.whileLeading(ctx, func(_ clock.Time, r *root.Root) { part = a.Step(r.State()) })
		if err == nil && part != nil {
			var result state.Result
			result, _, err = s.submit(ctx, &queued{Request: *part, work: changeWork, queue: callerOf(ctx).bill.queue})
			if result.Refusal != nil {
				return 0, s.refused(ctx, request, result.Refusal, result.Revision)
			}
			callerOf(ctx).partlySaved = callerOf(ctx).partlySaved || err == nil
		}
		if err != nil {
			return 0, err
		}
	}
	*request, callerOf(ctx).allRegistered = a.Rest(), !a.Unregistered
	named, _, _ = countNamed(hostlistsOf(request)) // they were valid before
	return named, nil
}
