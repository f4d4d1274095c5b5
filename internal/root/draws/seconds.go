package draws

import (
	"maps"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/state"
)

// KeptSeconds is how many seconds' sums a root holds, so that it can record them if the leader has not.
const KeptSeconds = 10

// sums are what the managers, or a site's halls, have told of one second.
type sums struct {
	parts      map[partKey]wire.PartSum
	byPriority map[string][3]power.Watts // of each enclave

	// These are of the second's own time, if this root led then.
	floors   map[string]power.Watts // of each circuit, and under "" the machine's
	circuits map[partKey]string
}

func (d *Draws) at(second int64) *sums {
	if d.seconds[second] == nil {
		if d.seconds == nil {
			d.seconds = map[int64]*sums{}
		}
		maps.DeleteFunc(d.seconds, func(other int64, _ *sums) bool { return max(second-other, other-second) > KeptSeconds })
		d.seconds[second] = &sums{parts: map[partKey]wire.PartSum{}, byPriority: map[string][3]power.Watts{}, circuits: map[partKey]string{}}
	}
	return d.seconds[second]
}

func (d *Draws) hearSecond(m *wire.Drawn) {
	heard := d.at(m.Second)
	for _, sum := range m.Parts {
		key := partKey{m.Enclave, sum.Part}
		if sum.Measured < heard.parts[key].Measured { // around a takeover two managers tell of it
			continue
		}
		if heard.parts[key] = sum; sum.Part == wire.Whole {
			heard.byPriority[m.Enclave] = m.ByPriority
		}
	}
}

// Begin notes the floors and the circuits of the present second, which may change before it is added up.
func (d *Draws) Begin(s *state.State, second int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if heard := d.at(second); heard.floors == nil {
		heard.floors = floorsOf(s)
		heard.noteCircuits(s)
	}
}

func floorsOf(s *state.State) map[string]power.Watts {
	floors := make(map[string]power.Watts, len(s.Circuits)+1)
	floors[""] = s.Floors()
	for _, e := range s.Enclaves {
		if e.Hall != nil && !e.Hall.Heard { // no cluster has ever had its base
			floors[""] -= e.Hall.Floors()
		}
	}
	for _, c := range s.Circuits {
		floors[c.Name] = c.Floors()
	}
	return floors
}

func (h *sums) noteCircuits(s *state.State) {
	for _, c := range s.Circuits {
		for _, p := range c.Parts {
			h.circuits[partKey{p.Enclave.Name, p.ID}] = c.Name
		}
	}
}

// Told reports whether every enclave has told of a second.
func (d *Draws) Told(s *state.State, second int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range s.Enclaves {
		if _, told := d.at(second).parts[partKey{e.Name, wire.Whole}]; !told && (len(e.Members) > 0 || e.Hall != nil && !e.Hall.Outside()) {
			return false
		}
	}
	return true
}

// Second is what was drawn in one second. The record of the past and the counters of energy both come from it.
type Second struct {
	drawlog.Second
	ByEnclave  map[string]wire.PartSum
	ByPriority []power.Watts // nil if a manager does not tell
}

// Second adds up one second of the book's time. What nobody has told of is unmeasured, at the most that it may draw:
// a silent enclave's lease, and the floors of all nodes that no sum stands for.
func (d *Draws) Second(s *state.State, second int64) Second {
	d.mu.Lock()
	defer d.mu.Unlock()
	heard, floors := d.at(second), floorsOf(s)
	heard.noteCircuits(s)
	all := Second{
		drawlog.Second{Number: second, From: s.BookClock().DateOf(1000 * second), Sums: make(map[string]wire.Sum, len(floors))},
		make(map[string]wire.PartSum, len(s.Enclaves)), heard.sumPriorities(),
	}
	totals := make(map[string]total, len(floors))
	for key, sum := range heard.parts {
		if key.id == wire.Whole {
			totals[""], all.ByEnclave[key.enclave] = totals[""].with(sum), sum
		} else if name, known := heard.circuits[key]; known {
			totals[name] = totals[name].with(sum)
		}
	}
	leases := heard.untoldLeases(s)
	for name, now := range floors {
		then, known := heard.floors[name]
		if !known {
			then = now
		}
		all.Sums[name] = totals[name].covering(min(then, now), max(then, now), leases[name])
	}
	addMadeUp(s, all.Sums)
	return all
}

// addMadeUp counts as unmeasured all that a machine can draw above its floor, if its agent only simulates it by mistake.
func addMadeUp(s *state.State, sums map[string]wire.Sum) {
	add := func(name string, watts power.Watts) {
		sum := sums[name]
		sum.Unmeasured += watts
		sums[name] = sum
	}
	for n := range s.Overdrawn() {
		if n.MayBeReal() {
			add("", n.SetAside())
			for c := range n.Circuit.Outward() {
				add(c.Name, n.SetAside())
			}
		}
	}
}

func (h *sums) sumPriorities() []power.Watts {
	var all [3]power.Watts
	for _, enclave := range h.byPriority {
		for priority, draw := range enclave {
			all[priority] += draw
		}
	}
	return all[:]
}

// untoldLeases returns what is held by the enclaves and parts that have told nothing, named as the floors are.
func (h *sums) untoldLeases(s *state.State) map[string]power.Watts {
	leases := map[string]power.Watts{}
	for _, e := range s.Enclaves {
		if _, told := h.parts[partKey{e.Name, wire.Whole}]; !told {
			leases[""] += e.Held
		}
		for _, p := range e.Parts {
			if _, told := h.parts[partKey{e.Name, p.ID}]; !told {
				leases[p.Circuit.Name] += p.Held
			}
		}
	}
	return leases
}

// total adds up the sums of the machine or of a circuit. Their floors show how many of its nodes they stand for.
type total struct {
	wire.Sum
	floors power.Watts
	silent float64 // the unmeasured share of those
}

func (t total) with(sum wire.PartSum) total {
	t.Add(sum.Sum)
	if t.floors += sum.Floors; sum.Unmeasured > 0 {
		t.silent += float64(sum.Floors) * float64(sum.Unmeasured) / float64(sum.Measured+sum.Unmeasured)
	}
	return t
}

// covering makes the total stand for each node once, given the least and the most that all their floors came to.
// A node that moves can be in no sum, or in two: measured in one enclave and unmeasured in the other.
func (t total) covering(least, most, untoldLeases power.Watts) wire.Sum {
	switch {
	case t.floors < least:
		t.Unmeasured += least - t.floors + untoldLeases
	case t.floors > most && t.silent > 0:
		t.Unmeasured = power.Watts(float64(t.Unmeasured) * max(1-float64(t.floors-most)/t.silent, 0))
	}
	return t.Sum
}
