package apiserver_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/limit"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/apiserver"
	"wattlease/internal/operator/client"
	"wattlease/internal/root"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/rootd"
	"wattlease/internal/root/seating"
	"wattlease/internal/root/state"
	"wattlease/internal/testutil/allocated"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

func emptyObjects(count int) string { return `{"jobs":[` + strings.Repeat("{},", count-1) + "{}]}" }

func TestABodyOfEmptyObjectsIsRefusedUnparsed(t *testing.T) {
	clustertest.VirtualAlone(t, func(t *testing.T) {
		r := start(t)
		body, leader := emptyObjects(api.MaxBody/3-10), r.leader()
		for i, test := range []struct {
			role, path string
			status     int
			text       string
		}{
			{api.RoleViewer, "/v1/jobs/reconcile", http.StatusForbidden, "has the role viewer"},
			{api.RoleScheduler, "/v1/jobs/reconcile", http.StatusBadRequest, "takes at most 10256"},
			{api.RoleOperator, "/v1/floors", http.StatusBadRequest, "far more than this call takes"},
			{api.RoleOperator, "/v1/cap", http.StatusRequestEntityTooLarge, "16 KiB"},
		} {
			token := r.Token(fmt.Sprint("user", i), test.role)
			if bytes := allocated.By(func() { r.want(leader, token, test.path, body, test.status, test.text) }); bytes > 8*api.MaxBody {
				t.Errorf("refusing %s to a %s allocated %d MB", test.path, test.role, bytes/1e6)
			}
		}
	})
}

func TestAFullListWithSharesAndDatesIsTaken(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		var list api.ReconcileJobs
		for i := range state.MostJobs(256) {
			id := fmt.Sprint(i)
			list.Jobs = append(list.Jobs, api.JobNotice{ID: id, Nodes: "elsewhere", Shares: []api.Share{{GPUs: 1, CPUs: 1}}})
			list.Started, list.Ended = append(list.Started, api.StartedJob{ID: id, AgoMS: 1}), append(list.Ended, api.EndedJob{ID: id, AgoMS: 2})
		}
		if _, err := r.Admin.ReconcileJobs(t.Context(), list); err != nil {
			t.Error(err)
		}
	})
}

func TestAFullListIsTakenWhateverItsJobsAreCalled(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		long := strings.Repeat("<", 256) // each takes six bytes in JSON
		var list api.ReconcileJobs
		for i := range state.MostJobs(256) {
			list.Jobs = append(list.Jobs, api.JobNotice{ID: fmt.Sprint(i), Name: long, Nodes: "elsewhere", JobOwner: api.JobOwner{User: "ana"}})
		}
		last := &list.Jobs[len(list.Jobs)-1]
		last.Nodes, list.Jobs[0].Nodes = "n001", "n002"
		if _, err := r.Admin.ReconcileJobs(t.Context(), list); err != nil {
			t.Fatal(err)
		}
		jobs := must(r.Admin.Jobs(t.Context())).Jobs
		if len(jobs) != 2 || jobs[0].User != "ana" || jobs[1].User != "ana" || jobs[0].Name+jobs[1].Name != long {
			t.Errorf("want both owners and one name: %+v", jobs)
		}
	})
}

// awaitForwarding returns once a follower knows the leader, and passes calls on to it.
func (r rig) awaitForwarding(follower int) {
	if !poll.Until(func() bool {
		status := r.Server(follower).Replicas()
		return status.Phase() == consensus.Trusted && status.Leader == r.leader()
	}) {
		r.t.Fatalf("root %d follows no leader", follower)
	}
}

// A follower learns of a token some time after the leader, and paces a connection that has shown none.
func TestAFollowerPassesOnALargeBodyUnderANewToken(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		follower, body := r.leader()%3+1, `{"id":"j"}`+strings.Repeat(" ", 3<<20)
		r.awaitForwarding(follower)
		defer clustertest.HoldLoop(r.Server(follower))() // so that it cannot learn of the token
		r.want(follower, r.Token("new", api.RoleScheduler), "/v1/jobs/end", body, http.StatusOK, "")
	})
}

