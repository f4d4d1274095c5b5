// Package meterd is `wattlease meter`: it reads a file of meters, polls them, and sends their loads to the roots.
package meterd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/meter"
)

// pollTimeout leaves a source time to connect and to ask.
const pollTimeout = 3 * time.Second

// Roots is the part of a client that a reader uses.
type Roots interface {
	Draw(ctx context.Context, seconds int) (api.Draw, error)
	SetLoad(ctx context.Context, r api.SetLoad) (api.Saved, error)
}

type reader struct {
	roots Roots
	log   *slog.Logger
	clock clock.Clock

	mu      sync.Mutex // guards the cluster and the meters
	cluster meter.Cluster
	meters  []*followed
	heard   clock.Time // when the roots last answered
	outage  news
}

type followed struct {
	*meter.Meter
	sending        bool
	state, refusal news
}

// news logs a condition when it begins and when it ends, however often it is seen in between.
type news struct{ last string }

func (n *news) changesTo(condition string) bool {
	changed := condition != n.last
	n.last = condition
	return changed
}

// Run serves the meters until the context ends, or the roots turn its token away. It leaves the loads in place, so that their fallbacks follow.
func Run(ctx context.Context, entries []Entry, roots Roots, log *slog.Logger) error {
	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	r := &reader{roots: roots, log: log, clock: clock.Uptime{}}
	for _, e := range entries {
		m := &followed{Meter: meter.New(r.clock.Now(), e.Terms, &r.cluster)}
		r.meters = append(r.meters, m)
		running.Go(func() { r.poll(ctx, e, m.Meter) })
	}
	log.Info("reading", "meters", len(entries))
	for range ticks(ctx, meter.Turn) {
		if err := r.turn(ctx, &running); err != nil {
			return err
		}
	}
	return nil
}

// ticks yields at once, and then in each period until the context ends.
func ticks(ctx context.Context, period time.Duration) func(yield func() bool) {
	return func(yield func() bool) {
		for tick := time.Tick(period); ctx.Err() == nil && yield(); {
			select {
			case <-tick:
			case <-ctx.Done():
			}
		}
	}
}

// Read polls each of a meter's sources once.
func (e *Entry) Read(ctx context.Context) (all []meter.Value, _ error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for _, s := range e.Sources {
		values, err := s.Read(ctx)
		if err != nil {
			return nil, fmt.Errorf("%v: %w", s, err)
		}
		all = append(all, values...)
	}
	return all, nil
}

// Close ends the connections of a meter's sources.
func (e *Entry) Close() {
	for _, s := range e.Sources {
		s.Close()
	}
}

func (r *reader) poll(ctx context.Context, e Entry, m *meter.Meter) {
	defer e.Close()
	for range ticks(ctx, e.PollEvery()) {
		began := r.clock.Now()
		values, err := e.Read(ctx)
		r.mu.Lock()
		if err != nil {
			m.Failed(err)
		} else {
			m.Read(began, r.clock.Now(), values)
		}
		r.mu.Unlock()
	}
}

// turn asks for the draw, and sends the loads that are due. None of those waits for another.
func (r *reader) turn(ctx context.Context, running *sync.WaitGroup) error {
	call, cancel := context.WithTimeout(ctx, meter.CallTimeout)
	defer cancel()
	draw, err := r.roots.Draw(call, meter.SecondsToAsk(r.clock.Now().Sub(r.heard)))
	now := r.clock.Now()
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.CodeForbidden {
		return err
	}
	if err != nil {
		if ctx.Err() == nil && r.outage.changesTo("out") {
			r.log.Warn("the roots do not tell the nodes' draw, so no load is sent", "cause", err)
		}
		return nil
	}
	if r.heard = now; r.outage.changesTo("") {
		r.log.Info("the roots answer again")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cluster.Hear(now, draw)
	for _, m := range r.meters {
		if m.sending {
			continue
		}
		if request, due := m.Next(now); due {
			m.sending = true
			running.Go(func() { r.send(ctx, m, request) })
		}
		r.logState(now, m)
	}
	return nil
}

func (r *reader) send(ctx context.Context, m *followed, request api.SetLoad) {
	call, cancel := context.WithTimeout(ctx, meter.CallTimeout)
	defer cancel()
	saved, err := r.roots.SetLoad(call, request)
	r.mu.Lock()
	defer r.mu.Unlock()
	m.sending = false
	if problem, refused := errors.AsType[*api.Problem](err); refused && m.refusal.changesTo(problem.Code) {
		r.log.Error("the roots refuse the load", "meter", m.Name, "cause", err)
	} else if err == nil {
		m.Saved(saved.Revision)
		m.refusal.changesTo("")
	}
}

func (r *reader) logState(now clock.Time, m *followed) {
	switch doubt := m.Doubt(now); {
	case doubt != nil:
		if m.state.changesTo("doubt") {
			r.log.Warn("the meter is not believed, so its load goes to the fallback unless another reader has it", "meter", m.Name, "cause", doubt)
		}
	case !m.Believed(now):
	case m.StandsBy(now):
		if m.state.changesTo("standby") {
			r.log.Info("another reader sends the load, and this one stands by", "meter", m.Name)
		}
	case m.state.changesTo("sending"):
		r.log.Info("the meter is believed, and its load is sent", "meter", m.Name)
	}
}
