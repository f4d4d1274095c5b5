package root

import "wattlease/internal/root/state"

// entryFormat returns the format of the leader's next entry: the newest that every root knows. It never falls, since
// an earlier entry that is still on its way will have switched the state by the time that the next is applied.
func (ls *leadership) entryFormat() state.Format {
	ls.format = max(ls.format, state.OldestRunning, ls.root.state.Format(), state.Format(ls.root.log.CommonFormat()))
	return ls.format
}

// switchIsDue reports whether the next entry would switch the cluster to a newer format.
func (ls *leadership) switchIsDue() bool { return ls.entryFormat() > ls.root.state.Format() }
