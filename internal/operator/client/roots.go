package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"sync"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
)

// AddRoot invites a root. The answer has its number.
func (c *Client) AddRoot(ctx context.Context, r api.AddRoot) (api.Saved, error) {
	return c.change(ctx, "/v1/roots/add", &r)
}

// RemoveRoot begins a root's removal.
func (c *Client) RemoveRoot(ctx context.Context, r api.RemoveRoot) (api.Saved, error) {
	return c.change(ctx, "/v1/roots/remove", &r)
}

// places yields each position in the directory that has an address, with that address.
func (c *Client) places() iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for place, address := range c.config.Directory.Addresses() {
			if address != "" && !yield(place, address) {
				return
			}
		}
	}
}

// numberAt returns the number of the root at a position in the directory.
func numberAt(place int) int { return place%wire.MaxRoots + 1 }

// Learning returns a transport that asks with each call whether the roots have changed, and tells the directory.
func Learning(next http.RoundTripper, directory *cluster.Directory) http.RoundTripper {
	return learning{next, directory}
}

type learning struct {
	next      http.RoundTripper
	directory *cluster.Directory
}

func (l learning) RoundTrip(request *http.Request) (*http.Response, error) {
	response, list, err := l.ask(request)
	if err != nil {
		return nil, err
	}
	if l.directory.IsOfRecovery(list) && l.wasRemoved(request) {
		return nil, errors.Join(errors.New("it was removed, and now serves a copy of the cluster"), response.Body.Close())
	}
	l.learn(list)
	return response, nil
}

// ask also returns the answer's list of roots, which is zero if there is none.
func (l learning) ask(request *http.Request) (response *http.Response, list wire.RootList, err error) {
	has := l.directory.Version()
	request = request.Clone(request.Context())
	request.Header.Set(api.HeaderRoots, fmt.Sprint(has.Epoch, has.Index))
	if response, err = l.next.RoundTrip(request); err != nil || json.Unmarshal([]byte(response.Header.Get(api.HeaderRoots)), &list) != nil {
		list = wire.RootList{}
	}
	return response, list, err
}

func (l learning) learn(list wire.RootList) {
	if list.Epoch != 0 && l.directory.Learn(list) {
		_ = l.directory.Save() // a user with no home learns the list again with each command
	}
}

// wasRemoved asks the other roots about the one that has answered. A restore may be rehearsed
// on a removed root's machine, with the same keys and tokens, and what that saves has no effect.
func (l learning) wasRemoved(answered *http.Request) bool {
	const wait = 500 * time.Millisecond // for roots that a real recovery has replaced, and that never answer
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	var asking sync.WaitGroup
	for _, address := range l.directory.Addresses() {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/healthz", nil)
		if err != nil || address == "" || address == answered.URL.Host {
			continue
		}
		asking.Go(func() {
			if response, list, err := l.ask(request); err == nil {
				_ = response.Body.Close() // only its header counts
				l.learn(list)
			}
		})
	}
	asking.Wait()
	return !slices.Contains(l.directory.Addresses(), answered.URL.Host)
}
