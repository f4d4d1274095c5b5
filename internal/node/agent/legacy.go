package agent

import (
	"encoding/binary"
	"math"
	"slices"

	"wattlease/internal/protocol/wire"
)

// An agent that is told to stop leaves its past to the next run, which answers for that time too.
// Its last report may have gone to a manager that had stopped as well, as in an upgrade.

// legacy is the past of earlier runs. Its dates are final, and are those of one epoch's clock.
type legacy struct {
	past
	epoch uint32
}

// usableLegacy returns nil unless the earlier runs were in the epoch of the last grant.
func (t *tallies) usableLegacy() *legacy {
	if t.legacy == nil || len(t.stints) == 0 || t.stints[len(t.stints)-1].epoch != t.legacy.epoch {
		return nil
	}
	return t.legacy
}

// Legacy returns what the node's next agent should have as Config.Legacy, or nil.
func (a *Agent) Legacy() []byte { return a.tallies.bequeath().encode() }

func (t *tallies) bequeath() *legacy {
	if !t.dating.found || len(t.stints) == 0 {
		return t.legacy
	}
	all := &legacy{past{start: t.past.start}, t.stints[len(t.stints)-1].epoch}
	if earlier := t.usableLegacy(); earlier != nil {
		all.start, all.stretches = earlier.start, slices.Clone(earlier.stretches)
		if all.forgetAfter(t.past.start); all.end() < t.past.start {
			all.stretches = append(all.stretches, stretch{until: t.past.start})
		}
	}
	all.stretches = append(all.stretches, t.past.stretches...)
	oldest := max(len(all.stretches)-maxStretches, 0)
	all.start, all.stretches = all.beginning(oldest), all.stretches[oldest:]
	return all
}

// A legacy is stored as its epoch and its start, and then each stretch's end, five numbers and cause.
const legacyHead, storedStretch = 4 + 8, 8 + 5*4 + 1

func (s *stretch) numbers() [5]*float32 {
	return [...]*float32{&s.draw, &s.mayLack, &s.measured, &s.throttled, &s.uneven}
}

func (l *legacy) encode() []byte {
	if l == nil {
		return nil
	}
	order := binary.LittleEndian
	data := order.AppendUint32(make([]byte, 0, legacyHead+storedStretch*len(l.stretches)), l.epoch)
	data = order.AppendUint64(data, math.Float64bits(l.start))
	for _, s := range l.stretches {
		data = order.AppendUint64(data, math.Float64bits(s.until))
		for _, n := range s.numbers() {
			data = order.AppendUint32(data, math.Float32bits(*n))
		}
		data = append(data, byte(s.cause))
	}
	return data
}

// decodeLegacy returns nil for anything that encode has not written.
func decodeLegacy(data []byte) *legacy {
	if len(data) <= legacyHead || (len(data)-legacyHead)%storedStretch != 0 {
		return nil
	}
	order := binary.LittleEndian
	l := &legacy{past{start: math.Float64frombits(order.Uint64(data[4:]))}, order.Uint32(data)}
	for stored := range slices.Chunk(data[legacyHead:], storedStretch) {
		s := stretch{until: math.Float64frombits(order.Uint64(stored))}
		for i, n := range s.numbers() {
			*n = math.Float32frombits(order.Uint32(stored[8+4*i:]))
		}
		s.cause = min(wire.Cause(stored[storedStretch-1]), wire.Causes-1)
		l.stretches = append(l.stretches, s)
	}
	return l
}
