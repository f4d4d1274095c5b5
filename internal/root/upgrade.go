package root

import (
	"slices"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// entryFormat returns the format of the leader's next entry: the newest that every root knows. It never falls, since
// an earlier entry that is still on its way will have switched the state by the time that the next is applied.
func (ls *leadership) entryFormat() state.Format {
	ls.format = max(ls.format, ls.root.state.Format(), state.Format(ls.root.log.CommonFormat()))
	if l := ls.root.leader; ls.format < state.Format4 && l != nil && l.managersAreUpgraded() {
		ls.format = max(ls.format, state.Format(ls.root.log.RunningFormat()))
	}
	return ls.format
}

// managersAreUpgraded reports whether an upgrade from format 3 has gone past the roots. Nothing is billed
// until the switch, so a dead root is then waited for no longer. It can return only with a newer program.
func (l *leader) managersAreUpgraded() bool {
	isOld := func(e *enclave) bool { return l.placer.Managers.Rules(e.Manager) < wire.HoldRules }
	return len(l.enclaves) > 0 && !slices.ContainsFunc(l.enclaves, isOld)
}

// switchIsDue reports whether the next entry would switch the cluster to a newer format.
func (ls *leadership) switchIsDue() bool { return ls.entryFormat() > ls.root.state.Format() }

// usesManagerWithout reports whether any enclave's manager has said that it lacks some rules.
func (l *leader) usesManagerWithout(rules wire.Rules) bool {
	return slices.ContainsFunc(l.enclaves, func(e *enclave) bool { return e.Hall == nil && l.placer.Managers.Lacks(e.Manager, rules) })
}

// CheckUpgrade refuses a request for a hold while an older manager is in use. That one is
// sent nothing for an enclave with a hold, so all the nodes there would fall to their floors.
func (r *Root) CheckUpgrade(request *state.Request) {
	if r.leader != nil && request.SetsHold() && r.leader.usesManagerWithout(wire.HoldRules) {
		const message = "a manager of an older version cannot serve nodes with a hold; `wattlease status` names the ones to upgrade"
		request.Refused = &state.Refusal{Code: state.UpgradeUnfinished, Message: message}
	}
}
