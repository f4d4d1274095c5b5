package overview

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// overdue is how long a change may be pending before it is worth a warning. It is
// the bound that a lowering must meet.
const overdue = 5 * time.Second

// holdingOff reports whether a restored cluster still counts the old one's leases.
// Nothing else puts the ledger above a cap that is not being lowered.
func (s *Summary) holdingOff() bool {
	lowering := slices.ContainsFunc(s.pending, func(p pending) bool { return p.Kind == state.SetCap })
	return s.Floors+s.Held > s.Cap && !lowering
}

// warnings are listed, by code, in docs/monitoring.md.
func (s *Summary) warnings(status api.Status) []api.Warning {
	warnings := []api.Warning{}
	warn := func(code, format string, args ...any) {
		warnings = append(warnings, api.Warning{Code: code, Text: fmt.Sprintf(format, args...)})
	}
	for _, r := range status.Roots {
		switch r.State {
		case api.RootMissing:
			warn("root_missing", "root %d at %s is missing: start it, or see `wattlease root replace --help`", r.ID, r.Address)
		case api.RootForeign:
			warn("root_foreign", "root %d holds another cluster's data: see `wattlease root replace --help`", r.ID)
		case api.RootRecovering:
			warn("root_recovering", "root %d is catching up, and does not count yet", r.ID)
		}
	}
	var unserved []string
	silent := 0
	for _, e := range s.enclaves {
		if e.Answering {
			silent += e.nodes - e.usage().Answering
		} else if e.nodes > 0 {
			unserved = append(unserved, e.Name)
		}
	}
	if len(status.Managers) == 0 {
		warn("no_managers", "no manager answers, so every node falls to its floor: start `wattlease manager`")
	} else if len(unserved) > 0 {
		warn("enclaves_unserved", "no manager answers for %s yet, so the totals are old or leave those nodes out", shorten(hostlist.Compress(unserved)))
	}
	if silent > 0 {
		warn("nodes_silent", "%s not answer and will stay at the floor: `wattlease node list --state silent` names them", text.Count(silent, "node does", "nodes do"))
	}
	for _, p := range status.Pending {
		if age := s.Time.Sub(p.Time); age > overdue && !p.Time.IsZero() {
			code := "change_overdue"
			if p.Action == string(state.SetCap) {
				code = "cap_overdue"
			}
			warn(code, "revision %d was saved %s ago and is not yet enforced", p.Revision, age.Round(time.Second))
		}
	}
	if s.holdingOff() {
		warn("hold_off", "leases from before the restore may still be out, so nodes stay at their floors for a few seconds")
	}
	if s.Cap > s.Most {
		warn("cap_above_hardware", limitsNothing, s.Cap, s.Most)
	}
	return warnings
}

const limitsNothing = "a cap of %v limits nothing: all nodes together take at most %v"

// Doubt says why a valid request looks like a slip of the hand, or returns "". It
// runs on the loop.
func Doubt(s *state.State, r *state.Request) string {
	switch most := power.Watts(s.NodeCount()) * s.Max; {
	case r.Kind == state.SetCap && r.Watts > most:
		return fmt.Sprintf(limitsNothing, r.Watts, most)
	case r.Kind == state.EndJob && s.Job(r.Name) == nil:
		return fmt.Sprintf("no running job has the id %q", r.Name)
	}
	return ""
}
