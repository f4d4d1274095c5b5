package client_test

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

// scripted is a root whose answers to changes follow a script; the last repeats.
type scripted struct {
	leads  atomic.Bool
	paused bool
	script []http.HandlerFunc
	called func(*http.Request) // may be nil

	mu  sync.Mutex
	ids []string
}

func (s *scripted) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var change api.Change
	_ = json.NewDecoder(r.Body).Decode(&change)
	if s.called != nil {
		s.called(r)
	}
	switch {
	case s.paused:
		<-r.Context().Done()
	case r.URL.Path == "/healthz":
		time.Sleep(5 * time.Millisecond)
		_ = json.NewEncoder(w).Encode(api.Health{Leading: s.leads.Load()})
	case !s.leads.Load():
		problem(http.StatusServiceUnavailable, api.CodeNotLeader, 0)(w, r)
	default:
		s.mu.Lock()
		step := s.script[min(len(s.ids), len(s.script)-1)]
		s.ids = append(s.ids, change.RequestID)
		s.mu.Unlock()
		step(w, r)
	}
}

func (s *scripted) requestIDs() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.ids)
}

func leader(script ...http.HandlerFunc) *scripted {
	s := &scripted{script: script}
	s.leads.Store(true)
	return s
}

func saved(w http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(w).Encode(api.Saved{Revision: 7})
}

func hangUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func problem(status int, code string, revision uint64) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(api.Problem{Status: status, Code: code, Message: code, Revision: revision})
	}
}

// serve is for a test that runs under clustertest.Virtual.
func serve(t *testing.T, roots ...*scripted) client.Config {
	t.Helper()
	host := clustertest.HostOf(t)
	config := client.Config{CA: x509.NewCertPool(), Timeout: poll.Patience, Dial: host.Dial}
	for _, root := range roots {
		listener, err := host.Network.Listen(netip.MustParseAddrPort(clustertest.FreeAddress(t)))
		if err != nil {
			t.Fatal(err)
		}
		server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: root}, EnableHTTP2: true}
		server.StartTLS()
		t.Cleanup(server.Close)
		config.CA.AddCert(server.Certificate())
		config.Roots = append(config.Roots, server.Listener.Addr().String())
	}
	return config
}

func setCap(ctx context.Context, t *testing.T, config client.Config) error {
	t.Helper()
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, err = c.SetCap(ctx, api.SetCap{CapW: 1})
	return err
}

func TestOutcomes(t *testing.T) {
	var (
		lost    = problem(http.StatusServiceUnavailable, api.CodeUnknown, 0)
		busy    = problem(http.StatusTooManyRequests, api.CodeRateLimited, 0)
		revoked = problem(http.StatusUnauthorized, api.CodeUnauthorized, 0)
		logged  = problem(http.StatusConflict, api.CodeRefused, 9)
	)
	for name, test := range map[string]struct {
		root *scripted
		want client.Outcome
	}{
		"saved":                                  {leader(saved), client.OK},
		"saved after a lost answer":              {leader(hangUp, saved), client.OK},
		"saved after a lost leadership":          {leader(lost, busy, saved), client.OK},
		"denied":                                 {leader(revoked), client.Refused},
		"denied after a clear no":                {leader(busy, revoked), client.Refused},
		"denied after a lost answer":             {leader(hangUp, revoked), client.Unknown},
		"denied after a lost leadership":         {leader(lost, revoked), client.Unknown},
		"refused in the log after a lost answer": {leader(hangUp, logged), client.Refused},
	} {
		clustertest.VirtualSubtest(t, name, func(t *testing.T) {
			err := setCap(t.Context(), t, serve(t, &scripted{}, test.root))
			if got := client.OutcomeOf(err); got != test.want {
				t.Errorf("outcome is %s (%v), want %s", got, err, test.want)
			}
			ids := test.root.requestIDs()
			if len(ids) < len(test.root.script) || len(slices.Compact(ids)) != 1 || ids[0] == "" {
				t.Errorf("tries had the request ids %q, want one id on each step", test.root.requestIDs())
			}
		})
	}
}

func TestPassesPausedRoot(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		if err := setCap(t.Context(), t, serve(t, &scripted{paused: true}, &scripted{}, leader(saved))); err != nil {
			t.Fatal(err)
		}
	})
}

func TestWaitsOutElection(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		winner := &scripted{script: []http.HandlerFunc{saved}}
		time.AfterFunc(200*time.Millisecond, func() { winner.leads.Store(true) })
		if err := setCap(t.Context(), t, serve(t, &scripted{}, &scripted{}, winner)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestSaysWhetherAnUnansweredChangeMayBeSaved(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		for _, paused := range []bool{false, true} {
			ctx, giveUp := context.WithCancel(t.Context())
			config := serve(t, &scripted{paused: paused, called: func(r *http.Request) {
				if paused || r.URL.Path == "/healthz" { // which is asked once the change has been refused
					giveUp()
				}
			}})
			silence, ok := errors.AsType[*client.NoAnswerError](setCap(ctx, t, config))
			if !ok || silence.MaybeSaved != paused {
				t.Errorf("paused=%t: got %+v", paused, silence)
			}
		}
	})
}

func TestARootThatIsBackIsNoLongerCalledSilent(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		root := leader()
		root.script = []http.HandlerFunc{func(w http.ResponseWriter, r *http.Request) {
			root.leads.Store(false)
			hangUp(w, r)
		}}
		config := serve(t, root)
		config.Timeout = time.Second
		silence, ok := errors.AsType[*client.NoAnswerError](setCap(t.Context(), t, config))
		if !ok || !strings.Contains(silence.Cause, "root 1 answers, but does not lead") {
			t.Errorf("got %+v", silence)
		}
	})
}

func TestGivesUpAfterItsTimeout(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		config := serve(t, &scripted{paused: true})
		config.Timeout = 10 * time.Millisecond
		if err := setCap(t.Context(), t, config); client.OutcomeOf(err) != client.Unknown {
			t.Fatalf("got %v", err)
		}
	})
}

func TestGivesUpOnAnotherClustersRoots(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		config := serve(t, leader(saved), &scripted{})
		config.CA, config.Timeout = x509.NewCertPool(), time.Hour
		if err := setCap(t.Context(), t, config); err == nil || !strings.Contains(err.Error(), "certificate") {
			t.Fatalf("got %v, want an error that names the certificate", err)
		}
	})
}

func TestWaitDoneEndsWithItsContext(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		c, err := client.New(serve(t, &scripted{}))
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if _, err := c.WaitDone(ctx, 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestWhatAnOlderLeaderDoesNotKnowIsAnUnfinishedUpgrade(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		for message, older := range map[string]bool{
			"band_w: unexpected property": true,
			"body: expected required property limit_w to be present; less_pct: unexpected property": true,
			"query.since: unknown query parameter":                                                  true,
			"there is no POST /v1/roots/add; /openapi.json lists the calls":                         true,
			"there is no root 4":                         false,
			`no token is named "a: unexpected property"`: false,
		} {
			err := setCap(t.Context(), t, serve(t, leader(func(w http.ResponseWriter, _ *http.Request) {
				w.WriteHeader(http.StatusBadRequest)
				_ = json.NewEncoder(w).Encode(api.Problem{Code: api.CodeInvalid, Message: message})
			})))
			if p, ok := errors.AsType[*api.Problem](err); !ok || (p.Code == api.CodeRefused && p.Cause == "upgrade_unfinished") != older {
				t.Errorf("%q became %v", message, err)
			}
		}
	})
}