// curl asks before it sends a large body. If it is told to go on and then refused, it loses the refusal to a reset.
func TestAFollowerAsksForNoBodyThatTheLeaderRefuses(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		follower, toldToGoOn := r.leader()%3+1, false
		r.awaitForwarding(follower)
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() { toldToGoOn = true }})
		url, body := "https://"+r.Config.Roots[follower-1]+"/v1/jobs/reconcile", strings.NewReader(strings.Repeat(" ", 1<<20))
		request := must(http.NewRequestWithContext(ctx, http.MethodPost, url, body))
		request.Header = http.Header{"Authorization": {"Bearer " + r.Token("ana", api.RoleViewer)}, "Expect": {"100-continue"}}
		transport := &http.Transport{DialContext: r.Host.Dial, TLSClientConfig: r.http.Transport.(*http.Transport).TLSClientConfig.Clone(), ExpectContinueTimeout: poll.Patience}
		transport.TLSClientConfig.NextProtos = nil // so that it speaks HTTP/1.1
		defer transport.CloseIdleConnections()
		response, err := transport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusForbidden || toldToGoOn {
			t.Errorf("got %d, and told to go on is %v", response.StatusCode, toldToGoOn)
		}
	})
}

func TestABodyOfUnknownLengthIsTakenAndBounded(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		for spaces, want := range map[int]int{0: http.StatusOK, 100_000: http.StatusOK, api.MaxBody: http.StatusRequestEntityTooLarge} {
			body := io.MultiReader(strings.NewReader(`{"id":"j"}` + strings.Repeat(" ", spaces)))
			var got int
			poll.Until(func() bool { // until the last one is paid off
				got, _ = r.call(r.leader(), r.AdminToken, "/v1/jobs/end", `{"id":"j"}`)
				return got == http.StatusOK
			})
			if got, answer := r.send(r.leader(), r.AdminToken, http.MethodPost, "/v1/jobs/end", body); got != want {
				t.Errorf("with %d spaces: got %d %s, want %d", spaces, got, answer, want)
			}
		}
	})
}

func TestANoticeReachesTheLogWithRegisteredNodesOnly(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		ctx := t.Context()
		wide := api.StartJob{Change: api.Change{Reason: "by hand"}, JobNotice: api.JobNotice{ID: "wide", Nodes: "n[001-250000]"}}
		for _, want := range []string{"n[001-256]", "n[001-320]"} {
			must(r.Admin.StartJob(ctx, wide))
			if logged := r.lastRequest().Summary; !strings.Contains(logged, " on "+want+" ") {
				t.Errorf("the log has %q, want %s", logged, want)
			}
			_, _ = r.Admin.AddNodes(ctx, api.AddNodes{Nodes: "n[257-320]"}) // the first time
		}
		r.want(r.leader(), r.AdminToken, "/v1/jobs/start", `{"id":"j","nodes":"x[1-9999]"}`, http.StatusNotFound, "is registered")
	})
}

func TestWideNoticesUseUpOnlyTheirOwnTokensBudget(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader, greedy := r.leader(), r.Token("greedy", api.RoleOperator)
		statuses := r.callAtOnce(100, leader, greedy, "/v1/jobs/start", `{"id":"j","nodes":"n[001-250000]"}`)
		if !slices.Contains(statuses, http.StatusOK) || !slices.Contains(statuses, http.StatusTooManyRequests) {
			t.Errorf("25 million names got %v", statuses)
		}
		r.want(leader, r.AdminToken, "/v1/jobs/start", `{"id":"k","nodes":"n001"}`, http.StatusOK, "revision")
		r.want(leader, greedy, "/v1/cap", `{"cap_w":500000}`, http.StatusOK, "revision")
	})
}

