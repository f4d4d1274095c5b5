package cluster

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
)

// movedAway returns a cluster file with the root a, whose machine has learned that b has replaced it.
func movedAway(t *testing.T) *Config {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	c := &Config{Dir: t.TempDir(), Roots: []string{"a:1"}}
	d := c.Directory()
	d.Learn(wire.RootList{RootsVersion: wire.RootsVersion{Epoch: 5, Index: 8}, Addresses: [wire.MaxRoots]string{"a:1", "b:1"}})
	d.Learn(wire.RootList{RootsVersion: wire.RootsVersion{Epoch: 5, Index: 9}, Addresses: [wire.MaxRoots]string{"", "b:1"}})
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

func TestOnlyANewerFileAddsToAListWithNoneOfItsRoots(t *testing.T) {
	for age, want := range map[time.Duration]bool{-time.Hour: false, time.Hour: true} {
		c, written := movedAway(t), time.Now().Add(age)
		path := filepath.Join(c.Dir, fileName)
		if os.WriteFile(path, nil, 0o600) != nil || os.Chtimes(path, written, written) != nil {
			t.Fatal("cannot write the file")
		}
		if got := c.Directory().Addresses(); HasAddress(got, "a:1") != want || !HasAddress(got, "b:1") {
			t.Errorf("a file that is %v newer gives %q", age, got)
		}
	}
}
