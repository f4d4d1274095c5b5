package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

// copyingWait is how long an answer waits for this root to copy the others' records.
const copyingWait = recordsGap + 2*time.Second

func (s *server) job(ctx context.Context, in *struct {
	ID string `query:"id" required:"true" minLength:"1" maxLength:"128"`
}) (*answer[api.JobReport], error) {
	report, err := s.findJob(ctx, in.ID)
	return encode(report), err
}

func (s *server) findJob(ctx context.Context, id string) (api.JobReport, error) {
	var parts [][]joblog.Record
	var lost joblog.Lost
	err := whenCopied(ctx, "", func() (err error) {
		if parts, err = s.recordsOf(ctx, id); err == nil && parts == nil {
			lost, err = s.root.Jobs().Lost()
		}
		return err
	})
	switch {
	case err != nil:
		return api.JobReport{}, err
	case parts != nil:
		return overview.DescribeParts(id, parts), nil
	}
	problem := problemf(api.CodeNotFound, "no job %q is running, or has ended in the last %d days; see `wattlease job list` and `wattlease job ended`", id, joblog.JobDays)
	for _, period := range overview.DescribeLost(lost) {
		if s.root.Now().Sub(period.Until) < joblog.JobDays*24*time.Hour {
			problem.Message += "; " + period.Text
		}
	}
	return api.JobReport{}, problem
}

// maxParts bounds one answer. It is above the size that Slurm allows an array by default.
const maxParts = 2000

// recordsOf returns the runs of the job with that name, or else of each of its parts.
func (s *server) recordsOf(ctx context.Context, name string) (parts [][]joblog.Record, _ error) {
	runs, err := s.root.Jobs().Job(ctx, name)
	if err != nil || runs != nil {
		return [][]joblog.Record{runs}, err
	}
	ids, err := s.root.Jobs().Parts(name)
	if len(ids) > maxParts {
		return nil, problemf(api.CodeInvalid, "job %q has %d tasks; ask for at most %d at a time, as in 11_[0-999]", name, len(ids), maxParts)
	}
	for i := 0; i < len(ids) && err == nil; i++ {
		if runs, err = s.root.Jobs().Job(ctx, ids[i]); runs != nil {
			parts = append(parts, runs)
		}
	}
	return parts, err
}

// whenCopied tries a read of the jobs' records again while this root is copying the others'. The advice ends any failure.
func whenCopied(ctx context.Context, advice string, read func() error) error {
	err := read()
	for began := time.Now(); errors.Is(err, joblog.ErrCopying) && time.Since(began) < copyingWait && ctx.Err() == nil; err = read() {
		time.Sleep(4 * recheck)
	}
	const cannot = "the leading root cannot answer from its records of jobs"
	_, worded := errors.AsType[*api.Problem](err)
	switch {
	case err == nil || worded || ctx.Err() != nil:
		return err
	case errors.Is(err, joblog.ErrCopying):
		return problemf(api.CodeUnknown, "%s: %v; try again in a minute%s", cannot, err, advice)
	}
	return problemf(api.CodeRefused, "%s: %v%s", cannot, err, advice)
}

func (s *server) usage(ctx context.Context, in *api.UsageQuery) (*answer[api.UsageReport], error) {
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
	return fromRecords(ctx, s, true, func() (api.UsageReport, error) {
		usage, err := s.root.Jobs().Usage(by, joblog.DayOf(q.Since), joblog.DayOf(q.Until))
		return overview.DescribeUsage(q, usage), err
	})
}

// placeFormat writes a joblog.Place as the next of a list. Its id is in hexadecimal, since that may hold any text.
const placeFormat = "%d.%d.%x"

func (s *server) ended(ctx context.Context, in *api.EndedQuery) (*answer[api.EndedJobs], error) {
	q := joblog.Query{
		Title: in.Name, Owner: state.Owner{User: in.User, Account: in.Account, Partition: in.Partition},
		From: in.Since.UnixMilli(), Until: cmp.Or(in.Until, time.Unix(math.MaxUint32, 0)).UnixMilli(), Most: in.Limit,
	}
	if in.After != "" {
		q.After = new(joblog.Place)
		if _, err := fmt.Sscanf(in.After, placeFormat, &q.After.Ended, &q.After.Started, &q.After.ID); err != nil {
			return nil, problemf(api.CodeInvalid, "after must be the next of an earlier answer")
		}
	}
	return fromRecords(ctx, s, in.After == "", func() (api.EndedJobs, error) {
		found, err := s.root.Jobs().Search(q)
		list := overview.DescribeEnded(*in, found)
		if found.More {
			last := found.Runs[len(found.Runs)-1]
			list.Next = fmt.Sprintf(placeFormat, last.Ended, last.Started, last.ID)
		}
		return list, err
	})
}

// fromRecords builds an answer from the archive, in the caller's turn. With fresh, that first gets the jobs that have only just ended.
func fromRecords[Out any](ctx context.Context, s *server, fresh bool, build func() (Out, error)) (a *answer[Out], _ error) {
	err := whenCopied(ctx, "", func() error {
		if fresh {
			s.root.Jobs().Flush(ctx)
		}
		return s.inTurn(ctx, func() error {
			value, err := build()
			a = encode(value).ready()
			return err
		})
	})
	return a, err
}
