package state

import (
	"slices"
	"strings"

	"wattlease/internal/base/power"
)

// A meter that was caught under its nodes reads like a sound one once those have been cut. So the roots keep what its reader
// saw, for readers that were not there. No reading takes that away, but only a reader's word that the meter is mended.

// Catch is the last word on one of a load's meters.
type Catch struct {
	Circuit string `cbor:"1,keyasint,omitempty"` // empty for the load's own meter
	Source  uint32 `cbor:"2,keyasint,omitempty"` // tells the meter under another name

	// What the meter read, the least that the nodes drew, and what it had shown of the other loads until then.
	Meter power.Watts `cbor:"3,keyasint,omitempty"`
	Nodes power.Watts `cbor:"4,keyasint,omitempty"`
	Other power.Watts `cbor:"5,keyasint,omitempty"`

	Mended   bool   `cbor:"6,keyasint,omitempty"`
	At       int64  `cbor:"7,keyasint,omitempty"` // in Unix milliseconds; in a request, how many before its own At
	Revision uint64 `cbor:"8,keyasint,omitempty"` // in a request, of the word that it replaces
}

func placeOfCatch(catches []Catch, circuit string) (int, bool) {
	return slices.BinarySearchFunc(catches, circuit, func(c Catch, name string) int { return strings.Compare(c.Circuit, name) })
}

// keepCatches follows a change of the load's table. It leaves the old list as it is, for those who read that.
func (s *State) keepCatches(l *Load, r *Request) {
	if len(r.Catches) == 0 && (len(l.Catches) == 0 || r.Table == nil || r.Table.After != 0) {
		return
	}
	catches := slices.Clone(l.Catches)
	for _, c := range r.Catches {
		i, found := placeOfCatch(catches, c.Circuit)
		if c.Mended && (!found || catches[i].Revision != c.Revision) { // it has been caught again since
			continue
		}
		if c.At, c.Revision = r.At-c.At, s.Revision; found {
			catches[i] = c
		} else {
			catches = slices.Insert(catches, i, c)
		}
	}
	l.Catches = slices.DeleteFunc(catches, func(c Catch) bool {
		_, listed := position(l.Table, c.Circuit)
		return !listed && (c.Circuit != "" || len(l.Table) > 0)
	})
}
