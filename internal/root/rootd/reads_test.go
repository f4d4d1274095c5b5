package rootd_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/apiserver"
	"wattlease/internal/operator/client"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/rootd"
	"wattlease/internal/testutil/clustertest"
)

// slowCaller takes an answer only after a wait.
type slowCaller struct {
	http.ResponseWriter
	wait func()
}

func (c slowCaller) Write(data []byte) (int, error) {
	c.wait()
	return c.ResponseWriter.Write(data)
}

const longRead = 10 * time.Second

// watchLongReads makes each call with the header Slow a long read, throughout which the root must send heartbeats and renewals.
func watchLongReads(t *testing.T, config *rootd.Config) {
	const longestGap = lease.RootRenewal * 3 / 2
	var toRoots, offers atomic.Int64
	config.PeerFilter = func(_ int, outbound bool) (pass datagram.Verdict) {
		if outbound {
			toRoots.Add(1)
		}
		return pass
	}
	config.Filter = func(p datagram.Packet) (pass datagram.Verdict) {
		if p.Outbound && seal.Kind(p.Sealed) == wire.KindOffer {
			offers.Add(1)
		}
		return pass
	}
	watch := func() {
		for began := time.Now(); time.Since(began) < longRead && !t.Failed(); {
			toRoots.Store(0)
			offers.Store(0)
			if time.Sleep(longestGap); toRoots.Load() == 0 || offers.Load() == 0 {
				t.Errorf("%v of a read passed with %d heartbeats and %d renewals", longestGap, toRoots.Load(), offers.Load())
			}
		}
	}
	config.Handler = func(s *rootd.Server) http.Handler {
		handler := apiserver.Handler(s)
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Slow") != "" {
				w = slowCaller{w, sync.OnceFunc(watch)}
			}
			handler.ServeHTTP(w, r)
		})
	}
}

// A read is answered from a copy, so the loop never waits for it. Computing takes no
// virtual time, so it is the caller that makes each read outlast every lease.
func TestALongReadHoldsUpNoHeartbeatOrRenewal(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		c := clustertest.Start(t)
		for id := 1; id <= len(c.Roots); id++ {
			c.StopRoot(id)
			watchLongReads(t, c.Roots[id])
			c.StartRoot(id)
		}
		_, err := c.Admin.ConfirmLimits(t.Context(), api.ConfirmLimits{}) // these roots keep no tickets, so all have rebooted
		check(t, err)
		c.StartNodes()
		ca, err := c.Config.CA()
		check(t, err)
		transport := client.NewTransport(ca)
		transport.DialContext = c.Host.Dial
		defer transport.CloseIdleConnections()
		before := c.Server(1).Replicas()
		for _, path := range []string{"/v1/status", "/v1/nodes", "/v1/backup"} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+c.Config.Roots[before.Leader-1]+path, nil)
			check(t, err)
			request.Header = http.Header{"Authorization": {"Bearer " + c.AdminToken}, "Slow": {"yes"}}
			began := time.Now()
			answer, err := transport.RoundTrip(request)
			check(t, err)
			check(t, answer.Body.Close())
			if answer.StatusCode != http.StatusOK || time.Since(began) < longRead {
				t.Fatalf("%s ended with %s after %v", path, answer.Status, time.Since(began))
			}
		}
		if after := c.Server(1).Replicas(); after.Term != before.Term {
			t.Errorf("the term went from %d to %d", before.Term, after.Term)
		}
	})
}
