package state

import (
	"slices"
	"strings"
)

// Account is a named token. Only the token's hash is stored.
type Account struct {
	Name string
	Role string
	Hash [32]byte // SHA-256 of the token
}

func (s *State) findAccount(name string) (int, bool) {
	return slices.BinarySearchFunc(s.Accounts, name, func(a Account, name string) int {
		return strings.Compare(a.Name, name)
	})
}

func (s *State) planAddToken(a *Account) (func(), *Refusal) {
	if a == nil {
		return nil, refuse(Invalid, "the request has no account")
	}
	i, found := s.findAccount(a.Name)
	if found {
		return nil, refuse(Conflict, "a token named %q exists; revoke it first", a.Name)
	}
	return func() { s.Accounts = slices.Insert(s.Accounts, i, *a) }, nil
}

func (s *State) planRevokeToken(name string) (func(), *Refusal) {
	i, found := s.findAccount(name)
	if !found {
		return nil, refuse(NotFound, "no token is named %q", name)
	}
	return func() { s.Accounts = slices.Delete(s.Accounts, i, i+1) }, nil
}
