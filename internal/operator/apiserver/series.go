package apiserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

const (
	samplePeriod = 500 * time.Millisecond
	seriesLength = int(10 * time.Minute / samplePeriod)
)

// series is the recent past, for a page that has just been opened. Prometheus
// keeps the rest.
type series struct {
	mu      sync.Mutex
	samples []api.Sample // only appended to
}

// sample runs until the root stops.
func (s *server) sample() {
	ctx := s.root.Context()
	defer s.peers.CloseIdleConnections()
	for tick := time.Tick(samplePeriod); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		switch status := s.root.Replicas(); {
		case status.Leading:
			s.sampleAsLeader(ctx, status.ID)
		case canForward(status):
			_ = s.root.Do(ctx, func(_ clock.Time, r *root.Root) { s.watcher.Follow(status.Leader, r.State()) }) // it has stopped
		}
	}
}

func (s *server) sampleAsLeader(ctx context.Context, id int) {
	summary, err := s.summaries.fresh(ctx)
	if err != nil {
		return
	}
	earlier := s.series.after(0)
	s.series.add(summary.Sample())
	s.recordDraw(ctx, summary)
	for _, event := range s.watcher.Lead(id, summary.term, summary.Summary, earlier) {
		s.log.Info(event.Title, "event", event.Kind) // which is all that remains of it, if this root stops leading now
		_ = s.whileLeading(ctx, func(_ clock.Time, r *root.Root) { r.Submit(event, func(state.Result, error) {}) })
	}
}

// withDepartures takes them from the last sample's summary, so that a lowering waits for no
// capture. That will not do for a new leader, which must hear the managers first, nor while
// devices are known to draw above their grants, since the excess changes with those.
func (s *server) withDepartures(ctx context.Context, stamp overview.Stamp) (overview.Stamp, error) {
	term := s.root.Replicas().Term
	recent, err := s.summaries.get(ctx, func(c *summary) bool {
		if stamp.Overdrawn || c.Excess > 0 {
			return c.Revision >= stamp.Revision && time.Since(c.Time) < summaryLife
		}
		return c.term == term && time.Since(c.Time) < 4*samplePeriod
	})
	if err != nil {
		return stamp, err
	}
	return stamp.WithDepartures(recent.Summary), nil
}

// add keeps the samples in order. If the clock is behind the last leader's, the earlier ones are moved back to fit.
func (s *series) add(samples ...api.Sample) {
	if len(samples) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.samples) - 1; last >= 0 && s.samples[last].UnixMS >= samples[0].UnixMS {
		back := s.samples[last].UnixMS - samples[0].UnixMS + samplePeriod.Milliseconds()
		s.samples = slices.Clone(s.samples)
		for i := range s.samples {
			s.samples[i].UnixMS -= back
		}
	}
	s.samples = append(s.samples, samples...)
	s.samples = s.samples[max(0, len(s.samples)-seriesLength):]
}

// newest returns the time of the last sample, or 0.
func (s *series) newest() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.samples) == 0 {
		return 0
	}
	return s.samples[len(s.samples)-1].UnixMS
}

func (s *series) after(unixMS int64) []api.Sample {
	s.mu.Lock()
	samples := s.samples
	s.mu.Unlock()
	after := max(unixMS, time.Now().Add(-time.Duration(seriesLength)*samplePeriod).UnixMilli())
	if first := slices.IndexFunc(samples, func(s api.Sample) bool { return s.UnixMS > after }); first >= 0 {
		return samples[first:]
	}
	return []api.Sample{}
}

func (s *series) since(_ context.Context, in *struct {
	SinceMS int64 `query:"since_ms" doc:"Only samples after this Unix time"`
}) (*answer[[]api.Sample], error) {
	return encode(s.after(in.SinceMS)), nil
}
