package overview

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// withOverdraws returns the enclaves in which some node was last seen above its grant.
func withOverdraws(s *state.State) map[string]bool {
	enclaves := map[string]bool{}
	for n := range s.Overdrawn() {
		enclaves[n.Enclave] = true
	}
	return enclaves
}

// overdrawnUnder returns the nodes that were last seen above their grants in the circuits of those limits, or anywhere if there are none.
func overdrawnUnder(s *state.State, limits []state.AwaitedLimit) (nodes []string) {
	awaited := map[*state.Circuit]bool{}
	for _, l := range limits {
		awaited[s.Circuit(l.Circuit)] = true
	}
	for n := range s.Overdrawn() {
		under := len(limits) == 0
		for c := range n.Circuit.Outward() {
			under = under || awaited[c]
		}
		if under {
			nodes = append(nodes, n.Name)
		}
	}
	return nodes
}

// addStraysDepartures names the machines with no lease that were last seen above their floors.
func (s *Summary) addStraysDepartures() {
	for _, stray := range s.strays {
		if stray.Overdraw != 0 {
			s.departing, s.Excess = append(s.departing, stray.Node), s.Excess+max(stray.Overdraw-stray.Floor, 0)
		}
	}
}

// addDepartures names an enclave's departing nodes. A manager's totals have only those whose
// agents say so now, so it also raises them to cover those that the roots have on record.
func (s *Summary) addDepartures(e *state.Enclave, readings root.Readings, totals *wire.Totals) {
	var departing uint32
	var excess power.Watts
	for i, n := range e.Members {
		reading := wire.Reading{Setting: n.Published}
		read := i < len(readings.Names) && readings.Names[i] == n.Name
		if read {
			reading = readings.Nodes[i]
		}
		if !reading.Departing && n.Overdraw == 0 {
			continue
		}
		s.departing = append(s.departing, n.Name)
		departing++
		draw := n.Overdraw
		if reading.Departing {
			draw = reading.Draw
		}
		above := max(draw-reading.Setting, 0)
		excess += above
		if read && !reading.Answering {
			totals.Unmeasured += above
		}
	}
	totals.Departing, totals.Excess = max(totals.Departing, departing), max(totals.Excess, excess)
}
