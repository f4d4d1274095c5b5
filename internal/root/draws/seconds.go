package draws

import (
	"cmp"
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
	told       map[teller]wire.PartSum
	byPriority map[teller][3]power.Watts // of each enclave
	unbounded  bool                      // some hall has said so

	// These are of the second's own time, if this root led then. It is added up some seconds later, when they may all have changed.
	floors   map[string]power.Watts      // of each circuit, and under "" the machine's
	enclaves map[string][]*state.Enclave // all that have had each name, the oldest first
	lines    map[part]line
}

// teller is a part as a message names it. An enclave's name can be used again, and its parts are then numbered anew.
type teller struct {
	partKey
	fence uint64
}

// part is one of a particular enclave, which is nil if this root has not seen it.
type part struct {
	partKey
	of *state.Enclave
}

type line struct {
	circuit string      // "" for a whole enclave
	held    power.Watts // the more of what it held at the second's beginning and at its end
}

func (d *Draws) at(second int64) *sums {
	if d.seconds[second] == nil {
		if d.seconds == nil {
			d.seconds = map[int64]*sums{}
		}
		maps.DeleteFunc(d.seconds, func(other int64, _ *sums) bool { return max(second-other, other-second) > KeptSeconds })
		d.seconds[second] = &sums{
			told: map[teller]wire.PartSum{}, byPriority: map[teller][3]power.Watts{}, enclaves: map[string][]*state.Enclave{}, lines: map[part]line{},
		}
	}
	return d.seconds[second]
}

func (d *Draws) hearSecond(m *wire.Drawn) {
	heard := d.at(m.Second)
	heard.unbounded = heard.unbounded || m.Unbounded
	for _, sum := range m.Parts {
		key := teller{partKey{m.Enclave, sum.Part}, m.Fence}
		if sum.Measured < heard.told[key].Measured {
			continue
		}
		if heard.told[key] = sum; sum.Part == wire.Whole {
			heard.byPriority[key] = m.ByPriority
		}
	}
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
	note := func(e *state.Enclave, id uint32, circuit string, held power.Watts) {
		key := part{partKey{e.Name, id}, e}
		if !withHeld {
			held = 0
		}
		h.lines[key] = line{circuit, max(h.lines[key].held, held)}
	}
	for _, e := range s.Enclaves {
		if !slices.Contains(h.enclaves[e.Name], e) {
			h.enclaves[e.Name] = append(h.enclaves[e.Name], e)
		}
		note(e, wire.Whole, "", e.Held)
		for _, p := range e.Parts {
			note(e, p.ID, p.Circuit.Name, p.Held)
		}
	}
}

// tellers returns who speaks for each part. Around a takeover two managers tell of it, and the one that measured more counts.
func (h *sums) tellers() map[part]teller {
	chosen := make(map[part]teller, len(h.told))
	for from, sum := range h.told {
		key, named := part{partKey: from.partKey}, h.enclaves[from.enclave]
		if i := slices.IndexFunc(named, func(e *state.Enclave) bool { return from.fence <= e.Fence }); i >= 0 { // one that has ended keeps its last fence
			key.of = named[i]
		}
		other, found := chosen[key]
		if !found || cmp.Or(cmp.Compare(sum.Measured, h.told[other].Measured), cmp.Compare(from.fence, other.fence)) > 0 {
			chosen[key] = from
		}
	}
	return chosen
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
	_, told := h.told[teller{partKey{e.Name, wire.Whole}, e.Fence}]
	_, toldWithoutFence := h.told[teller{partKey{e.Name, wire.Whole}, 0}]
	return told || toldWithoutFence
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
	totals, tellers := make(map[string]total, len(floors)), heard.tellers()
	for key, from := range tellers {
		sum := heard.told[from]
		if key.id == wire.Whole {
			totals[""] = totals[""].with(sum)
			all.addEnclave(key.enclave, sum, heard.byPriority[from])
		} else if l, known := heard.lines[key]; known {
			totals[l.circuit] = totals[l.circuit].with(sum)
		}
	}
	leases := map[string]power.Watts{} // of the lines that nobody has told of
	for key, l := range heard.lines {
		if _, told := tellers[key]; !told {
			leases[l.circuit] += l.held
			all.Unbounded = all.Unbounded || heard.floors == nil
		}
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
