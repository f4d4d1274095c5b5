package overview

import (
	"fmt"
	"maps"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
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

func captureAsides(s *state.State) map[string]power.Watts {
	asides := map[string]power.Watts{}
	for n := range s.Overdrawn() {
		asides[n.Name] = n.SetAside()
	}
	return asides
}

func captureUntested(s *state.State) map[string]power.Watts {
	untested := map[string]power.Watts{}
	for n := range s.OnTrial() {
		untested[n.Name] = max(n.Untested()-n.SetAside(), 0)
	}
	return untested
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
	var most power.Watts
	for _, m := range g {
		unseen := d.unseenDraw(m.name, m.Reading)
		totals.Unmeasured += unseen
		most += max(m.Setting, m.reserved+unseen, m.Draw)
	}
	return drawingAtMost(totals, most)
}

// drawingAtMost bounds what is assumed of silent nodes. An overdrawn one would otherwise count with its whole range and its last lease.
func drawingAtMost(totals wire.Totals, most power.Watts) wire.Totals {
	totals.Unmeasured = min(totals.Unmeasured, max(most-totals.Draw, 0))
	return totals
}

// mostDrawn returns the most that a node's machine can draw.
func (s *Summary) mostDrawn(n *state.Node) power.Watts {
	most := max(n.Reserved, n.Published) + s.asides[n.Name]
	if n.Hardware != nil { // or it has had no lease
		most = max(most, n.Hardware.Max)
	}
	return most
}

// overdrawnUnder returns the nodes that were last seen above their grants in the circuits of those limits, or anywhere if there are none. A site knows only their halls.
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
	if len(limits) > 0 {
		return nodes
	}
	for _, stray := range s.Strays() {
		if stray.Overdraw != 0 {
			nodes = append(nodes, stray.Node)
		}
	}
	for _, e := range s.Enclaves {
		if e.Hall != nil && e.Hall.Terms.Overdrawn > 0 {
			nodes = append(nodes, e.Name)
		}
	}
	return nodes
}

// addStraysDepartures names the machines with no lease that were last seen above their floors.
func (s *Summary) addStraysDepartures(saved *state.State) {
	for _, stray := range s.strays {
		if stray.Overdraw == 0 {
			continue
		}
		excess := max(stray.Overdraw-stray.Floor, 0)
		if s.Excess += excess; saved.IsUnguardedStray(stray) {
			s.unguarded.add(stray.Node, excess)
		} else {
			s.departing = append(s.departing, stray.Node)
		}
	}
}

// unguarded sums up the machines that count as overdrawn because nothing caps them. Their devices are not at fault.
type unguarded struct {
	names  []string
	excess power.Watts // their part of Summary.Excess
}

func (u *unguarded) add(name string, excess power.Watts) {
	u.names, u.excess = append(u.names, name), u.excess+excess
}

// addDepartures names an enclave's departing nodes. A manager's totals have only those whose
// agents say so now, so it also raises them to cover those that the roots have on record.
func (s *Summary) addDepartures(e *state.Enclave, readings root.Readings, totals *wire.Totals) {
	var departing uint32
	var excess, most power.Watts
	// Readings that are older than the totals may show nodes as answering that no longer do, and which those are is unknown.
	outdated := answeringIn(readings) > totals.Answering
	for i, n := range e.Members {
		// Without its own reading, it may be silent if any node of the enclave is.
		reading := wire.Reading{Setting: n.Published, Answering: int(totals.Answering) >= len(e.Members)}
		if i < len(readings.Names) && readings.Names[i] == n.Name {
			reading = readings.Nodes[i]
			reading.Answering = reading.Answering && !outdated
		}
		most += s.mostDrawn(n)
		if !reading.Departing && n.Overdraw == 0 {
			continue
		}
		departing++
		excess += s.addDeparture(n, reading)
		totals.Unmeasured += s.unseenDraw(n.Name, reading)
	}
	if departing < totals.Departing { // the readings are older than the totals
		excess = max(excess, totals.Excess)
	}
	totals.Departing, totals.Excess = max(totals.Departing, departing), excess
	*totals = drawingAtMost(*totals, most)
}

