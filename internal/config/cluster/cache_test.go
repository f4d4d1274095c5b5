package cluster

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

func TestAnEpochIsRememberedUnderItsKey(t *testing.T) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	c, _ := create(t)
	log := slog.New(slog.DiscardHandler)
	synctest.Test(t, func(*testing.T) { // which waits for the write
		memory := c.Memory(seal.Key{1}, log)
		memory.Follow(lease.Fence{Epoch: 7})
	})
	if same, other := c.Memory(seal.Key{1}, log), c.Memory(seal.Key{2}, log); same.Epoch != 7 || other.Epoch != 0 {
		t.Errorf("the next process has %d, and one with a new key %d", same.Epoch, other.Epoch)
	}
}

func TestARehearsalOnARemovedRootLosesWhicheverListComesFirst(t *testing.T) {
	list := func(epoch, index uint64, addresses ...string) (l wire.RootList) {
		l.Epoch, l.Index = epoch, index
		copy(l.Addresses[:], addresses)
		return l
	}
	stale, live := list(5, 8, "a:1", "b:1", "c:1", "d:1"), list(5, 9, "a:1", "", "c:1", "d:1")
	rehearsal := list(6, 0, "b:1", "x:1", "y:1")
	for _, order := range [][]wire.RootList{{stale, live, rehearsal}, {stale, rehearsal, live}} {
		d := NewDirectory(nil)
		for _, l := range order {
			d.Learn(l)
		}
		if !slices.Equal(d.Addresses(), live.Addresses[:]) {
			t.Errorf("the roots are %q", d.Addresses())
		}
		if !d.Learn(list(7, 0, "d:1", "x:1", "y:1")) {
			t.Error("a restore on a live root's machine is not followed")
		}
	}
}
