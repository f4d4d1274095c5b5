package apiserver

import (
	"context"
	"slices"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/joblog"
)

// unsavedGap is the least time between two copies of the running jobs, which all searches share.
const unsavedGap = 50 * time.Millisecond

func (s *server) captureUnsaved() ([]billing.Record, error) {
	return afterBarrier(s.root.Context(), s, s.root.UnsavedRuns)
}

// findRuns reads the book before the archive, so a run whose record is saved in between is in both, and never in neither.
func (s *server) findRuns(ctx context.Context, in *api.RunQuery) (a *answer[api.FoundRuns], err error) {
	if in.Nodes, err = s.nodesOf(ctx, in.Nodes); err != nil {
		return nil, err
	}
	unsaved, err := s.unsaved.fresh(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.root.Jobs().AwaitWhole(ctx); err != nil {
		return nil, unreadable(err)
	}
	err = s.inTurn(ctx, func() error {
		search, err := overview.NewSearch(*in) // it expands the hostlist
		if err != nil {
			return problemf(api.CodeInvalid, "%v", err)
		}
		var fitting []billing.Record
		for i := range unsaved {
			if search.Fits(&unsaved[i]) {
				fitting = append(fitting, unsaved[i])
			}
		}
		search.Add(overview.UnsavedDay, fitting)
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
