package presence

import (
	"net/netip"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// MaxSightings bounds the runs that are remembered under one name. Those heard longest ago are forgotten.
const MaxSightings = 8

// sightings are the runs of agents that this root has heard, by node, the most recently heard last.
//
// They prove that two machines have one ID. A device has one agent at a time, so two runs that were
// alive at once are on two machines. A run shows that it was alive after another began by echoing
// that one's number. If the other is still alive after that, the two have overlapped.
type sightings map[string][]*sighting

// sighting is one run of an agent.
type sighting struct {
	run, id uint64
	addr    netip.AddrPort // where this root last heard it, without a manager's help
	// home is the address on record for its ID, if the run is known to answer there. It may be heard
	// from another, since a machine can have one address for each root and manager.
	home     netip.AddrPort
	echoedBy uint64     // another run with the same ID that has echoed this one's number, or 0
	told     clock.Time // when it was first told to take its own ID, on the hearing's clock; 0 for never
	heard    clock.Time // when it last was, on that clock
	first    clock.Time // its device's clock, in the first announcement that was heard
	served   bool       // it has said that it has had a grant, which only the machine on record gets
}

// see notes an announcement, and returns the sighting of its run. It forgets none that is being
// checked, or many copies would crowd each other out before any was counted.
func (all sightings) see(m *wire.Announce, beingChecked func(*sighting) bool) *sighting {
	runs, seen := all[m.Node], &sighting{run: m.Run, id: m.Hardware.ID, first: m.Clock}
	if i := slices.IndexFunc(runs, func(s *sighting) bool { return s.run == m.Run }); i >= 0 {
		if runs[i].id == seen.id {
			seen = runs[i]
		}
		runs = slices.Delete(runs, i, i+1)
	}
	for _, other := range runs {
		switch sameID := other.id == seen.id; {
		case sameID && (m.Echo == other.run || m.Echo == mention(other.run)):
			other.echoedBy = seen.run
		case !sameID && other.echoedBy == seen.run: // it has since taken its own ID, and is counted
			other.echoedBy = 0
		}
	}
	if len(runs) == MaxSightings {
		oldest := slices.IndexFunc(runs, func(s *sighting) bool { return !beingChecked(s) })
		runs = slices.Delete(runs, oldest, oldest+1)
	}
	all[m.Node] = append(runs, seen)
	return seen
}

// mention returns the number by which one run is asked to echo another. It is not that run's own number, which only probes
// to the address on record carry: a restarted copy may get a probe that was meant for its last run, and would seem to be at that address.
func mention(run uint64) uint64 { return ^run }

// hasOwnID reports whether the run has been told that it is on a copy. Its number is then its ID.
func (s *sighting) hasOwnID() bool { return s.run != 0 && s.id == s.run }

// withID returns the runs under a name that have that ID.
func (all sightings) withID(node string, id uint64) (runs []*sighting) {
	for _, s := range all[node] {
		if s.id == id {
			runs = append(runs, s)
		}
	}
	return runs
}

// settle notes that a run, and so no other, answers at the address on record for its ID.
func (all sightings) settle(node string, resident *sighting, home netip.AddrPort) {
	for _, s := range all.withID(node, resident.id) {
		s.home = netip.AddrPort{}
	}
	resident.home = home
}

// unsettle forgets where a name's silent runs used to answer. Any other may have an announcement on its way to the log.
func (h *Listener) unsettle(node []byte) {
	for _, s := range h.sightings[string(node)] {
		if h.Since(s.heard) >= HeardFor {
			s.home = netip.AddrPort{}
		}
	}
}

// unechoed returns a run with the same ID that was heard somewhere else, and that no other has echoed yet, or 0.
func (all sightings) unechoed(node string, seen *sighting) uint64 {
	for _, s := range all.withID(node, seen.id) {
		if s.addr != seen.addr && s.echoedBy == 0 && seen.run != 0 {
			return s.run
		}
	}
	return 0
}
