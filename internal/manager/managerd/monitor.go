package managerd

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"wattlease/internal/protocol/datagram"
)

// stuck is how long the event loop may take to answer before it counts as hung.
const stuck = time.Second

// monitor serves metrics and health. It can change nothing.
type monitor struct{ process *process }

func serveMonitor(p *process) (stop func(), err error) {
	config := p.config
	if config.Listen == nil {
		config.Listen = net.Listen
	}
	listener, err := config.Listen("tcp", config.Monitor)
	if err != nil {
		return nil, fmt.Errorf("serve metrics: %w", err)
	}
	m, registry, mux := monitor{p}, prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(m, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4, DisableCompression: true}))
	mux.HandleFunc("GET /healthz", m.health(false))
	mux.HandleFunc("GET /readyz", m.health(true))
	server := &http.Server{Handler: mux, ReadTimeout: 5 * time.Second, WriteTimeout: 5 * time.Second, MaxHeaderBytes: 16 << 10}
	go func() { _ = server.Serve(listener) }() // ends with Close
	config.Log.Info("serving metrics and health", "url", "http://"+listener.Addr().String())
	return func() { _ = server.Close() }, nil
}

// status asks each event loop, so that a hung one is not reported as healthy.
func (m monitor) status(ctx context.Context) (sum status, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stuck)
	defer cancel()
	for _, l := range m.process.allLoops() {
		answer := make(chan status, 1)
		_ = l.Post(ctx, func() { answer <- l.status }) // a failure shows as no answer
		select {
		case own := <-answer:
			sum.add(own)
		case <-ctx.Done():
			return status{}, fmt.Errorf("the event loop did not answer within %v", stuck)
		}
	}
	return sum, nil
}

func (m monitor) health(needLeader bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch s, err := m.status(r.Context()); {
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		case needLeader && !s.led:
			http.Error(w, "no root leader answers", http.StatusServiceUnavailable)
		default:
			fmt.Fprintln(w, "ok")
		}
	}
}

// Describe implements prometheus.Collector. It describes nothing, since the loop
// does not run yet when the collector is registered.
func (monitor) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m monitor) Collect(out chan<- prometheus.Metric) {
	describe := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc("wattlease_manager_"+name, help, labels, nil)
	}
	gauge := func(name, help string, value int64) {
		out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.GaugeValue, float64(value))
	}
	s, err := m.status(context.Background())
	if err != nil {
		out <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	var led int64
	if s.led {
		led = 1
	}
	gauge("has_leader", "Whether a root leader has answered in the last second.", led)
	gauge("enclaves", "Enclaves served.", int64(s.Enclaves))
	gauge("nodes", "Nodes in those enclaves.", int64(s.Nodes))
	gauge("answering_nodes", "Nodes that answer.", int64(s.Answering))
	gauge("offer_watts", "What the root offers those enclaves, above floors.", int64(s.Offer))
	gauge("held_watts", "The most that their nodes may be using, above floors.", int64(s.Held))

	counts := datagram.Stats{Dropped: map[string]uint64{}}
	for _, l := range m.process.allLoops() {
		own := l.Stats()
		counts.Received, counts.Sent = counts.Received+own.Received, counts.Sent+own.Sent
		for reason, n := range own.Dropped {
			counts.Dropped[reason] += n
		}
	}
	passed := describe("datagrams_total", "Authentic datagrams.", "direction")
	out <- prometheus.MustNewConstMetric(passed, prometheus.CounterValue, float64(counts.Received), "received")
	out <- prometheus.MustNewConstMetric(passed, prometheus.CounterValue, float64(counts.Sent), "sent")
	dropped := describe("dropped_datagrams_total", "Datagrams that were refused or could not be sent.", "reason")
	for reason, n := range counts.Dropped {
		out <- prometheus.MustNewConstMetric(dropped, prometheus.CounterValue, float64(n), reason)
	}
}
