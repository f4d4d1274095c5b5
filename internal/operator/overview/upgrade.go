package overview

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// warnOfUpgrade names the roots that keep the cluster in an older format, and the managers that lack the newest rules.
func warnOfUpgrade(w *warning.List, view root.View, roots []api.Root) {
	var older, absent []string
	for _, r := range roots {
		switch {
		case !view.Upgrading:
		case r.Format == 0:
			absent = append(absent, fmt.Sprint("root ", r.ID))
		case r.Format < int(state.Newest):
			older = append(older, fmt.Sprint("root ", r.ID))
		}
	}
	byID := func(a, b root.ManagerView) int { return cmp.Compare(a.Manager, b.Manager) }
	for _, m := range slices.SortedFunc(slices.Values(view.Managers), byID) {
		if m.Up && m.Outdated {
			older = append(older, fmt.Sprint("manager ", m.Manager))
		}
	}
	var steps []string
	if len(absent) > 0 {
		steps = append(steps, "start "+strings.Join(absent, ", ")+" with the new version, on an empty disk if the old one is lost")
	}
	if len(older) > 0 {
		steps = append(steps, "restart "+shorten(strings.Join(older, ", "))+" with the new version")
	}
	if len(steps) > 0 {
		w.Add(warning.UpgradeUnfinished, "the upgrade is unfinished, so what is new in this version waits: %s", strings.Join(steps, ", and then "))
	}
}
