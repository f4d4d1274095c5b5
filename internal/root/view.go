package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

const (
	// inspection is how long managers keep sending readings after Inspect.
	inspection = 5 * time.Second
	// inspectionGap spaces each enclave's readings.
	inspectionGap = time.Second
)

// View is what the leader knows beyond the replicated state.
type View struct {
	Level    water.Level
	Lag      time.Duration  // between it and a third of the managers, as in wire.Hello
	Ramping  bool           // the ramp holds nodes under their wants
	Clocks   consensus.Time // zero unless a majority's have been heard
	Managers []ManagerView
	Enclaves []EnclaveView // in the state's order
}

// ManagerView describes one run of a manager.
type ManagerView struct {
	wire.Session
	Addr string
	Up   bool

	Slow      bool     // it lags far behind the others
	Unreached []string // some nodes that it misses and another manager reaches

	NeighbourLimit uint64 // see wire.Hello
	Version        string
}

// EnclaveView describes an enclave as its manager last reported it.
type EnclaveView struct {
	Name      string
	Answering bool // if not, Totals are old or zero
	Totals    wire.Totals
	Stuck     power.Watts
}

// Readings are an enclave's nodes as its manager last reported them.
type Readings struct {
	Names []string
	Nodes []wire.Reading
	At    clock.Time
}

// readings collects the pages of Readings.
type readings struct {
	whole    Readings
	next     Readings
	version  uint64
	received int
}

// View returns the leader's view, or an empty one if this replica does not lead.
func (r *Root) View(now clock.Time) (v View) {
	l := r.leader
	if l == nil {
		return v
	}
	v.Level, v.Ramping = l.cap.level, l.ramp.binds
	v.Clocks, _ = r.clocks()
	v.Lag = l.managers.usualLag
	for _, m := range l.managers.list {
		// The managers' time stands still when none is heard.
		up := m.up && now.Sub(l.managers.advanced) < maxSuspicion
		v.Managers = append(v.Managers, ManagerView{m.Session, m.addr.String(), up, m.slow, m.unreached.names(), m.neighbourLimit, m.version})
	}
	for _, e := range l.enclaves {
		v.Enclaves = append(v.Enclaves, EnclaveView{e.Name, e.heardLately(now), e.tenure.summary.Totals.AtMost(e.floors() + e.Held), e.stuck()})
	}
	return v
}

// floors returns the sum of those that its nodes are granted.
func (e *enclave) floors() power.Watts {
	if e.floorSum.roster != e.Roster {
		e.floorSum = floorSum{roster: e.Roster}
		for _, n := range e.Members {
			e.floorSum.watts += n.Published
		}
	}
	return e.floorSum.watts
}

// floorSum is kept until the roster changes.
type floorSum struct {
	roster uint64
	watts  power.Watts
}

// CircuitLevel returns the level at which a circuit's own limit would hold its nodes back, or
// water.Top. It binds if that is under the machine's level and those of the circuits around it.
func (r *Root) CircuitLevel(saved *state.Circuit) water.Level {
	if r.leader == nil {
		return water.Top
	}
	switch c := r.leader.circuits.known[saved]; {
	case c != nil && c.shared:
		return c.level
	case c != nil && len(c.lines) == 1 && c.lines[0].use.Part != wire.Whole:
		return c.lines[0].use.Level
	}
	return water.Top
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
	watched := now < e.leader.inspected || t.summary.Totals.Departing > 0 // only readings name those nodes
	periodic := watched && (whole.Nodes == nil || now.Sub(whole.At) >= inspectionGap)
	forLeader := whole.At < e.readingsWanted && now.Sub(e.readingsWanted) < inspection
	// A roster that changes under way spoils the answer, so ask until one is whole.
	if !periodic && !forLeader || now.Sub(t.inspected) < renewal {
		return false
	}
	t.inspected, t.readings.version = now, 0
	return true
}

func (e *enclave) receiveReadings(now clock.Time, page *wire.Readings) {
	r := &e.tenure.readings
	if page.Version < e.Roster || int(page.Total) != len(e.Members) || int(page.First)+len(page.Nodes) > len(e.Members) {
		return
	}
	if r.version != page.Version {
		r.version, r.received, r.next = page.Version, 0, Readings{Nodes: make([]wire.Reading, page.Total), At: now}
		for _, n := range e.Members {
			r.next.Names = append(r.next.Names, n.Name)
		}
	}
	if len(page.Nodes) > 0 && r.next.Nodes[page.First] == (wire.Reading{}) {
		r.received += copy(r.next.Nodes[page.First:], page.Nodes)
	}
	if r.received == len(r.next.Nodes) {
		r.whole, r.version = r.next, 0
		e.noteOverdraws()
	}
}
