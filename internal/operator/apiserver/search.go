package apiserver

import (
	"context"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/rootd"
)

// unsavedGap is the least time between two copies of the running jobs, which all searches share.
const unsavedGap = 50 * time.Millisecond

func (s *server) captureUnsaved() (rootd.Unsaved, error) {
	read, err := afterBarrier(s.root.Context(), s, s.root.UnsavedRuns)
	if err != nil {
		return rootd.Unsaved{}, err
	}
	return read(), nil
}

func (s *server) findRuns(ctx context.Context, in *api.RunQuery) (a *answer[api.FoundRuns], err error) {
	if in.Nodes, err = s.wiredTo(ctx, in.Nodes); err != nil {
		return nil, err
	}
	err = s.searchRuns(ctx, in, func(found api.FoundRuns) { a = encode(found).ready() })
	return a, err
}

// searchRuns calls take within the caller's turn. It reads the book before the archive, so a run whose record is saved in between is in both, and never in neither.
func (s *server) searchRuns(ctx context.Context, in *api.RunQuery, take func(api.FoundRuns)) error {
	unsaved, err := s.unsaved.fresh(ctx)
	if err != nil {
		return err
	}
	if err := s.root.Jobs().AwaitWhole(ctx); err != nil {
		return unreadable(err)
	}
	return s.inTurn(ctx, func() error {
		search, err := overview.NewSearch(*in, unsaved.LastRecord, joblog.DayOf(s.root.Now())) // it expands the hostlist
		if err != nil {
			return problemf(api.CodeInvalid, "%v", err)
		}
		found, err := searchArchive(*search, unsaved.Runs, s.root.Jobs(), callerOf(ctx).Role == api.RoleResearcher)
		if err != nil {
			return unreadable(err)
		}
		take(found)
		return nil
	})
}

func searchArchive(fresh overview.Search, unsaved []billing.Record, archive *joblog.Keeper, onlyOwn bool) (found api.FoundRuns, _ error) {
	err := archive.Search(func(extent joblog.Extent, sift joblog.Sift) error {
		search := fresh
		err := search.Gather(unsaved, extent.Moved, extent.Days, sift)
		if err == nil && onlyOwn {
			err = search.HideLastRecord(unsaved, extent.Moved, extent.Days, sift)
		}
		found = search.Answer(extent)
		return err
	})
	return found, err
}
