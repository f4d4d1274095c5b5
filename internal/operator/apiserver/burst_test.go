package apiserver_test

import (
	"crypto/tls"
	"fmt"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/testutil/clustertest"
)

// burst sends job notices all at once, and counts the TLS handshakes that they cause.
func burst(tb testing.TB, c *client.Client, notices int) int64 {
	var handshakes atomic.Int64
	ctx := httptrace.WithClientTrace(tb.Context(), &httptrace.ClientTrace{TLSHandshakeDone: func(tls.ConnectionState, error) { handshakes.Add(1) }})
	var sent sync.WaitGroup
	for i := range notices {
		sent.Go(func() {
			job := api.JobNotice{ID: fmt.Sprint(i), Nodes: fmt.Sprintf("n%03d", 1+i%clustertest.Nodes)}
			if _, err := c.StartJob(ctx, api.StartJob{JobNotice: job}); err != nil {
				tb.Error(err)
			}
		})
	}
	sent.Wait()
	return handshakes.Load()
}

func TestBurstOfNoticesSharesConnections(t *testing.T) {
	r := startAlone(t, clustertest.Nodes)
	if handshakes := burst(t, r.Client(r.AdminToken), 400); handshakes > 30 {
		t.Errorf("400 notices made %d connections", handshakes)
	}
}

func BenchmarkBurstOf3700Notices(b *testing.B) {
	c := clustertest.Start(b)
	var handshakes int64
	for b.Loop() {
		handshakes += burst(b, c.Admin, 3700)
	}
	b.ReportMetric(float64(handshakes)/float64(b.N), "handshakes/op")
}
