package cluster

import (
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

func TestAnEpochIsRememberedUnderItsKey(t *testing.T) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	c, _ := create(t)
	log := slog.New(slog.DiscardHandler)
	synctest.Test(t, func(*testing.T) { // which waits for the write
		memory := c.Memory("n1", seal.Key{1}, 0, log)
		memory.Follow(lease.Fence{Epoch: 7})
	})
	if same, other := c.Memory("n1", seal.Key{1}, 0, log), c.Memory("n1", seal.Key{2}, 0, log); same.Epoch != 7 || other.Epoch != 0 {
		t.Errorf("the next process has %d, and one with a new key %d", same.Epoch, other.Epoch)
	}
}

func TestARehearsalOnARemovedRootLosesWhicheverListComesFirst(t *testing.T) {
	stale, live := listOf(5, 8, "a:1", "b:1", "c:1", "d:1"), listOf(5, 9, "a:1", "", "c:1", "d:1")
	rehearsal := listOf(6, 0, "b:1", "x:1", "y:1")
	for _, order := range [][]wire.RootList{{stale, live, rehearsal}, {stale, rehearsal, live}} {
		d := NewDirectory(nil)
		for _, l := range order {
			d.Learn(l, false)
		}
		if !slices.Equal(d.Addresses(), live.Addresses[:]) {
			t.Errorf("the roots are %q", d.Addresses())
		}
		if !d.Learn(listOf(7, 0, "d:1", "x:1", "y:1"), false) {
			t.Error("a restore on a live root's machine is not followed")
		}
	}
}

func TestAnEpochOutlastsARotatedKeyAndANewClusterFile(t *testing.T) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	c, _ := create(t)
	for i, step := range []struct {
		roots        []string
		serial, want uint64
	}{{[]string{"a:1", "b:1"}, 0, 0}, {[]string{"b:1", "c:1"}, 0, 7}, {[]string{"c:1", "d:1"}, 9, 7}, {[]string{"x:1", "y:1"}, 9, 0}} {
		c.Roots = step.roots
		synctest.Test(t, func(t *testing.T) {
			memory := c.Memory("n1", seal.Key{byte(step.serial)}, step.serial, slog.New(slog.DiscardHandler))
			if memory.Epoch != step.want {
				t.Errorf("start %d remembers %d", i, memory.Epoch)
			}
			memory.Follow(lease.Fence{Epoch: 7})
		})
	}
}

func listOf(epoch, index uint64, addresses ...string) (l wire.RootList) {
	l.Epoch, l.Index = epoch, index
	copy(l.Addresses[:], addresses)
	return l
}

func wantRoots(t *testing.T, d *Directory, want ...string) {
	t.Helper()
	if got := slices.DeleteFunc(d.Addresses(), func(address string) bool { return address == "" }); !slices.Equal(got, want) {
		t.Errorf("the roots are %q, not %q", got, want)
	}
}

func TestAFilesOtherAddressesAreAskedThroughEveryChange(t *testing.T) {
	d := NewDirectory([]string{"nat:1", "nat:2", "c:1"})
	d.Learn(listOf(5, 8, "a:1", "", "c:1"), true)
	d.Learn(listOf(5, 20, "a:1", "x:1", "c:1"), false)
	wantRoots(t, d, "a:1", "x:1", "c:1", "nat:1", "nat:2")
	d.Learn(listOf(6, 0, "a:1", "y:1", "z:1"), false)
	wantRoots(t, d, "a:1", "y:1", "z:1", "nat:1", "nat:2", "c:1")
}

func TestARestoredListHidesNoLiveOne(t *testing.T) {
	d := NewDirectory([]string{"a:1", "b:1"})
	memory := d.Guide(lease.Memory{Epoch: 6})
	d.Learn(listOf(6, 0, "a:1", "x:1"), true)
	wantRoots(t, d, "a:1", "x:1", "b:1")
	if d.Learn(listOf(5, 7, "a:1", "b:1", "c:1"), false) || !memory.Replaced(lease.Fence{Epoch: 5}, 9) {
		t.Error("the roots that a restore has replaced are heard")
	}
	if !d.Learn(listOf(5, 8, "", "b:1", "c:1"), false) || d.Lists("a:1") || memory.Replaced(lease.Fence{Epoch: 5}, 9) {
		t.Error("the live roots are not heard")
	}
}

func TestARootThatARestoreRetiredStartsNoEpochAfterARestart(t *testing.T) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	c := &Config{Dir: t.TempDir(), Roots: []string{"a:1", "b:1"}}
	d := c.Directory()
	d.Learn(listOf(6, 0, "a:1", "c:1"), true)
	must(0, d.Save())
	d = c.Directory()
	if d.Learn(listOf(7, 0, "b:1", "x:1"), d.Lists("b:1")); d.Version().Epoch != 6 {
		t.Errorf("got %+v", d.Version())
	}
}

func TestReplacedRootsDoNotReturnOnceTheirLastMachineHasLeft(t *testing.T) {
	d := NewDirectory([]string{"a:1", "b:1"})
	d.Learn(listOf(6, 0, "a:1", "x:1"), true)
	d.Learn(listOf(6, 9, "y:1", "x:1"), true)
	if d.Learn(listOf(5, 8, "a:1", "b:1", "c:1"), false) {
		t.Errorf("got %+v", d.Version())
	}
}

