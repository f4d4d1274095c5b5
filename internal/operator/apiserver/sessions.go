package apiserver

import (
	"crypto/sha256"
	"net/http"
	"strings"
	"sync"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/operator/signin"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// credential is what a call shows: a token, which the state must list, or a session that the roots have signed.
type credential struct {
	hash    [sha256.Size]byte
	session *signin.Session
	foreign bool // it is like a session, but these roots did not sign it
}

func (s *server) credentialIn(r *http.Request) (_ credential, given bool) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return credential{}, false
	}
	return s.credentialOf(strings.TrimSpace(token))
}

func (s *server) credentialOf(token string) (_ credential, given bool) {
	c := credential{hash: sha256.Sum256([]byte(token)), foreign: signin.IsSession(token)}
	if session, signed := s.sessions.key.Open(token); signed {
		c.session, c.foreign = &session, false
	}
	return c, token != ""
}

func (c credential) sessionAccount() state.Account {
	return state.Account{Name: state.PersonPrefix + c.session.Name, Role: c.session.Role, Hash: c.hash, At: c.session.At, Expires: c.session.Expires}
}

// valid returns the account of a credential that works.
func (c credential) valid(seen *overview.Stamp) (state.Account, error) {
	if c.session != nil {
		return c.sessionAccount(), c.checkSession(&seen.Machine, seen.Endings, seen.TokenTime)
	}
	account, err := validAccount(seen.Accounts, c.hash, seen.TokenTime)
	if c.foreign && account.Name == "" {
		err = badSession("", "is not one of this cluster's")
	}
	return account, err
}

func (c credential) checkSession(m *state.Machine, endings state.Endings, now time.Time) error {
	switch account := c.sessionAccount(); {
	case c.session.Epoch != m.Epoch && m.Rehearsal:
		return refuseSession(api.SessionRehearsed, "these roots are a rehearsal, and take no session of the live cluster's; name admin.token with --token-file")
	case c.session.Epoch != m.Epoch: // the recovery may have lost its ending
		return refuseSession(api.SessionRecovered, "the session ended when the roots were recovered. Sign in again once an admin has said `wattlease confirm`; "+
			"to say that yourself, name admin.token with --token-file, or run `wattlease logout` first")
	case endings.Have(account.Name, account.Fingerprint(), c.session.Revision):
		return badSession(api.SessionOver, "was ended")
	case now.IsZero():
		return root.ErrNoTime
	case account.Expired(now):
		return badSession(api.SessionOver, "expired at "+time.UnixMilli(account.Expires).UTC().Format(time.RFC3339))
	}
	return nil
}

func badSession(cause, why string) *api.Problem {
	return refuseSession(cause, "the session "+why+"; sign in again, as with `wattlease login`, or drop it with `wattlease logout`")
}

func refuseSession(cause, message string) *api.Problem {
	problem := problemf(api.CodeUnauthorized, "%s", message)
	problem.Cause = cause
	return problem
}

// mostPasses bounds the sessions that a root remembers.
const mostPasses = 4000

// sessions has the key, and the sessions of operators that this root has seen, so that their handshakes can go first.
type sessions struct {
	key signin.Key

	mu     sync.Mutex
	byPass map[string]credential
}

func (all *sessions) note(c credential) {
	if c.session == nil || !limiters.allow(c.session.Role) {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byPass == nil || len(all.byPass) >= mostPasses {
		all.byPass = map[string]credential{} // those in use come back with their next calls
	}
	all.byPass[cluster.Pass(c.hash)] = c
}

func (all *sessions) withPass(pass string) (c credential, found bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	c, found = all.byPass[pass]
	return c, found
}