func TestOneChangeIsBoundedByTheClustersSize(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		jobs := func(count int, name, nodes string) string {
			var lines []string
			for i := range count {
				lines = append(lines, fmt.Sprintf(`{"id":"%d","name":%q,"nodes":%q}`, i, name, nodes))
			}
			return `{"jobs":[` + strings.Join(lines, ",") + "]}"
		}
		var wordy []string
		for i := range 9000 {
			wordy = append(wordy, fmt.Sprintf(`{"name":"c%062d","nodes":"n%062d","limit_w":5000}`, i, i))
		}
		leader := r.leader()
		r.want(leader, r.AdminToken, "/v1/floors", `{"nodes":"n[1-20000]","floor_w":1300}`, http.StatusBadRequest, "may name 10512")
		r.want(leader, r.AdminToken, "/v1/jobs/reconcile", jobs(100, "", "n[001-256]"), http.StatusBadRequest, "may name 12560")
		r.want(leader, r.AdminToken, "/v1/circuits/import", `{"circuits":[`+strings.Join(wordy, ",")+"]}", http.StatusBadRequest, "may have 1025600")
		r.want(leader, r.AdminToken, "/v1/jobs/reconcile", jobs(2000, "mostly elsewhere", "n001,other[1-99]"), http.StatusOK, "revision")
	})
}

func TestTheLargestClusterCanBeReconciled(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		c := startSized(t, state.MaxNodes)
		var list api.ReconcileJobs
		for first := 1; first < state.MaxNodes; first += 25 {
			list.Jobs = append(list.Jobs, api.JobNotice{ID: fmt.Sprint(first), Nodes: fmt.Sprintf("n[%03d-%03d]", first, first+24), Priority: "low"})
		}
		must(c.Admin.ReconcileJobs(t.Context(), list))
		must(c.Admin.StartJob(t.Context(), api.StartJob{JobNotice: api.JobNotice{ID: "next", Nodes: "n001"}}))
		c.Await("every job", func(s api.Status) bool { return s.Jobs == len(list.Jobs)+1 })
	})
}

func TestAListThatWouldStallTheLargestClusterIsRefused(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startSized(t, state.MaxNodes)
		for size, want := range map[int]string{1: "takes at most 50000", 10: "may come to 300000"} {
			var lines []string
			for first := 1; first <= state.MaxNodes; first += size {
				nodes := fmt.Sprintf("n%03d", first)
				if size > 1 {
					nodes = fmt.Sprintf("n[%03d-%03d]", first, first+size-1)
				}
				lines = append(lines, fmt.Sprintf(`{"id":"%x","nodes":%q}`, first, nodes))
			}
			scheduler := r.Token(fmt.Sprint("scheduler", size), api.RoleScheduler)
			poll.Until(func() bool { // until the last list is paid off
				status, _ := r.call(r.leader(), scheduler, "/v1/jobs/end", `{"id":"j"}`)
				return status == http.StatusOK
			})
			answer := r.want(r.leader(), scheduler, "/v1/jobs/reconcile", `{"jobs":[`+strings.Join(lines, ",")+"]}", http.StatusBadRequest, want)
			if parse[api.Problem](answer).Revision != 0 {
				t.Errorf("the list reached the roots' loops: %s", answer)
			}
		}
	})
}

func TestAListOfCircuitsThatNoStateWouldTakeStaysOutOfTheLog(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		for _, c := range []struct {
			count        int
			nodes, cause string
		}{
			{1, " ", "names no node"},
			{7, "n001", "at most 6 deep"},
			{1, "n[1-20000]", "one change may name"},
			{10_100, "n001", "takes at most 10000"},
			{2, "n[1-999999]", "nodes between them"},
		} {
			var request api.ImportCircuits
			for i := range c.count {
				request.Circuits = append(request.Circuits, api.ListedCircuit{Name: fmt.Sprint("c", i), Nodes: c.nodes, LimitW: 9000})
			}
			if _, err := r.Admin.ImportCircuits(t.Context(), request); err == nil || !strings.Contains(err.Error(), c.cause) {
				t.Errorf("got %v, want %q", err, c.cause)
			}
		}
		if slices.ContainsFunc(must(r.Admin.History(t.Context(), api.HistoryQuery{Limit: 100})), func(e api.Entry) bool { return e.Action == "import_circuits" }) {
			t.Error("a root's loop was given such a list")
		}
	})
}

