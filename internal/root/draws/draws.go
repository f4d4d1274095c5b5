// Package draws sums what managers say that jobs and circuits draw now, and what they drew in the last seconds. No lease and no bill depends on it.
package draws

import (
	"maps"
	"slices"
	"sync"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// A manager's word stands this long: on the jobs' draw, and on a part's.
const drawAge, partAge = 1500 * time.Millisecond, 2500 * time.Millisecond

// Draws has the managers' last words. Every root hears them, so a new leader lacks none.
type Draws struct {
	mu     sync.Mutex
	served state.Served
	jobs   [3]int       // by priority
	heard  []heardDraws // one for each run of a manager, the newest last
	parts  map[partKey]heardPart
	swept  time.Time // when parts was last cleared of old words

	seconds map[int64]*sums
	recent  []Total // only a leader adds to them
}

type partKey struct {
	enclave string
	id      uint32
}

type heardPart struct {
	wire.PartDraw
	at time.Time
}

type heardDraws struct {
	wire.Draws
	at     time.Time
	served state.Served // at that time
}

// Class describes the running jobs of one priority.
type Class struct {
	Jobs, Nodes, Throttled int
	Draw                   power.Watts // of the nodes that managers hear
}

// Applied must be called after each change to the state.
func (d *Draws) Applied(s *state.State) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.jobs, d.served = s.JobsByPriority(), s.Served()
}

// Hear takes a wire.Draws, a wire.PartDraws or a wire.Drawn.
func (d *Draws) Hear(m wire.Message) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	switch m := m.(type) {
	case *wire.Draws:
		d.heard = slices.DeleteFunc(d.heard, func(h heardDraws) bool { return h.Session == m.Session })
		d.heard = append(d.heard, heardDraws{*m, now, d.served})
	case *wire.Drawn:
		d.hearSecond(m)
	case *wire.PartDraws:
		if d.parts == nil {
			d.parts = map[partKey]heardPart{}
		}
		if now.Sub(d.swept) > time.Minute {
			maps.DeleteFunc(d.parts, func(_ partKey, h heardPart) bool { return now.Sub(h.at) > partAge })
			d.swept = now
		}
		for _, part := range m.Parts {
			d.parts[partKey{m.Enclave, part.Part}] = heardPart{part, now}
		}
	}
}

// Classes sums the running jobs by priority. After a move or a takeover two managers may have counted the same
// nodes, so it takes their words from the newest on, and stops at the most nodes that jobs had while those were said.
func (d *Draws) Classes() map[power.Priority]Class {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.heard = slices.DeleteFunc(d.heard, func(h heardDraws) bool { return time.Since(h.at) > drawAge })
	return map[power.Priority]Class{power.High: d.class(power.High), power.Normal: d.class(power.Normal), power.Low: d.class(power.Low)}
}

func (d *Draws) class(priority power.Priority) Class {
	class := Class{Jobs: d.jobs[priority], Nodes: d.served[priority]}
	if class.Nodes == 0 {
		return class
	}
	room := class.Nodes
	for _, h := range d.heard {
		room = max(room, h.served[priority])
	}
	for _, h := range slices.Backward(d.heard) {
		said := h.Classes[priority]
		if taken := min(int(said.Nodes), room); taken > 0 { // a manager may have yet to learn that a job has ended
			class.Throttled += int(said.Throttled) * taken / int(said.Nodes)
			class.Draw += said.Draw * power.Watts(taken) / power.Watts(said.Nodes)
			room -= taken
		}
	}
	class.Throttled = min(class.Throttled, class.Nodes)
	return class
}

// Circuit is what a circuit's managers have lately said of it.
type Circuit struct {
	Draw    power.Watts // of the nodes that answer
	Bound   power.Watts // the sum of its settings, and of what devices are known to draw above theirs
	Allowed power.Watts // what the ledger lets its settings add up to
}

// Circuits sums the parts of each circuit. Those that no manager has told of are bound by all that is left of what the circuit holds.
func (d *Draws) Circuits(s *state.State) map[string]Circuit {
	d.mu.Lock()
	defer d.mu.Unlock()
	circuits, now := make(map[string]Circuit, len(s.Circuits)), time.Now()
	for _, c := range s.Circuits {
		sum, told := Circuit{Allowed: c.Floors() + c.Held()}, 0
		for _, p := range c.Parts {
			if h := d.parts[partKey{p.Enclave.Name, p.ID}]; now.Sub(h.at) <= partAge {
				sum.Draw, sum.Bound = sum.Draw+h.Draw, sum.Bound+h.Bound
				told++
			}
		}
		if told < len(c.Parts) {
			sum.Bound = max(sum.Bound, sum.Allowed)
		}
		circuits[c.Name] = sum
	}
	return circuits
}
