package apiserver_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

// rig calls a cluster as curl would.
type rig struct {
	*clustertest.Cluster
	t    *testing.T
	http *http.Client
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// start is for a test that runs under clustertest.Virtual.
func start(t *testing.T) rig { return startSized(t, clustertest.Nodes) }

func startSized(t *testing.T, nodes int) rig {
	c := clustertest.StartSized(t, nodes)
	transport := client.NewTransport(must(c.Config.CA()))
	transport.DialContext = c.Host.Dial
	web := &http.Client{Transport: transport}
	t.Cleanup(web.CloseIdleConnections)
	return rig{c, t, web}
}

// call is a GET without a body, and a POST with one.
func (r rig) call(root int, token, path, body string) (status int, answer string) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	return r.send(root, token, method, path, strings.NewReader(body))
}

// callAtOnce makes one call many times over, and returns the statuses.
func (r rig) callAtOnce(times, root int, token, path, body string) []int {
	statuses := make([]int, times)
	var sent sync.WaitGroup
	for i := range statuses {
		sent.Go(func() { statuses[i], _ = r.call(root, token, path, body) })
	}
	sent.Wait()
	return statuses
}

func (r rig) send(root int, token, method, path string, body io.Reader) (status int, answer string) {
	response := r.open(root, token, method, path, body)
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func (r rig) open(root int, token, method, path string, body io.Reader) *http.Response {
	request := must(http.NewRequestWithContext(r.t.Context(), method, "https://"+r.Roots[root].Cluster.Roots[root-1]+path, body))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := r.http.Do(request)
	if err != nil {
		r.t.Fatal(err)
	}
	return response
}

// want makes a call that must get that status, and an answer that has that text.
func (r rig) want(root int, token, path, body string, status int, text string) string {
	r.t.Helper()
	got, answer := r.call(root, token, path, body)
	if got != status || !strings.Contains(answer, text) {
		r.t.Errorf("root %d, %s %.80s: got %d %.300s, want %d with %q", root, path, body, got, answer, status, text)
	}
	return answer
}

func (r rig) leader() int {
	leads := func(root api.Root) bool { return root.State == api.RootLeader }
	return 1 + slices.IndexFunc(r.Await("a leader", func(s api.Status) bool { return slices.ContainsFunc(s.Roots, leads) }).Roots, leads)
}

// lastRequest returns the newest entry of the history that is no event.
func (r rig) lastRequest() api.Entry {
	entries := must(r.Admin.History(r.t.Context(), api.HistoryQuery{Limit: 100}))
	return entries[slices.IndexFunc(entries, func(e api.Entry) bool { return !e.Event })]
}

// preview returns the first that was made with the manager's readings, which a busy machine can hold up.
func preview[R any](r rig, send func(context.Context, R) (api.Saved, error), dryRun R) *api.Preview {
	var saved api.Saved
	poll.Until(func() bool {
		saved = must(send(r.t.Context(), dryRun))
		return saved.Preview.Silent == 0
	})
	return saved.Preview
}

func parse[T any](answer string) (value T) {
	if err := json.Unmarshal([]byte(answer), &value); err != nil {
		panic(err)
	}
	return value
}
