package client

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"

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
	has := l.directory.Version()
	request = request.Clone(request.Context())
	request.Header.Set(api.HeaderRoots, fmt.Sprint(has.Epoch, has.Index))
	response, err := l.next.RoundTrip(request)
	var list wire.RootList
	if err == nil && json.Unmarshal([]byte(response.Header.Get(api.HeaderRoots)), &list) == nil && l.directory.Learn(list) {
		_ = l.directory.Save() // a user with no home learns the list again with each command
	}
	return response, err
}
