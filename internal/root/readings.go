package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const (
	// inspection is how long managers keep sending readings after Inspect, so that the next caller need not wait for them.
	inspection = 5 * time.Second
	// inspectionGap spaces each enclave's readings. It trades their age against a few datagrams for each enclave.
	inspectionGap = time.Second
)

// Readings are an enclave's nodes as its manager last reported them.
type Readings struct {
	Names []string
	Nodes []wire.Reading
	At    clock.Time
}

// readings collects the pages of Readings.
type readings struct {
	whole    Readings // the last that was complete, and of the newest roster
	rollCall Readings // the same, of any roster with today's members; it shows only who answers
	next     Readings // the one whose pages are arriving
	version  uint64   // of the roster that next follows; 0 if the next page begins a new one
	received int      // nodes of next
}

// Inspect makes managers send readings once a second, for the next few seconds.
// The first arrive within about 200 ms.
func (r *Root) Inspect(now clock.Time) {
	if r.leader != nil {
		r.leader.inspected = now.Add(inspection)
	}
}

// Reinspect has every manager send readings at once, without waiting for its second to end.
func (r *Root) Reinspect(now clock.Time) {
	if r.leader != nil {
		for _, e := range r.leader.enclaves {
			e.wantReadings(now)
		}
	}
}

// Readings returns an enclave's latest readings, which nobody changes afterwards.
// There are none unless Inspect has been called.
func (r *Root) Readings(enclave string) Readings {
	if r.leader == nil || r.leader.byName[enclave] == nil {
		return Readings{}
	}
	return r.leader.byName[enclave].tenure.readings.whole
}

// wantReadings has the enclave's manager send readings that are newer than now.
func (e *enclave) wantReadings(now clock.Time) { e.readingsWanted = now }

// inspect reports whether the next offer should ask for readings.
func (e *enclave) inspect(now clock.Time) bool {
	t := &e.tenure
	whole := &t.readings.whole
	watched := now < e.leader.inspected || t.summary.Totals.Departing > 0 || t.summary.Totals.FailedSensors > 0 || e.mayHaveSilentHolds() // only readings name those nodes
	periodic := (watched || e.leader.state.Watched() > 0) && (whole.Nodes == nil || now.Sub(whole.At) >= inspectionGap)
	forLeader := whole.At < e.readingsWanted && now.Sub(e.readingsWanted) < inspection
	// A roster that changes under way spoils the answer, so ask until one is whole.
	wanted := periodic || forLeader
	if !wanted || now.Sub(t.inspected) < lease.RootRenewal {
		return false
	}
	t.inspected, t.readings.version = now, 0
	return true
}

func (e *enclave) receiveReadings(now clock.Time, page *wire.Readings) {
	r := &e.tenure.readings
	if int(page.Total) != len(e.Members) || int(page.First)+len(page.Nodes) > len(e.Members) {
		return
	}
	if page.Version < e.Roster {
		// While changes come quicker than a round trip, no readings are ever of the newest roster.
		// They are of the same nodes, unless one has joined since.
		if slices.ContainsFunc(e.Members, func(n *state.Node) bool { return n.Joined > page.Version }) {
			return
		}
		if e.noteOverdrawsOfOlderRoster(page); page.Version < r.version {
			return
		}
	}
	if r.version != page.Version {
		r.version, r.received, r.next = page.Version, 0, Readings{Nodes: make([]wire.Reading, page.Total), At: now}
		r.next.Names = e.memberNames()
	}
	if len(page.Nodes) > 0 && r.next.Nodes[page.First] == (wire.Reading{}) { // or it is a copy
		r.received += copy(r.next.Nodes[page.First:], page.Nodes)
	}
	if r.received < len(r.next.Nodes) {
		return
	}
	r.rollCall, r.version = r.next, 0
	e.noteBoots()
	if page.Version >= e.Roster {
		r.whole = r.next
		e.boundSilent()
		e.noteOverdraws()
	}
}

// noteOverdrawsOfOlderRoster takes a page of today's members.
func (e *enclave) noteOverdrawsOfOlderRoster(page *wire.Readings) {
	for i, reading := range page.Nodes {
		// A node whose terms have changed may be another machine by now, so the reading cannot clear it.
		if n := e.Members[int(page.First)+i]; !reading.Within || n.FloorVersion <= page.Version {
			e.leader.noteOverdraw(n, reading)
			e.leader.noteCaught(n, reading.OnTrial && reading.Overdrawn(), true)
		}
	}
}

// memberNames shares the list of the last readings if that is still right.
func (e *enclave) memberNames() []string {
	names := e.tenure.readings.whole.Names
	if !slices.EqualFunc(names, e.Members, func(name string, n *state.Node) bool { return name == n.Name }) {
		names = make([]string, len(e.Members))
		for i, n := range e.Members {
			names[i] = n.Name
		}
	}
	return names
}

// boundSilent is for a successor, which lists a silent node whose range is changing with all the watts that nobody has claimed.
func (e *enclave) boundSilent() {
	for i, n := range e.Members {
		if r := &e.tenure.readings.whole.Nodes[i]; !r.Answering && n.Unconfirmed {
			r.Setting = min(r.Setting, n.HighestSetting())
		}
	}
}

// showsSilent reports whether recent readings say that a node does not answer.
func (e *enclave) showsSilent(now clock.Time, node string) bool {
	readings := e.tenure.readings.whole
	i := slices.Index(readings.Names, node)
	return i >= 0 && now.Sub(readings.At) < 2*inspectionGap && !readings.Nodes[i].Heard()
}