func TestALongHistoryComesWholeAndInOrder(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		r.want(leader, r.AdminToken, "/v1/history?who=admin", "", http.StatusOK, "[]")
		var want []uint64
		for i := range int64(300) {
			want = slices.Insert(want, 0, must(r.Admin.SetCap(t.Context(), api.SetCap{CapW: 500_000 + i})).Revision)
		}
		for _, limit := range []int{1, 100, 101, 250, 300, 25_000} {
			var got []uint64
			for _, e := range must(r.Admin.History(t.Context(), api.HistoryQuery{Limit: limit, Who: "admin"})) {
				got = append(got, e.Revision)
			}
			if !slices.Equal(got, want[:min(limit, len(want))]) {
				t.Errorf("with a limit of %d, got %d entries: %v", limit, len(got), got)
			}
		}
	})
}

func TestReadersThatTakeNoAnswerAreBoundedAndBlockNobodyElse(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader, viewer := r.leader(), r.Token("stuck", api.RoleViewer)
		for range 50 {
			must(r.Admin.SetCap(t.Context(), api.SetCap{Change: api.Change{Reason: strings.Repeat("x", 500)}, CapW: 500_000}))
		}
		r.http.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 1024
		for readers := 0; ; readers++ {
			response := r.open(leader, viewer, http.MethodGet, "/v1/history?limit=25000", nil)
			defer response.Body.Close()
			if response.StatusCode == http.StatusTooManyRequests {
				break
			}
			if readers > 200 {
				t.Fatal("no reader was refused")
			}
		}
		must(r.Admin.History(t.Context(), api.HistoryQuery{Limit: 25_000}))
	})
}

func TestCallsWithNoTokenAreLimitedAndThoseWithOneGoOn(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader, padding := r.leader(), "&"+strings.Repeat("x", 40_000) // which counts as 20 calls
		r.want(leader, r.AdminToken, "/v1/whoami", "", http.StatusOK, "admin")
		if !poll.Until(func() bool {
			return slices.Contains(r.callAtOnce(100, leader, "", "/v1/status?"+padding, ""), http.StatusTooManyRequests)
		}) {
			t.Error("no call was limited")
		}
		r.want(leader, r.AdminToken, "/healthz", "", http.StatusOK, "leading")
	})
}

func TestIdleConnectionsPushOutNeitherRootsNorUsers(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		secure := &tls.Config{RootCAs: must(r.Config.CA()), NextProtos: []string{"h2"}}
		var oldest *tls.Conn
		for open := 0; open <= limit.MaxAnonymous; {
			conn, err := clustertest.DialTLS(t, r.Config.Roots[leader-1], secure)
			if err != nil {
				continue // it came too fast
			}
			defer conn.Close()
			must(io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00")) // HTTP/2's greeting
			if open == 0 {
				oldest = conn
			}
			open++
		}
		ctx, cancel := context.WithTimeout(t.Context(), poll.Patience)
		defer cancel()
		context.AfterFunc(ctx, func() { oldest.Close() })
		if _, _ = io.Copy(io.Discard, oldest); ctx.Err() != nil {
			t.Error("the oldest connection stayed open")
		}
		must(r.Client(r.AdminToken).SetCap(t.Context(), api.SetCap{CapW: 500_000}))
	})
}

