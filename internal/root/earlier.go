package root

import (
	"cmp"
	"strings"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Roots that are built again from a copy of the cluster directory have nothing to tell them of the cluster that they
// replace, and create one with the first day's cap. But that cluster's managers and agents remember it, across restarts too. A leader that hears
// a manager or two agents begins a recovery, as if all had been lost, so that nothing is leased until an operator has named the cap.

// holdsBack reports whether a message shows an earlier cluster. It is not taken in then, so that its sender
// goes on showing that to the next leader if this one does not get the recovery saved.
func (r *Root) holdsBack(m wire.Message) bool {
	if r.leader == nil || !r.showsEarlierCluster(m) || !r.state.HasCapOfFile() {
		return false
	}
	ls := r.leadership
	// One node may have served in a trial, or its key may be stolen. That must not floor the others.
	if a, isAgent := m.(*wire.Announce); isAgent && r.state.NodeCount() > 2 {
		if ls.witness = cmp.Or(ls.witness, strings.Clone(a.Node)); ls.witness == a.Node {
			return false
		}
	}
	if !ls.recovering {
		ls.recovering = true
		now, _ := r.Now() // zero if it is unknown
		ls.propose(state.Command{Genesis: &state.Genesis{Epoch: max(uint64(now.From), r.state.Epoch+1), Recover: true, Again: true}}, nil)
	}
	return true
}

func (r *Root) showsEarlierCluster(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Hello:
		return m.Leader.Epoch != 0 && m.Leader.Epoch != r.state.Epoch
	case *wire.HallSummary:
		return m.Terms.Base.Version.Epoch != 0 && m.Terms.Base.Version.Epoch != r.state.Epoch
	case *wire.Announce:
		// It has had grants. This cluster gives none before it has recorded an address, and forgets one only with a node that leaves.
		n := r.state.Node(m.Node)
		hasPast := m.Orphaned || m.Followed != 0 && m.Followed != r.state.Epoch
		return hasPast && n != nil && !n.Addr.IsValid() && r.state.NeverSaved(state.NodesOff, state.RemoveNodes)
	}
	return false
}

// noteMisdated takes the fence that a manager has followed, and has the log keep its epoch if that lies ahead of the clocks. An agent that is away
// until that date can then still be told. Only a recovery knows that it came later: any other cluster may be one that this epoch replaced.
func (l *leader) noteMisdated(followed lease.Fence) {
	s := l.state
	if !s.Recovering || followed.Epoch <= s.Misdated || s.Format() < state.Format5 {
		return
	}
	if wall, _ := l.root.Now(); followed.Misdated(l.fence, uint64(wall.Until)) {
		l.next.update.Misdated, l.news = followed.Epoch, true
	}
}
