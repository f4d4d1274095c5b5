package meterd

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
)

// stalling is a cluster whose answer reaches a reader that has been paused meanwhile, and that reader's clock.
type stalling struct {
	now   clock.Time
	pause time.Duration
}

func (s *stalling) Now() clock.Time { return s.now }

func (s *stalling) Draw(context.Context, int, bool) (api.Draw, error) {
	s.now = s.now.Add(s.pause)
	return api.Draw{}, nil
}

func (s *stalling) SetLoad(ctx context.Context, _ api.SetLoad) (api.Saved, error) {
	return api.Saved{}, ctx.Err()
}

func TestAReaderThatWasPausedUsesNothingFromBefore(t *testing.T) {
	s := &stalling{pause: time.Minute}
	r := &reader{roots: s, clock: s, log: slog.New(slog.DiscardHandler)}
	if _, _, err := r.ask(t.Context(), 5, false); err == nil {
		t.Error("the draw of a minute ago is taken for the present one")
	}
	r.send(t.Context(), 0, &sender{}, api.SetLoad{}, func(uint64) { t.Error("the load of a minute ago is saved") })
}
