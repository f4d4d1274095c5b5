package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
)

// Genesis is a cluster's first entry. Later ones are ignored, unless they Recover.
type Genesis struct {
	// Epoch must be above that of any earlier cluster with the same keys, whose
	// fences nodes may remember. It is the time in Unix seconds.
	Epoch uint64

	// Backup, if set, is a snapshot to start from. Recover instead goes on from the
	// state that the log gives, whose last entries may have been lost. With either, Cap is
	// the one that an operator has named, or 0. Feed counts only if the state has none,
	// and the other fields are unused.
	Backup  []byte `cbor:",omitempty"`
	Recover bool   `cbor:",omitempty"`

	// NewTokens has Accounts take the place of the backup's.
	NewTokens bool `cbor:",omitempty"`

	// Rehearsal is for a Backup; see Machine.Rehearsal.
	Rehearsal bool `cbor:",omitempty" json:",omitempty" format:"6"`

	// CapUnnamed says that Cap is only the cluster file's. Nothing is leased until an operator sets one.
	CapUnnamed bool `cbor:",omitempty" json:",omitempty" format:"6"`

	// Again says that an earlier cluster had these keys and nodes. The new one begins with
	// a recovery that has lost everything, under NamedCap, which may be 0. With Recover, the
	// earlier cluster has come to light only since the creation.
	Again    bool        `cbor:",omitempty"`
	NamedCap power.Watts `cbor:",omitempty"`

	Limits
	Cap      power.Watts
	Nodes    string // a hostlist; enclaves are cut from it in order
	Accounts []Account

	Feed   power.Watts      // 0 means Cap
	Device datasheet.Device // of nodes with no type; zero means datasheet.Ideal
	Types  []NodeType       // where two name one node, the later counts
	Hold   datasheet.Hold   `cbor:",omitempty" json:",omitempty" format:"4"` // of nodes with no type

	Circuits []ListedCircuit `cbor:",omitempty"`

	EnclavesBefore int  `cbor:",omitempty" json:",omitempty" format:"4"` // its first enclaves are numbered from the next
	IsSite         bool `cbor:",omitempty" json:",omitempty" format:"4"` // it has no Nodes, and halls are added later

	format Format // of its entry; zero means Newest
}

// NodeType gives some of a new cluster's nodes their own hardware.
type NodeType struct {
	Nodes string // a hostlist
	datasheet.Sheet
}

// sheets returns the data sheets of the nodes that have a type.
func (g *Genesis) sheets() (map[string]*datasheet.Sheet, error) {
	sheets := map[string]*datasheet.Sheet{}
	for _, t := range g.Types {
		names, refusal := expand(t.Nodes)
		if refusal != nil {
			return nil, errors.New(refusal.Message)
		}
		if err := t.Check(); err != nil {
			return nil, fmt.Errorf("nodes %.60s: %w", t.Nodes, err)
		}
		for _, name := range names {
			sheets[name] = &t.Sheet
		}
	}
	return sheets, nil
}

// Check returns why a cluster cannot be created from g, or nil.
func (g *Genesis) Check() error {
	_, err := g.First()
	return err
}

// First returns the state that a cluster would begin with.
func (g *Genesis) First() (*State, error) { return g.build(1) }

// HasCapOfFile reports whether the cap is still the cluster file's: there has been no recovery, and no operator has set one.
func (s *State) HasCapOfFile() bool { return len(s.Gaps) == 0 && s.NeverSaved(SetCap) }

// NeverSaved reports whether the history is whole, and has no change of those kinds.
func (s *State) NeverSaved(kinds ...Kind) bool {
	return s.Dropped == 0 && !slices.ContainsFunc(s.History, func(c *Change) bool {
		return c.Result.Refusal == nil && slices.Contains(kinds, c.Request.Kind)
	})
}

// begin leaves the state uncreated if g fails its Check. A recovery in place always
// happens, but without its cap if that is above the feed or under the floors.
func (s *State) begin(index uint64, g *Genesis) {
	if s.Created() {
		if g.Again && !s.HasCapOfFile() { // an operator's cap was saved while this entry was on its way
			return
		}
		if g.Recover && s.recover(g, index) != nil {
			_ = s.recover(&Genesis{Epoch: g.Epoch, Recover: true, Feed: g.Feed}, index) // with no cap it cannot fail
		}
		return
	}
	if built, err := g.build(index); err == nil {
		*s = *built
	}
}

func (g *Genesis) build(index uint64) (*State, error) {
	if g.Backup != nil {
		return g.restore(index)
	}
	s := New()
	s.format = cmp.Or(g.format, Newest)
	s.Machine = Machine{Limits: g.Limits, Epoch: max(g.Epoch, 1), Revision: index, Changed: index, Cap: g.Cap}
	s.MinEnclave, s.MaxEnclave = cmp.Or(s.MinEnclave, lease.MinEnclave), cmp.Or(s.MaxEnclave, lease.MaxEnclave)
	s.EnclaveSize = cmp.Or(s.EnclaveSize, s.MaxEnclave/2)
	s.Feed, s.Device = cmp.Or(g.Feed, g.Cap), cmp.Or(g.Device, datasheet.Ideal)
	s.Hold, s.IsSite = g.Hold, g.IsSite
	if s.Cap > s.Feed {
		return nil, fmt.Errorf("the cap of %v is above the feed of %v", s.Cap, s.Feed)
	}
	var steps []Request
	sheets, err := g.sheets()
	if !g.IsSite {
		steps, err = []Request{{Kind: AddNodes, Nodes: g.Nodes, sheets: sheets, enclavesBefore: g.EnclavesBefore}}, errors.Join(err, s.defaultSheet().Check())
	}
	if err != nil {
		return nil, err
	}
	if len(g.Circuits) > 0 {
		steps = append(steps, Request{Kind: ImportCircuits, Circuits: g.Circuits})
	}
	for _, a := range g.Accounts {
		steps = append(steps, Request{Kind: AddToken, Account: &a})
	}
	for _, r := range steps {
		change, refusal := s.plan(&r)
		if refusal != nil {
			return nil, errors.New(refusal.Message)
		}
		change()
	}
	for name := range sheets {
		if s.nodes[name] == nil {
			return nil, fmt.Errorf("node %s has a type, but is not one of the cluster's nodes", name)
		}
	}
	if g.CapUnnamed {
		s.Cap, s.FormerCap = 0, s.Cap
	}
	if g.Again {
		return s, s.recover(&Genesis{Epoch: g.Epoch, Cap: g.NamedCap, Again: true}, index)
	}
	return s, nil
}
