package apiserver

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/state"
)

// A researcher gets no answer that another role gets. Each of its reads is listed here, and is built from its own jobs
// alone. Another user's job gets the same answer as one that never was.

// allResearchers is the one name under which they share connections, memory and turns, so that any number weigh as one token.
const allResearchers = "all researchers"

// sharedName returns the name under which an account uses what a root has little of.
func sharedName(a state.Account) string {
	if a.Role == api.RoleResearcher {
		return allResearchers
	}
	return a.Name
}

// getOrOwn is get for a read that has a form for researchers.
func getOrOwn[In, Out any](s *server, name, summary string, who *access,
	read func(context.Context, *In) (*answer[Out], error), own func(context.Context, string, *In) (*answer[Out], error),
) {
	both := *who
	both.roles = append(slices.Clone(who.roles), api.RoleResearcher)
	get(s, name, summary+"; for a researcher, only of its own jobs", &both, func(ctx context.Context, in *In) (*answer[Out], error) {
		if c := callerOf(ctx); c.Role == api.RoleResearcher {
			return own(ctx, strings.TrimPrefix(c.Name, state.PersonPrefix), in)
		}
		return read(ctx, in)
	})
}

func (s *server) ownJobs(ctx context.Context, user string, _ *none) (*answer[api.Jobs], error) {
	return buildAnswer(ctx, s, func(d *detail) (api.Jobs, error) { return api.Jobs{Jobs: d.JobsOfUser(user)}, nil })
}

func (s *server) ownJob(ctx context.Context, user string, in *jobQuery) (*answer[api.JobReport], error) {
	report, err := s.findOwnJob(ctx, user, in.ID)
	return encode(report), err
}

// findOwnJob takes an id, or else the name of a job; running ones come first. A scheduler may give an id again, so each run has its own user.
func (s *server) findOwnJob(ctx context.Context, user, word string) (api.JobReport, error) {
	runs, err := s.runsOf(ctx, word, user)
	if err == nil && len(runs) == 0 {
		var ids []string
		err = s.withDetail(ctx, func(d *detail) error {
			ids = d.IDsOfUser(user, word)
			return nil
		})
		if err == nil && len(ids) == 0 {
			ids, err = s.endedPartsOf(ctx, user, word)
		}
		if err == nil && len(ids) == 0 {
			ids, err = s.endedByName(ctx, user, word)
		}
		if len(ids) > 1 {
			return api.JobReport{}, problemf(api.CodeNotFound, "%d of your jobs go by %q; ask for one by its id: %s", len(ids), word, listIDs(ids))
		}
		if len(ids) == 1 {
			runs, err = s.runsOf(ctx, ids[0], user)
		}
	}
	if err != nil {
		return api.JobReport{}, err
	}
	if len(runs) == 0 {
		return api.JobReport{}, problemf(api.CodeNotFound,
			"%s has no job %.100q that runs, none of that name from the last day, and none with that id that %s; search for older ones, as with `wattlease job list --since 7d`", user, word, s.hasEndedLately())
	}
	return overview.DescribeJob(runs), nil
}

// endedByName returns the ids of a user's jobs of the last day with that name. A longer search would make each typing error cost seconds.
func (s *server) endedByName(ctx context.Context, user, name string) (ids []string, _ error) {
	query := api.RunQuery{User: user, Name: name, Since: s.root.Now().Add(-24 * time.Hour), Limit: 1000}
	var found api.FoundRuns
	err := s.searchRuns(ctx, &query, func(page api.FoundRuns) { found = page })
	for _, run := range found.Runs {
		if run.Name == name && !slices.Contains(ids, run.ID) {
			ids = append(ids, run.ID)
		}
	}
	if err == nil && len(ids) == 0 && found.Next != "" {
		err = problemf(api.CodeNotFound, "too many of your jobs have %.100q in their names; ask for one by its id", name)
	}
	return ids, err
}

// endedPartsOf returns the first few of a user's tasks of an array, or parts of a heterogeneous job.
func (s *server) endedPartsOf(ctx context.Context, user, id string) (own []string, _ error) {
	const mostLookedAt = 1000 // all parts have one user, unless the id was given again
	for _, part := range slices.Concat(s.root.JobIDs(ctx, id+"+", mostLookedAt), s.root.JobIDs(ctx, id+"_", mostLookedAt)) {
		runs, err := s.root.Jobs().RunsOfUser(part, user)
		if err != nil {
			return nil, unreadable(err)
		}
		if len(runs) > 0 {
			own = append(own, part)
		}
		if len(own) > mostIDs {
			break
		}
	}
	return own, nil
}

func (s *server) ownWhy(ctx context.Context, user string, in *whyQuery) (*answer[api.Why], error) {
	if in.Kind != "" && in.Kind != "job" {
		return nil, problemf(api.CodeForbidden, "a researcher may ask only about its own jobs")
	}
	running := func(id string) (*answer[api.Why], error) {
		return buildAnswer(ctx, s, func(d *detail) (api.Why, error) { return d.WhyOfUser(user, id) })
	}
	if a, err := running(in.Subject); !errors.Is(err, overview.ErrNotRunning) {
		return a, err
	}
	job, err := s.findOwnJob(ctx, user, in.Subject)
	if err != nil {
		return nil, err
	}
	if !job.Running {
		return encode(overview.WhyEnded(job)), nil
	}
	a, err := running(job.ID)
	if errors.Is(err, overview.ErrNotRunning) {
		return nil, problemf(api.CodeNotFound, "job %q has no registered node, or has just ended; see `wattlease job show`", job.ID)
	}
	return a, err
}

func (s *server) ownRuns(ctx context.Context, user string, in *api.RunQuery) (*answer[api.FoundRuns], error) {
	if in.User != "" && in.User != user {
		return nil, problemf(api.CodeForbidden, "a researcher may find only its own jobs, those of the user %s", user)
	}
	in.User = user
	return s.findRuns(ctx, in)
}

// ownUsage has only one grouping, since the sums of an account or a partition have other users' jobs in them.
func (s *server) ownUsage(ctx context.Context, user string, in *api.UsageQuery) (*answer[api.UsageReport], error) {
	if in.By != "" && in.By != "user" {
		return nil, problemf(api.CodeForbidden, "a researcher's usage is summed only by user; `wattlease job list --csv` has each job's account and partition")
	}
	in.By = "user"
	return s.shownUsage(ctx, in, func(all api.UsageReport) api.UsageReport {
		return api.UsageReport{
			By: all.By, Since: all.Since, Until: all.Until, Lost: all.Lost, Own: true,
			Incomplete: slices.ContainsFunc(all.Rows, func(row api.UsageRow) bool { return row.Others }),
			Rows:       slices.DeleteFunc(all.Rows, func(row api.UsageRow) bool { return row.Name != user }),
		}
	})
}
