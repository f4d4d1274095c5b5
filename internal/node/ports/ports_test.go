package ports

import (
	"os"
	"slices"
	"testing"
)

func notes(t *testing.T, dir string, ports ...uint16) (unmoved []bool) {
	t.Helper()
	for _, port := range ports {
		is, err := Note(dir, "n1", port)
		if err != nil {
			t.Fatal(err)
		}
		unmoved = append(unmoved, is)
	}
	return unmoved
}

func TestOnlyAChangeOnThisMachineAccountsForANewPort(t *testing.T) {
	for name, c := range map[string]struct {
		ports   []uint16
		unmoved []bool
	}{
		"one port":                 {[]uint16{7401, 7401, 7401}, []bool{false, true, true}},
		"a low one":                {[]uint16{80, 80}, []bool{false, true}},
		"any free one":             {[]uint16{0, 0}, []bool{false, false}},
		"another, twice, and back": {[]uint16{17401, 7402, 7402, 17401}, []bool{false, false, false, false}},
	} {
		if got := notes(t, t.TempDir(), c.ports...); !slices.Equal(got, c.unmoved) {
			t.Errorf("%s: the runs are unmoved: %v", name, got)
		}
	}
}

func TestNoRunOnACopyAccountsForANewPort(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	notes(t, original, 0)
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	if got := notes(t, copied, 0, 0, 7402); slices.Contains(got, false) {
		t.Errorf("the runs are unmoved: %v", got)
	}
}
