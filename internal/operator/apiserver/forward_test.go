package apiserver_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/apiserver"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

// postLarge sends 8 MB on a new connection. With asks, it waits for "100 Continue" first, as curl does.
func (r rig) postLarge(root int, token string, http2, asks bool) string {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: must(r.Config.CA())}, ForceAttemptHTTP2: http2, ExpectContinueTimeout: poll.Patience}
	defer transport.CloseIdleConnections()
	body := strings.NewReader(`{"id":"j"}` + strings.Repeat(" ", 8_000_000))
	request := must(http.NewRequestWithContext(r.t.Context(), http.MethodPost, "https://"+r.Config.Roots[root-1]+"/v1/jobs/end", body))
	request.Header.Set("Authorization", "Bearer "+token)
	if asks {
		request.Header.Set("Expect", "100-continue")
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return fmt.Sprintf("%d %s", response.StatusCode, answer)
}

func TestAFollowerPassesOnALargeBodyWhoseTokenItHasNotHeardOf(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		t.Run(fmt.Sprint("http2=", http2), func(t *testing.T) {
			r := startAlone(t, clustertest.Nodes)
			follower := 1 + r.leader()%3
			r.StopRoot(follower)
			r.Roots[follower].Handler = apiserver.ForgetfulHandler
			r.StartRoot(follower)
			poll.Until(func() bool {
				status, _ := r.call(follower, r.AdminToken, "/v1/whoami", "")
				return status == http.StatusOK
			})
			if got := r.postLarge(follower, r.Token("new", api.RoleScheduler), http2, false); !strings.HasPrefix(got, "200 ") {
				t.Error(got)
			}
			if got := r.postLarge(follower, "made-up", http2, true); !strings.HasPrefix(got, "401 ") {
				t.Error(got)
			}
		})
	}
}

func TestTheRefusalOfALargeBodyReachesItsSender(t *testing.T) {
	r := startAlone(t, clustertest.Nodes)
	viewer := r.Token("ana", api.RoleViewer)
	for i := range 60 {
		root, asks := 1+i%3, i%2 == 0
		if got := r.postLarge(root, viewer, false, asks); !strings.HasPrefix(got, "403 ") {
			t.Errorf("root %d, asks %v: %s", root, asks, got)
		}
	}
}
