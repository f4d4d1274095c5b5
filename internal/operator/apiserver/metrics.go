package apiserver

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"wattlease/internal/operator/api"
	"wattlease/internal/root"
	"wattlease/internal/root/consensus"
)

type metrics struct {
	registry *prometheus.Registry // all but what a scrape has
	requests *prometheus.CounterVec
	seconds  *prometheus.HistogramVec
}

func newMetrics() *metrics {
	m := &metrics{
		registry: prometheus.NewRegistry(),
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "wattlease_api_requests_total", Help: "API calls that this root answered.",
		}, []string{"operation", "status"}),
		seconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "wattlease_api_request_duration_seconds", Help: "Time to answer an API call, long polls included.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}, []string{"operation"}),
	}
	m.registry.MustRegister(m.requests, m.seconds, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (m *metrics) count(operation string, status int) {
	m.requests.WithLabelValues(operation, strconv.Itoa(status)).Inc()
}

func (m *metrics) observe(ctx huma.Context, next func(huma.Context)) {
	began := time.Now()
	next(ctx)
	m.count(ctx.Operation().OperationID, ctx.Status())
	m.seconds.WithLabelValues(ctx.Operation().OperationID).Observe(time.Since(began).Seconds())
}

// serveMetrics gives this root's own metrics.
func (s *server) serveMetrics(w http.ResponseWriter, r *http.Request) {
	account, err := s.identify(r)
	if err != nil {
		writeProblem(w, s.undone(err))
		return
	}
	if problem := s.permit(r.Context(), scrapers, account); problem != nil {
		writeProblem(w, s.noteDenial(account.Name, r.URL.Path, problem))
		return
	}
	captured, err := s.captureScrape(r.Context())
	if errors.Is(err, root.ErrNotLeader) {
		captured = scrape{server: s}
	} else if err != nil {
		writeProblem(w, s.undone(err))
		return
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(captured)
	promhttp.HandlerFor(prometheus.Gatherers{s.metrics.registry, registry}, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}

// identify asks the leader whose token this is, since a follower's own accounts
// may be a revocation behind.
func (s *server) identify(r *http.Request) (account api.Account, _ error) {
	status := s.root.Replicas()
	if status.Leading {
		c, err := s.authenticate(r)
		if err != nil {
			return account, err
		}
		return c.describe(), nil
	}
	if !canForward(status) {
		return account, root.ErrNotLeader
	}
	ctx, cancel := context.WithTimeout(r.Context(), loopWait)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+s.root.Find(status.Leader).Endpoint+"/v1/whoami", nil)
	if err != nil {
		return account, err
	}
	request.Header = http.Header{"Authorization": {r.Header.Get("Authorization")}, api.HeaderDirect: {"1"}}
	response, err := s.peers.RoundTrip(request)
	if err != nil {
		return account, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		err = json.NewDecoder(response.Body).Decode(&account)
		return account, err
	case http.StatusUnauthorized:
		refusal := badToken("is unknown, revoked or expired")
		_ = json.NewDecoder(response.Body).Decode(refusal) // the leader's own words say more
		return account, refusal
	}
	return account, root.ErrNotLeader
}

// scrape is what one call of /metrics shows. Only the leader describes the
// cluster, so that no series is counted twice or stale.
type scrape struct {
	*server
	summary *summary // nil unless this root leads
	detail  *detail  // nil unless there are circuits too
}

// captureScrape runs before any of the answer is written, so that a scrape has all of the
// leader's series or none. The circuits are no older than the summary in anything that was saved.
func (s *server) captureScrape(ctx context.Context) (c scrape, err error) {
	c.server = s
	c.summary, err = s.summaries.fresh(ctx)
	if err == nil && c.summary.described().Circuits > 0 {
		c.detail, err = s.detailSince(ctx, &c.summary.Stamp)
	}
	return c, err
}

// Describe sends nothing, since the series depend on who leads.
func (scrape) Describe(chan<- *prometheus.Desc) {}

type emitter chan<- prometheus.Metric

// emit takes the names of the labels, and then their values.
func (out emitter) emit(kind prometheus.ValueType, name, help string, value float64, label ...string) {
	half := len(label) / 2
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("wattlease_"+name, help, label[:half], nil), kind, value, label[half:]...)
}

func gauge[T int | int64 | uint64 | float64](out emitter, name, help string, value T, label ...string) {
	out.emit(prometheus.GaugeValue, name, help, float64(value), label...)
}

func counter[T uint64 | float64](out emitter, name, help string, value T, label ...string) {
	out.emit(prometheus.CounterValue, name, help, float64(value), label...)
}

func flag(out emitter, name, help string, on bool, label ...string) {
	value := 0
	if on {
		value = 1
	}
	gauge(out, name, help, value, label...)
}

func (c scrape) Collect(metrics chan<- prometheus.Metric) {
	out, status, datagrams := emitter(metrics), c.root.Replicas(), c.root.Datagrams()
	flag(out, "root_leading", "Whether this root leads.", c.summary != nil)
	flag(out, "root_disk_stalled", "Whether this root's disk has been at one write for a second.", status.Stalled)
	counter(out, "root_elections_total", "The consensus term, which each election raises.", status.Term)
	counter(out, "root_applied_entries_total", "Log entries applied.", status.Applied)
	counter(out, "datagrams_received_total", "Authentic lease datagrams received.", datagrams.Received)
	counter(out, "datagrams_sent_total", "Lease datagrams sent.", datagrams.Sent)
	for reason, n := range datagrams.Dropped {
		counter(out, "datagrams_dropped_total", "Lease datagrams dropped.", n, "reason", reason)
	}
	counted := c.energyFile.shown.Load()
	collectEnergy(out, counted)
	summary := c.summary
	if summary == nil {
		if len(counted.ByCircuit) <= maxCircuitSeries { // or what it counted after its last scrape as leader would be lost
			for circuit, energy := range counted.ByCircuit {
				collectCircuitEnergy(out, circuit, energy)
			}
		}
		return
	}
	for _, replica := range status.Replicas {
		flag(out, "root_trusted", "Whether a root has caught up and counts towards a majority.", replica.Phase == consensus.Trusted, "root", strconv.Itoa(replica.ID))
	}
	collectCluster(out, summary.described(), summary.AgreedTime())
	collectFalls(out, summary)
	collectEnclaves(out, summary.EnclaveTotals())
	collectPriorities(out, c.root.Draws().Classes())
	gauge(out, "circuits_unenforced", "Circuits whose limits are not enforced.", summary.UnenforcedCircuits())
	if c.detail != nil {
		collectCircuits(out, c.detail.AllCircuits().Circuits, counted.ByCircuit)
	}
}

// maxCircuitSeries is how many circuits get series of their own.
const maxCircuitSeries = 2000

// collectCircuits takes the outermost circuits, so that the same ones are left out of each scrape.
func collectCircuits(out emitter, circuits []api.Circuit, joules map[string]float64) {
	slices.SortStableFunc(circuits, func(a, b api.Circuit) int { return a.Depth - b.Depth })
	for _, circuit := range circuits[:min(len(circuits), maxCircuitSeries)] {
		label := []string{"circuit", circuit.Name}
		gauge(out, "circuit_limit_watts", "A circuit's own limit, or a lower named limit that applies to it.", circuit.CeilingW, label...)
		gauge(out, "circuit_enforced_watts", "The lowest limit that is known to hold for a circuit, and at least its own.", circuit.EnforcedW, label...)
		flag(out, "circuit_in_force", "Whether a circuit's limit is enforced.", circuit.Standing == api.Enforced, label...)
		gauge(out, "circuit_draw_watts", "A circuit's draw, with each node that does not answer at its setting.", circuit.DrawW, label...)
		gauge(out, "circuit_draw_unmeasured_watts", "The part of a circuit's draw that no sensor has read.", circuit.UnmeasuredW, label...)
		collectCircuitEnergy(out, circuit.Name, joules[circuit.Name])
		collectWatching(out, "circuit_", circuit.Standing, circuit.Watching, label...)
		flag(out, "circuit_binds", "Whether a circuit's own limit holds nodes back.", circuit.Binds, label...)
	}
}

func collectCluster(out emitter, s api.Status, now time.Time) {
	gauge(out, "cap_watts", "The cap as last saved.", s.CapW)
	gauge(out, "cap_enforced_watts", "The lowest ceiling that is known to hold, and at least the present one.", s.EnforcedW)
	flag(out, "ceiling_in_force", "Whether the cap and the named limits are enforced.", s.Standing == api.Enforced)
	collectSchedule(out, s)
	collectWatching(out, "ceiling_", s.Standing, s.Watching)
	collectHalls(out, s)
	gauge(out, "feed_watts", "What the building delivers, and so the highest cap.", s.FeedW)
	gauge(out, "floors_watts", "Reserved for floors.", s.FloorsW)
	gauge(out, "held_watts", "The most that the enclaves may have above their floors.", s.HeldW)
	gauge(out, "silent_held_watts", "The part of held_watts that is reserved for silent nodes, by their reclaim_after.", s.SilentHeldW)
	gauge(out, "setting_watts", "Sum of the nodes' settings.", s.SettingW)
	gauge(out, "draw_watts", "Sum of the nodes' draw, with each node that does not answer at its setting.", s.DrawW)
	gauge(out, "draw_unmeasured_watts", "The part of the draw that no sensor has read.", s.UnmeasuredW)
	gauge(out, "want_watts", "Sum of the nodes' estimated wants.", s.WantW)
	gauge(out, "nodes", "Registered nodes that are not off.", s.Nodes)
	gauge(out, "nodes_off", "Nodes that an operator has said are powered down.", s.Off)
	gauge(out, "nodes_answering", "Nodes that their manager hears.", s.Answering)
	gauge(out, "nodes_throttled", "Nodes that are believed to want more. Sensors can miss short peaks, so others may be throttled too.", s.Throttled)
	gauge(out, "nodes_departing", "Nodes whose devices do not follow their grants.", s.Departing)
	gauge(out, "enclaves", "Enclaves.", s.Enclaves)
	gauge(out, "managers", "Managers that the leader hears.", len(s.Managers))
	gauge(out, "circuits", "Circuits.", s.Circuits)
	gauge(out, "circuits_binding", "Circuits whose own limits hold nodes back.", s.Binding)
	gauge(out, "jobs", "Announced jobs.", s.Jobs)
	var age time.Duration
	for _, p := range s.Pending {
		if !p.Time.IsZero() {
			age = max(age, now.Sub(p.Time))
		}
	}
	gauge(out, "oldest_pending_change_seconds", "Age of the oldest change that is saved but not enforced, or 0.", age.Seconds())
	collectWarnings(out, s.Warnings)
}

func collectFalls(out emitter, s *summary) {
	ofMost, ofSome := s.LastFalls()
	for nodes, at := range map[string]time.Time{"most": ofMost, "some": ofSome} {
		if !at.IsZero() {
			gauge(out, "last_fall_age_seconds", "Age of the newest fall to the floors in the history.", s.AgreedTime().Sub(at).Seconds(), "nodes", nodes)
		}
	}
}

func collectWarnings(out emitter, warnings []api.Warning) {
	counts := map[api.Warning]int{}
	for _, w := range warnings {
		counts[api.Warning{Code: w.Code, PartOf: w.PartOf}]++
	}
	for w, n := range counts {
		labels := []string{"code", w.Code}
		if w.PartOf != "" {
			labels = []string{"code", "part_of", w.Code, w.PartOf}
		}
		gauge(out, "warnings", "Warnings that `wattlease status` shows.", n, labels...)
	}
}
