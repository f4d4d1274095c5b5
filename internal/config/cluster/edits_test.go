package cluster

import (
	"testing"

	"wattlease/internal/protocol/wire"
)

// movedAway returns a cluster file with the root a, whose machine has learned that b has replaced it.
func movedAway(t *testing.T) *Config {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	c := &Config{Dir: t.TempDir(), Roots: []string{"a:1"}}
	d := c.Directory()
	d.Learn(wire.RootList{RootsVersion: wire.RootsVersion{Epoch: 5, Index: 8}, Addresses: [wire.MaxRoots]string{"a:1", "b:1"}}, true)
	d.Learn(wire.RootList{RootsVersion: wire.RootsVersion{Epoch: 5, Index: 9}, Addresses: [wire.MaxRoots]string{"", "b:1"}}, true)
	if err := d.Save(); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestAFileThatCatchesUpKeepsTheListsVersion(t *testing.T) {
	c := movedAway(t)
	c.Roots = []string{"", "b:1"}
	if got := c.Directory().Version(); got.Index != 9 {
		t.Errorf("got %+v", got)
	}
}

func TestAFilesRetiredRootsAreBelievedOnlyIfTheClusterMovesBack(t *testing.T) {
	for list, want := range map[wire.RootList]bool{listOf(6, 0, "a:1"): false, listOf(5, 20, "a:1"): true} {
		d := movedAway(t).Directory()
		wantRoots(t, d, "b:1", "a:1")
		if d.Learn(list, d.Lists("a:1")); d.Lists("a:1") != want {
			t.Errorf("%+v gives %+v", list, d.Version())
		}
	}
}
