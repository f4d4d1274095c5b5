package apiserver

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"golang.org/x/time/rate"

	"wattlease/internal/base/limit"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// access says who may make a kind of call, and how much of it.
type access struct {
	roles     []string
	perSecond rate.Limit // calls, for each token
	burst     int

	// These are for changes.
	mostBody int
	work     limit.Rate
}

var (
	staffRoles  = []string{api.RoleViewer, api.RoleScheduler, api.RolePower, api.RoleMeter, api.RoleGrid, api.RoleOperator, api.RoleAdmin}
	everyRole   = append([]string{api.RoleResearcher}, staffRoles...)
	readerRoles = []string{api.RoleViewer, api.RoleOperator, api.RoleAdmin}
	capRoles    = []string{api.RoleOperator, api.RoleAdmin}

	anyone       = &access{roles: everyRole, perSecond: 1000, burst: 2000}
	staff        = &access{roles: staffRoles, perSecond: 1000, burst: 2000}
	readers      = &access{roles: readerRoles, perSecond: 1000, burst: 2000}
	jobReaders   = &access{roles: append([]string{api.RoleScheduler}, readerRoles...), perSecond: 1000, burst: 2000}
	nodeReaders  = &access{roles: append([]string{api.RolePower}, readerRoles...), perSecond: 1000, burst: 2000}
	limitReaders = &access{roles: append([]string{api.RoleGrid}, readerRoles...), perSecond: 1000, burst: 2000}
	scrapers     = &access{roles: readerRoles, perSecond: 10, burst: 20}

	notifiers = &access{
		roles: []string{api.RoleScheduler, api.RoleOperator, api.RoleAdmin}, perSecond: 3000, burst: 4000,
		mostBody: api.MaxBody, work: limit.Rate{PerSecond: 250_000, Burst: 1_000_000, Together: 1.25},
	}
	operators = &access{
		roles: capRoles, perSecond: 200, burst: 1000,
		mostBody: api.MaxBody, work: limit.Rate{PerSecond: 50_000, Burst: 150_000, Together: 1.25},
	}
	switchers = &access{
		roles: append([]string{api.RolePower}, capRoles...), perSecond: operators.perSecond, burst: operators.burst,
		mostBody: operators.mostBody, work: operators.work,
	}
	capSetters = &access{
		roles: capRoles, perSecond: 200, burst: 1000,
		mostBody: smallBody, work: limit.Rate{PerSecond: 20_000, Burst: 200_000},
	}
	limiters = &access{
		roles: append([]string{api.RoleGrid}, capRoles...), perSecond: capSetters.perSecond, burst: capSetters.burst,
		mostBody: capSetters.mostBody, work: capSetters.work,
	}
	meters = &access{
		roles: []string{api.RoleMeter, api.RoleOperator, api.RoleAdmin}, perSecond: 100, burst: 200,
		mostBody: tableBody, work: limit.Rate{PerSecond: 250_000, Burst: 1_500_000},
	}
	leavers = &access{
		roles: everyRole, perSecond: 5, burst: 20,
		mostBody: smallBody, work: limit.Rate{PerSecond: 200, Burst: 20_000, Together: 25},
	}
	admins = &access{
		roles: []string{api.RoleAdmin}, perSecond: 20, burst: 200,
		mostBody: smallBody, work: limit.Rate{PerSecond: 20_000, Burst: 200_000},
	}
)

// accessOf has no row for the roots' own events, which no call can make.
var accessOf = map[state.Sender]*access{
	state.Admins: admins, state.Operators: operators, state.CapSetters: capSetters, state.Limiters: limiters,
	state.Meters: meters, state.Switchers: switchers, state.Schedulers: notifiers, state.Everyone: leavers,
}

func (a *access) String() string { return strings.Join(a.roles, " or ") }

func (a *access) allow(role string) bool { return slices.Contains(a.roles, role) }

type limiterKey struct {
	*access
	account string
}

// permit checks a call's role and rate.
func (s *server) permit(ctx context.Context, a *access, account api.Account) *api.Problem {
	key := limiterKey{a, account.Name}
	limiter, found := s.limiters.Load(key)
	if !found {
		limiter, _ = s.limiters.LoadOrStore(key, rate.NewLimiter(a.perSecond, a.burst))
	}
	if !limiter.(*rate.Limiter).Allow() {
		return overLimit(ctx, "a token may make %v such calls a second", a.perSecond)
	}
	if !a.allow(account.Role) {
		who := account.Name
		if !state.IsPerson(who) {
			who = "the token " + who
		}
		return problemf(api.CodeForbidden, "%s has the role %s, and this needs %v", who, account.Role, a)
	}
	return nil
}

