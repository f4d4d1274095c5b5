package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
)

// listers answer with the list that their address has.
type listers map[string]wire.RootList

func (l listers) RoundTrip(r *http.Request) (*http.Response, error) {
	list, err := json.Marshal(l[r.URL.Host])
	answer := httptest.NewRecorder()
	answer.Header().Set(api.HeaderRoots, string(list))
	return answer.Result(), err
}

func TestARehearsalOnARemovedRootIsNotBelieved(t *testing.T) {
	live := wire.RootList{RootsVersion: wire.RootsVersion{Epoch: 5, Index: 9}, Addresses: [wire.MaxRoots]string{"", "b:1", "c:1"}}
	rehearsal := wire.RootList{RootsVersion: wire.RootsVersion{Epoch: 6}, Addresses: [wire.MaxRoots]string{"a:1", "x:1"}}
	stale := live
	stale.Index, stale.Addresses[0] = 8, "a:1"
	for _, cached := range []wire.RootList{{}, stale, live} {
		directory := cluster.NewDirectory([]string{"a:1", "b:1"})
		directory.Learn(cached, true)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "https://a:1/v1/cap", nil)
		_, err := Learning(listers{"a:1": rehearsal, "b:1": live}, directory).RoundTrip(request) //nolint:bodyclose // none is wanted
		if err == nil || !slices.Equal(directory.Addresses()[:wire.MaxRoots], live.Addresses[:]) {
			t.Errorf("the call ended with %v, and the roots are %q", err, directory.Addresses())
		}
	}
}

func TestAnAddressThatARestoreLeftOutMustShowTodaysList(t *testing.T) {
	list := func(epoch uint64, first, second string) wire.RootList {
		return wire.RootList{RootsVersion: wire.RootsVersion{Epoch: epoch}, Addresses: [wire.MaxRoots]string{first, second}}
	}
	replaced, live, rehearsal := list(5, "a:1", "b:1"), list(6, "c:1", "b:1"), list(7, "a:1", "x:1")
	for _, answer := range []wire.RootList{replaced, live, rehearsal} {
		directory := cluster.NewDirectory([]string{"a:1", "b:1"})
		directory.Learn(live, true)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "https://a:1/v1/cap", nil)
		_, err := Learning(listers{"a:1": answer}, directory).RoundTrip(request) //nolint:bodyclose // it is in memory
		if (err == nil) != (answer == live) {
			t.Errorf("an answer of epoch %d ends with %v", answer.Epoch, err)
		}
	}
}
