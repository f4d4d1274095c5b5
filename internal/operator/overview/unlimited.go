package overview

import (
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// unlimited sums up the machines that count at all that they can draw, since none has shown a limit. Overdrawn ones are named apart.
type unlimited struct {
	unguarded     // with what is set aside for them
	unheard   int // how many are nodes that hold no watts, since no agent has been heard for them
}

// addUnlimited counts an enclave's nodes. It looks at them only if some are silent, and watts are set aside.
func (s *Summary) addUnlimited(saved *state.State, e *state.Enclave, totals *wire.Totals) {
	if saved.Overdraws().SetAside == 0 || int(totals.Answering) >= len(e.Members) {
		return
	}
	for _, n := range e.Members {
		if n.UnlimitedDraw() == 0 || n.Overdraw != 0 || n.SetAside() == 0 {
			continue
		}
		s.asides[n.Name] = n.SetAside()
		s.unlimited.add(n.Name, n.SetAside())
		if n.Hardware == nil {
			s.unlimited.unheard, totals.Unmeasured = s.unlimited.unheard+1, totals.Unmeasured+n.SetAside()
		}
	}
}

func (s *Summary) addUnlimitedStrays() {
	for _, stray := range s.strays {
		if aside := stray.UnlimitedDraw() - stray.Floor; aside > 0 && stray.Overdraw == 0 {
			s.unlimited.add(stray.Node, aside)
		}
	}
}

const startAgents = "start `wattlease node --redfish` for them, or their guards and agents"

const howToShowLimits = startAgents + ", and read the logs; or power them down and say `wattlease node off`"

func (s *Summary) warnOfUnlimited(w *warning.List) {
	w.About(s.unlimited.names, warning.SilentNodesHold, "no agent has shown that they have limits, so they count at their highest settings, %v above the floors; %s",
		s.unlimited.excess.Round(), howToShowLimits)
}

// aboutUnlimited follows the word that a silent node is at its floor.
func (s *Summary) aboutUnlimited() string {
	if len(s.unlimited.names) == 0 {
		return ""
	}
	return ". That is not so for " + briefList(s.unlimited.names) + ", which may have no limits; " + howToShowLimits
}

// asideForAdded returns what is set aside for a node that a request adds behind a BMC, until it has shown a limit. That may
// be never: it is not to be powered before there is room. The arguments are those of growOutside.
func (d *Detail) asideForAdded(r *state.Request, m *member, typed *datasheet.Sheet) power.Watts {
	if r.Kind != state.AddNodes || len(m.strays) > 0 {
		return 0
	}
	if typed == nil {
		usual := state.Node{Sheet: &datasheet.Sheet{Range: datasheet.Range{Min: d.Min, Max: d.Max}, Device: d.Device}}
		typed = usual.Amended(r).Sheet
	}
	if typed.HasTimer() || typed.Mode == datasheet.Watch || typed.Mode == datasheet.Simulate && !d.HasReal {
		return 0
	}
	return typed.Span()
}
