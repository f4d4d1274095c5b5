package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	jsonv2 "github.com/go-json-experiment/json"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
)

// maxQuery is the longest hostlist that goes in a URL. For a longer one, the client
// picks from all nodes.
const maxQuery = 16 << 10

func get[T any](ctx context.Context, c *Client, path string) (T, error) {
	return decode[T](c.do(ctx, &call{method: http.MethodGet, path: path}, c.config.Timeout))
}

// Status describes the whole cluster.
func (c *Client) Status(ctx context.Context) (api.Status, error) {
	return get[api.Status](ctx, c, "/v1/status")
}

// Cap returns the cap.
func (c *Client) Cap(ctx context.Context) (api.Cap, error) { return get[api.Cap](ctx, c, "/v1/cap") }

// Floors groups the nodes by their floors.
func (c *Client) Floors(ctx context.Context) ([]api.Floor, error) {
	return get[[]api.Floor](ctx, c, "/v1/floors")
}

// Nodes describes the nodes of a hostlist, or all if it is empty. A state that is
// not empty leaves out the others.
func (c *Client) Nodes(ctx context.Context, nodes, state string) ([]api.Node, error) {
	if query := url.QueryEscape(nodes); len(query) <= maxQuery {
		var list []api.Node
		body, err := c.do(ctx, &call{method: http.MethodGet, path: "/v1/nodes?nodes=" + query + "&state=" + url.QueryEscape(state)}, c.config.Timeout)
		if err == nil {
			list = make([]api.Node, 0, bytes.Count(body, []byte(`"floor_w"`))) // or it would be copied many times as it grows
			err = jsonv2.Unmarshal(body, &list)                                // encoding/json takes three times as long, and this answer can have 60 MB
		}
		return list, err
	}
	names, err := hostlist.Expand(nodes)
	if err != nil {
		return nil, err
	}
	all, err := c.Nodes(ctx, "", "")
	if err != nil {
		return nil, err
	}
	picked := make([]api.Node, len(names))
	for i, name := range names {
		place, found := slices.BinarySearchFunc(all, name, func(n api.Node, name string) int { return strings.Compare(n.Name, name) })
		if !found {
			return nil, &api.Problem{Status: http.StatusNotFound, Code: api.CodeNotFound, Message: fmt.Sprintf("node %s is not registered", name)}
		}
		picked[i] = all[place]
	}
	return slices.DeleteFunc(picked, func(n api.Node) bool { return state != "" && n.State != state }), nil
}

// Enclaves lists the enclaves.
func (c *Client) Enclaves(ctx context.Context) ([]api.Enclave, error) {
	return get[[]api.Enclave](ctx, c, "/v1/enclaves")
}

// Circuits lists one circuit and those inside it, or all if name is empty.
func (c *Client) Circuits(ctx context.Context, name string) (api.Circuits, error) {
	return get[api.Circuits](ctx, c, "/v1/circuits?name="+url.QueryEscape(name))
}

// Jobs lists the announced jobs.
func (c *Client) Jobs(ctx context.Context) (api.Jobs, error) {
	return get[api.Jobs](ctx, c, "/v1/jobs")
}

// Job says what a job has got, while it runs or afterwards.
func (c *Client) Job(ctx context.Context, id string) (api.JobReport, error) {
	return get[api.JobReport](ctx, c, "/v1/job?id="+url.QueryEscape(id))
}

// Usage sums the jobs that ended on some days.
func (c *Client) Usage(ctx context.Context, q api.UsageQuery) (api.UsageReport, error) {
	query := url.Values{}
	if q.By != "" {
		query.Set("by", q.By)
	}
	for name, day := range map[string]time.Time{"since": q.Since, "until": q.Until} {
		if !day.IsZero() {
			query.Set(name, day.UTC().Format(time.DateOnly))
		}
	}
	return get[api.UsageReport](ctx, c, "/v1/usage?"+query.Encode())
}

// Why says what limits a node or a job now.
func (c *Client) Why(ctx context.Context, subject string) (api.Why, error) {
	if len(subject) > api.MaxSubject {
		return api.Why{}, fmt.Errorf("a hostlist to ask about has at most %d characters; write it with ranges, as in n[0001-0064]", api.MaxSubject)
	}
	return get[api.Why](ctx, c, "/v1/why?subject="+url.QueryEscape(subject))
}

// History returns requests and events, the newest first.
func (c *Client) History(ctx context.Context, q api.HistoryQuery) ([]api.Entry, error) {
	query := url.Values{"limit": {fmt.Sprint(q.Limit)}, "before": {fmt.Sprint(q.Before)}}
	if !q.Since.IsZero() {
		query.Set("since", q.Since.Format(time.RFC3339Nano))
	}
	if q.Who != "" {
		query.Set("who", q.Who)
	}
	return get[[]api.Entry](ctx, c, "/v1/history?"+query.Encode())
}

// Limits returns the named limits, the other loads and the ramp.
func (c *Client) Limits(ctx context.Context) (api.Limits, error) {
	return get[api.Limits](ctx, c, "/v1/limits")
}

// WhoAmI returns the account of the client's token.
func (c *Client) WhoAmI(ctx context.Context) (api.Account, error) {
	return get[api.Account](ctx, c, "/v1/whoami")
}

// Tokens lists the accounts.
func (c *Client) Tokens(ctx context.Context) ([]api.Account, error) {
	return get[[]api.Account](ctx, c, "/v1/tokens")
}

// recordsWait is how much longer than other calls a backup may wait for the leader to gather its records of jobs.
const recordsWait = time.Minute

