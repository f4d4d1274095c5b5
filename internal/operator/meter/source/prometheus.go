package source

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"time"

	promapi "github.com/prometheus/client_golang/api"
	prom "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"wattlease/internal/operator/meter"
)

// mostConnections is how many a reader has to one server. Prometheus takes 512 from all its users, and runs 20 queries at once.
const mostConnections = 8

// Server is one Prometheus. Its sources share a few connections, and those that differ only in their labels' values share a query.
type Server struct {
	LookBack time.Duration // is asked for even where less would do, so that a check can tell an old sample from none

	url       string
	transport *http.Transport
	filling   map[batchKey]*batch
}

// NewServer takes nil for the machine's authorities.
func NewServer(url string, ca *x509.CertPool) *Server {
	return &Server{url: url, filling: map[batchKey]*batch{}, transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: ca, MinVersion: tls.VersionTLS12}, MaxConnsPerHost: mostConnections, MaxIdleConnsPerHost: mostConnections,
		DisableCompression: true, // that would be half of the server's work
	}}
}

// Asking is how a source's samples are asked for.
type Asking struct {
	Authorization string        // the header's value, or ""
	Within        time.Duration // an older sample is as good as none
	Every         time.Duration // at most, between two polls
	Fresh         time.Duration // for so long one answer serves all the sources that it has
}

// Prometheus is the series that one selector picks. It asks for their raw samples, since the server goes on giving
// a dead exporter's last value for 5 minutes, and any function of that, such as sum, bears the present time.
type Prometheus struct {
	Series int     // how many there must be; a sum that lacks one would look like a lower load
	Scale  float64 // the watts of one

	query    string
	selector selector
	batch    *batch
}

// Source returns that of a query. All of a server's must be made before one is read.
func (s *Server) Source(query string, asking Asking) *Prometheus {
	selector, understood := parseSelector(query)
	p, key := &Prometheus{query: query, selector: selector}, batchKey{asking, selector.shape()}
	if p.batch = s.filling[key]; !understood || p.batch == nil || len(p.batch.sources) == mostInBatch {
		p.batch = &batch{Asking: asking, server: s, turn: make(chan struct{}, 1)}
	}
	if p.batch.sources = append(p.batch.sources, p); understood {
		s.filling[key] = p.batch
	}
	return p
}

func (p *Prometheus) String() string {
	return fmt.Sprintf("prometheus %s, %s", p.batch.server.url, p.query)
}

// Read implements Source. It gives a value for each series.
func (p *Prometheus) Read(ctx context.Context) ([]meter.Value, error) {
	a, err := p.batch.answer(ctx)
	if err != nil {
		return nil, err
	}
	all := a.series[p]
	if len(all) != p.Series {
		return nil, fmt.Errorf("%d series have a sample from the last %v, and the file's `series` is %d", len(all), p.batch.within(), p.Series)
	}
	values := make([]meter.Value, len(all))
	for i, series := range all {
		values[i] = meter.Value{Watts: float64(series.Values[len(series.Values)-1].Value) * p.Scale, Scrape: a.dateLast(series.Values, p.batch.Every)}
	}
	return values, nil
}

// Close implements Source. Another source of the same server connects again.
func (p *Prometheus) Close() { p.batch.server.transport.CloseIdleConnections() }

func query[T model.Value](ctx context.Context, client promapi.Client, expression string, at time.Time) (T, error) {
	value, _, _, err := prom.NewAPI(client).Query(ctx, expression, at)
	typed, ok := value.(T)
	if err == nil && !ok {
		err = errors.New("the answer is not a list of samples")
	}
	return typed, err
}
