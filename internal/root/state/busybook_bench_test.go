package state

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
)

// busyCluster has 2,000 nodes with a job each, of which some end in each second and are billed. It returns the bytes of its log too.
func busyCluster(endsPerSecond, seconds int) (s *State, logged int) {
	const nodes, began = 2000, 1_800_000_000_000
	s, random, at := New(), rand.New(rand.NewPCG(1, 2)), int64(began)
	s.Apply(1, Command{Clock: billing.Clock{Now: at}, Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100, EnclaveSize: 256}, Cap: 2500 * nodes, Nodes: "n[0001-2000]"}})
	var asked []wire.Question
	collector := billing.NewCollector(s.Book(), func(q wire.Question) { asked = append(asked, q) })
	apply := func(c Command) {
		c.Clock.Now = at
		s.Apply(s.Revision+1, c)
		collector.Applied()
		logged += len(c.Encode())
	}
	jobs, started := make([]string, nodes), 0
	start := func(node int) {
		started++
		jobs[node] = fmt.Sprint(7_000_000 + started)
		owner := Owner{User: fmt.Sprint("user", random.IntN(300)), Account: fmt.Sprint("project", random.IntN(40)), QOS: "normal", Partition: "batch"}
		apply(Command{Request: &Request{Kind: StartJob, At: at, Name: jobs[node], Title: fmt.Sprint("sweep-", random.IntN(1000)), Owner: owner, Nodes: fmt.Sprintf("n%04d", node+1)}})
	}
	for node := range nodes {
		start(node)
	}
	for tick := range 10 * seconds {
		for range endsPerSecond / 10 {
			node := random.IntN(nodes)
			at = max(at, began+int64(100*tick)+random.Int64N(100))
			apply(Command{Request: &Request{Kind: EndJob, At: at, Name: jobs[node]}})
			start(node)
		}
		at = began + int64(100*tick+100)
		now := clock.Time(0).Add(time.Duration(tick+1) * billing.Tick)
		for _, q := range asked {
			watts, millis := 1200+random.Int64N(1900), q.Until-q.From
			tally := wire.Tally{Span: q.Span, Counts: wire.Counts{Millis: millis, Joules: watts * millis / 1000}, Draws: [4]power.Watts{power.Watts(watts + random.Int64N(100))}}
			collector.Hear(now, &wire.Answer{Run: q.Run, Nodes: q.Nodes, Tally: tally}, nil)
		}
		asked = nil
		for more := true; more; more = collector.NextTurn().Sub(now) < billing.Tick {
			if entry := collector.Turn(now, at); entry != nil {
				apply(Command{Bills: entry})
			}
		}
	}
	return s, logged
}

// BenchmarkBusyBook takes snapshots after jobs have ended at one rate for longer than the book must keep them.
func BenchmarkBusyBook(b *testing.B) {
	const seconds = 330
	for _, rate := range []int{30, 100, 200} {
		b.Run(fmt.Sprint("ends=", rate), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			s, logged := busyCluster(rate, seconds)
			var captures, encodings, restores loopTimes
			var data []byte
			for b.Loop() {
				var finish func() []byte
				captures.add(func() { finish = s.Capture() })
				encodings.add(func() { data = finish() })
				restores.add(func() { must(Restore(data)) })
			}
			captures.report(b, "capture")
			encodings.report(b, "encoding")
			restores.report(b, "restore")
			b.ReportMetric(float64(len(data))/1e6, "MB")
			b.ReportMetric(float64(logged)/1e6/seconds, "log-MB/s")
		})
	}
}
