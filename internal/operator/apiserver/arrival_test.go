package apiserver_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/apiserver"
	"wattlease/internal/operator/client"
	"wattlease/internal/root/rootd"
	"wattlease/internal/testutil/poll"
)

const hold = 400 * time.Millisecond

// wantDated checks the date of a notice that was held that many times.
// A busy machine only makes the answer later.
func wantDated(t *testing.T, date, sent, answered time.Time, holds int) {
	t.Helper()
	if date.Before(sent.Add(-hold/2)) || answered.Sub(date) < time.Duration(holds)*hold-hold/2 {
		t.Errorf("a notice that was held %d times for %v is dated %v after it was sent, and was answered after %v", holds, hold, date.Sub(sent), answered.Sub(sent))
	}
}

func TestANoticeThatWaitsForALoweringIsDatedByItsArrival(t *testing.T) {
	for name, hops := range map[string]int{"at the leader": 1, "at a follower, and then the leader": 2} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			for id := 1; id <= 3; id++ {
				r.StopRoot(id)
			}
			for id := 1; id <= 3; id++ {
				r.Roots[id].Handler = apiserver.HoldingHandler(hold)
				r.StartRoot(id)
			}
			root := 1 + (r.leader()+hops-2)%3
			poll.Until(func() bool {
				status, _ := r.call(root, r.AdminToken, "/v1/whoami", "")
				return status == http.StatusOK
			})
			sent := time.Now()
			r.want(root, r.AdminToken, "/v1/jobs/start", `{"id":"7","nodes":"n001"}`, http.StatusOK, "")
			answered := time.Now()
			wantDated(t, must(r.Admin.Job(t.Context(), "7")).Started, sent, answered, hops)
		})
	}
}

// lateBody is an empty part of a body, which holds up the rest until wait returns.
type lateBody struct{ wait func() }

func (b lateBody) Read([]byte) (int, error) {
	b.wait()
	return 0, io.EOF
}

// endSlowly ends job 7, and calls wait once the leader has asked for the body.
func (r rig) endSlowly(wait func()) {
	body := io.MultiReader(lateBody{wait}, strings.NewReader(`{"id":"7"}`))
	request := must(http.NewRequestWithContext(r.t.Context(), http.MethodPost, "https://"+r.Config.Roots[r.leader()-1]+"/v1/jobs/end", body))
	request.Header = http.Header{"Authorization": {"Bearer " + r.AdminToken}, "Expect": {"100-continue"}}
	transport := r.http.Transport.(*http.Transport).Clone()
	transport.ExpectContinueTimeout = poll.Patience
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	if err != nil {
		r.t.Fatal(err)
	}
	response.Body.Close()
	if response.StatusCode != http.StatusOK {
		r.t.Fatal(response.Status)
	}
}

func TestANoticeWithASlowBodyIsDatedByItsArrival(t *testing.T) {
	r := start(t)
	must(r.Admin.Change(t.Context(), api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: "n001"}}))
	sent := time.Now()
	r.endSlowly(func() { time.Sleep(hold) })
	answered := time.Now()
	wantDated(t, must(r.Admin.Job(t.Context(), "7")).Ended, sent, answered, 1)
}

func TestAnEndThatArrivedBeforeItsStartIsNotDatedBeforeIt(t *testing.T) {
	r := start(t)
	r.endSlowly(func() {
		time.Sleep(hold)
		must(r.Admin.Change(t.Context(), api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: "n001"}}))
	})
	if job := must(r.Admin.Job(t.Context(), "7")); !job.Ended.Equal(job.Started) {
		t.Errorf("started at %v, and ended at %v", job.Started, job.Ended)
	}
}

// slowLink holds up the calls under a path on their way to the roots, or their answers on the way back.
func (r rig) slowLink(path string, there, back time.Duration) {
	for id, config := range r.Roots {
		r.StopRoot(id)
		config.Handler = func(root *rootd.Server) http.Handler {
			next := apiserver.Handler(root)
			return http.HandlerFunc(func(w http.ResponseWriter, call *http.Request) {
				if strings.HasPrefix(call.URL.Path, path) {
					time.Sleep(there)
					defer time.Sleep(back) // a short answer is sent when the handler returns
				}
				next.ServeHTTP(w, call)
			})
		}
		r.StartRoot(id)
	}
}

func TestNoDelayOnTheWayMakesARecordLongerThanItsRun(t *testing.T) {
	for name, link := range map[string]struct {
		path        string
		there, back time.Duration
	}{"the end": {"/v1/jobs/end", hold, 0}, "the question of the time": {"/healthz", hold, 0}, "its answer": {"/healthz", 0, hold}} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			r.slowLink(link.path, link.there, link.back)
			// Each notice has a new client, as from a scheduler's hook.
			began := time.Now()
			must(r.Client(r.AdminToken).Change(client.Since(t.Context(), began), api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: "n001"}}))
			time.Sleep(hold)
			ended := time.Now()
			must(r.Client(r.AdminToken).Change(client.Since(t.Context(), ended), api.EndJob{ID: "7"}))
			job := must(r.Admin.Job(t.Context(), "7"))
			const rounding = 5 * time.Millisecond
			if job.Started.Before(began.Add(-rounding)) || job.Ended.After(ended.Add(rounding)) && job.Ended.After(job.Started) {
				t.Errorf("it ran from %v to %v, and its record from %v to %v", began, ended, job.Started, job.Ended)
			}
		})
	}
}
