package client

import (
	"testing"

	"wattlease/internal/operator/api"
)

func TestRootsAreCountedByTheLogAndNotByTheFile(t *testing.T) {
	list := func(up, down int) (roots []api.Root) {
		for id := 1; id <= up+down; id++ {
			roots = append(roots, api.Root{ID: id, State: api.RootFollower})
			if id > up {
				roots[id-1].State = api.RootMissing
			}
		}
		return roots
	}
	if roots := countedAs(api.Health{Root: 1, Roots: list(3, 0)}, list(3, 2)); !api.MajorityWithout(roots, 1) || roots[3].Note == "" {
		t.Errorf("with two roots that only the file has: %+v", roots)
	}
	if roots := countedAs(api.Health{Root: 1, Roots: list(3, 2)}, list(3, 0)); api.MajorityWithout(roots, 1) {
		t.Errorf("with two dead roots that the file lacks: %+v", roots)
	}
}
