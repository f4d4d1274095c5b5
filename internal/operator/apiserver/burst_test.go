package apiserver_test

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/root/state"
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
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		if handshakes := burst(t, r.Client(r.AdminToken), 400); handshakes > 30 {
			t.Errorf("400 notices made %d connections", handshakes)
		}
	})
}

func BenchmarkBurstOf3700Notices(b *testing.B) {
	c := clustertest.Start(b)
	var handshakes int64
	for b.Loop() {
		handshakes += burst(b, c.Admin, 3700)
	}
	b.ReportMetric(float64(handshakes)/float64(b.N), "handshakes/op")
}

// BenchmarkLargestScheduler times the two slowest things that the largest cluster's scheduler does: its first
// list, of jobs that lie in scattered runs of nodes, and the ends of 1,100 of them in one instant.
func BenchmarkLargestScheduler(b *testing.B) {
	const jobs, run, ends = 8200, 7, 1100
	c := clustertest.StartSized(b, state.MaxNodes)
	ranges := make([][]string, jobs)
	for first := 1; first+run <= state.MaxNodes; first += run {
		j := max(rand.IntN(jobs*5/3)-jobs*2/3, 0) // the first has two fifths
		ranges[j] = append(ranges[j], fmt.Sprintf("%03d-%03d", first, first+run-1))
	}
	var list api.ReconcileJobs
	for j, runs := range ranges {
		if runs != nil {
			list.Jobs = append(list.Jobs, api.JobNotice{ID: fmt.Sprint("job", j), Nodes: "n[" + strings.Join(runs, ",") + "]", Priority: "normal"})
		}
	}
	var listed, ended time.Duration
	for b.Loop() {
		scheduler := c.Client(c.Token(fmt.Sprint("scheduler", listed.Nanoseconds()), api.RoleScheduler))
		must(scheduler.ReconcileJobs(b.Context(), api.ReconcileJobs{Jobs: []api.JobNotice{}}))
		time.Sleep(2 * time.Second) // for the budget of all tokens
		began := time.Now()
		must(scheduler.ReconcileJobs(b.Context(), list))
		listed += time.Since(began)
		time.Sleep(time.Second)
		began = time.Now()
		var sent sync.WaitGroup
		for _, j := range list.Jobs[1:][:ends] {
			sent.Go(func() { must(scheduler.EndJob(b.Context(), api.EndJob{ID: j.ID})) })
		}
		sent.Wait()
		ended += time.Since(began)
	}
	b.ReportMetric(listed.Seconds()*1000/float64(b.N), "ms/list")
	b.ReportMetric(ended.Seconds()*1000/float64(b.N), "ms/burst")
}

// BenchmarkNodeList times the list of 100,000 nodes, from the request until the client has decoded it.
func BenchmarkNodeList(b *testing.B) {
	c := clustertest.StartSized(b, 100_000)
	must(c.Admin.Nodes(b.Context(), "", "")) // the first call after an election waits for readings, and this cluster has no manager
	for b.Loop() {
		b.StopTimer()
		time.Sleep(1500 * time.Millisecond) // so that each needs a new capture
		b.StartTimer()
		must(c.Admin.AllNodes(b.Context()))
	}
}
