package client

import (
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
)

// detourWait is how long the leader has to take a connection before another root is asked to pass a call on.
const detourWait = 200 * time.Millisecond

// route says what a root that does not lead is to do with a call.
type route bool

const (
	direct    route = true // refuse it
	forwarded route = false
)

// detour sends a call through a follower while the leader is out of this machine's reach.
func (c *Client) detour(ctx context.Context, r *call, tries chan<- try) {
	for ctx.Err() == nil {
		var found singleflight.Result
		select {
		case found = <-c.probes.DoChan("detour", func() (any, error) { return c.findDetours(ctx), nil }):
		case <-ctx.Done():
			return
		}
		for _, root := range found.Val.([]int) {
			t := try{root: root}
			if t.body, t.err = c.send(ctx, r, root, forwarded); ctx.Err() != nil {
				return
			}
			select {
			case tries <- t:
			case <-ctx.Done():
			}
		}
	}
}

// findDetours waits for detourWait, and returns the first root that leads to the leader, if any does.
// Concurrent calls share one search. If each of a thousand slow calls asked every root, they would keep the leader from answering any.
func (c *Client) findDetours(ctx context.Context) []int {
	select {
	case <-time.After(detourWait):
	case <-ctx.Done(): // the calls that are still open begin another search
		return nil
	}
	for root := range c.places() {
		if c.reached[root].Load() && c.leadsToLeader(ctx, root) {
			return []int{root}
		}
	}
	return nil
}

// leadsToLeader reports whether a root reaches a leader that this client does not. It tries that with a read,
// because a change that is passed to a dead leader would have to be reported as perhaps saved.
func (c *Client) leadsToLeader(ctx context.Context, root int) bool {
	ctx, cancel := context.WithTimeout(ctx, probeWait)
	defer cancel()
	health, _ := c.health(ctx, root, 0) // without an answer it names no leader
	leader := slices.IndexFunc(health.Roots, func(r api.Root) bool { return r.State == api.RootLeader })
	if leader < 0 || c.reached[uint(health.Roots[leader].ID-1)%wire.MaxRoots].Load() {
		return false
	}
	_, err := c.send(ctx, &call{method: http.MethodGet, path: "/v1/whoami"}, root, forwarded)
	return try{err: err}.final()
}
