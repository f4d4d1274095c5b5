package state

import "slices"

// doubtWhatWasKept holds every node at its floor until operators have checked what a recovery has kept.
// A state with no circuit, limit or revocation is doubted like any other, since the first of each may have been lost.
func (s *State) doubtWhatWasKept() {
	if s.legacy {
		s.CircuitsInDoubt, s.Schedule.InDoubt = s.CircuitsInDoubt || len(s.Circuits) > 0, s.Schedule.Used()
		return
	}
	s.CircuitsInDoubt, s.Schedule.InDoubt, s.KeysInDoubt = true, true, true
	s.setAccountsInDoubt(true)
	for name, key := range s.keys {
		key.Latest = false
		s.keys[name] = key
	}
}

// confirmTokens takes an admin's word that no token or node's key is left that had been revoked.
func (s *State) confirmTokens() {
	s.KeysInDoubt = false
	s.setAccountsInDoubt(false)
	s.touchAllCircuits()
}

func (s *State) setAccountsInDoubt(inDoubt bool) {
	s.Accounts = slices.Clone(s.Accounts)
	for i := range s.Accounts {
		s.Accounts[i].InDoubt = inDoubt
	}
}

// AccountsTrusting returns the accounts, of which the admin's with that hash is never in doubt. Somebody
// must confirm the others after a recovery, and nothing that it has kept can say who.
func (s *State) AccountsTrusting(hash [32]byte) []Account {
	i := s.findAdmin(hash)
	if i < 0 || !s.Accounts[i].InDoubt {
		return s.Accounts
	}
	accounts := slices.Clone(s.Accounts)
	accounts[i].InDoubt = false
	return accounts
}

// Admin returns the admin whose token has that hash.
func (s *State) Admin(hash [32]byte) (_ Account, found bool) {
	if i := s.findAdmin(hash); i >= 0 {
		return s.Accounts[i], true
	}
	return Account{}, false
}

func (s *State) findAdmin(hash [32]byte) int {
	return slices.IndexFunc(s.Accounts, func(a Account) bool { return a.Hash == hash && a.Role == AdminRole })
}
