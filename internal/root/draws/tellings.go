package draws

import (
	"cmp"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// teller is an enclave as a message names it. An enclave's name can be used again, and its parts are then numbered anew.
type teller struct {
	enclave string
	fence   uint64
}

// telling is what one manager has said of one enclave's second.
type telling struct {
	teller
	parts      []wire.PartSum // in the order of their IDs
	byPriority [3]power.Watts
}

func (t *telling) find(id uint32) (i int, found bool) {
	return slices.BinarySearchFunc(t.parts, id, func(sum wire.PartSum, id uint32) int { return cmp.Compare(sum.Part, id) })
}

// hear keeps, for each part, the word that measured the most.
func (t *telling) hear(m *wire.Drawn) {
	for _, sum := range m.Parts {
		switch i, found := t.find(sum.Part); {
		case !found:
			t.parts = slices.Insert(t.parts, i, sum)
		case sum.Measured >= t.parts[i].Measured:
			t.parts[i] = sum
		default:
			continue
		}
		if sum.Part == wire.Whole {
			t.byPriority = m.ByPriority
		}
	}
}

// hasWhole is false for nil.
func (t *telling) hasWhole() bool {
	return t != nil && len(t.parts) > 0 && t.parts[0].Part == wire.Whole
}

// tellings are those of one enclave. Around a takeover two managers tell of it.
type tellings []*telling

// of returns the word on a part that measured the most, or else the later manager's. from is nil if there is none.
func (all tellings) of(id uint32) (best wire.PartSum, from *telling) {
	for _, t := range all {
		i, found := t.find(id)
		if found && (from == nil || cmp.Or(cmp.Compare(t.parts[i].Measured, best.Measured), cmp.Compare(t.fence, from.fence)) > 0) {
			best, from = t.parts[i], t
		}
	}
	return best, from
}
