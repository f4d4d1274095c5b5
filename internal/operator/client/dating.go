package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"wattlease/internal/operator/api"
)

// A root cannot tell for how long a notice was on its way, so the client dates it, by that root's clock.

// readingLife is how long a reading of a root's clock is used. Two clocks drift apart by under a millisecond meanwhile.
const readingLife = 5 * time.Second

// edge says which end of a job's run a notice tells of.
type edge int

const (
	noNotice edge = iota
	runStart
	runEnd
)

// reading is what a root's clock showed at some time between asked and answered.
type reading struct {
	shown           time.Time // zero for an older root
	asked, answered time.Time
}

// date returns the root's time for an edge of a run. It errs towards the middle of the run, so no delay can lengthen that.
func (r *reading) date(e edge, at time.Time) time.Time {
	if e == runStart {
		return r.shown.Add(at.Sub(r.asked))
	}
	return r.shown.Add(at.Sub(r.answered))
}

type sinceKey struct{}

// Since marks a notice as telling of something that happened at an earlier time than its call.
func Since(ctx context.Context, happened time.Time) context.Context {
	return context.WithValue(ctx, sinceKey{}, happened)
}

// dateNotice adds the headers that date a notice at one root.
func (c *Client) dateNotice(ctx context.Context, r *call, root int, header http.Header) error {
	happened, given := ctx.Value(sinceKey{}).(time.Time)
	if !given {
		happened = r.began
	}
	clock, err := c.readClock(ctx, root)
	if err != nil {
		return err
	}
	if !clock.shown.IsZero() {
		header.Set(api.HeaderDate, fmt.Sprint(clock.date(r.edge, happened).UnixMilli()))
	}
	header.Set(api.HeaderWaited, fmt.Sprint(time.Since(happened).Milliseconds()))
	return nil
}

// readClock returns a recent reading of a root's clock.
func (c *Client) readClock(ctx context.Context, root int) (*reading, error) {
	if last := c.clocks[root].Load(); last != nil && time.Since(last.answered) < readingLife {
		return last, nil
	}
	return share(ctx, c, fmt.Sprint("clock ", root), func(ctx context.Context) (*reading, error) {
		asked := time.Now()
		health, err := c.health(ctx, root, 0)
		if err != nil {
			return nil, err
		}
		next := &reading{health.Time, asked, time.Now()}
		c.clocks[root].Store(next)
		return next, nil
	})
}
