package root

import (
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// entryFormat returns the format of the leader's next entry: the newest that every root knows. It never falls, since
// an earlier entry that is still on its way will have switched the state by the time that the next is applied.
func (ls *leadership) entryFormat() state.Format {
	ls.format = max(ls.format, ls.root.state.Format(), state.Format(ls.root.log.CommonFormat()))
	return ls.format
}

// switchIsDue reports whether the next entry would switch the cluster to a newer format.
func (ls *leadership) switchIsDue() bool { return ls.entryFormat() > ls.root.state.Format() }

// usesManagerWithout reports whether any enclave's manager has said that it lacks some rules.
func (l *leader) usesManagerWithout(rules wire.Rules) bool {
	return slices.ContainsFunc(l.enclaves, func(e *enclave) bool { return e.Hall == nil && l.placer.Managers.Lacks(e.Manager, rules) })
}

// CheckUpgrade refuses a request for a hold that older programs would not follow. An older manager is sent nothing for an enclave
// with a hold, so all the nodes there would fall. An older agent never confirms `keep`, nor any floor that is set after it.
func (r *Root) CheckUpgrade(request *state.Request) {
	refuse := func(message string) {
		request.Refused = &state.Refusal{Code: state.UpgradeUnfinished, Message: message}
	}
	hold, _ := request.Hold.Amend(0) // the state refuses a bad one
	switch l := r.leader; {
	case l == nil || !request.SetsHold():
	case l.usesManagerWithout(wire.HoldRules):
		refuse("a manager of an older version cannot serve nodes with a hold; `wattlease status` names the ones to upgrade")
	case hold == datasheet.KeepSetting && l.mayNameOlderAgents(request.Nodes):
		refuse("agents of an older version cannot keep their settings; first upgrade all in the enclaves of these nodes")
	}
}

func (l *leader) mayNameOlderAgents(nodes string) (older bool) {
	isMixed := func(e *enclave) bool { return e != nil && l.placer.Managers.HasOlderAgents(e.Manager) }
	if slices.ContainsFunc(l.enclaves, isMixed) {
		_ = hostlist.Each(nodes, func(name []byte) { // the state refuses a bad list
			n := l.state.Node(string(name))
			older = older || n != nil && isMixed(l.byName[n.Enclave])
		})
	}
	return older
}
