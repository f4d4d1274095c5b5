package estimate

import "testing"

func TestAJobStaysInLockstepOnlyWhileItsForecastsSaySo(t *testing.T) {
	j := job{key: 1, nodes: 8, members: []*Node{{}}}
	for _, c := range []struct {
		chance float32
		want   bool
	}{{(sure + unsure) / 2, false}, {1, true}, {(sure + unsure) / 2, true}, {0, false}} {
		for range 40 {
			j.hearChance(c.chance)
		}
		if j.inLockstep() != c.want {
			t.Errorf("at a chance of %v, in lockstep: %v", c.chance, j.inLockstep())
		}
	}
}
