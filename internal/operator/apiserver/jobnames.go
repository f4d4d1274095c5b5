package apiserver

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/joblog"
)

// mostIDs is how many ids a message offers.
const mostIDs = 20

// findJobByName is for a word that is no job's id. It finds the one running job of that name, or says which ids to ask for.
func (s *server) findJobByName(ctx context.Context, name string) (api.JobReport, error) {
	if parts := s.nameParts(ctx, name); parts != nil {
		return api.JobReport{}, parts
	}
	var ids []string
	err := s.withDetail(ctx, func(d *detail) error {
		ids = d.JobsNamed(name)
		return nil
	})
	switch {
	case err != nil:
		return api.JobReport{}, err
	case len(ids) == 0:
		return api.JobReport{}, s.noSuchJob(name)
	case len(ids) > 1:
		return api.JobReport{}, problemf(api.CodeNotFound, "%d jobs are named %q; ask for one by its id: %s", len(ids), name, listIDs(ids))
	}
	return s.findJob(ctx, ids[0])
}

func (s *server) noSuchJob(id string) *api.Problem {
	return problemf(api.CodeNotFound, "no job %q is running, and none with that id %s; see `wattlease job list`", id, s.hasEndedLately())
}

// hasEndedLately says what the lack of a record rules out. Days may have gone early, and some time may have no records.
func (s *server) hasEndedLately() string {
	extent, err := s.root.Jobs().Extent()
	if err != nil || !extent.HasAllFrom(joblog.DayOf(s.root.Now())-joblog.JobDays+1) {
		return fmt.Sprintf("has a record, but part of the last %d days has none", joblog.JobDays)
	}
	return fmt.Sprintf("has ended in the last %d days", joblog.JobDays)
}

// nameParts returns nil unless the id is that of a heterogeneous job or of an array, whose parts and tasks have a record each.
func (s *server) nameParts(ctx context.Context, id string) *api.Problem {
	for _, kind := range []struct{ mark, members string }{{"+", "parts"}, {"_", "tasks"}} {
		if ids := s.root.JobIDs(ctx, id+kind.mark, mostIDs+1); len(ids) > 0 {
			return problemf(api.CodeNotFound, "job %q has a record for each of its %s; ask for one of %s", id, kind.members, listIDs(ids))
		}
	}
	return nil
}

func listIDs(ids []string) string {
	if len(ids) > mostIDs {
		ids = append(slices.Clone(ids[:mostIDs]), "...")
	}
	return strings.Join(ids, ", ")
}