func answeringIn(readings root.Readings) (nodes uint32) {
	for _, r := range readings.Nodes {
		if r.Answering {
			nodes++
		}
	}
	return nodes
}

// sightings has what the readings say of the departing nodes in each circuit.
type sightings map[*state.Circuit]state.Sighting

// addDeparture names one departing node, and returns what it draws above its grant.
func (s *Summary) addDeparture(n *state.Node, reading wire.Reading) power.Watts {
	if s.sightings == nil {
		s.sightings, s.mended, s.departingBMCs = sightings{}, map[string]bool{}, map[string]bool{}
	}
	var seen state.Sighting
	switch {
	case n.Overdraw == 0 && reading.Peaking:
		s.peaking = append(s.peaking, n.Name)
	case n.Overdraw != 0 && n.UnguardedDraw() != 0:
		seen.Excess = max(n.Overdraw-reading.Setting, 0)
		s.unguarded.add(n.Name, seen.Excess)
	case n.Overdraw != 0 && withinGrant(reading, n.Hardware):
		s.mended[n.Name], seen.Mended = true, 1
	case reading.Overdrawn() && reading.Answering:
		s.departing, seen.Excess = append(s.departing, n.Name), max(reading.Draw-reading.Setting, 0)
	default:
		s.departing, seen.Excess = append(s.departing, n.Name), max(n.Overdraw-reading.Setting, 0)
	}
	if isBehindBMC(n) && n.UnguardedDraw() == 0 && (n.Overdraw != 0 || !reading.Peaking) {
		s.departingBMCs[n.Name] = true
	}
	for c := range n.Circuit.Outward() {
		s.sightings[c] = state.Sighting{Excess: s.sightings[c].Excess + seen.Excess, Mended: s.sightings[c].Mended + seen.Mended}
	}
	return seen.Excess
}

// withinGrant reports whether a node has a reading, and one that its sensor could give for a device that obeys.
func withinGrant(r wire.Reading, h *datasheet.Hardware) bool {
	return r.Draw > 0 && h != nil && h.LeastDrawn(r.Draw) <= r.Setting
}

// departureCode says why a departing node is limited.
func (m *member) departureCode() string {
	if m.Overdrawn() && withinGrant(m.Reading, m.reported) {
		return "probation"
	}
	return "departing"
}

func (s *Summary) warnOfDepartures(w *warning.List, status api.Status) {
	w.About(s.unguarded.names, warning.DevicesDeparting, "the agents only watch or simulate the machines, so each counts at its highest setting, and other nodes are cut for it")
	if status.Departing == 0 {
		return
	}
	effect := "their agents' logs say why"
	if excess := s.Excess - s.unguarded.excess; excess > 0 {
		effect = fmt.Sprintf("they draw %v more than that; look for another program that sets their limits", excess.Round())
	}
	var halls []string
	for _, e := range s.enclaves {
		if s.IsSite && e.usage().Departing > 0 {
			halls = append(halls, e.Name)
		}
	}
	if halls != nil {
		effect += ". They are in " + briefList(halls)
	}
	if unnamed := status.Departing - len(s.mended) - len(s.peaking) - len(s.unguarded.names); unnamed > 0 && len(s.departing) == 0 {
		w.Add(warning.DevicesDeparting, "%s not follow what was granted, and %s", text.Count(unnamed, "device does", "devices do"), effect)
	}
	departing, mended := s.warnOfBMCs(w, s.departing, slices.Sorted(maps.Keys(s.mended)))
	w.About(departing, warning.DevicesDeparting, "the devices do not follow what was granted, and %s", effect)
	w.About(mended, warning.DevicesDeparting, "the devices are within their grants again, and stay at their floors until they have obeyed for long enough")
	w.About(s.peaking, warning.DevicesDeparting, "the draw keeps passing what was granted, in peaks too brief to show whether the devices obey, "+
		"so nothing is set aside for them. `wattlease node test` under a steady load shows that")
}

// NoteOfDepartures says what a preview assumes of the devices that ignore their grants, or returns "".
func (s *Summary) NoteOfDepartures() string {
	if count := s.Usage().Departing - len(s.peaking); count > 0 {
		return text.Count(count, "device is not held to its grant", "devices are not held to their grants") + ", and would go on drawing the same"
	}
	return ""
}
