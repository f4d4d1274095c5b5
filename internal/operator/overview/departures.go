package overview

import (
	"slices"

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

// suspect is a circuit in which some node was last seen above its grant.
type suspect struct {
	circuit  *state.Circuit
	limitSet uint64
	room     power.Watts // what the ledger leaves of its limit
}

func suspects(s *state.State) (found []suspect) {
	seen := map[*state.Circuit]bool{}
	for n := range s.Overdrawn() {
		for c := range n.Circuit.Outward() {
			if seen[c] {
				break
			}
			seen[c] = true
			found = append(found, suspect{c, c.LimitSet, c.Limit - c.Floors() - c.Held()})
		}
	}
	return found
}

// limitIsPassed reports whether a revision set a circuit's present limit, and devices that depart from their grants draw more.
func (s Stamp) limitIsPassed(revision uint64) bool {
	return slices.ContainsFunc(s.suspects, func(c suspect) bool { return c.limitSet == revision && s.circuitExcess[c.circuit] > c.room })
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
		for c := range n.Circuit.Outward() {
			if s.circuitExcess == nil {
				s.circuitExcess = map[*state.Circuit]power.Watts{}
			}
			s.circuitExcess[c] += above
		}
		if read && !reading.Answering {
			totals.Unmeasured += above
		}
	}
	totals.Departing, totals.Excess = max(totals.Departing, departing), max(totals.Excess, excess)
}
