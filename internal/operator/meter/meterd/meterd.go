// Package meterd is `wattlease meter`: it reads a file of meters, polls them, and sends their loads to the roots.
package meterd

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/meter"
)

// linesPerCall is how many lines of a table add one CallTimeout to their call.
const linesPerCall = 4000

// togetherAfter is by when the polls of thousands of sources have all been started.
const togetherAfter = 250 * time.Millisecond

// Roots is the part of a client that a reader uses.
type Roots interface {
	Draw(ctx context.Context, seconds int, circuits bool) (api.Draw, error)
	SetLoad(ctx context.Context, r api.SetLoad) (api.Saved, error)
}

type reader struct {
	roots Roots
	log   *slog.Logger
	clock clock.Clock

	mu      sync.Mutex // guards the cluster and the meters
	cluster meter.Cluster
	meters  []*followed
	table   *table // nil if the file has no circuits
	began   clock.Time
	heard   clock.Time // when the roots last answered
	outage  news
	catches catches
}

func newReader(roots Roots, cache string, log *slog.Logger) *reader {
	return &reader{
		roots: roots, log: log, clock: clock.Uptime{}, began: clock.Uptime{}.Now(),
		catches: catches{dir: cache, meters: map[string]*meter.Meter{}, kept: map[string]bool{}},
	}
}

type followed struct {
	*meter.Meter
	sender
	state news
}

// sender is the part of a load that its calls touch.
type sender struct {
	sending bool
	refusal news
}

// news logs a condition when it begins and when it ends, however often it is seen in between.
type news struct{ last string }

func (n *news) changesTo(condition string) bool {
	changed := condition != n.last
	n.last = condition
	return changed
}

// Run serves the meters until the context ends, or the roots turn its token away. It leaves the loads in place, so that their fallbacks follow.
// What the next reader must know goes into the directory cache.
func Run(ctx context.Context, f *File, roots Roots, cache string, log *slog.Logger) error {
	ctx, stop := context.WithCancel(ctx)
	defer f.Close()
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	r := newReader(roots, cache, log)
	for _, e := range f.Meters {
		m := &followed{Meter: meter.New(r.clock.Now(), e.Terms, &r.cluster)}
		r.meters = append(r.meters, m)
		r.resumeCatch("meter", m.Meter)
		running.Go(func() { r.poll(ctx, e.Sources, e.PollEvery(), 0, readInto(m.Meter)) })
	}
	if len(f.Circuits) > 0 {
		r.followCircuits(ctx, f, &running)
	}
	running.Go(func() { r.keepCatches(ctx) })
	log.Info("reading", "meters", len(f.Meters), "circuits", len(f.Circuits))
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

// take is told of each poll, under the reader's lock.
type take func(began, now clock.Time, values []meter.Value, err error)

func readInto(m *meter.Meter) take {
	return func(began, now clock.Time, values []meter.Value, err error) {
		if err != nil {
			m.Failed(err)
		} else {
			m.Read(began, now, values)
		}
	}
}

// poll begins after a share of its period, unless its sources are read together with others.
func (r *reader) poll(ctx context.Context, sources Sources, period time.Duration, phase float64, take take) {
	first := time.Duration(phase * float64(period))
	if sources.areScraped() {
		first = r.began.Add(togetherAfter).Sub(r.clock.Now())
	}
	select {
	case <-time.After(first):
	case <-ctx.Done():
	}
	for range ticks(ctx, period) {
		began := r.clock.Now()
		values, err := sources.Read(ctx)
		now := r.clock.Now()
		r.mu.Lock()
		take(began, now, values, err)
		r.mu.Unlock()
	}
}

// ask returns the roots' answer, and when it came. Its ages count from then, so one that may have lain about is dropped.
func (r *reader) ask(ctx context.Context, seconds int, circuits bool) (api.Draw, clock.Time, error) {
	asked := r.clock.Now()
	ctx, cancel := context.WithTimeout(ctx, meter.CallTimeout)
	defer cancel()
	draw, err := r.roots.Draw(ctx, seconds, circuits)
	now := r.clock.Now()
	if err == nil && now.Sub(asked) > meter.CallTimeout {
		err = errors.New("this reader was held up")
	}
	return draw, now, err
}

// turn asks for the draw, and sends the loads that are due. None of those waits for another.
func (r *reader) turn(ctx context.Context, running *sync.WaitGroup) error {
	draw, now, err := r.ask(ctx, meter.SecondsToAsk(r.clock.Now().Sub(r.heard)), false)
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
			running.Go(func() { r.send(ctx, now, &m.sender, request, m.Saved) })
		}
		r.logState(now, m)
	}
	r.turnOfTable(ctx, now, running)
	return nil
}

// send counts its time from when the load was worked out. A reader that was paused since must not put that in the place of the fallback.
func (r *reader) send(ctx context.Context, made clock.Time, s *sender, request api.SetLoad, saved func(revision uint64)) {
	table := cmp.Or(request.Table, &api.CircuitTable{})
	call, cancel := context.WithTimeout(ctx, meter.CallTimeout*time.Duration(1+len(table.Lines)/linesPerCall)-r.clock.Now().Sub(made))
	defer cancel()
	answer, err := r.roots.SetLoad(call, request)
	r.mu.Lock()
	defer r.mu.Unlock()
	s.sending = false
	switch problem, refused := errors.AsType[*api.Problem](err); {
	case err == nil:
		saved(answer.Revision)
		s.refusal.changesTo("")
	case refused && table.After == 0 && s.refusal.changesTo(problem.Code): // a part of a table is refused if another reader came first
		r.log.Error("the roots refuse the load", "load", request.Name, "cause", err)
	}
}

func (r *reader) logState(now clock.Time, m *followed) {
	switch doubt := m.Doubt(now); {
	case doubt != nil:
		if m.state.changesTo("doubt") {
			r.log.Warn("the meter is not believed, so its load goes to the fallback unless another reader has it", "meter", m.Name, "cause", doubt)
		}
	case !m.Believed(now):
	case m.StandsBy(now) && now.Sub(r.began) < 3*time.Second: // the load may be its own, from before a restart
	case m.StandsBy(now):
		if m.state.changesTo("standby") {
			r.log.Info("another reader sends the load, and this one stands by", "meter", m.Name)
		}
	case m.state.changesTo("sending"):
		r.log.Info("the meter is believed, and its load is sent", "meter", m.Name)
	}
}
