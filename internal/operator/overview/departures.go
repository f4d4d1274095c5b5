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

func captureAsides(s *state.State) map[string]power.Watts {
	asides := map[string]power.Watts{}
	for n := range s.Overdrawn() {
		asides[n.Name] = n.SetAside()
	}
	return asides
}

// unseenDraw returns what a node may draw beyond its setting with no sensor to show it. One
// that ignored its grants and then fell silent may be anywhere in its range.
func (s *Summary) unseenDraw(node string, reading wire.Reading) power.Watts {
	if reading.Answering {
		return 0
	}
	return s.asides[node]
}

// boundedTotals sums some nodes' readings. What the ledger allows bounds their settings, but not the draw of those that ignore it.
func (d *Detail) boundedTotals(g group, allowed power.Watts) wire.Totals {
	totals := d.totals(g).AtMost(allowed)
	for _, m := range g {
		totals.Unmeasured += d.unseenDraw(m.name, m.Reading)
	}
	return totals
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
		// Without its own reading, it may be silent if any node of the enclave is.
		reading := wire.Reading{Setting: n.Published, Answering: int(totals.Answering) >= len(e.Members)}
		if i < len(readings.Names) && readings.Names[i] == n.Name {
			reading = readings.Nodes[i]
		}
		if !reading.Departing && n.Overdraw == 0 {
			continue
		}
		s.departing = append(s.departing, n.Name)
		departing++
		draw := n.Overdraw
		if reading.Departing && reading.Answering {
			draw = reading.Draw
		}
		excess += max(draw-reading.Setting, 0)
		totals.Unmeasured += s.unseenDraw(n.Name, reading)
	}
	totals.Departing, totals.Excess = max(totals.Departing, departing), max(totals.Excess, excess)
}
