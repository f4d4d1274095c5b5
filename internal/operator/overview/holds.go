package overview

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/warning"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

const howToFreeHolds = "To free those watts, bring the agents back, or power the machines down and say `wattlease node off`"

// silentHolds is a copy of root.SilentHolds.
type silentHolds struct {
	names []string
	watts power.Watts
	hint  string // aboutBMCs, or ""
}

func copySilentHolds(holds root.SilentHolds) silentHolds {
	copied := silentHolds{watts: holds.Watts}
	for _, n := range holds.Nodes {
		if copied.names = append(copied.names, n.Name); isBehindBMC(n) {
			copied.hint = aboutBMCs
		}
	}
	return copied
}

func (s *Summary) warnOfHolds(w *warning.List) {
	s.warnOfUnlimited(w)
	w.About(s.holds.names, warning.SilentNodesHold, "silent, and may not have fallen, so %v above the floors stays reserved. %s", s.holds.watts.Round(), howToFreeHolds+s.holds.hint)
	for _, short := range s.shortfalls {
		w.Add(warning.LaterLimitBinds, "limit %s was called enforced, but now leaves only %v above the floors for nodes with holds, which may not follow it. So until it starts, %s "+
			"share that much. To end this, remove the limit and add it again; it is then enforced only once it is met", short.limit, short.room.Round(), hostlist.Compress(short.enclaves))
	}
}

// shortfall is a copy of state.Shortfall.
type shortfall struct {
	limit    string
	room     power.Watts
	enclaves []string
}

func copyShortfalls(shortfalls []state.Shortfall) (all []shortfall) {
	for _, short := range shortfalls {
		copied := shortfall{limit: short.Limit, room: short.Room}
		for _, k := range short.Keepers {
			copied.enclaves = append(copied.enclaves, k.Enclave.Name)
		}
		all = append(all, copied)
	}
	return all
}

// CaptureAwaited is like CaptureWaiting, but names only the silent nodes of an enclave whose watts those hold.
func CaptureAwaited(now clock.Time, r *root.Root, revision uint64) []string {
	return awaited(r.State(), revision, r.SilentHolds(now).Nodes)
}

func awaited(s *state.State, revision uint64, silent []*state.Node) []string {
	waiting := CaptureWaiting(s, revision)
	i := slices.IndexFunc(s.Pending, func(p state.Pending) bool { return p.Revision == revision })
	silent = slices.Clip(silent)
	for n := range s.Overdrawn() { // A guard may hang, or its hardware fail, while its agent answers.
		if n.Hold() != 0 {
			silent = append(silent, n)
		}
	}
	if len(silent) == 0 || i < 0 || len(s.Pending[i].Nodes) > 0 {
		return waiting
	}
	limits, underCap := s.WaitingLimits(s.Pending[i]), s.Pending[i].Cap != 0 && s.AwaitsCuts(s.Pending[i])
	circuits := map[string]bool{}
	for _, l := range limits {
		circuits[l.Circuit] = true
	}
	var holding []string
	explained := map[string]bool{}
	for _, n := range silent {
		concerned := underCap
		for c := range n.Circuit.Outward() {
			concerned = concerned || circuits[c.Name]
		}
		if concerned {
			holding, explained[n.Enclave] = append(holding, n.Name), true
		}
	}
	return append(slices.DeleteFunc(waiting, func(name string) bool {
		n := s.Node(name)
		return n != nil && (n.Overdraw == 0 || n.Hold() != 0) && explained[n.Enclave]
	}), holding...)
}

// heldSilently returns the watts above its floor that a hold reserves for the node, if it does not answer.
func (m *member) heldSilently() power.Watts {
	if m.Answering || m.hold == 0 {
		return 0
	}
	return max(m.Setting-m.floor, 0)
}
