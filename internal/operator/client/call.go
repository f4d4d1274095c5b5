package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"wattlease/internal/operator/api"
)

const (
	// patience is how long the presumed leader has before the other roots are
	// asked whether they lead. Its try stays open meanwhile.
	patience = 100 * time.Millisecond

	// pause separates two tries at one root.
	pause = 20 * time.Millisecond

	// probeWait is how long a root holds the question whether it leads.
	probeWait = time.Second
)

// call is one request, with all its tries.
type call struct {
	method, path string
	body         []byte
	change       bool
	download     bool         // its time starts anew whenever more of the answer arrives than any try has had
	began        time.Time    // of a change: when its caller began to try
	open         atomic.Int32 // tries that were sent and not answered with a clear no
	slowLeader   atomic.Int32 // the id of a root that said that it leads, shortly before the call's time was up

	deadline   time.Time
	restart    func()       // gives the call its whole time again
	furthest   atomic.Int64 // the most bytes that a try has downloaded
	lates      atomic.Int32 // tries that came too late
	rootsAhead atomic.Int64 // of this machine's clock in milliseconds, by the last of their answers
}

// try is the result of sending a call to one root.
type try struct {
	root int
	body []byte
	err  error
}

// do sends a call to the presumed leader. If that fails or is slow, it also waits
// at every other root for that one to lead, so that an election costs no polling
// interval and a paused root no timeout.
func (c *Client) do(ctx context.Context, r *call, timeout time.Duration) ([]byte, error) {
	ctx, cancel := r.limit(ctx, timeout)
	defer cancel()
	lastLook := time.AfterFunc(max(time.Until(r.deadline)-probeWait, time.Until(r.deadline)/2), func() { c.findSlowLeader(ctx, r) })
	defer lastLook.Stop()
	tries := make(chan try)
	presumed := int(c.leader.Load())
	go c.pursue(ctx, r, presumed, true, tries)
	search := time.NewTimer(patience)
	defer search.Stop()
	searching, pursued := false, map[int]bool{presumed: true}
	failed := failures{latest: "no root replied", untrusted: map[int]bool{}}
	for {
		select {
		case <-ctx.Done():
			return nil, r.unanswered(failed)
		case <-search.C:
			for root := range c.places() {
				if !pursued[root] {
					pursued[root] = true
					go c.pursue(ctx, r, root, false, tries)
				}
			}
			if !searching {
				go c.detour(ctx, r, tries)
			}
			searching = true
			search.Reset(patience) // an answer may tell of further roots
		case t := <-tries:
			if t.final() {
				c.leader.Store(int32(t.root))
				return r.result(t)
			}
			failed.add(t)
			if len(failed.untrusted) == len(maps.Collect(c.places())) {
				return nil, r.unanswered(failed)
			}
			if !searching {
				search.Reset(0)
			}
		}
	}
}

// final reports whether another try could not get a better answer.
func (t try) final() bool {
	if problem, answered := errors.AsType[*api.Problem](t.err); answered {
		return !slices.Contains([]string{api.CodeNotLeader, api.CodeUnknown, api.CodeRateLimited, api.CodeLate}, problem.Code)
	}
	return t.err == nil
}

// result is what a final try says of the whole call. A refusal that is not in the
// log, such as of a revoked token, says nothing of an earlier try that got no answer.
func (r *call) result(t try) ([]byte, error) {
	problem, refused := errors.AsType[*api.Problem](t.err)
	if refused && problem.Revision == 0 && r.maybeSaved() {
		return nil, &NoAnswerError{MaybeSaved: true, Cause: "a retry was refused: " + problem.Message}
	}
	return t.body, t.err
}

func (r *call) maybeSaved() bool { return r.change && r.open.Load() > 0 }

func (r *call) unanswered(failed failures) error {
	err := &NoAnswerError{MaybeSaved: r.maybeSaved(), Cause: failed.latest, Leader: int(r.slowLeader.Load())}
	if err.Leader != 0 && err.Leader != failed.leader { // what another root said does not explain it
		err.Cause = "a longer --timeout may help"
	}
	return err
}

// findSlowLeader asks every root whether it leads, so that a call which is only slow is not taken for an outage.
func (c *Client) findSlowLeader(ctx context.Context, r *call) {
	for root := range c.places() {
		go func() {
			if health, _ := c.health(ctx, root, 0); health.Leading { // a root that does not answer does not lead
				r.slowLeader.Store(int32(numberAt(root)))
			}
		}()
	}
}

// failures are the tries of a call that were not final.
type failures struct {
	latest    string       // in words
	leader    int          // the id of the root that gave latest as its own reason for not answering, or 0
	untrusted map[int]bool // the roots whose certificates are another cluster's
}

