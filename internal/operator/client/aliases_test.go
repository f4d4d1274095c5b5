package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
)

// firstRoot answers as root 1 at every address.
type firstRoot struct{}

func (firstRoot) RoundTrip(*http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	err := json.NewEncoder(answer).Encode(api.Health{Root: 1, Roots: []api.Root{{ID: 1, State: api.RootLeader}}})
	return answer.Result(), err
}

func TestARootsOtherAddressIsNoOtherRootAndMayGo(t *testing.T) {
	directory := cluster.NewDirectory([]string{"alias:1"})
	c := &Client{config: Config{Directory: directory}, http: &http.Client{Transport: firstRoot{}}}
	if _, err := c.health(t.Context(), wire.MaxRoots, 0); err == nil {
		t.Error("an address that is not known has answered")
	}
	directory.Learn(wire.RootList{RootsVersion: wire.RootsVersion{Epoch: 5}, Addresses: [wire.MaxRoots]string{"own:1"}}, true)
	if probes := c.ProbeRoots(t.Context(), time.Minute); len(probes) != 1 || len(directory.Addresses()) <= wire.MaxRoots {
		t.Errorf("got %+v from %q", probes, directory.Addresses())
	}
}
