package overview

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/warning"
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

// orOverdrawn returns the nodes that have yet to be cut for a limit. If there are none, it waits for the overdrawn ones under it.
func orOverdrawn(s *state.State, uncut []string, under func(*state.Node) bool) (nodes []string) {
	if len(uncut) > 0 {
		return uncut
	}
	for n := range s.Overdrawn() {
		if under(n) {
			nodes = append(nodes, n.Name)
		}
	}
	return nodes
}

// suspect is a circuit in which some node was last seen above its grant.
type suspect struct {
	circuit  *state.Circuit
	limitSet uint64
	room     power.Watts // what the ledger leaves of its limit
	over     power.Watts // by how much it passes that with its other nodes at their floors
}

func suspects(s *state.State) (found []suspect) {
	seen := map[*state.Circuit]bool{}
	for n := range s.Overdrawn() {
		for c := range n.Circuit.Outward() {
			if seen[c] || c.Standing.Advisory() {
				break
			}
			seen[c] = true
			found = append(found, suspect{c, c.LimitSet, c.Limit - c.Floors() - c.Held(), c.Floors() + c.SetAside() - c.Limit})
		}
	}
	return found
}

// limitIsPassed reports whether a revision set a circuit's present limit, and devices that depart from their grants draw more.
func (s Stamp) limitIsPassed(revision uint64) bool {
	return slices.ContainsFunc(s.suspects, func(c suspect) bool { return c.limitSet == revision && s.circuitExcess[c.circuit] > c.room })
}

// warnOfOverdraws names the limits that no cut can bring the draw under, the worst first.
func (s *Summary) warnOfOverdraws(w *warnings) {
	var passed []string
	if over := s.Floors + s.SetAside - s.Ceiling(); s.SetAside > 0 && over > 0 && !s.Standing.Advisory() {
		passed = append(passed, fmt.Sprintf("%s by %v", s.grossNoun(), over))
	}
	worstFirst := func(a, b suspect) int {
		return cmp.Or(cmp.Compare(b.over, a.over), cmp.Compare(a.circuit.Name, b.circuit.Name))
	}
	for _, c := range slices.SortedFunc(slices.Values(s.suspects), worstFirst) {
		if s.SetAside > 0 && c.over > 0 {
			passed = append(passed, fmt.Sprintf("the limit of circuit %s by %v", c.circuit.Name, c.over))
		}
	}
	if len(passed) > 0 && !s.Unconfirmed.Machines {
		w.about(s.departing, warning.OverdrawsOverLimit, "with these devices at their highest settings and the other nodes at their floors, the draw passes %s: "+
			"stop their jobs, or power them down and say `wattlease node off`", shorten(strings.Join(passed, ", and ")))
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
