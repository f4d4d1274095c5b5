package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"sync"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/lease"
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
	return learning{next, directory, othersWait}
}

// othersWait is how long a recovery that is news waits for the other roots' word. Those that it has replaced never answer.
const othersWait = 500 * time.Millisecond

// learningWithin leaves a call with that timeout most of its time. To a caller with no cache, a recovery is news each time.
func learningWithin(timeout time.Duration, next http.RoundTripper, directory *cluster.Directory) http.RoundTripper {
	return learning{next, directory, min(othersWait, timeout/4)}
}

type learning struct {
	next      http.RoundTripper
	directory *cluster.Directory
	wait      time.Duration
}

// RoundTrip believes an address that is not on the list of roots only if its answer has that very list.
func (l learning) RoundTrip(request *http.Request) (*http.Response, error) {
	response, list, err := l.ask(request)
	if err != nil {
		return nil, err
	}
	host, known := request.URL.Host, l.directory.Version()
	if showsRecovery := list.Epoch > known.Epoch && (known.Epoch != 0 || list.Index == 0); showsRecovery {
		l.askOthers(host)
	} else if isMisdated(known, list, response) {
		l.directory.Follow(list.Epoch)
	}
	if l.learn(host, list); !l.directory.Lists(host) && list.RootsVersion != l.directory.Version() && !saysItWaits(request, response) {
		return nil, errors.Join(errors.New("it is none of today's roots, but serves a copy of the cluster"), response.Body.Close())
	}
	return response, nil
}

// saysItWaits reports whether an answer only describes a root that serves nobody. After a reboot, such a root may not know its list yet.
func saysItWaits(request *http.Request, response *http.Response) bool {
	if request.URL.Path != "/healthz" {
		return false
	}
	body, err := io.ReadAll(response.Body)
	health, err := decode[api.Health](body, errors.Join(err, response.Body.Close()))
	response.Body = io.NopCloser(bytes.NewReader(body))
	return err == nil && !health.Ready && !health.Leading
}

// isMisdated reports whether the known epoch still lies ahead by the clock of a root that has a lower one.
func isMisdated(known wire.RootsVersion, list wire.RootList, response *http.Response) bool {
	date, err := http.ParseTime(response.Header.Get("Date"))
	return err == nil && list.Epoch != 0 && lease.Fence{Epoch: known.Epoch}.Misdated(lease.Fence{Epoch: list.Epoch}, uint64(date.Unix()))
}

// ask also returns the answer's list of roots, which is zero if there is none.
func (l learning) ask(request *http.Request) (response *http.Response, list wire.RootList, err error) {
	has := l.directory.Version()
	if !l.directory.Lists(request.URL.Host) {
		has = wire.RootsVersion{Index: 1} // which every list replaces
	}
	request = request.Clone(request.Context())
	request.Header.Set(api.HeaderRoots, fmt.Sprint(has.Epoch, has.Index))
	if response, err = l.next.RoundTrip(request); err != nil || json.Unmarshal([]byte(response.Header.Get(api.HeaderRoots)), &list) != nil {
		list = wire.RootList{}
	}
	return response, list, err
}

func (l learning) learn(host string, list wire.RootList) {
	if list.Epoch != 0 && l.directory.Learn(list, l.directory.Lists(host)) {
		_ = l.directory.Save() // a user with no home learns the list again with each command
	}
}

// askOthers lets the other roots say that the one which has answered was removed. A restore may be rehearsed
// on a removed root's machine, with the same keys and tokens, and what that saves has no effect.
func (l learning) askOthers(answered string) {
	ctx, cancel := context.WithTimeout(context.Background(), l.wait)
	defer cancel()
	var asking sync.WaitGroup
	for _, address := range l.directory.Addresses() {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/healthz", nil)
		if err != nil || address == "" || address == answered {
			continue
		}
		asking.Go(func() {
			if response, list, err := l.ask(request); err == nil {
				_ = response.Body.Close() // only its header counts
				l.learn(address, list)
			}
		})
	}
	asking.Wait()
}