func TestALoweringPassesEveryChangeThatWaits(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.want(1, r.AdminToken, "/v1/circuits/add", `{"name":"rack","nodes":"n[001-064]","limit_w":150000}`, http.StatusOK, "revision")
		for id, config := range r.Roots {
			r.StopRoot(id)
			config.Handler = apiserver.JammedHandler
			r.StartRoot(id)
		}
		leader := r.leader()
		var waiting sync.WaitGroup
		for path, body := range map[string]string{
			"/v1/jobs/start": `{"id":"j","nodes":"n001"}`, "/v1/floors": `{"nodes":"n001","floor_w":1300}`, "/v1/cap": `{"cap_w":600001}`,
			"/v1/circuits/set": `{"name":"rack","limit_w":150001}`,
		} {
			waiting.Go(func() { r.want(leader, r.AdminToken, path, body, http.StatusTooManyRequests, "changes are waiting") })
		}
		for root := 1; root <= 3; root++ {
			r.want(root, r.AdminToken, "/v1/cap", fmt.Sprintf(`{"cap_w":%d}`, 500_000-root), http.StatusOK, "revision")
			r.want(root, r.AdminToken, "/v1/circuits/set", fmt.Sprintf(`{"name":"rack","limit_w":%d}`, 140_000-root), http.StatusOK, "revision")
		}
		waiting.Wait()
	})
}

func TestOnlyThoseWhoMayLowerTheCapHaveAPass(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		tokens := map[string]string{"ana": r.Token("ana", api.RoleOperator), "hook": r.Token("hook", api.RoleScheduler)}
		var holders sync.Map
		for id, config := range r.Roots {
			r.StopRoot(id)
			config.Handler = func(root *rootd.Server) http.Handler {
				handler := apiserver.Handler(root)
				passes := root.Passes
				root.Passes = func(protocols []string) (string, bool) {
					account, found := passes(protocols)
					holders.Store(account, found)
					return account, found
				}
				return handler
			}
			r.StartRoot(id)
		}
		r.leader()
		for name, want := range map[string]bool{"ana": true, "hook": false} {
			must(r.Client(tokens[name]).EndJob(t.Context(), api.EndJob{ID: "j"}))
			must(r.Client(tokens[name]).EndJob(t.Context(), api.EndJob{ID: "j"})) // by now the leader knows the token
			if _, got := holders.Load(name); got != want {
				t.Errorf("%s had a pass: %v", name, got)
			}
		}
	})
}

func TestANoticeIsChargedForTheJobsThatShareItsNodes(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startSized(t, 9600)
		for job := range seating.MaxJobsPerNode {
			must(r.Admin.StartJob(t.Context(), api.StartJob{JobNotice: api.JobNotice{ID: fmt.Sprint(job), Nodes: "n[001-9600]"}}))
		}
		r.Await("every job", func(s api.Status) bool { return s.Jobs == seating.MaxJobsPerNode })
		// Unshared, these would come to less than a token's burst.
		scheduler, leader := r.Token("scheduler", api.RoleScheduler), r.leader()
		var calls sync.WaitGroup
		var limited atomic.Bool
		for job := range 90 {
			calls.Go(func() {
				_, answer := r.call(leader, scheduler, "/v1/jobs/start", fmt.Sprintf(`{"id":"more%d","nodes":"n[001-9600]"}`, job))
				limited.CompareAndSwap(false, strings.Contains(answer, "named more nodes"))
			})
		}
		calls.Wait()
		if !limited.Load() {
			t.Error("all were taken")
		}
	})
}

func TestOnlyALoweringGoesOnWhileAnotherIsUnderWay(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		for id, config := range r.Roots {
			r.StopRoot(id)
			config.Handler = apiserver.PausedHandler
			r.StartRoot(id)
		}
		for id := range r.Roots { // one that has not applied its log knows no token, and never leads a real pause
			poll.Until(func() (created bool) {
				return r.Server(id).Do(t.Context(), func(_ clock.Time, own *root.Root) { created = own.State().Created() }) == nil && created
			})
		}
		saved := must(r.Admin.SetCap(t.Context(), api.SetCap{CapW: 500_000}))
		must(r.Admin.Progress(t.Context(), saved.Revision, 0))
		must(r.Admin.AddLimit(t.Context(), api.AddLimit{Name: "grid", LimitTerms: api.LimitTerms{LimitW: 490_000}}))
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		if _, err := r.Admin.EndJob(ctx, api.EndJob{ID: "j"}); client.OutcomeOf(err) != client.Unknown {
			t.Errorf("a notice was answered: %v", err)
		}
	})
}
