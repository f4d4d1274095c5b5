package billing

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/cause"
	"wattlease/internal/protocol/wire"
)

// maxNamed is how many limits a record names, and how many circuits. The rest are summed under an empty name.
const maxNamed = 8

// Hold is how long one thing held a job back.
type Hold struct {
	_          struct{} `cbor:",toarray"`
	Code       string   // as in the API
	Name       string   // of the circuit or the limit, or both with a space between; for cause.JobMax, its watts
	NodeMillis int64
}

func holdOf(c cause.Cause, nodeMillis int64) Hold {
	return Hold{Code: c.Code, Name: strings.TrimSpace(c.Circuit + " " + c.Limit), NodeMillis: nodeMillis}
}

// Cause returns the thing.
func (h Hold) Cause() cause.Cause {
	c := cause.Cause{Code: h.Code}
	switch h.Code {
	case cause.Circuit:
		c.Circuit, c.Limit, _ = strings.Cut(h.Name, " ")
	case cause.Limit, cause.Site:
		c.Limit = h.Name
	}
	return c
}

// Measurement is what nodes' sensors have shown of some of a run's time.
type Measurement struct {
	Millis   int64       `cbor:"40,keyasint,omitempty"` // node-milliseconds
	Joules   int64       `cbor:"41,keyasint,omitempty"`
	Withheld int64       `cbor:"42,keyasint,omitempty"`
	Peak     power.Watts `cbor:"43,keyasint,omitempty"`
	Holds    []Hold      `cbor:"44,keyasint,omitempty"` // the longest first; never changed in place

	Shared int64 `cbor:"45,keyasint,omitempty" format:"6"` // the part of Millis for which it has only a fraction of the energy

	// Doubted is the part of Shared for which it would owe its nodes' energy too, if the neighbours were gone of whom nobody knows; see lostsharers.go.
	Doubted int64 `cbor:"46,keyasint,omitempty" format:"7"`
}

func (m *Measurement) add(other Measurement) {
	m.Millis, m.Joules, m.Withheld = m.Millis+other.Millis, m.Joules+other.Joules, m.Withheld+other.Withheld
	m.Peak, m.Holds, m.Shared = max(m.Peak, other.Peak), sumHolds(slices.Concat(m.Holds, other.Holds)), m.Shared+other.Shared
	m.Doubted += other.Doubted
}

// AtMost cuts a measurement of format 3 down to some node-milliseconds, at its mean draw. Nobody can count that time again.
func (m Measurement) AtMost(millis int64) Measurement {
	if millis = max(millis, 0); m.Millis <= millis {
		return m
	}
	part := func(n int64) int64 { return int64(float64(n) * float64(millis) / float64(m.Millis)) }
	cut := Measurement{Millis: millis, Joules: part(m.Joules), Withheld: part(m.Withheld), Peak: m.Peak, Shared: part(m.Shared), Doubted: min(m.Doubted, millis)}
	for _, h := range m.Holds {
		cut.Holds = append(cut.Holds, Hold{Code: h.Code, Name: h.Name, NodeMillis: part(h.NodeMillis)})
	}
	return cut
}

// surelyWithin returns the least that a job of that many nodes can have drawn in any so many of its node-milliseconds. The rest may have had the
// peak draw. That leaves a gap, which at the peak draw would make up for all that may be missing. So a steady job has none.
func (m Measurement) surelyWithin(millis int64, nodes float64) Measurement {
	if millis >= m.Millis || m.Joules <= 0 {
		return m.AtMost(millis)
	}
	peak := max(float64(m.Peak)/nodes/1000, float64(m.Joules)/float64(m.Millis)) // joules in a node-millisecond
	least, most := max(float64(m.Joules)-peak*float64(m.Millis-millis), 0), min(float64(m.Joules), peak*float64(millis))
	if least == 0 {
		return Measurement{}
	}
	sure := m.AtMost(millis - int64(math.Round((most-least)/peak)))
	sure.Joules = int64(math.Round(least))
	return sure
}

// HoldsOf names times throttled. Some parts of them are known to belong to a circuit, or in format 3 to a named limit.
// boundsOn returns the bounds of that time, for a circuit or for "".
func HoldsOf(throttled [wire.Causes]int64, known []Hold, boundsOn func(circuit string) cause.Bounds) []Hold {
	var holds []Hold
	take := func(kind wire.Cause, bounds cause.Bounds, millis int64) {
		millis = min(millis, throttled[kind])
		holds, throttled[kind] = append(holds, holdOf(bounds.Name(kind), millis)), throttled[kind]-millis
	}
	for _, h := range known {
		switch h.Code {
		case cause.Circuit:
			take(wire.ByCircuit, boundsOn(h.Name), h.NodeMillis)
		case cause.Limit:
			take(wire.ByCap, cause.Bounds{Limit: h.Name}, h.NodeMillis)
		default:
			holds = append(holds, h)
		}
	}
	whole := boundsOn("")
	for kind := range wire.Causes {
		take(kind, whole, throttled[kind])
	}
	return sumHolds(holds)
}

func sumHolds(holds []Hold) (sums []Hold) {
	for _, h := range holds {
		if h.NodeMillis == 0 {
			continue
		}
		same := func(other Hold) bool { return other.Code == h.Code && other.Name == h.Name }
		if !slices.ContainsFunc(sums, same) && countNamed(sums, h.Code) >= maxNamed {
			h.Name = ""
		}
		if i := slices.IndexFunc(sums, same); i >= 0 {
			sums[i].NodeMillis += h.NodeMillis
		} else {
			sums = append(sums, h)
		}
	}
	slices.SortStableFunc(sums, func(a, b Hold) int { return cmp.Compare(b.NodeMillis, a.NodeMillis) })
	return sums
}

func countNamed(holds []Hold, code string) (named int) {
	for _, h := range holds {
		if h.Code == code && h.Name != "" {
			named++
		}
	}
	return named
}
