package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
)

func TestRangesAreFoundWhateverHasBeenAddedAndDropped(t *testing.T) {
	r, s := rand.New(rand.NewPCG(1, 1)), New()
	for range 3000 {
		low := r.IntN(120)
		list := fmt.Sprintf("n[%0*d-%d]", 1+2*r.IntN(2), low, low+r.IntN(20))
		names, _ := hostlist.Expand(list)
		var want []int
		for _, name := range names {
			if n := s.nodes[name]; n != nil {
				want = append(want, n.place)
			}
		}
		find := finder{state: s}
		if got, _ := find.places(list); !slices.Equal(got, want) || find.unregistered != len(names)-len(want) {
			t.Fatalf("%s is at %v, and was found at %v", list, want, got)
		}
		for _, name := range names {
			if n := s.nodes[name]; n == nil {
				s.addMember(&Node{Name: name, Sheet: &datasheet.Sheet{}})
			} else if r.IntN(8) == 0 {
				s.dropMember(n)
			}
		}
	}
}
