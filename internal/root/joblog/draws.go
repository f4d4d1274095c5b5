package joblog

import (
	"maps"
	"slices"
	"sync"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// drawAge is for how long a manager's word on the jobs' draw stands.
const drawAge = 1500 * time.Millisecond

// Draws sums what managers say that jobs and circuits draw, for the metrics. No record depends on it.
type Draws struct {
	state *state.State // belongs to the loop

	mu            sync.Mutex
	served        state.Served
	jobs          [3]int       // by priority
	heard         []heardDraws // one for each manager, the newest last
	circuitJoules map[string]uint64
}

type heardDraws struct {
	wire.Draws
	at time.Time
}

// Class describes the running jobs of one priority.
type Class struct {
	Jobs, Nodes, Throttled int
	Draw                   power.Watts // of the nodes that managers hear
}

func (d *Draws) countJobs(s *state.State) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s.Format() >= state.Format4 {
		d.jobs = s.Bills.Running()
	} else if s != d.state || len(s.JobChanges().Jobs) > 0 {
		d.jobs = [3]int{}
		for j := range s.Jobs() {
			d.jobs[j.Priority]++
		}
	}
	d.state, d.served = s, s.Served()
}

// Hear takes a wire.Draws or a wire.PartDraws, on the loop.
func (d *Draws) Hear(m wire.Message) {
	switch m := m.(type) {
	case *wire.Draws:
		d.mu.Lock()
		defer d.mu.Unlock()
		d.heard = slices.DeleteFunc(d.heard, func(h heardDraws) bool { return h.Manager == m.Manager })
		d.heard = append(d.heard, heardDraws{*m, time.Now()})
	case *wire.PartDraws:
		if d.state == nil {
			return
		}
		joules := map[string]uint64{}
		for _, e := range m.Energy {
			if name := d.state.CircuitOfPart(m.Enclave, e.Part); name != "" {
				joules[name] += e.Joules
			}
		}
		d.AddCircuitJoules(joules)
	}
}

// Classes sums the running jobs by priority. After a move or a takeover two managers may have counted the same
// nodes, so it takes their words from the newest on, and stops at the number of nodes that there are.
func (d *Draws) Classes() map[power.Priority]Class {
	d.mu.Lock()
	defer d.mu.Unlock()
	classes := map[power.Priority]Class{}
	for _, priority := range []power.Priority{power.High, power.Normal, power.Low} {
		class, counted := Class{Jobs: d.jobs[priority], Nodes: d.served[priority]}, 0
		for _, h := range slices.Backward(d.heard) {
			if said := h.Classes[priority]; time.Since(h.at) <= drawAge && counted+int(said.Nodes) <= class.Nodes {
				counted, class.Throttled, class.Draw = counted+int(said.Nodes), class.Throttled+int(said.Throttled), class.Draw+said.Draw
			}
		}
		classes[priority] = class
	}
	return classes
}

// CircuitJoules returns what each circuit's sensors have measured while this root led.
func (d *Draws) CircuitJoules() map[string]uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.circuitJoules)
}

// AddCircuitJoules also takes in what an earlier run of this root has counted.
func (d *Draws) AddCircuitJoules(joules map[string]uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.circuitJoules == nil || len(d.circuitJoules) > 2*state.MaxCircuits { // most are of circuits that have been removed
		d.circuitJoules = map[string]uint64{}
	}
	for circuit, more := range joules {
		d.circuitJoules[circuit] += more
	}
}
