package apiserver

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/joblog"
)

func (s *server) job(ctx context.Context, in *struct {
	ID string `query:"id" required:"true" minLength:"1" maxLength:"128"`
}) (*answer[api.JobReport], error) {
	report, err := s.findJob(ctx, in.ID)
	return encode(report), err
}

func (s *server) findJob(ctx context.Context, id string) (api.JobReport, error) {
	runs, err := s.root.Jobs().Job(ctx, id)
	switch {
	case err != nil:
		return api.JobReport{}, unreadable(err)
	case len(runs) > 0:
		return overview.DescribeJob(runs), nil
	}
	if parts := s.nameParts(id); parts != nil {
		return api.JobReport{}, parts
	}
	return api.JobReport{}, problemf(api.CodeNotFound, "no job %q is running, or has ended in the last %d days; see `wattlease job list`", id, joblog.JobDays)
}

// nameParts returns nil unless the id is that of a heterogeneous job, whose parts have a record each.
func (s *server) nameParts(id string) *api.Problem {
	const mostParts = 128 // as in Slurm
	var parts []string
	for len(parts) < mostParts {
		part := fmt.Sprintf("%s+%d", id, len(parts))
		if runs, _ := s.root.Jobs().Runs(part); len(runs) == 0 { // the caller has reported a file that cannot be read
			break
		}
		parts = append(parts, part)
	}
	if parts == nil {
		return nil
	}
	return problemf(api.CodeNotFound, "job %q has a record for each of its parts; ask for one of %s", id, strings.Join(parts, ", "))
}

func unreadable(err error) *api.Problem {
	code := api.CodeUnknown // which clients try again
	if errors.Is(err, joblog.ErrAllDamaged) {
		code = api.CodeRefused
	}
	return problemf(code, "the leading root cannot answer from its records of jobs: %v", err)
}

func (s *server) usage(ctx context.Context, in *api.UsageQuery) (a *answer[api.UsageReport], _ error) {
	q, today := *in, joblog.DayOf(s.root.Now()).Time()
	if q.Until.IsZero() {
		q.Until = today
	}
	if q.Since.IsZero() {
		q.Since = q.Until.AddDate(0, 0, 1-q.Until.Day())
	}
	if q.Until.Before(q.Since) {
		return nil, problemf(api.CodeInvalid, "the first day, %s, is after the last, %s; days are in UTC", q.Since.Format(time.DateOnly), q.Until.Format(time.DateOnly))
	}
	by := map[string]joblog.Grouping{"account": joblog.ByAccount, "user": joblog.ByUser, "partition": joblog.ByPartition}[q.By]
	if err := s.root.Jobs().Gather(ctx); err != nil {
		return nil, unreadable(err)
	}
	err := s.inTurn(ctx, func() error {
		usage, err := s.root.Jobs().Usage(by, joblog.DayOf(q.Since), joblog.DayOf(q.Until))
		if err != nil {
			return unreadable(err)
		}
		a = encode(overview.DescribeUsage(q, usage)).ready()
		return nil
	})
	return a, err
}
