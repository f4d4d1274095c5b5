package apiserver

import (
	"context"
	"time"

	"wattlease/internal/operator/overview"
)

// summary returns a capture that is no older than the caller's read barrier in
// anything that was saved.
func (s *server) summary(ctx context.Context) (*summary, error) {
	seen := callerOf(ctx).seen
	return s.summaries.get(ctx, func(c *summary) bool {
		hasNotices := c.Noticed >= seen.Noticed
		return time.Since(c.Time) < summaryLife && c.Covers(*seen) && hasNotices
	})
}

// detail is like summary, but may lack the last job notices.
func (s *server) detail(ctx context.Context) (*detail, error) {
	return s.detailSince(ctx, callerOf(ctx).seen)
}

// detailSince returns a recent capture that has every operator's change that seen has.
func (s *server) detailSince(ctx context.Context, seen *overview.Stamp) (*detail, error) {
	return s.details.get(ctx, func(c *detail) bool { return time.Since(c.Time) < detailLife && c.Covers(*seen) })
}

// withJobs returns d or a later capture, with every notice that the caller's barrier saw.
func (s *server) withJobs(ctx context.Context, d *detail) (*detail, error) {
	willDo := func(c *detail) bool { return !c.Time.Before(d.Time) && c.JobsRevision >= callerOf(ctx).seen.Noticed }
	if willDo(d) {
		return d, nil
	}
	return s.rejobbed.get(ctx, willDo)
}

// settledDetail also waits a while for readings from after the last change, or an
// operator who asks what a change did would be shown the second before it. So it
// does for those that an election or a takeover has interrupted.
func (s *server) settledDetail(ctx context.Context) (*detail, error) {
	changed := *s.changed.Load() // the caller's barrier has set it
	asked := time.Now()
	d, err := s.detail(ctx)
	for err == nil && d.worthRetaking(changed, asked) {
		d, err = s.details.fresh(ctx)
	}
	if err != nil {
		return nil, err
	}
	return s.withJobs(ctx, d)
}

// worthRetaking reports whether better readings may still come in time.
func (d *detail) worthRetaking(changed, asked time.Time) bool {
	readBeforeChange := d.Time.Add(-d.Age).Before(changed)
	if readBeforeChange && d.Time.Sub(changed) < readingsWait {
		return true
	}
	return d.interrupted && time.Since(asked) < readingsWait
}

// withDetail builds something from a settled capture, in the caller's turn. It takes
// the newest capture then, so that callers that wait keep no old ones in memory.
func (s *server) withDetail(ctx context.Context, build func(*detail) error) error {
	if _, err := s.settledDetail(ctx); err != nil {
		return err
	}
	return s.inTurn(ctx, func() error {
		d, err := s.newestDetail(ctx)
		if err == nil {
			d, err = s.withJobs(ctx, d)
		}
		if err != nil {
			return err
		}
		return build(d)
	})
}

// inTurn runs work whose cost follows the size of the cluster, its history or a hostlist.
func (s *server) inTurn(ctx context.Context, work func() error) error {
	return s.turns.Run(ctx, sharedName(callerOf(ctx).Account), work)
}
