package overview

import (
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

func TestTheUpgradeWarningNamesWhatHoldsItUp(t *testing.T) {
	roots := []api.Root{{ID: 1, Format: 4}, {ID: 2, Format: 3}, {ID: 3}}
	older := []root.ManagerView{{Session: wire.Session{Manager: 7}, Up: true}}
	replaced := []root.ManagerView{{Session: wire.Session{Manager: 7}}, {Session: wire.Session{Manager: 7}, Up: true, Rules: wire.NewestRules}}
	for want, view := range map[string]root.View{
		"start root 3 with the new version, on an empty disk if the old one is lost, and then restart root 2, manager 7 with the new version": {
			Format: state.Format3, Managers: older,
		},
		"restart manager 7 with the new version": {Format: state.Newest, Managers: older},
		"":                                       {Format: state.Newest, Managers: replaced},
	} {
		var w warning.List
		warnOfUpgrade(&w, view, roots)
		var got string
		for _, raised := range w.Describe() {
			_, got, _ = strings.Cut(raised.Text, ": ")
		}
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
