package apiserver

import (
	"context"
	"crypto/sha256"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/time/rate"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/state"
)

// access says who may make a kind of call, and how often for each token.
type access struct {
	roles     []string
	perSecond rate.Limit
	burst     int
}

var (
	everyRole = []string{api.RoleViewer, api.RoleScheduler, api.RoleOperator, api.RoleAdmin}

	anyone    = &access{everyRole, 1000, 2000}
	readers   = &access{[]string{api.RoleViewer, api.RoleOperator, api.RoleAdmin}, 1000, 2000}
	notifiers = &access{[]string{api.RoleScheduler, api.RoleOperator, api.RoleAdmin}, 5000, 20_000}
	operators = &access{[]string{api.RoleOperator, api.RoleAdmin}, 200, 1000}
	admins    = &access{[]string{api.RoleAdmin}, 20, 200}
)

func (a *access) String() string { return strings.Join(a.roles, " or ") }

func (a *access) allow(account api.Account) *api.Problem {
	if slices.Contains(a.roles, account.Role) {
		return nil
	}
	return problemf(api.CodeForbidden, "the token %s has the role %s, and this needs %v", account.Name, account.Role, a)
}

type limiterKey struct {
	*access
	account string
}

func (s *server) limit(a *access, account string) error {
	key := limiterKey{a, account}
	limiter, found := s.limiters.Load(key)
	if !found {
		limiter, _ = s.limiters.LoadOrStore(key, rate.NewLimiter(a.perSecond, a.burst))
	}
	if limiter.(*rate.Limiter).Allow() {
		return nil
	}
	return problemf(api.CodeRateLimited, "a token may make %v such calls a second; wait, and try again", a.perSecond)
}

// caller is who made a request.
type caller struct {
	state.Account
	seen overview.Stamp // for a read, taken after a barrier that began after it arrived
}

type callerKey struct{}

func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

func (c *caller) describe() api.Account { return overview.DescribeAccount(c.Account) }

func badToken() *api.Problem {
	return problemf(api.CodeUnauthorized, "the token is unknown or revoked; an admin can make one with `wattlease token create`")
}

// findAccount compares hashes, so its timing tells nothing of a token.
func findAccount(accounts []state.Account, hash [sha256.Size]byte) (state.Account, bool) {
	if i := slices.IndexFunc(accounts, func(a state.Account) bool { return a.Hash == hash }); i >= 0 {
		return accounts[i], true
	}
	return state.Account{}, false
}

// authenticate checks a read's token after a barrier, so that a deposed leader
// cannot honour a revoked one. A change with a known token skips the barrier: it
// is checked again on the loop, and a deposed leader cannot commit it.
func (s *server) authenticate(r *http.Request) (*caller, error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if token = strings.TrimSpace(token); !strings.EqualFold(scheme, "Bearer") || token == "" {
		return nil, problemf(api.CodeUnauthorized, "this needs a token, in the header Authorization: Bearer TOKEN")
	}
	hash := sha256.Sum256([]byte(token))
	seen, err := s.confirmed.get(r.Context(), func(last overview.Stamp) bool {
		_, known := findAccount(last.Accounts, hash)
		return known && r.Method == http.MethodPost
	})
	if err != nil {
		return nil, err
	}
	account, known := findAccount(seen.Accounts, hash)
	if !known {
		return nil, badToken()
	}
	return &caller{account, seen}, nil
}

func (s *server) authenticated(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, err := s.authenticate(r)
		if err != nil {
			problem := s.undone(err)
			s.metrics.count("authenticate", problem.Status)
			writeProblem(w, problem)
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, c)))
	})
}
