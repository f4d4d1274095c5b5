package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/protocol/wire"
)

var restored = wire.RootList{RootsVersion: wire.RootsVersion{Epoch: 6}, Addresses: [wire.MaxRoots]string{"a:1", "b:1"}}

// oneSilent is a restored cluster whose root b never answers.
type oneSilent struct{}

func (oneSilent) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == "b:1" {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return listers{"a:1": restored}.RoundTrip(r)
}

func TestAShortCallToARestoredClusterOutlastsASilentRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 500 * time.Millisecond
		directory := cluster.NewDirectory([]string{"a:1", "b:1"})
		c := &Client{config: Config{Directory: directory}, http: &http.Client{Transport: learningWithin(timeout, oneSilent{}, directory)}}
		if _, err := c.do(t.Context(), &call{method: http.MethodGet, path: "/v1/cap"}, timeout-time.Millisecond); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute) // for the shared probes
	})
}

func TestARootThatKnowsNoListYetDescribesItselfAtAnOuterAddress(t *testing.T) {
	directory := cluster.NewDirectory([]string{"outer:1"})
	directory.Learn(restored, true)
	c := &Client{config: Config{Directory: directory}, http: &http.Client{Transport: Learning(firstRoot{}, directory)}}
	if health, err := c.health(t.Context(), wire.MaxRoots, 0); health.Root != 1 {
		t.Error(err)
	}
}
