package hostlist

import (
	"slices"
	"strings"
	"testing"
)

func TestAMatcherAgreesWithTheExpandedLists(t *testing.T) {
	lists := strings.Fields(`n1 n01 n10 n1a n100 n[1-9] n[8-120] n[01-09] n[099-101] n[11-19,300] n1[0-5] n[1-2]0 n[1-2][3-4] login,n[20-30]
		r[1-2]c[3-4] r2c4 r[1-3]c5-ib r2c5-ib 7 [5-12] n[999999999999999998-999999999999999999] n999999999999999999`)
	for _, some := range lists {
		matcher, err := NewMatcher(some)
		if err != nil {
			t.Fatal(err)
		}
		for _, others := range lists {
			names, _ := Expand(others)
			want := slices.ContainsFunc(names, func(name string) bool { return slices.Contains(matcher.names, name) })
			if got := matcher.Meets(others); got != want {
				t.Errorf("%s meets %s is %v", some, others, got)
			}
		}
	}
}
