package apiserver

import (
	"context"
	"slices"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/joblog"
)

// findRuns reads the book before the archive, so a run whose record is saved in between is in both, and never in neither.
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
	if err := s.root.Jobs().AwaitWhole(ctx); err != nil {
		return nil, unreadable(err)
	}
	err = s.inTurn(ctx, func() error {
		search.Add(overview.UnsavedDay, slices.DeleteFunc(unsaved, func(r billing.Record) bool { return !search.Fits(&r) }))
		found, err := searchArchive(search, s.root.Jobs())
		if err != nil {
			return unreadable(err)
		}
		a = encode(found).ready()
		return nil
	})
	return a, err
}

func searchArchive(search *overview.Search, archive *joblog.Keeper) (api.FoundRuns, error) {
	extent, err := archive.Extent()
	for _, day := range slices.Backward(extent.Days) {
		if err == nil && search.Wants(day) {
			var records []billing.Record
			records, err = archive.Sift(day, search.MayFit, search.Fits)
			search.Add(day, records)
		}
	}
	return search.Answer(extent), err
}