// beforeParsing makes check run before huma reads a call's parameters and body.
func beforeParsing(op *huma.Operation, check func(*http.Request) *api.Problem) {
	op.Middlewares = append(op.Middlewares, func(ctx huma.Context, next func(huma.Context)) {
		r, _ := humago.Unwrap(ctx)
		problem := checkQuery(r.URL.RawQuery)
		if problem == nil {
			problem = check(r)
		}
		if problem == nil {
			next(ctx)
			return
		}
		ctx.SetHeader("Content-Type", "application/json")
		ctx.SetStatus(problem.Status)
		_ = json.NewEncoder(ctx.BodyWriter()).Encode(problem) // the caller has gone
	})
}

// caller is who made a request.
type caller struct {
	state.Account
	shown    credential
	seen     *overview.Stamp // for a read, taken after a barrier that began after it arrived
	bill     bill            // for a change
	waited   int64           // for a change, as in api.HeaderWaited
	began    int64           // for a reading, as in api.HeaderBegan
	sent     int64           // for a change, as in api.HeaderSent; 0 if that is not, or no longer, to be checked
	deadline int64           // for a change, as in api.HeaderDeadline; 0 for none

	vouched   bool // a recovery cannot have lost the revocation of its token, or it has the roots' keys
	tokenless bool // it has only those keys

	allRegistered bool // for a list, that it is known to name no unregistered node
	partlySaved   bool // for a list, that some of its jobs have been started
}

type callerKey struct{}

func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

func (c *caller) describe() api.Account { return overview.DescribeAccount(c.Account) }

// recheck runs on the loop. It refuses a caller whose token has been revoked, or has expired, while its change waited.
func (c *caller) recheck(r *root.Root) error {
	switch {
	case c.tokenless:
		return checkRecovering(r.State().Doubts)
	case c.shown.session != nil:
		return c.shown.checkSession(&r.State().Machine, r.State().Endings, r.TokenTime())
	case !c.vouched && c.Fingerprint() == onTrust(r): // it was admitted by the accounts from before the recovery
		return root.ErrNotLeader
	}
	account, err := validAccount(r.Accounts(), c.Hash, r.TokenTime())
	if err == nil && account != c.Account { // the same token under another name or role
		return problemf(api.CodeUnauthorized, "the token was revoked and made anew during this call; try again")
	}
	return err
}

func badToken(why string) *api.Problem {
	return problemf(api.CodeUnauthorized, "the token %s; an admin can make one with `wattlease token create`", why)
}

func validAccount(accounts []state.Account, hash [sha256.Size]byte, now time.Time) (state.Account, error) {
	account, known := findAccount(accounts, hash)
	switch {
	case !known:
		return account, badToken("is unknown or revoked")
	case account.InDoubt:
		return account, problemf(api.CodeUnauthorized, "the roots were recovered and may have lost this token's revocation, so it does not work until "+
			"`wattlease confirm`. Only the admin token that admin_token_sha256 names in the roots' cluster file can say that, if it was never revoked. "+recoverAdvice)
	case account.Expires != 0 && now.IsZero():
		return account, root.ErrNoTime
	case account.Expired(now):
		return account, badToken("expired at " + time.UnixMilli(account.Expires).UTC().Format(time.RFC3339))
	}
	return account, nil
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
	shown, given := s.credentialIn(r)
	if !given && r.Method == http.MethodPost && r.URL.Path == createTokenPath {
		return s.authenticateByKey(r)
	}
	if !given {
		return nil, problemf(api.CodeUnauthorized, "this needs a token, in the header Authorization: Bearer TOKEN")
	}
	seen, err := s.confirmed.get(r.Context(), func(last *overview.Stamp) bool {
		_, err := shown.valid(last)
		return err == nil && r.Method == http.MethodPost && last.Epoch == s.latestStamp().Epoch && last.OnTrust == 0
	})
	if err != nil {
		return nil, err
	}
	account, err := shown.valid(seen)
	vouched := s.hasRecoveryKey(r) && !seen.CreatedAgain
	if err == nil && !vouched && account.Fingerprint() == seen.OnTrust {
		vouched, err = true, s.checkVouched(r.Context(), seen)
	}
	if err != nil {
		return nil, err
	}
	limit.ConnOf(r.Context()).Claim(sharedName(account))
	return &caller{Account: account, shown: shown, seen: seen, vouched: vouched}, nil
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
