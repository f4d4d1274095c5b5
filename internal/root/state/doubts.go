package state

import (
	"slices"

	"wattlease/internal/protocol/wire"
)

// Doubts is the set of things of which a recovery may have lost a change, and which no operator has confirmed since.
type Doubts uint8

// The things that can be in doubt.
const (
	DoubtFeed     Doubts = 1 << iota // it ends once a cap or a feed is named
	DoubtCircuits                    // ConfirmCircuits ends it
	DoubtLimits                      // it covers the whole Schedule, and ConfirmLimits ends it
	DoubtKeys                        // it covers tokens and nodes' keys, and ConfirmTokens ends it
	DoubtDisks                       // all roots have rebooted, and may have been rolled back; ConfirmLimits or a DiskVerdict ends it

	// DoubtsThatFreeze are those under which nothing is leased.
	DoubtsThatFreeze = DoubtCircuits | DoubtLimits | DoubtKeys
)

// Has reports whether any of those things is in doubt.
func (d Doubts) Has(things Doubts) bool { return d&things != 0 }

// storedMachine is a Machine as snapshots have it, with a flag for each of its Doubts.
type storedMachine struct {
	Machine
	FeedInDoubt, CircuitsInDoubt, KeysInDoubt, DisksInDoubt bool `cbor:",omitempty"`

	Schedule struct {
		Schedule
		InDoubt bool `cbor:",omitempty"`
	} `cbor:",omitempty"`
}

func (m *storedMachine) flags() map[Doubts]*bool {
	return map[Doubts]*bool{
		DoubtFeed: &m.FeedInDoubt, DoubtCircuits: &m.CircuitsInDoubt, DoubtLimits: &m.Schedule.InDoubt, DoubtKeys: &m.KeysInDoubt, DoubtDisks: &m.DisksInDoubt,
	}
}

func (m *storedMachine) store(machine Machine) {
	m.Machine, m.Schedule.Schedule = machine, machine.Schedule
	for thing, flag := range m.flags() {
		*flag = machine.Doubts.Has(thing)
	}
}

func (m *storedMachine) restore() Machine {
	machine := m.Machine
	machine.Schedule = m.Schedule.Schedule
	for thing, flag := range m.flags() {
		if *flag {
			machine.Doubts |= thing
		}
	}
	return machine
}

// doubtWhatWasKept holds every node at its floor until operators have checked what a recovery has kept.
// A state with no circuit, limit or revocation is doubted like any other, since the first of each may have been lost.
func (s *State) doubtWhatWasKept() {
	s.Doubts |= DoubtsThatFreeze
	s.judgeDisks(DisksTrusted) // those doubts cover it, and the managers must now be heard
	if s.IsSite {              // it can have had no circuit
		s.Doubts &^= DoubtCircuits
	}
	s.setAccountsInDoubt(true)
	for name, key := range s.keys {
		key.Latest = false
		s.keys[name] = key
	}
}

// DiskVerdict is a leader's word on the disks of roots that have all rebooted.
type DiskVerdict uint8

// The verdicts.
const (
	DisksDoubted      DiskVerdict = iota + 1 // no manager or agent has shown a cache
	DisksTrusted                             // one has by now
	DisksBeyondCaches                        // they are in doubt, and managers are taken all the same
)

func (s *State) judgeDisks(verdict DiskVerdict) {
	if s.Doubts &^= DoubtDisks; verdict != DisksTrusted {
		s.Doubts |= DoubtDisks
	}
	s.CachesSpent = verdict == DisksBeyondCaches || verdict == DisksDoubted && s.CachesSpent
}

// OutvotedBy returns the index of the latest list of roots that a cache had proved when the disks were doubted, in this epoch, or 0.
// If the log lacks that list, only an operator ends the doubt, and the same list raises no second one.
func (m *Machine) OutvotedBy() uint64 {
	if m.LaterRoots.Epoch != m.Epoch {
		return 0
	}
	return m.LaterRoots.Index
}

func (s *State) noteLaterRoots(v wire.RootsVersion) {
	if v.Index > s.OutvotedBy() {
		s.LaterRoots, s.LaterRootsOverruled = v, false
	}
}

// planConfirmLimits takes an operator's word that the cap and the schedule are today's.
func (s *State) planConfirmLimits(*Request) (func(), *Refusal) {
	return func() {
		s.confirmLimits()
		s.judgeDisks(DisksTrusted)
		s.LaterRootsOverruled = s.OutvotedBy() != 0
	}, nil
}

// confirmTokens takes an admin's word that no token or node's key is left that had been revoked.
func (s *State) confirmTokens() {
	s.Doubts &^= DoubtKeys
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
