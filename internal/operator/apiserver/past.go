package apiserver

import (
	"cmp"
	"context"
	"errors"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/joblog"
)

type jobQuery struct {
	ID string `query:"id" required:"true" minLength:"1" maxLength:"256" doc:"A job's id, or else a running job's name"`
}

func (s *server) job(ctx context.Context, in *jobQuery) (*answer[api.JobReport], error) {
	report, err := s.findJob(ctx, in.ID)
	if problem, failed := errors.AsType[*api.Problem](err); failed && problem.Code == api.CodeNotFound {
		report, err = s.findJobByName(ctx, in.ID)
	}
	return encode(report), err
}

func (s *server) findJob(ctx context.Context, id string) (api.JobReport, error) {
	runs, err := s.runsOf(ctx, id, "")
	switch {
	case err != nil:
		return api.JobReport{}, err
	case len(runs) > 0:
		return overview.DescribeJob(runs), nil
	}
	return api.JobReport{}, s.noSuchJob(id)
}

// runsOf returns one user's runs, or with "" anybody's.
func (s *server) runsOf(ctx context.Context, id, user string) ([]billing.Record, error) {
	if err := s.barrier(ctx); err != nil {
		return nil, err
	}
	runs, err := s.root.JobRuns(ctx, id, user)
	if err != nil {
		return nil, unreadable(err)
	}
	return runs, nil
}

// barrier returns nil once this root has applied every change that was saved before the call. A leader that has been deposed lacks its successor's records.
func (s *server) barrier(ctx context.Context) error {
	_, err := afterBarrier(ctx, s, func(*root.Root) none { return none{} })
	return err
}

func unreadable(err error) *api.Problem {
	code := api.CodeUnknown // which clients try again
	if errors.Is(err, joblog.ErrAllDamaged) {
		code = api.CodeRefused
	}
	return problemf(code, "the leading root cannot answer from its records of jobs: %v", err)
}

func (s *server) usage(ctx context.Context, in *api.UsageQuery) (*answer[api.UsageReport], error) {
	in.By = cmp.Or(in.By, "account")
	return s.shownUsage(ctx, in, func(all api.UsageReport) api.UsageReport { return all })
}

// shownUsage answers with the part of the report that show returns.
func (s *server) shownUsage(ctx context.Context, in *api.UsageQuery, show func(api.UsageReport) api.UsageReport) (a *answer[api.UsageReport], _ error) {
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
	if err := s.barrier(ctx); err != nil {
		return nil, err
	}
	if err := s.root.AwaitRecords(ctx); err != nil {
		return nil, unreadable(err)
	}
	record, err := s.readDraw(ctx)
	if err != nil {
		return nil, err
	}
	err = s.inTurn(ctx, func() error {
		usage, err := s.root.Jobs().Usage(by, joblog.DayOf(q.Since), joblog.DayOf(q.Until))
		if err != nil {
			return unreadable(err)
		}
		report := overview.DescribeUsage(q, usage)
		if err := s.addMachine(&report, record, q.Since, q.Until.AddDate(0, 0, 1)); err != nil {
			return unreadable(err)
		}
		a = encode(show(report)).ready()
		return nil
	})
	return a, err
}
