package apiserver

import (
	"context"
	"slices"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/billing"
)

// findRuns takes a turn for each day, so that a long search holds up no other caller. It reads the book before the
// archive, so a run whose record is saved in between is in both, and never in neither.
func (s *server) findRuns(ctx context.Context, in *api.RunQuery) (a *answer[api.FoundRuns], err error) {
	if in.Nodes, err = s.nodesOf(ctx, in.Nodes); err != nil {
		return nil, err
	}
	search, err := overview.NewSearch(*in)
	if err != nil {
		return nil, problemf(api.CodeInvalid, "%v", err)
	}
	unsaved, err := afterBarrier(ctx, s, func(r *root.Root) []billing.Record {
		if !search.Wants(overview.UnsavedDay) {
			return nil
		}
		return s.root.UnsavedRuns(r)
	})
	if err != nil {
		return nil, err
	}
	search.Add(overview.UnsavedDay, slices.DeleteFunc(unsaved, func(r billing.Record) bool { return !search.Fits(&r) }))
	archive := s.root.Jobs()
	if err := archive.AwaitWhole(ctx); err != nil {
		return nil, unreadable(err)
	}
	extent, err := archive.Extent()
	if err != nil {
		return nil, unreadable(err)
	}
	for _, day := range slices.Backward(extent.Days) {
		if !search.Wants(day) {
			continue
		}
		err := s.inTurn(ctx, func() error {
			records, err := archive.Sift(day, search.MayFit, search.Fits)
			if err != nil {
				return unreadable(err)
			}
			search.Add(day, records)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	err = s.inTurn(ctx, func() error {
		a = encode(search.Answer(extent)).ready()
		return nil
	})
	return a, err
}
