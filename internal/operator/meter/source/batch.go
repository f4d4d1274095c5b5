package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	promapi "github.com/prometheus/client_golang/api"
	prom "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/meter"
)

const (
	// mostInBatch keeps a query and its answer small.
	mostInBatch = 1000

	// lookAhead is how far past the server's present a query reaches. Once its clock is set back, its newest samples lie there,
	// and it would give the older ones as new.
	lookAhead = time.Hour
)

type batchKey struct {
	Asking
	shape string
}

// batch is some of a server's sources, which one query serves.
type batch struct {
	Asking
	server  *Server
	sources []*Prometheus

	turn       chan struct{} // is full while a goroutine uses the fields below
	expression string
	pickedBy   map[model.Fingerprint][]*Prometheus // for each series of the last answer
	last       *answer
	failure    error
	ended      clock.Time // of the query that gave one of those
}

// answer is never changed once it is given out.
type answer struct {
	present        model.Time // by the server's clock
	asked, told    clock.Time // between which that was
	samplesArrived clock.Time
	series         map[*Prometheus][]*model.SampleStream // always in the same order
}

func (b *batch) within() time.Duration { return max(b.Within, b.server.LookBack) }

// answer asks the server, unless another source has just done so.
func (b *batch) answer(ctx context.Context) (*answer, error) {
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return nil, errors.New("the server does not answer in time")
	}
	if b.ended == 0 || (clock.Uptime{}).Now().Sub(b.ended) >= b.Fresh {
		a, err := b.ask(ctx)
		if ctx.Err() != nil { // the others may have more time
			return a, err
		}
		b.last, b.failure, b.ended = a, err, clock.Uptime{}.Now()
	}
	return b.last, b.failure
}

// RoundTrip adds the secret to a request, unless that has been redirected.
func (b *batch) RoundTrip(request *http.Request) (*http.Response, error) {
	if b.Authorization != "" && request.Response == nil {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", b.Authorization)
	}
	return b.server.transport.RoundTrip(request)
}

func (b *batch) ask(ctx context.Context) (*answer, error) {
	client, err := promapi.NewClient(promapi.Config{Address: b.server.url, RoundTripper: b})
	if err != nil {
		return nil, err
	}
	expression, a := b.merged(), &answer{asked: clock.Uptime{}.Now()}
	now, err := query[*model.Scalar](ctx, client, "time()", time.Time{})
	if err != nil {
		return nil, err
	}
	a.present, a.told = now.Timestamp, clock.Uptime{}.Now()
	all, err := query[model.Matrix](ctx, client, fmt.Sprintf("%s[%v]", expression, model.Duration(b.within()+lookAhead)), a.present.Add(lookAhead).Time())
	if refusal, ok := errors.AsType[*prom.Error](err); ok && refusal.Type == prom.ErrBadData {
		return nil, fmt.Errorf(`the query must be a plain selector such as power_watts{feed="a"}, as sum() and other functions hide stale samples; `+
			"its series are added up here (the server says: %s)", text.Printable(refusal.Msg))
	}
	if err != nil {
		return nil, err
	}
	a.samplesArrived, a.series = clock.Uptime{}.Now(), b.dealOut(all)
	return a, nil
}

func (b *batch) merged() string {
	if len(b.sources) == 1 {
		return b.sources[0].query
	}
	if b.expression == "" {
		var selectors []*selector
		for _, p := range b.sources {
			selectors = append(selectors, &p.selector)
		}
		b.expression = merge(selectors)
	}
	return b.expression
}

// dealOut gives each source the series that its own selector picks.
func (b *batch) dealOut(all model.Matrix) map[*Prometheus][]*model.SampleStream {
	dealt, pickedBy := make(map[*Prometheus][]*model.SampleStream, len(b.sources)), make(map[model.Fingerprint][]*Prometheus, len(all))
	for _, series := range all {
		id := series.Metric.Fingerprint()
		sources, known := b.pickedBy[id]
		if !known {
			for _, p := range b.sources {
				if len(b.sources) == 1 || p.selector.picks(series.Metric) {
					sources = append(sources, p)
				}
			}
		}
		if pickedBy[id] = sources; len(series.Values) > 0 {
			for _, p := range sources {
				dealt[p] = append(dealt[p], series)
			}
		}
	}
	for _, own := range dealt {
		slices.SortFunc(own, func(a, b *model.SampleStream) int { return cmp.Compare(a.Metric.Fingerprint(), b.Metric.Fingerprint()) })
	}
	b.pickedBy = pickedBy
	return dealt
}

// dateLast says when the last of a series' samples was taken. One that is dated ahead of the server is news only if the
// poll before had another: either its exporter's clock is ahead, or the server's was set back and no more will come.
func (a *answer) dateLast(samples []model.SamplePair, polledEvery time.Duration) meter.Scrape {
	stamp := samples[len(samples)-1].Timestamp
	age := a.present.Sub(stamp)
	scrape := meter.Scrape{Stamp: int64(stamp), From: a.asked.Add(-age), To: min(a.told.Add(-age), a.samplesArrived)}
	if scrape.From > a.samplesArrived {
		scrape.From, scrape.Ahead = a.asked.Add(-polledEvery), true
	}
	if len(samples) > 1 {
		scrape.Every = stamp.Sub(samples[len(samples)-2].Timestamp)
	}
	return scrape
}
