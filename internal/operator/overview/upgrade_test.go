package overview

import (
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
)

func TestTheUpgradeWarningNamesWhatHoldsItUp(t *testing.T) {
	roots := []api.Root{{ID: 1, Format: 7}, {ID: 2, Format: 6}, {ID: 3}}
	older := []root.ManagerView{{Session: wire.Session{Manager: 7}, Up: true, Outdated: true}}
	replaced := []root.ManagerView{{Session: wire.Session{Manager: 7}, Outdated: true}, {Session: wire.Session{Manager: 7}, Up: true}}
	for want, view := range map[string]root.View{
		"start root 3 with the new version, on an empty disk if the old one is lost, and then restart root 2, manager 7 with the new version": {
			Upgrading: true, Managers: older,
		},
		"restart manager 7 with the new version": {Managers: older},
		"":                                       {Managers: replaced},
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
