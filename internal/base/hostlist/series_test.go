package hostlist

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// drawPattern has ranges near the numbers that gain a digit, with any padding.
func drawPattern(r *rand.Rand) string {
	var spans []string
	for range 1 + r.IntN(3) {
		low := []int{0, 5, 95}[r.IntN(3)] + r.IntN(8)
		spans = append(spans, fmt.Sprintf("%0*d-%d", 1+r.IntN(3), low, low+r.IntN(6)))
	}
	return []string{"n", "", "n0", "r1n"}[r.IntN(4)] + "[" + strings.Join(spans, ",") + "]" + []string{"", "", "-ib", "c1", "[1-2]", ",m7"}[r.IntN(6)]
}

func TestRangesGiveWhatTheirNamesWould(t *testing.T) {
	r, tidied, skipped := rand.New(rand.NewPCG(1, 1)), 0, 0
	for range 20_000 {
		expr := drawPattern(r)
		names, _ := Expand(expr)
		if tidy, count := Tidy(expr); count > 0 {
			if tidied++; tidy != Compress(names) || count != len(names) {
				t.Fatalf("%s is tidied to %s, and compressed to %s", expr, tidy, Compress(names))
			}
		}
		_ = Skim(expr, func(name Name, following int) int {
			taken := r.IntN(following + 1)
			for i := range taken + 1 {
				if i == 0 && (name != NameOf(names[0]) || name.String() != names[0]) || Distance(names[0], names[i]) != i {
					t.Fatalf("%s gives %s and %d more for %v", expr, name, following, names)
				}
			}
			names, skipped = names[taken+1:], skipped+taken
			return taken
		})
		if len(names) > 0 {
			t.Fatalf("%s was skimmed without %v", expr, names)
		}
	}
	if tidied < 2000 || skipped < 2000 {
		t.Errorf("only %d lists were tidied, and %d names skipped", tidied, skipped)
	}
}

func TestARangeHasNoNameOfAnotherShape(t *testing.T) {
	for _, pair := range [][2]string{{"n009", "n10"}, {"n9", "n010"}, {"n1", "m2"}, {"n1a", "n2b"}, {"n", "n1"}, {"n2", "n1"}, {"n1", "n"}, {"n1", "n02"}} {
		if Distance(pair[0], pair[1]) >= 0 {
			t.Errorf("%s follows %s", pair[1], pair[0])
		}
	}
}
