package billing

import (
	"cmp"
	"math"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// The codes of the causes that have names.
const (
	ByLimit   = "limit"
	ByCircuit = "circuit"
)

// maxNamed is how many limits a record names, and how many circuits. The rest are summed under an empty name.
const maxNamed = 8

var codes = [wire.Causes]string{
	wire.CatchingUp: "catching_up", wire.ByCap: "cap", wire.ByCircuit: ByCircuit, wire.ByRamp: "ramp", wire.NoLease: "no_lease",
	wire.Departing: "departing", wire.UnderMinimum: "under_minimum",
}

// Hold is how long one thing throttled a job.
type Hold struct {
	_          struct{} `cbor:",toarray"`
	Code       string   // as in the API
	Name       string   // of the limit or the circuit
	NodeMillis int64
}

// Measurement is what nodes' sensors have shown of some of a run's time.
type Measurement struct {
	Millis   int64       `cbor:"40,keyasint,omitempty"` // node-milliseconds
	Joules   int64       `cbor:"41,keyasint,omitempty"`
	Withheld int64       `cbor:"42,keyasint,omitempty"`
	Peak     power.Watts `cbor:"43,keyasint,omitempty"`
	Holds    []Hold      `cbor:"44,keyasint,omitempty"` // the longest first; never changed in place
}

func (m *Measurement) add(other Measurement) {
	m.Millis, m.Joules, m.Withheld = m.Millis+other.Millis, m.Joules+other.Joules, m.Withheld+other.Withheld
	m.Peak, m.Holds = max(m.Peak, other.Peak), sumHolds(slices.Concat(m.Holds, other.Holds))
}

// AtMost cuts a measurement of format 3 down to some node-milliseconds, at its mean draw. Nobody can count that time again.
func (m Measurement) AtMost(millis int64) Measurement {
	if millis = max(millis, 0); m.Millis <= millis {
		return m
	}
	part := func(n int64) int64 { return int64(float64(n) * float64(millis) / float64(m.Millis)) }
	cut := Measurement{Millis: millis, Joules: part(m.Joules), Withheld: part(m.Withheld), Peak: m.Peak}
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

// HoldsOf takes times throttled by cause, and the parts of them that named limits and circuits are known to have caused.
func HoldsOf(throttled [wire.Causes]int64, named []Hold) []Hold {
	var holds []Hold
	for _, h := range named {
		cause := wire.ByCircuit
		if h.Code == ByLimit {
			cause = wire.ByCap
		}
		h.NodeMillis = min(h.NodeMillis, throttled[cause])
		holds, throttled[cause] = append(holds, h), throttled[cause]-h.NodeMillis
	}
	for cause, millis := range throttled {
		holds = append(holds, Hold{Code: codes[cause], NodeMillis: millis})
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
