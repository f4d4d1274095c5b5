// Package apiserver serves the roots' HTTP API. It visits the root's loop only to
// submit a change or to copy state, and callers share those copies.
package apiserver

import (
	"context"
	"crypto/x509"
	"log/slog"
	"net/http"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"golang.org/x/sync/semaphore"

	"wattlease/internal/base/limit"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/operator/overview"
	"wattlease/internal/operator/signin"
	"wattlease/internal/operator/web"
	"wattlease/internal/root/rootd"
	"wattlease/internal/root/state"
)

// heavyAtOnce bounds the answers being built whose cost follows the number of
// nodes, so that they leave the loop a core.
const heavyAtOnce = 2

type server struct {
	resizing sync.Mutex // held during a change of the roots

	root *rootd.Server
	log  *slog.Logger
	api  huma.API

	kindAt map[string]state.Kind // by the path of its call

	// These lead to the other roots. Caps have their own, so that they wait behind no other call's bytes.
	peers, capPeers *http.Transport

	// These copy the root's state. captures.go says how, and freshness.go which copy a caller gets.
	confirmed  shared[*overview.Stamp]   // each taken after a read barrier
	changed    atomic.Pointer[time.Time] // when one first showed the last change saved or enforced
	applied    shared[*overview.Stamp]
	summaries  shared[*summary]
	details    shared[*detail]
	rejobbed   shared[*detail] // the latest of details, under newer jobs
	termStart  termStart       // belongs to the fetch of summaries
	inspected  inspection      // and this to that of details
	registered shared[registry]
	unsaved    shared[rootd.Unsaved]
	described  atomic.Pointer[[]api.Root] // by themselves, lately; nil unless this root leads

	sessions  sessions
	signIns   *limit.Budget
	admission admission
	limiters  sync.Map // limiterKey to *rate.Limiter

	invitedProblems sync.Map // by id, why an invited root cannot write its records

	lanes       sync.Map      // *access to *lane
	raises      *limit.Budget // caps that lower nothing
	turns       *limit.Turns
	lowerings   *semaphore.Weighted // their own queue
	longLists   *semaphore.Weighted // held while one is abridged
	denials     *denialLog          // of changes
	deniedReads *denialLog
	energy      energy
	energyFile  energyFile
	series      series
	recording   recording
	watcher     overview.Watcher // belongs to sample
	metrics     *metrics
	changes     *changeLog
}

// Handler returns a root's API and live page, for rootd.Config.
func Handler(root *rootd.Server) http.Handler { return start(root).handler() }

func start(root *rootd.Server) *server {
	ca, _ := root.Cluster().CA() // the root has just read it
	s := &server{kindAt: map[string]state.Kind{},
		root: root, log: root.Log(), peers: transportToPeers(root, ca), capPeers: transportToPeers(root, ca),
		admission: newAdmission(), turns: limit.NewTurns(heavyAtOnce), denials: newDenialLog(root.Log()), deniedReads: newDenialLog(root.Log()),
		raises:    limit.NewBudget(limit.Rate{PerSecond: 200, Burst: 1000, Together: 1.5}),
		lowerings: semaphore.NewWeighted(queueWork), longLists: semaphore.NewWeighted(1),
	}
	key, _ := root.Cluster().SessionKey() // the root has just read its certificate, and an empty key accepts nothing
	s.sessions.key, s.signIns = signin.Key(key), limit.NewBudget(signInRate)
	s.peers.TLSClientConfig.ServerName = cluster.ServerName
	s.peers.ExpectContinueTimeout = bodyWait // so that a caller who asks first hears the leader's refusal, and sends nothing
	s.capPeers.TLSClientConfig.ServerName = cluster.ServerName
	context.AfterFunc(root.Context(), s.capPeers.CloseIdleConnections)
	s.changes = &changeLog{log: s.log, since: time.Now().Add(-replayedAge)}
	s.shareCaptures()
	root.Passes = s.holderOfPass
	s.metrics = newMetrics()
	s.keepEnergy()
	go s.sample()
	go s.followAccounts()
	go s.followVersions(ca)
	go s.copySamples()
	s.copyRecords()
	return s
}

func (s *server) handler() http.Handler {
	routes := s.routes()
	return s.admitted(web.Following(func() []string { return s.root.Roots().Addresses[:] }, func(roots []string) http.Handler { return web.Handler(roots, routes) }))
}

func (s *server) routes() http.Handler {
	operations := http.NewServeMux()
	operations.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		writeProblem(w, problemf(api.CodeNotFound, "there is no %s %.100s; /openapi.json lists the calls", r.Method, r.URL.Path))
	})
	config := huma.DefaultConfig("wattlease", "1")
	config.CreateHooks, config.DocsPath, config.SchemasPath = nil, "", "" // those add fields to answers, and need the internet
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	config.Security = []map[string][]string{{"token": {}}}
	config.RejectUnknownQueryParameters = true // or ?dry_run=true would make a real change
	format := huma.Format{Marshal: huma.DefaultJSONFormat.Marshal, Unmarshal: parseBody}
	config.Formats = map[string]huma.Format{"application/json": format, "json": format}
	s.api = humago.New(operations, config)
	s.api.UseMiddleware(s.metrics.observe)
	s.registerHealth()
	s.registerReads()
	s.registerChanges()
	s.registerResizing()
	s.registerSignIn()

	mux := http.NewServeMux()
	mux.Handle("GET /healthz", operations)
	mux.Handle("GET /readyz", operations)
	mux.Handle("GET /restartz", operations)
	mux.Handle("GET "+signInPath, operations)
	mux.Handle("POST "+startSignInPath, s.namingCaller(s.atLeader(operations)))
	mux.Handle("POST "+finishSignInPath, s.namingCaller(s.atLeader(operations)))
	mux.HandleFunc("GET /metrics", s.serveMetrics)
	s.serveRoots(mux)
	mux.Handle("/", s.atLeader(s.authenticated(operations)))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// All bodies are JSON, though curl's -d calls them forms. No cookie is used,
		// so the type guards against nothing.
		r.Header.Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		s.tellOfRoots(w, r)
		mux.ServeHTTP(w, r)
	})
}

// withSchema describes an operation that encodes its own answer, a T.
func withSchema[T any](s *server, op huma.Operation) huma.Operation {
	schema := s.api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[T](), true, "")
	problem := s.api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[api.Problem](), true, "")
	op.Responses = map[string]*huma.Response{
		"200":     {Description: "OK", Content: map[string]*huma.MediaType{"application/json": {Schema: schema}}},
		"default": {Description: "Error", Content: map[string]*huma.MediaType{"application/json": {Schema: problem}}},
	}
	return op
}

func transportToPeers(root *rootd.Server, ca *x509.CertPool) *http.Transport {
	transport := client.NewTransport(ca)
	if network := root.Network(); network != nil {
		transport.DialContext = network.Dial
	}
	return transport
}
