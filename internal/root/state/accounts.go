package state

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"
)

// The roles that the state tells apart.
const (
	AdminRole     = "admin"     // manages accounts
	schedulerRole = "scheduler" // is expected to keep reconciling, once it has begun
	gridRole      = "grid"      // changes only the named limits that it added
)

// KeyHolder is the actor who has the roots' keys, and no token. No token can have that name.
const KeyHolder = "the recovery key"

// maxAccounts bounds the list, which each change copies.
const maxAccounts = 1000

// Account is a named token. Only the token's hash is stored.
type Account struct {
	Name string
	Role string
	Hash [32]byte // SHA-256 of the token
	At   int64    `cbor:",omitempty"` // when it was made, in Unix milliseconds

	Expires int64 `cbor:",omitempty"` // in Unix milliseconds; 0 for never
	InDoubt bool  `cbor:",omitempty"` // a recovery may have lost its revocation, so it does not work until an admin confirms it
}

// Expired reports whether the token no longer works at a time. It stays listed until it is revoked, or its place is needed.
func (a Account) Expired(now time.Time) bool { return a.Expires != 0 && now.UnixMilli() >= a.Expires }

// Fingerprint tells a token from an earlier or a later one of the same name. It is never 0.
func (a Account) Fingerprint() uint64 { return binary.BigEndian.Uint64(a.Hash[:]) | 1 }

// denyIfRevoked denies a request whose token was revoked while it waited for its place in the log.
// Only the log orders the two, so the API's own check cannot see that.
func (s *State) denyIfRevoked(r *Request) {
	if r.Token == 0 || r.Denied != "" {
		return
	}
	if IsPerson(r.Actor) && s.Format() >= Format6 {
		if s.Endings.Have(r.Actor, r.Token, r.Began) {
			r.Denied = "the session of " + r.Actor + " was ended before this change was saved"
		}
		return
	}
	if i, found := s.findAccount(r.Actor); !found || s.Accounts[i].Fingerprint() != r.Token {
		r.Denied = "the token " + r.Actor + " was revoked before this change was saved"
	}
}

func (s *State) findAccount(name string) (int, bool) {
	return slices.BinarySearchFunc(s.Accounts, name, func(a Account, name string) int {
		return strings.Compare(a.Name, name)
	})
}

// roleOf returns "" if no token has that name.
func (s *State) roleOf(name string) string {
	if i, found := s.findAccount(name); found {
		return s.Accounts[i].Role
	}
	return ""
}

func (s *State) isScheduler(name string) bool { return s.roleOf(name) == schedulerRole }

func (s *State) planAddToken(a *Account, actor string) (func(), *Refusal) {
	if a == nil {
		return nil, refuse(Invalid, "the request has no account")
	}
	// A cluster that was created again has only its file's token, which may have been revoked. A new first token takes its place.
	if actor == KeyHolder && s.CreatedAgain && len(s.Accounts) == 1 && s.Accounts[0].InDoubt {
		if a.Role != AdminRole || a.Expires != 0 {
			return nil, refuse(Invalid, "this token replaces the only admin's, so it must have the role admin and never expire")
		}
		return func() { s.Accounts = []Account{*a} }, nil
	}
	add, refusal := s.planAccount(a)
	if len(s.Accounts) < maxAccounts {
		return add, refusal
	}
	expired, found := s.longestExpired(time.UnixMilli(a.At))
	if !found || s.Format() < Format6 {
		return nil, refuse(Conflict, "a cluster has at most %d tokens; revoke one first", maxAccounts)
	}
	return func() {
		add() // which copies the list
		s.Accounts = slices.DeleteFunc(s.Accounts, func(other Account) bool { return other == expired })
	}, refusal
}

// longestExpired returns the token that gives up its place in a full list.
func (s *State) longestExpired(now time.Time) (oldest Account, found bool) {
	for _, a := range s.Accounts {
		if a.Expired(now) && (!found || a.Expires < oldest.Expires) {
			oldest, found = a, true
		}
	}
	return oldest, found
}

func (s *State) planAccount(a *Account) (func(), *Refusal) {
	if a.Expired(time.UnixMilli(a.At)) {
		return nil, refuse(Invalid, "the token would have expired already; name a later time")
	}
	i, found := s.findAccount(a.Name)
	if found {
		return nil, refuse(Conflict, "a token named %q exists; revoke it first", a.Name)
	}
	if slices.ContainsFunc(s.Accounts, func(other Account) bool { return other.Hash == a.Hash }) {
		return nil, refuse(Conflict, "another account has this token; draw a new one")
	}
	return func() { s.Accounts = slices.Insert(slices.Clone(s.Accounts), i, *a) }, nil
}

func (s *State) planRevokeToken(name, actor string) (func(), *Refusal) {
	if IsPerson(name) && s.Format() >= Format6 {
		return s.planEndSessions(name, 0)
	}
	i, found := s.findAccount(name)
	if !found {
		return nil, refuse(NotFound, "no token is named %q", name)
	}
	rest := slices.Delete(slices.Clone(s.Accounts), i, i+1)
	isAdmin := func(a Account) bool { return a.Role == AdminRole && a.Expires == 0 }
	if isAdmin(s.Accounts[i]) && !slices.ContainsFunc(rest, isAdmin) {
		return nil, refuse(Conflict, "%q is the last admin token that never expires; create another first", name)
	}
	works := func(a Account) bool { return isAdmin(a) && !a.InDoubt }
	if s.Accounts[i].Role == AdminRole && name == actor && s.Doubts.Has(DoubtKeys) && !slices.ContainsFunc(rest, works) {
		return nil, refuse(Conflict, "no other admin's token works yet; create one first, and use that to revoke %q and to confirm", name)
	}
	return func() { s.Accounts = rest }, nil
}