// Backup returns a backup of the cluster's saved state, and perhaps of its records of jobs.
func (c *Client) Backup(ctx context.Context, records bool) ([]byte, error) {
	if !records {
		return c.do(ctx, &call{method: http.MethodGet, path: "/v1/backup?records=false", download: true}, c.config.Timeout)
	}
	if _, err := c.WhoAmI(ctx); err != nil { // so that a cluster with no leader costs only the usual wait
		return nil, err
	}
	return c.do(ctx, &call{method: http.MethodGet, path: "/v1/backup", download: true}, c.config.Timeout+recordsWait)
}

// answerWait is how long roots get to say what they are. A new connection takes three round trips, and one may take 600 ms.
const answerWait = 3 * time.Second

// AllCreated reports whether every root that is still running holds the cluster.
// One that has stopped is not waited for, since it may have seen this and exited.
func (c *Client) AllCreated(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	for i := range c.places() {
		health, err := c.health(ctx, i, 0)
		if !health.Created && !errors.Is(err, syscall.ECONNREFUSED) {
			return false
		}
	}
	return true
}

// Probe is what one address of the cluster file said when it was asked for its health.
type Probe struct {
	Root   api.Root   // as it describes itself, or else missing
	Health api.Health // the zero value if it did not answer
}

// Roots asks each root what it is. It needs no quorum and no token. A root is
// missing if it has not answered after wait, or after answerWait if that is zero.
func (c *Client) Roots(ctx context.Context, wait time.Duration) []api.Root {
	return listRoots(c.ProbeRoots(ctx, wait))
}

// listRoots corrects what each root says of itself by what the others know.
func listRoots(probes []Probe) (roots []api.Root) {
	for _, probe := range probes {
		shutsItOut := func(p Probe) bool { return api.FindRoot(p.Health.Roots, probe.Root.ID).State == api.RootOtherVersion }
		if probe.Root.State != api.RootMissing && slices.ContainsFunc(probes, shutsItOut) { // an older program cannot know
			probe.Root.State, probe.Root.Note = api.RootOtherVersion, "it cannot read the others' log: upgrade and restart it"
		}
		roots = append(roots, probe.Root)
	}
	witness := slices.IndexFunc(probes, func(p Probe) bool { return p.Health.Ready })
	if witness < 0 {
		witness = slices.IndexFunc(probes, func(p Probe) bool { return p.Health.Created && p.Root.State != api.RootForeign })
	}
	if witness < 0 {
		return roots
	}
	return countedAs(probes[witness].Health, roots)
}

// countedAs makes a list of roots agree with a root's log on who is one, since the cluster file may have been edited.
func countedAs(witness api.Health, roots []api.Root) []api.Root {
	for i := range roots {
		if root := &roots[i]; api.FindRoot(witness.Roots, root.ID).ID == 0 {
			root.NonVoter = true
			root.Note = strings.TrimSuffix(fmt.Sprintf("it does not count, since root %d has no such root in its log; %s", witness.Root, root.Note), "; ")
		}
	}
	for _, root := range witness.Roots {
		if api.FindRoot(roots, root.ID).ID == 0 {
			root.Note = fmt.Sprintf("as root %d sees it; this machine's cluster file lacks it", witness.Root)
			roots = append(roots, root)
		}
	}
	slices.SortStableFunc(roots, func(a, b api.Root) int { return a.ID - b.ID })
	return roots
}

// ProbeRoots is Roots with each root's view of the others.
func (c *Client) ProbeRoots(ctx context.Context, wait time.Duration) []Probe {
	known := c.config.Directory.Addresses()
	probes := c.probe(ctx, known, wait)
	if learned := c.config.Directory.Addresses(); !slices.Equal(known, learned) {
		return c.probe(ctx, learned, wait)
	}
	return probes
}

// probe waits for an address that only the cluster file has just as long as the root with that number has not answered at its own.
func (c *Client) probe(ctx context.Context, addresses []string, wait time.Duration) []Probe {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(wait, answerWait))
	defer cancel()
	probes := make([]Probe, len(addresses))
	var asked sync.WaitGroup
	var ofRoot [wire.MaxRoots]struct {
		wanted   context.Context
		answered context.CancelFunc
	}
	for i := range ofRoot {
		ofRoot[i].wanted, ofRoot[i].answered = context.WithCancel(ctx)
	}
	for i, address := range addresses {
		if address == "" || addresses[i%wire.MaxRoots] == "" {
			continue
		}
		asked.Go(func() {
			health, err := c.health(ofRoot[i%wire.MaxRoots].wanted, i, 0)
			if i >= wire.MaxRoots && health.Root != numberAt(i) {
				return
			}
			if i < wire.MaxRoots && err == nil {
				ofRoot[i].answered()
			}
			self := api.Root{ID: numberAt(i), State: api.RootMissing}
			if err != nil {
				self.Note = describeSilence(err)
			}
			for _, root := range health.Roots {
				if root.ID == health.Root {
					self = root
				}
			}
			self.Address = address
			probes[i] = Probe{self, health}
		})
	}
	asked.Wait()
	for i := wire.MaxRoots; i < len(probes); i++ { // a root that has two addresses is listed once
		if first := &probes[i-wire.MaxRoots]; first.Root.ID == probes[i].Root.ID {
			if first.Root.State == api.RootMissing {
				*first = probes[i]
			}
			probes[i] = Probe{}
		}
	}
	probes = slices.DeleteFunc(probes, func(p Probe) bool { return p.Root.ID == 0 })
	for i := range probes { // only the others can say that a silent root is joining or leaving
		for _, other := range probes {
			if root := &probes[i].Root; root.State == api.RootMissing && other.Health.Ready {
				seen := api.FindRoot(other.Health.Roots, root.ID)
				root.Change, root.NonVoter = seen.Change, seen.NonVoter
			}
		}
	}
	return probes
}
