package lab

import "testing"

func TestRootsAreKeptToFewCoresOnlyIfTheyCrowdALargeMachine(t *testing.T) {
	for _, c := range []struct {
		name               string
		roots, cores, want int
	}{
		{"one cluster", 5, 32, 0},
		{"a core for each", 32, 32, 0},
		{"twelve halls", 39, 32, 8},
		{"the smallest machine that is divided", 17, 16, 4},
		{"a quarter would starve them", 39, 15, 0},
	} {
		if got := rootsCores(c.roots, c.cores); got != c.want {
			t.Errorf("%s: %d roots on %d cores are kept to %d, want %d", c.name, c.roots, c.cores, got, c.want)
		}
	}
}
