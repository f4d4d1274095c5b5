package draws

import (
	"maps"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/state"
)

// KeptSeconds is how many seconds' sums a root holds, so that it can record them if the leader has not.
const KeptSeconds = 10

// sums are what the managers, or a site's halls, have told of one second.
type sums struct {
	told      map[teller]*telling
	unbounded bool // some hall has said so

	// These are of the second's own time, if this root led then. It is added up some seconds later, when they may all have changed.
	floors   map[string]power.Watts      // of each circuit, and under "" the machine's
	enclaves map[string][]*state.Enclave // all that have had each name, the oldest first
	lines    map[*state.Enclave][]line   // in the order of their IDs
}

// line is a whole enclave, or a part of one. There may be six parts for each node, so they are kept in slices and not in maps.
type line struct {
	id      uint32
	circuit string      // "" for a whole enclave
	held    power.Watts // the more of what it held at the second's beginning and at its end
}

func (d *Draws) at(second int64) *sums {
	if d.seconds[second] == nil {
		if d.seconds == nil {
			d.seconds = map[int64]*sums{}
		}
		maps.DeleteFunc(d.seconds, func(other int64, _ *sums) bool { return max(second-other, other-second) > KeptSeconds })
		d.seconds[second] = &sums{told: map[teller]*telling{}, enclaves: map[string][]*state.Enclave{}, lines: map[*state.Enclave][]line{}}
	}
	return d.seconds[second]
}

func (d *Draws) hearSecond(m *wire.Drawn) {
	heard := d.at(m.Second)
	heard.unbounded = heard.unbounded || m.Unbounded
	from := teller{m.Enclave, m.Fence}
	if heard.told[from] == nil {
		heard.told[from] = &telling{teller: from}
	}
	heard.told[from].hear(m)
}

// Begin notes the floors, the circuits and the leases of the present second.
func (d *Draws) Begin(s *state.State, second int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if heard := d.at(second); heard.floors == nil {
		heard.floors = floorsOf(s)
		heard.noteLines(s, true)
		if last := d.seconds[second-1]; last != nil && last.floors != nil {
			last.noteLines(s, true)
		}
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

// noteLines adds the enclaves and parts that are new, and withHeld what each holds now.
func (h *sums) noteLines(s *state.State, withHeld bool) {
	for _, e := range s.Enclaves {
		lines, known := h.lines[e]
		if !known {
			lines, h.enclaves[e.Name] = make([]line, 0, len(e.Parts)+1), append(h.enclaves[e.Name], e)
		}
		i := 0
		note := func(id uint32, circuit string, held power.Watts) { // in the order of the IDs
			for i < len(lines) && lines[i].id < id {
				i++
			}
			if i == len(lines) || lines[i].id != id {
				lines = slices.Insert(lines, i, line{id: id, circuit: circuit})
			}
			if withHeld {
				lines[i].held = max(lines[i].held, held)
			}
		}
		note(wire.Whole, "", e.Held)
		for _, p := range e.Parts {
			note(p.ID, p.Circuit.Name, p.Held)
		}
		h.lines[e] = lines
	}
}

// tellings returns what was told of each enclave. What was told of those that this root has not seen is under their names.
func (h *sums) tellings() (seen map[*state.Enclave]tellings, unseen map[string]tellings) {
	seen, unseen = map[*state.Enclave]tellings{}, map[string]tellings{}
	for _, t := range h.told {
		named := h.enclaves[t.enclave]
		if i := slices.IndexFunc(named, func(e *state.Enclave) bool { return t.fence <= e.Fence }); i >= 0 { // one that has ended keeps its last fence
			seen[named[i]] = append(seen[named[i]], t)
		} else {
			unseen[t.enclave] = append(unseen[t.enclave], t)
		}
	}
	return seen, unseen
}

// Told reports whether every enclave has told of a second.
func (d *Draws) Told(s *state.State, second int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	heard := d.at(second)
	for _, e := range s.Enclaves {
		if !heard.hasWordOf(e) && (len(e.Members) > 0 || e.Hall != nil && !e.Hall.Outside()) {
			return false
		}
	}
	return true
}

// hasWordOf waits for the present manager, whose nodes repeat their last seconds to it.
func (h *sums) hasWordOf(e *state.Enclave) bool {
	return h.told[teller{e.Name, e.Fence}].hasWhole() || h.told[teller{e.Name, 0}].hasWhole()
}

// Second is what was drawn in one second. The record of the past and the counters of energy both come from it.
type Second struct {
	drawlog.Second
	ByEnclave  map[string]wire.PartSum
	ByPriority []power.Watts
}

// Second adds up one second of the book's time. What nobody has told of is unmeasured, at the most that it may draw:
// a silent enclave's lease, and the floors of all nodes that no sum stands for.
func (d *Draws) Second(s *state.State, second int64) Second {
	d.mu.Lock()
	defer d.mu.Unlock()
	heard, floors := d.at(second), floorsOf(s)
	heard.noteLines(s, heard.floors == nil)
	all := Second{
		drawlog.Second{Number: second, From: s.BookClock().DateOf(1000 * second), Sums: make(map[string]wire.Sum, len(floors)), Unbounded: heard.unbounded},
		make(map[string]wire.PartSum, len(s.Enclaves)), make([]power.Watts, len(wire.Drawn{}.ByPriority)),
	}
	totals := make(map[string]total, len(floors))
	leases := map[string]power.Watts{} // of the lines that nobody has told of
	add := func(l line, told tellings) (found bool) {
		sum, from := told.of(l.id)
		if from == nil {
			return false
		}
		if totals[l.circuit] = totals[l.circuit].with(sum); l.id == wire.Whole {
			all.addEnclave(from.enclave, sum, from.byPriority)
		}
		return true
	}
	seen, unseen := heard.tellings()
	for e, lines := range heard.lines {
		told := seen[e]
		for _, l := range lines {
			if !add(l, told) {
				leases[l.circuit] += l.held
				all.Unbounded = all.Unbounded || heard.floors == nil
			}
		}
	}
	for _, told := range unseen {
		add(line{id: wire.Whole}, told)
	}
	for name, now := range floors {
		then, known := heard.floors[name]
		if !known {
			then = now
		}
		all.Sums[name] = totals[name].covering(min(then, now), max(then, now), leases[name])
	}
	addUnsensed(s, all.Sums)
	return all
}

// addUnsensed counts as unmeasured all that a machine can draw above its floor, if nothing is known to limit it and no true sensor reads it.
func addUnsensed(s *state.State, sums map[string]wire.Sum) {
	add := func(name string, watts power.Watts) {
		sum := sums[name]
		sum.Unmeasured += watts
		sums[name] = sum
	}
	for innermost, watts := range s.Unsensed {
		add("", watts)
		for c := range innermost.Outward() {
			add(c.Name, watts)
		}
	}
}

func (all *Second) addEnclave(name string, sum wire.PartSum, byPriority [3]power.Watts) {
	namesake := all.ByEnclave[name]
	sum.Add(namesake.Sum)
	sum.Floors += namesake.Floors
	all.ByEnclave[name] = sum
	for priority, draw := range byPriority {
		all.ByPriority[priority] += draw
	}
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
