package draws

import (
	"maps"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/state"
)

// KeptSeconds is how many seconds' sums a root holds, so that it can record them if the leader has not.
const KeptSeconds = 10

// sums are what the managers, or a site's halls, have told of one second.
type sums map[partKey]wire.PartSum

func (d *Draws) hearSum(second int64, key partKey, sum wire.PartSum) {
	if d.seconds[second] == nil {
		if d.seconds == nil {
			d.seconds = map[int64]sums{}
		}
		maps.DeleteFunc(d.seconds, func(other int64, _ sums) bool { return max(second-other, other-second) > KeptSeconds })
		d.seconds[second] = sums{}
	}
	if sum.Measured >= d.seconds[second][key].Measured { // around a takeover two managers tell of it
		d.seconds[second][key] = sum
	}
}

// Told reports whether every enclave has told of a second.
func (d *Draws) Told(s *state.State, second int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range s.Enclaves {
		if _, told := d.seconds[second][partKey{e.Name, wire.Whole}]; !told && (len(e.Members) > 0 || e.Hall != nil && !e.Hall.Outside()) {
			return false
		}
	}
	return true
}

// Second adds up one second of the book's time. What nobody has told of is unmeasured, at the most that it may draw:
// a silent enclave's lease, and the floors of all nodes that no sum stands for.
func (d *Draws) Second(s *state.State, second int64) drawlog.Second {
	d.mu.Lock()
	defer d.mu.Unlock()
	heard := d.seconds[second]
	all := drawlog.Second{Number: second, From: s.Bills.DateOf(1000 * second), Sums: make(map[string]wire.Sum, len(s.Circuits)+1)}
	machine, untold := wire.Sum{}, s.Floors()
	for _, e := range s.Enclaves {
		sum, told := heard[partKey{e.Name, wire.Whole}]
		machine.Add(sum.Sum)
		if untold -= sum.Floors; !told {
			untold += e.Held
		}
		if e.Hall != nil && !e.Hall.Heard && !told { // no cluster has ever had its base
			untold -= e.Hall.Floors()
		}
	}
	machine.Unmeasured += max(untold, 0)
	all.Sums[""] = machine
	for _, c := range s.Circuits {
		circuit, untold := wire.Sum{}, c.Floors()
		for _, p := range c.Parts {
			sum, told := heard[partKey{p.Enclave.Name, p.ID}]
			circuit.Add(sum.Sum)
			if untold -= sum.Floors; !told {
				untold += p.Held
			}
		}
		circuit.Unmeasured += max(untold, 0)
		all.Sums[c.Name] = circuit
	}
	return all
}
