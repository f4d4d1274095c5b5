package apiserver_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

func TestAChangeThatWasHeldUpIsNotSaved(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		for _, c := range []struct {
			header  string
			fromNow time.Duration
			status  int
		}{
			{api.HeaderDeadline, -time.Millisecond, http.StatusPreconditionFailed},
			{api.HeaderSent, -time.Second, http.StatusPreconditionFailed},
			{api.HeaderSent, time.Hour, http.StatusPreconditionFailed},
			{api.HeaderDeadline, time.Second, http.StatusOK},
		} {
			r.want(leader, r.AdminToken, "/v1/cap", "", http.StatusOK, `"cap_w":600000`)
			request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+r.Config.Roots[leader-1]+"/v1/cap", strings.NewReader(`{"cap_w":500000}`)))
			request.Header.Set("Authorization", "Bearer "+r.AdminToken)
			request.Header.Set(c.header, fmt.Sprint(time.Now().Add(c.fromNow).UnixMilli()))
			response := must(r.http.Do(request)) //nolint:bodyclose // it is closed below
			if must(0, response.Body.Close()); response.StatusCode != c.status {
				t.Errorf("%+v got %d", c, response.StatusCode)
			}
		}
	})
}

func TestAChangeWhoseBodyWasHeldUpIsNotSaved(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		body, link := io.Pipe()
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+r.Config.Roots[r.leader()-1]+"/v1/cap", body))
		request.Header.Set("Authorization", "Bearer "+r.AdminToken)
		request.Header.Set(api.HeaderSent, fmt.Sprint(time.Now().UnixMilli()))
		time.AfterFunc(time.Second, func() {
			_, err := io.WriteString(link, `{"cap_w":500000}`)
			link.CloseWithError(err)
		})
		response := must(r.http.Do(request)) //nolint:bodyclose // it is closed below
		if must(0, response.Body.Close()); response.StatusCode != http.StatusPreconditionFailed {
			t.Errorf("it got %d", response.StatusCode)
		}
	})
}

func TestADeadlineIsNeverIgnored(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		for deadline, status := range map[string]int{"1000.25": http.StatusPreconditionFailed, "1e3": http.StatusPreconditionFailed, "soon": http.StatusBadRequest} {
			request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+r.Config.Roots[r.leader()-1]+"/v1/cap", strings.NewReader(`{"cap_w":500000}`)))
			request.Header.Set("Authorization", "Bearer "+r.AdminToken)
			request.Header.Set(api.HeaderDeadline, deadline)
			response := must(r.http.Do(request)) //nolint:bodyclose // it is closed below
			if must(0, response.Body.Close()); response.StatusCode != status {
				t.Errorf("%s got %d", deadline, response.StatusCode)
			}
		}
	})
}
