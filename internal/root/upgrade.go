package root

import (
	"slices"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// entryFormat returns the format of the leader's next entry: the newest that every root knows. It never falls, since
// an earlier entry that is still on its way will have switched the state by the time that the next is applied.
func (ls *leadership) entryFormat() state.Format {
	ls.format = max(ls.format, state.OldestRunning, ls.root.state.Format(), state.Format(ls.root.log.CommonFormat()))
	return ls.format
}

// switchIsDue reports whether the next entry would switch the cluster to a newer format.
func (ls *leadership) switchIsDue() bool { return ls.entryFormat() > ls.root.state.Format() }

// usesManagerWithout reports whether any enclave's manager has said that it lacks some rules.
func (l *leader) usesManagerWithout(rules wire.Rules) bool {
	return slices.ContainsFunc(l.enclaves, func(e *enclave) bool { return e.Hall == nil && l.placer.Managers.Lacks(e.Manager, rules) })
}
