// Package ranges has sets of numbers that mostly lie in long runs. An operation costs a step for each run, whatever its length.
package ranges

import (
	"iter"
	"slices"
)

// Set lists the first number of each run and then the number after its last, in rising order. So {1, 4, 9, 10}
// has 1, 2, 3 and 9. No operation changes a set, so sets may be shared.
type Set []uint32

// Of returns the set of some numbers, which it sorts.
func Of(numbers ...uint32) (s Set) {
	slices.Sort(numbers)
	for _, n := range numbers {
		if last := len(s) - 1; last > 0 && n <= s[last] {
			s[last] = n + 1
		} else {
			s = append(s, n, n+1)
		}
	}
	return s
}

// Builder gathers numbers. It keeps only runs while they come in rising order, as most do.
type Builder struct {
	rising Set
	rest   []uint32
}

// Add takes one more.
func (b *Builder) Add(n uint32) {
	switch last := len(b.rising) - 1; {
	case last > 0 && n == b.rising[last]:
		b.rising[last]++
	case last < 0 || n > b.rising[last]:
		b.rising = append(b.rising, n, n+1)
	default:
		b.rest = append(b.rest, n)
	}
}

// Set returns them all. The Builder must not be used again.
func (b *Builder) Set() Set {
	if b.rest == nil {
		return b.rising
	}
	return b.rising.Union(Of(b.rest...))
}

// Valid reports whether a list that was read from elsewhere is a set.
func (s Set) Valid() bool {
	for i := 1; i < len(s); i++ {
		if s[i] <= s[i-1] {
			return false
		}
	}
	return len(s)%2 == 0
}

// Runs yields the first number of each run, and the number after its last.
func (s Set) Runs(yield func(first, end uint32) bool) {
	for i := 0; i < len(s); i += 2 {
		if !yield(s[i], s[i+1]) {
			return
		}
	}
}

// All yields the numbers in rising order.
func (s Set) All(yield func(uint32) bool) {
	for first, end := range s.Runs {
		for n := first; n < end; n++ {
			if !yield(n) {
				return
			}
		}
	}
}

// Size counts the numbers.
func (s Set) Size() (size int) {
	for first, end := range s.Runs {
		size += int(end - first)
	}
	return size
}

// Chunks divides the set into sets of at most that many numbers.
func (s Set) Chunks(size uint32) iter.Seq[Set] {
	return func(yield func(Set) bool) {
		var chunk Set
		room := size
		for first, end := range s.Runs {
			for first < end {
				taken := min(end-first, room)
				chunk, first, room = append(chunk, first, first+taken), first+taken, room-taken
				if room > 0 {
					continue
				}
				if !yield(chunk) {
					return
				}
				chunk, room = nil, size
			}
		}
		if chunk != nil {
			yield(chunk)
		}
	}
}

// Union returns the numbers that are in either set.
func (s Set) Union(other Set) Set { return combine(s, other, func(a, b bool) bool { return a || b }) }

// Common returns the numbers that are in both sets.
func (s Set) Common(other Set) Set {
	if len(s) == 0 || len(other) == 0 || s[len(s)-1] <= other[0] || other[len(other)-1] <= s[0] {
		return nil
	}
	return combine(s, other, func(a, b bool) bool { return a && b })
}

// Meets reports whether any number is in both sets. It stops at the first.
func (s Set) Meets(other Set) bool {
	for len(s) > 0 && len(other) > 0 {
		if s[0] > other[0] {
			s, other = other, s
		}
		passed := s.countBelow(other[0] + 1)
		if passed%2 == 1 {
			return true
		}
		s = s[passed:]
	}
	return false
}

// Without returns the numbers of s that are not in the other set.
func (s Set) Without(other Set) Set {
	return combine(s, other, func(a, b bool) bool { return a && !b })
}

// combine walks both lists. A number is in a set if an odd count of that list's entries are at or below it.
//
// It takes all of one list's entries before the other's next together, so a small set meets a large one in a few steps.
func combine(a, b Set, keep func(inA, inB bool) bool) (result Set) {
	if fewer, more := min(len(a), len(b)), max(len(a), len(b)); fewer > scattered && more < 8*fewer {
		return merge(a, b, keep)
	}
	for i, j := 0, 0; i < len(a) || j < len(b); {
		inA, inB := i%2 == 1, j%2 == 1
		if own := a[i:].before(b[j:]); len(own) > 0 {
			if i += len(own); keep(true, inB) != keep(false, inB) {
				result = append(result, own...)
			}
		} else if own := b[j:].before(a[i:]); len(own) > 0 {
			if j += len(own); keep(inA, true) != keep(inA, false) {
				result = append(result, own...)
			}
		} else if i, j = i+1, j+1; keep(!inA, !inB) != keep(inA, inB) {
			result = append(result, a[i-1])
		}
	}
	return result
}

// scattered is how many entries two sets must have for merge to be the quicker way.
const scattered = 16

// merge is combine for sets whose runs alternate. It takes one entry at a time, with no branch that depends on the numbers.
func merge(a, b Set, keep func(inA, inB bool) bool) Set {
	var kept [4]int // by inA + 2*inB
	for in := range kept {
		kept[in] = count(keep(in&1 != 0, in&2 != 0))
	}
	room := make(Set, len(a)+len(b))
	i, j, size := 0, 0, 0
	for i < len(a) && j < len(b) {
		room[size] = min(a[i], b[j])
		i, j = i+count(a[i] <= b[j]), j+count(b[j] <= a[i])
		size += kept[i%2+2*(j%2)] ^ (size % 2)
	}
	if keep(true, false) {
		size += copy(room[size:], a[i:])
	}
	if keep(false, true) {
		size += copy(room[size:], b[j:])
	}
	return append(Set(nil), room[:size]...)
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// before returns the entries of a list that are lower than all of another's.
func (s Set) before(other Set) Set {
	if len(other) == 0 {
		return s
	}
	return s[:s.countBelow(other[0])]
}

// countBelow counts a list's entries under a number. Scattered sets mostly have one or two there, so it looks at those before it bisects.
func (s Set) countBelow(number uint32) int {
	const near = 4
	for i, entry := range s[:min(len(s), near)] {
		if entry >= number {
			return i
		}
	}
	below, _ := slices.BinarySearch(s, number)
	return below
}
