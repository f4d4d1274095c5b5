package manager

import (
	"iter"
	"math/bits"
	"slices"
)

// places is a set of an enclave's members, with one bit for each place in its roster.
type places []uint64

const placesPerWord = 64

func newPlaces(members int) places { return make(places, (members+placesPerWord-1)/placesPerWord) }

func (p places) add(place int)    { p[place/placesPerWord] |= 1 << uint(place%placesPerWord) }
func (p places) remove(place int) { p[place/placesPerWord] &^= 1 << uint(place%placesPerWord) }

func (p places) empty() bool {
	return !slices.ContainsFunc(p, func(word uint64) bool { return word != 0 })
}

func (p places) count() (members int) {
	for _, word := range p {
		members += bits.OnesCount64(word)
	}
	return members
}

// all yields the places in order. The set may be changed meanwhile.
func (p places) all(yield func(int) bool) {
	for i, word := range p {
		for ; word != 0; word &= word - 1 {
			if !yield(i*placesPerWord + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// among yields the members in a set, in the roster's order, which is also that of their datagrams.
func (e *enclave) among(p places) iter.Seq[*member] {
	return func(yield func(*member) bool) {
		p.all(func(place int) bool { return yield(e.members[place]) })
	}
}
