package state

import (
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
)

// Sums is what one walk over an enclave's members finds. A walk over all of the largest cluster's would
// hold up the loop for tens of milliseconds, so it is kept until the roster changes. A reader may keep it.
type Sums struct {
	roster uint64

	Names      []string
	Floors     power.Watts // those that grants carry
	Spans      power.Watts // of their ranges
	Registered power.Watts // their highest settings, as registered
	SensorLag  time.Duration

	// Most is the headroom that takes them all to their highest settings. MostIn is that of each part.
	Most   power.Watts
	MostIn map[*Circuit]power.Watts

	Leavers       bool
	Mixed         bool // their registered ranges differ
	FloorsInDoubt bool // one is unheard, or may have a higher floor than grants carry
}

// Sums must not be called while an entry is applied, since one roster version covers all that the entry does.
func (e *Enclave) Sums() *Sums {
	if e.sums == nil || e.sums.roster != e.Roster {
		e.sums = e.sum()
	}
	return e.sums
}

func (e *Enclave) sum() *Sums {
	s := &Sums{roster: e.Roster, Names: make([]string, len(e.Members)), MostIn: make(map[*Circuit]power.Watts, len(e.Parts))}
	var run power.Watts // of the last few members, which lie in the same circuits
	for i, n := range e.Members {
		most := max(n.Grantable().Max-n.Published, 0)
		s.Names[i], s.SensorLag = n.Name, max(s.SensorLag, lease.SensorLag(n.Timing()))
		s.Floors, s.Spans, s.Registered, s.Most = s.Floors+n.Published, s.Spans+n.Range().Span(), s.Registered+n.Sheet.Max, s.Most+most
		s.Leavers, s.FloorsInDoubt = s.Leavers || n.Leaving != 0, s.FloorsInDoubt || n.Unheard() || n.Reserved > n.Published
		s.Mixed = s.Mixed || n.Sheet.Range != e.Members[0].Sheet.Range
		if run += most; i+1 == len(e.Members) || e.Members[i+1].Circuit != n.Circuit {
			for c := range n.Circuit.Outward() {
				s.MostIn[c] += run
			}
			run = 0
		}
	}
	return s
}