// add keeps a leader's own reason until that root fails otherwise. That another root is down, or does not lead, says less.
func (f *failures) add(t try) {
	if untrusted(t.err) {
		f.untrusted[t.root] = true
	}
	problem, answered := errors.AsType[*api.Problem](t.err)
	switch {
	case answered && problem.Code != api.CodeNotLeader:
		f.latest, f.leader = t.err.Error(), numberAt(t.root)
	case f.leader != 0 && f.leader != numberAt(t.root):
	case answered:
		f.latest, f.leader = t.err.Error(), 0
	default:
		f.latest, f.leader = fmt.Sprintf("root %d: %s", numberAt(t.root), describeSilence(t.err)), 0
	}
}

// pursue sends the call to one root whenever that root says that it leads. With leads
// set, the first try goes without asking.
func (c *Client) pursue(ctx context.Context, r *call, root int, leads bool, tries chan<- try) {
	wasSilent := false
	for ; ctx.Err() == nil; leads = false {
		t := try{root: root}
		if !leads {
			leads, t.err = c.awaitLead(ctx, root)
		}
		switch {
		case leads:
			t.body, t.err = c.send(ctx, r, root, direct)
		case t.err == nil && wasSilent: // or the call's error would still say so
			t.err = &api.Problem{Code: api.CodeNotLeader, Message: fmt.Sprintf("root %d answers, but does not lead", numberAt(root))}
		case t.err == nil:
			continue
		}
		_, answered := errors.AsType[*api.Problem](t.err)
		wasSilent = !answered
		if ctx.Err() != nil {
			return
		}
		select {
		case tries <- t:
		case <-ctx.Done():
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// awaitLead waits up to probeWait for a root to lead. Concurrent calls share one request.
func (c *Client) awaitLead(ctx context.Context, root int) (bool, error) {
	probe := c.probes.DoChan(strconv.Itoa(root), func() (any, error) {
		shared, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*probeWait)
		defer cancel()
		return c.health(shared, root, probeWait)
	})
	select {
	case result := <-probe:
		health, _ := result.Val.(api.Health)
		return health.Leading, result.Err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (c *Client) health(ctx context.Context, root int, wait time.Duration) (api.Health, error) {
	path := fmt.Sprintf("/healthz?wait_ms=%d", wait.Milliseconds())
	return decode[api.Health](c.send(ctx, &call{method: http.MethodGet, path: path}, root, direct))
}

// send makes one try. Its error is an *api.Problem only if the root wrote one.
func (c *Client) send(ctx context.Context, r *call, root int, how route) ([]byte, error) {
	var connections atomic.Int32 // more than one if the transport itself tried again
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		connections.Add(1)
		r.open.Add(1)
		c.reached[root].Store(true)
	}})
	addresses := c.config.Directory.Addresses()
	if root >= len(addresses) || addresses[root] == "" {
		return nil, errors.New("it has been removed")
	}
	address := addresses[root]
	request, err := http.NewRequestWithContext(ctx, r.method, "https://"+address+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.config.Token)
	request.Header.Set("Content-Type", "application/json")
	if how == direct {
		request.Header.Set(api.HeaderDirect, "1")
	}
	if r.change {
		r.date(request.Header)
	}
	if c.config.RecoveryKey != "" {
		request.Header.Set(api.HeaderRecoveryKey, c.config.RecoveryKey)
	}
	if c.config.UserAgent != "" {
		request.Header.Set("User-Agent", c.config.UserAgent)
	}
	response, err := c.http.Do(request)
	if err != nil {
		if ctx.Err() == nil {
			c.reached[root].Store(false)
		}
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	var answer io.Reader = response.Body
	if r.download && response.StatusCode == http.StatusOK {
		answer = &watched{body: answer, call: r}
	}
	body, err := io.ReadAll(answer)
	if err != nil || response.StatusCode == http.StatusOK {
		return body, err
	}
	problem := &api.Problem{}
	if json.Unmarshal(body, problem) != nil || problem.Code == "" {
		return nil, fmt.Errorf("%s answered %s", address, response.Status)
	}
	if problem.Code != api.CodeUnknown && connections.Load() > 0 {
		r.open.Add(-1)
	}
	if problem.Code == api.CodeLate {
		r.noteLate(problem.NowMS)
	}
	return nil, fromOlderRoot(problem)
}

func decode[T any](body []byte, err error) (T, error) {
	var value T
	if err == nil {
		err = json.Unmarshal(body, &value)
	}
	return value, err
}