func TestAMisdatedListGivesWayOnceALowerEpochIsFollowed(t *testing.T) {
	d := NewDirectory([]string{"a:1"})
	d.Learn(listOf(900, 0, "a:1"), true)
	memory := d.Guide(lease.Memory{Epoch: 900, Keep: func(uint64) {}})
	memory.Follow(lease.Fence{Epoch: 6})
	d.Learn(listOf(6, 0, "a:1", "b:1"), true)
	wantRoots(t, d, "a:1", "b:1")
}

func TestAFileThatReturnsToEarlierRootsRevivesNoList(t *testing.T) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	first, _ := create(t)
	moved := *first
	moved.Roots = []string{"x:1", "y:1"}
	d := first.Directory()
	d.Learn(listOf(5, 8, moved.Roots...), true)
	must(0, d.Save())
	moved.Directory()
	wantRoots(t, first.Directory(), first.Roots...)
}

func TestANewEpochNeedsItsListButAListAloneEndsNone(t *testing.T) {
	d := NewDirectory([]string{"a:1"})
	d.Guide(lease.Memory{Epoch: 5})
	d.Learn(listOf(7, 0, "a:1"), true)
	for epoch, want := range map[uint64]bool{5: true, 6: false, 7: true, 8: false} {
		if got := d.Admits(lease.Fence{Epoch: epoch}, 9); got != want {
			t.Errorf("epoch %d is admitted: %v", epoch, got)
		}
	}
	if !d.Admits(lease.Fence{Epoch: 3}, 4) {
		t.Error("a misdated list shuts out a later restore")
	}
}

func TestLiveRootsExposeARehearsalThatTheLastReleaseCached(t *testing.T) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	c := &Config{Dir: t.TempDir(), Roots: []string{"a:1", "b:1"}}
	must(0, c.Directory().file.save(func() any { return listOf(6, 0, "a:1", "x:1") }))
	d := c.Directory()
	if d.Learn(listOf(5, 8, "", "b:1", "c:1"), false); !d.Lists("b:1") || d.Lists("a:1") {
		t.Errorf("the roots are %q", d.Addresses())
	}
}

func TestAListOutlastsARotatedKeyButNotAllNewKeys(t *testing.T) {
	for serial, want := range map[uint64]uint64{9: 6, 0: 7} {
		t.Setenv("CACHE_DIRECTORY", t.TempDir())
		c := &Config{Dir: t.TempDir(), Roots: []string{"nat:1"}}
		d := c.Directory()
		c.NoteKey(d, "n1", []byte("old"), 0)
		d.Learn(listOf(6, 0, "a:1"), true)
		must(0, d.Save())
		c.NoteKey(c.Directory(), "n1", []byte("new"), serial)
		d = c.Directory()
		wantRoots(t, d, "a:1", "nat:1")
		if d.Learn(listOf(7, 0, "x:1"), false); d.Version().Epoch != want {
			t.Errorf("with serial %d it has %+v", serial, d.Version())
		}
	}
}

func TestAnInvitedRootsMachineShowsNoRecovery(t *testing.T) {
	d, grown := NewDirectory([]string{"a:1", "b:1", "c:1"}), listOf(5, 7, "a:1", "b:1", "c:1", "d:1")
	grown.Invited = 1 << 3
	d.Learn(grown, true)
	wantRoots(t, d, "a:1", "b:1", "c:1", "d:1")
	if d.Learn(listOf(6, 0, "d:1", "e:1", "f:1"), d.Lists("d:1")); d.Version().Epoch != 5 {
		t.Fatal("a rehearsal on that machine is believed")
	}
	d.Learn(listOf(5, 8, "a:1", "b:1", "c:1", "d:1"), true)
	if d.Learn(listOf(7, 0, "d:1", "e:1", "f:1"), d.Lists("d:1")); d.Version().Epoch != 7 {
		t.Fatal("a restore is not believed once that root has served")
	}
}

func TestACacheThatCannotBeWrittenIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, kept := &cacheFile{path: t.TempDir()}, 0 // a directory is in its way
		if file.save(func() any { return 7 }) == nil || os.Remove(file.path) != nil {
			t.Fatal("the first write has not failed")
		}
		if time.Sleep(2 * retryGap); !file.load(&kept) || kept != 7 {
			t.Errorf("it has %d", kept)
		}
	})
}

func TestACacheIsOverwrittenIfNoNewFileCanBeMade(t *testing.T) {
	file, kept := &cacheFile{path: t.TempDir() + "/" + strings.Repeat("x", 255)}, 0 // no longer name is allowed
	if err := os.WriteFile(file.path, []byte("12345"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := file.write(7); err != nil || !file.load(&kept) || kept != 7 {
		t.Errorf("it has %d: %v", kept, err)
	}
}

func TestEditsOfTheClusterFileClearAListButNotItsVersion(t *testing.T) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	c, _ := create(t)
	list, d := listOf(5, 20, "a:1", "b:1", "x:1"), c.Directory()
	list.Proof = 7
	if d.Learn(list, true); d.Save() != nil {
		t.Fatal("the list is not saved")
	}
	for _, roots := range [][]string{{"a:1", "b:1"}, {"a:1", "b:1"}, {"a:1", "y:1"}} {
		c.Roots = roots
		d = c.Directory()
		d.Guide(lease.Memory{Epoch: 5})
		latest, proof := d.Latest()
		if wantRoots(t, d, roots...); d.Version() != (wire.RootsVersion{}) || latest != list.RootsVersion || proof != list.Proof {
			t.Errorf("with %q it has version %v, and knows of %v", roots, d.Version(), latest)
		}
	}
	d.Follow(4)
	if latest, _ := d.Latest(); latest != (wire.RootsVersion{}) {
		t.Error("the list of another epoch counts")
	}
}
