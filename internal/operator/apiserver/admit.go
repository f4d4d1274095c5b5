package apiserver

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/limit"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/rootd"
	"wattlease/internal/root/state"
)

const (
	// Calls in progress may hold this much memory. Each is counted at callBytes, plus
	// its request and its answer. Any caller has room for a few small ones.
	callsMemory  = 128 << 20
	littleMemory = 128 << 10
	callBytes    = 20 << 10

	// A call counts against a rate once more for each callUnit bytes that can arrive before it is refused.
	callUnit = 2 << 10

	// refusalWait holds back the answer to a call that is over a rate, so that a
	// client that retries at once costs little.
	refusalWait = 200 * time.Millisecond

	// accountsLife is how often a root copies its accounts when no call has done so.
	accountsLife = 250 * time.Millisecond

	// longestPause is how long other calls wait for a lowering to be enforced.
	longestPause = 200 * time.Millisecond
)

// admission bounds the calls that a root takes on, whatever they turn out to ask.
type admission struct {
	memory                                 *limit.Quota
	anonymous, urgent, researchers, others *limit.Budget
	precedence                             *limit.Precedence // of lowerings
}

func newAdmission() admission {
	return admission{
		memory:      limit.NewQuota(callsMemory, littleMemory),
		anonymous:   limit.NewBudget(limit.Rate{PerSecond: 500, Burst: 1000, Together: 3}),
		urgent:      limit.NewBudget(limit.Rate{PerSecond: 1000, Burst: 2000}),
		researchers: limit.NewBudget(limit.Rate{PerSecond: 30, Burst: 200, Together: 10}),
		others:      limit.NewBudget(limit.Rate{PerSecond: 4000, Burst: 4000, Together: 1.5}),
		precedence:  limit.NewPrecedence(longestPause),
	}
}

type holdKey struct{}

// holdMemory counts more bytes against a call until it ends.
func holdMemory(ctx context.Context, bytes int) *api.Problem {
	if ctx.Value(holdKey{}).(*limit.Hold).Grow(bytes) {
		return nil
	}
	return overLimit(ctx, "this root holds too many requests and answers that are not yet through")
}

// overLimit returns a refusal after refusalWait.
func overLimit(ctx context.Context, format string, args ...any) *api.Problem {
	select {
	case <-time.After(refusalWait):
	case <-ctx.Done():
	}
	return problemf(api.CodeRateLimited, format+"; wait, and try again", args...)
}

// admitted comes before all else that a root does for a call, forwarding included.
func (s *server) admitted(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, budget := s.classify(r)
		holder := name
		if budget == s.admission.researchers {
			holder = allResearchers
		}
		hold, size := s.admission.memory.Hold(holder), unreadSize(r)
		defer hold.Release()
		if !hold.Grow(callBytes + size) {
			// There is no room to hold this refusal back. New connections are paced instead.
			w.Header().Set("Connection", "close")
			writeProblem(w, problemf(api.CodeRateLimited, "too many calls are in progress; wait, and try again"))
			return
		}
		if budget == s.admission.anonymous && s.isUrgent(r.URL.Path) && r.Header.Get("Authorization") != "" {
			// The token may be newer than this root's copy of the accounts, and a lowering must not wait for that.
			_, _ = s.applied.fresh(r.Context()) // a stuck loop leaves the last copy
			name, budget = s.classify(r)
		}
		if budget != s.admission.urgent {
			s.admission.precedence.Yield(r.Context())
		}
		if r.ContentLength != 0 {
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyWait)) // both protocols have deadlines
		}
		if _, taken := budget.Take(name, float64(1+size/callUnit), 0); !taken {
			writeProblem(w, overLimit(r.Context(), "this root gets too many calls"))
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), holdKey{}, hold)))
	})
}

// classify returns the name under which a call is counted, and its budget. It goes
// by this root's own accounts, which may be stale, so it grants no right.
func (s *server) classify(r *http.Request) (name string, _ *limit.Budget) {
	conn := limit.ConnOf(r.Context())
	if s.isFromRoot(r) {
		conn.Claim(api.TheCluster)
		return api.TheCluster, s.admission.others
	}
	account, known := s.recognize(r)
	if !known {
		return "address " + conn.Address, s.admission.anonymous
	}
	conn.Claim(sharedName(account))
	if account.Role == api.RoleResearcher {
		return account.Name, s.admission.researchers
	}
	if s.isUrgent(r.URL.Path) && limiters.allow(account.Role) {
		return "urgent " + account.Name, s.admission.urgent
	}
	return "token " + account.Name, s.admission.others
}

func (s *server) recognize(r *http.Request) (state.Account, bool) {
	shown, given := s.credentialIn(r)
	if !given {
		return state.Account{}, false
	}
	stamp := s.latestStamp()
	if shown.session != nil {
		account, err := shown.valid(stamp)
		if err == nil {
			s.sessions.note(shown)
		}
		return account, err == nil || errors.Is(err, root.ErrNoTime) // as on a root that does not lead
	}
	account, known := findAccount(stamp.Accounts, shown.hash)
	return account, known && !account.Expired(stamp.TokenTime)
}

// holderOfPass lets the handshakes of those who may lower the ceiling go ahead of others.
func (s *server) holderOfPass(protocols []string) (account string, found bool) {
	i := slices.IndexFunc(protocols, func(protocol string) bool { return strings.HasPrefix(protocol, cluster.PassPrefix) })
	if i < 0 {
		return "", false
	}
	stamp := s.latestStamp()
	if c, found := s.sessions.withPass(protocols[i]); found {
		a, err := c.valid(stamp)
		return a.Name, err == nil
	}
	for _, a := range stamp.Accounts {
		if limiters.allow(a.Role) && !a.Expired(stamp.TokenTime) && cluster.Pass(a.Hash) == protocols[i] {
			return a.Name, true
		}
	}
	return "", false
}

// latestStamp has this root's latest copy of the accounts.
func (s *server) latestStamp() *overview.Stamp {
	stamp, found := s.applied.latest()
	if !found {
		stamp = new(overview.Stamp)
	}
	if confirmed, found := s.confirmed.latest(); found && confirmed.Revision > stamp.Revision {
		stamp = confirmed
	}
	return stamp
}

// isUrgent reports whether a path is needed to find the leader, lower the cap or a limit and
// follow that, or to end a token. No other call can use up an operator's room for these.
func (s *server) isUrgent(path string) bool {
	return s.kindAt[path].HasPass() || path == "/healthz" || strings.HasPrefix(path, "/v1/revisions/")
}

// unreadSize returns about how many bytes a request holds before its body is read.
func unreadSize(r *http.Request) int {
	const fieldBytes = 64 // what a header costs beyond its text
	size := len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(value) + fieldBytes
		}
	}
	if r.ContentLength < 0 {
		return size + rootd.RequestWindow
	}
	return size + int(min(r.ContentLength, rootd.RequestWindow))
}

// followAccounts lets classify know tokens on a root that does not lead, and logs the changes that no call has. It runs until the root stops.
func (s *server) followAccounts() {
	ctx := s.root.Context()
	for tick := time.Tick(accountsLife); ctx.Err() == nil; <-tick {
		if stamp, err := s.applied.fresh(ctx); err == nil { // a stuck loop leaves the last copy
			s.changes.follow(stamp.Requests())
		}
	}
}
