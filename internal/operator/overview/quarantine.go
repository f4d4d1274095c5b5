package overview

import (
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/state"
)

const howToEndQuarantines = "That ends when a load shows the device holding its node back (`wattlease node test` waits for that), " +
	"when the machine reboots, or on your word that it is mended (`wattlease node clear`)"

// trials sums up the machines whose devices are in quarantine. A site knows only their halls.
type trials struct {
	names []string
	watts power.Watts // reserved above their floors
}

func (t *trials) add(name string, watts power.Watts) {
	if watts > 0 {
		t.names, t.watts = append(t.names, name), t.watts+watts
	}
}

func captureTrials(s *state.State, strays []state.Stray) (t trials) {
	for n := range s.OnTrial() {
		t.add(n.Name, n.Untested())
	}
	for _, stray := range strays {
		t.add(stray.Node, stray.Untested())
	}
	for _, e := range s.Enclaves {
		if h := e.Hall; h != nil && !h.Outside() && h.Terms.Overdrawn == 0 {
			t.add(e.Name, h.Terms.Aside+h.Terms.Untested)
		}
	}
	slices.Sort(t.names)
	t.names = slices.Compact(t.names)
	return t
}

func (s *Summary) warnOfTrials(w *warning.List) {
	const reserved = ", so %v above the floors stays reserved, and a change that needs those watts waits. "
	if !s.IsSite {
		remedy := howToEndQuarantines
		if slices.ContainsFunc(s.strays, func(stray state.Stray) bool { return stray.OnTrial }) {
			remedy += ". No load can test a machine that gets no lease, such as a removed one"
		}
		w.About(s.trials.names, warning.DevicesOnTrial, "the devices ignored their grants and are quarantined"+reserved+remedy, s.trials.watts.Round())
	} else if len(s.trials.names) > 0 {
		w.Add(warning.DevicesOnTrial, "devices in %s are quarantined, or have yet to show a limit"+reserved+"`wattlease status` there names them", briefList(s.trials.names), s.trials.watts.Round())
	}
}

// isQuarantined goes by the roots' record, which decides what is reserved.
func (s *Summary) isQuarantined(m *member) bool {
	_, recorded := s.untested[m.name]
	return recorded
}

// heldForTest reports whether the node has just the setting that tests its device. At any other, something else binds it.
func (m *member) heldForTest() bool {
	return m.reported != nil && m.Setting == m.floor+lease.Trial(m.reported.Span())
}

// Untested counts the nodes for which no sensor vouches.
func (s *Summary) Untested() api.Untested {
	untested := s.Usage().Untested()
	for _, e := range s.enclaves {
		if !e.Answering {
			nodes := e.usage().Nodes
			untested.Silent, untested.Unheard = untested.Silent-nodes, untested.Unheard+nodes
		}
	}
	return untested
}

// doubtOf returns api.Node.Doubt.
func (s *Summary) doubtOf(m *member) string {
	switch {
	case s.isQuarantined(m) || slices.ContainsFunc(m.strays, func(stray state.Stray) bool { return stray.OnTrial }):
		return api.DeviceQuarantined
	case m.testing:
		return api.DeviceTesting
	}
	return ""
}
