package wire

import (
	"iter"
	"math"
)

// RotatedPages is like Pages, for a list that has been sent that many times before. A short queue drops the end of every
// burst, so each copy begins at another page. Steps of the golden ratio spread those beginnings evenly, however many copies it takes.
func RotatedPages[T any, P item[T]](items []T, sent int) iter.Seq2[uint32, []T] {
	return func(yield func(uint32, []T) bool) {
		var firsts []uint32
		var pages [][]T
		for first, page := range Pages[T, P](items) {
			firsts, pages = append(firsts, first), append(pages, page)
		}
		start := int(float64(sent*len(pages)) * math.Phi)
		for i := range pages {
			if at := (start + i) % len(pages); !yield(firsts[at], pages[at]) {
				return
			}
		}
	}
}
