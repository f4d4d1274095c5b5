package client

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/operator/api"
)

// distantRoot answers after the three round trips of a new connection, of 600 ms each.
type distantRoot struct{}

func (distantRoot) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-r.Context().Done():
		return nil, r.Context().Err()
	case <-time.After(1800 * time.Millisecond):
	}
	body := strings.NewReader(`{"root":1,"created":true,"roots":[{"id":1,"state":"follower"}]}`)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body), Request: r}, nil
}

func TestDistantRootIsNotMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Roots: []string{"far:7400"}})
		if err != nil {
			t.Fatal(err)
		}
		c.http.Transport = distantRoot{}
		if root := c.Roots(t.Context(), 0)[0]; root.State != api.RootFollower || !c.AllCreated(t.Context()) {
			t.Errorf("it is listed as %+v, or is not seen to hold the cluster", root)
		}
	})
}
