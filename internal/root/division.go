package root

import (
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/water"
)

// division shares out the circuits that span enclaves. It has its own copy of all that it needs,
// so that run may take long, on any goroutine. dividing.go fills it in, and takes its answers.
type division struct {
	capLevel water.Level // when the cap was last divided
	parts    []dividedPart
	circuits []dividedCircuit // each before those around it
	enclaves []dividedEnclave // those that have parts
}

// dividedPart is an enclave's part of a circuit, shared or not.
type dividedPart struct {
	outer   int          // the place of the part around it, or -1
	wants   *water.Curve // of its nodes that lie in no shared part further in; nil if they take nothing
	fixed   power.Watts  // as in allocate.Claim
	divided bool         // its circuit is shared
	wide    bool         // as in allocate.Claim
	movable bool         // its wants are known, so its share may change
	target  power.Watts  // run changes it to the new share

	zone  allocate.Zone
	zones []*allocate.Zone // its own, and those of the parts within it
}

// dividedCircuit is a shared circuit. run changes its level and its scarcity.
type dividedCircuit struct {
	parts    []int // their places
	headroom power.Watts
	level    water.Level
	scarce   bool

	claims []allocate.Claim // one for each part
}

// dividedEnclave is an enclave whose parts have the places from first up to end.
type dividedEnclave struct {
	first, end int
	wants      water.Curve // set by run: what those parts take of the cap at each level, as far as their circuits let them
}

// run divides the circuits from the innermost outwards. So the watts that a full circuit cannot use go to nodes elsewhere.
func (d *division) run() {
	d.gatherZones()
	for i := range d.circuits {
		d.divide(&d.circuits[i])
	}
	for i := range d.enclaves {
		d.sum(&d.enclaves[i])
	}
	for i := range d.parts {
		d.parts[i].zone.Top = min(d.parts[i].zone.Top, d.capLevel)
	}
	for i := range d.circuits {
		c := &d.circuits[i]
		for k, place := range c.parts {
			d.parts[place].target = c.claims[k].Settle(d.parts[place].target)
		}
	}
}

// gatherZones lists under each part the wants that count against it.
func (d *division) gatherZones() {
	for i := range d.parts {
		d.parts[i].zones = d.parts[i].zones[:0]
	}
	for i := range d.parts {
		p := &d.parts[i]
		p.zone = allocate.Zone{Wants: p.wants, Top: water.Top}
		for outer := i; outer >= 0 && p.wants != nil; outer = d.parts[outer].outer {
			d.parts[outer].zones = append(d.parts[outer].zones, &p.zone)
		}
	}
}

func (d *division) divide(c *dividedCircuit) {
	c.claims = c.claims[:0]
	for _, place := range c.parts {
		p := &d.parts[place]
		claim := allocate.Claim{Fixed: p.fixed, Wide: p.wide}
		if p.movable {
			claim.Zones = p.zones
		}
		c.claims = append(c.claims, claim)
	}
	c.level = allocate.Divide(c.claims, c.headroom, c.level, water.Top)
	c.scarce = allocate.Scarce(c.claims, c.level, c.scarce)
}

func (d *division) sum(e *dividedEnclave) {
	e.wants = water.Curve{}
	for i := e.first; i < e.end; i++ {
		if z := d.parts[i].zone; z.Wants != nil {
			most := int64(z.Wants.At(z.Top))
			for knot, watts := range z.Wants {
				e.wants[knot] += min(watts, most)
			}
		}
	}
}

// extend lengthens a list by one item, and returns it. The item keeps the storage that it had in an earlier division.
func extend[T any](list *[]T) *T {
	*list = slices.Grow(*list, 1)[:len(*list)+1]
	return &(*list)[len(*list)-1]
}
