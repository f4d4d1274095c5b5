package source

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	promapi "github.com/prometheus/client_golang/api"
	prom "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"wattlease/internal/base/text"
	"wattlease/internal/operator/meter"
)

// Prometheus is the series that one selector picks. It asks for their raw samples, since the server goes on giving
// a dead exporter's last value for 5 minutes, and any function of that, such as sum, bears the present time.
type Prometheus struct {
	URL    string
	Query  string
	Series int           // how many there must be; a sum that lacks one would look like a lower load
	Scale  float64       // the watts of one
	Within time.Duration // an older sample is as good as none

	Authorization string         // the header's value, or ""
	CA            *x509.CertPool // nil for the machine's

	transport *http.Transport
}

func (p *Prometheus) String() string { return fmt.Sprintf("prometheus %s, %s", p.URL, p.Query) }

// RoundTrip adds the secret to a request, unless that has been redirected.
func (p *Prometheus) RoundTrip(request *http.Request) (*http.Response, error) {
	if p.Authorization != "" && request.Response == nil {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", p.Authorization)
	}
	return p.transport.RoundTrip(request)
}

// Read implements Source. It gives a value for each series, dated by the server's own clock.
func (p *Prometheus) Read(ctx context.Context) ([]meter.Value, error) {
	if p.transport == nil {
		p.transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: p.CA, MinVersion: tls.VersionTLS12}}
	}
	client, err := promapi.NewClient(promapi.Config{Address: p.URL, RoundTripper: p})
	if err != nil {
		return nil, err
	}
	now, err := query[*model.Scalar](ctx, client, "time()", time.Time{})
	if err != nil {
		return nil, err
	}
	all, err := query[model.Matrix](ctx, client, fmt.Sprintf("%s[%v]", p.Query, model.Duration(p.Within)), now.Timestamp.Time())
	if refusal, ok := errors.AsType[*prom.Error](err); ok && refusal.Type == prom.ErrBadData {
		return nil, fmt.Errorf(`the query must be a plain selector such as power_watts{feed="a"}, as sum() and other functions hide stale samples; `+
			"its series are added up here (the server says: %s)", text.Printable(refusal.Msg))
	}
	if err != nil {
		return nil, err
	}
	if all = slices.DeleteFunc(all, func(s *model.SampleStream) bool { return len(s.Values) == 0 }); len(all) != p.Series {
		return nil, fmt.Errorf("%d series have a sample from the last %v, and the file's `series` is %d", len(all), p.Within, p.Series)
	}
	slices.SortFunc(all, func(a, b *model.SampleStream) int { return strings.Compare(a.Metric.String(), b.Metric.String()) })
	values := make([]meter.Value, len(all))
	for i, series := range all {
		last := series.Values[len(series.Values)-1]
		values[i] = meter.Value{Watts: float64(last.Value) * p.Scale, Age: now.Timestamp.Sub(last.Timestamp), Dated: true}
	}
	return values, nil
}

func query[T model.Value](ctx context.Context, client promapi.Client, expression string, at time.Time) (T, error) {
	value, _, _, err := prom.NewAPI(client).Query(ctx, expression, at)
	typed, ok := value.(T)
	if err == nil && !ok {
		err = errors.New("the answer is not a list of samples")
	}
	return typed, err
}

// Close implements Source.
func (p *Prometheus) Close() {
	if p.transport != nil {
		p.transport.CloseIdleConnections()
	}
}
