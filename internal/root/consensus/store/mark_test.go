package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// reopen returns a mark's stamp, and then sets another unless that is zero.
func reopen(t *testing.T, path string, next uint64) uint64 {
	t.Helper()
	m, stamp, err := OpenMark(path)
	check(t, err)
	if next != 0 {
		check(t, m.Set(next))
	}
	check(t, m.Close())
	return stamp
}

func TestMarkKeepsItsLastStamp(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mark")
	if got := []uint64{reopen(t, path, 7), reopen(t, path, 9), reopen(t, path, 0)}; !slices.Equal(got, []uint64{0, 7, 9}) {
		t.Errorf("read %v", got)
	}
}

func TestCopiedOrDamagedMarkIsNoMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mark")
	reopen(t, path, 7)
	sound, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path+"-copy", sound, 0o600))
	if stamp := reopen(t, path+"-copy", 0); stamp != 0 {
		t.Errorf("a copy has the stamp %d", stamp)
	}
	for i := range sound {
		flipped := slices.Clone(sound)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, sound[:i]} {
			check(t, os.WriteFile(path, damaged, 0o600))
			if stamp := reopen(t, path, 0); stamp != 0 {
				t.Errorf("damage at byte %d left the stamp %d", i, stamp)
			}
		}
	}
}

func TestOnlyAMarkThatIsNotThereMayBeDoneWithout(t *testing.T) {
	dir := t.TempDir()
	if _, _, err := OpenMark(filepath.Join(dir, "no", "mark")); !errors.Is(err, ErrNoMark) {
		t.Errorf("in a missing directory: %v", err)
	}
	if _, _, err := OpenMark(dir); err == nil || errors.Is(err, ErrNoMark) {
		t.Errorf("for one that cannot be written: %v", err)
	}
}

func BenchmarkMark(b *testing.B) {
	m, _, err := OpenMark(filepath.Join(b.TempDir(), "mark"))
	check(b, err)
	defer m.Close()
	for stamp := uint64(1); b.Loop(); stamp++ {
		check(b, m.Set(stamp))
	}
}

func TestMarkIsLocked(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mark")
	m, _, err := OpenMark(path)
	check(t, err)
	defer m.Close()
	if _, _, err := OpenMark(path); !errors.Is(err, ErrInUse) {
		t.Errorf("a second root got %v", err)
	}
}

func TestNewMarkThatCannotBeWrittenIsNoMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mark")
	for _, stamp := range []uint64{0, 7} {
		check(t, os.WriteFile(path, nil, 0o600))
		if stamp != 0 {
			reopen(t, path, stamp)
		}
		unwritable, err := os.Open(path)
		check(t, err)
		if _, err := (&Mark{file: unwritable}).claim(); err == nil || errors.Is(err, ErrNoMark) != (stamp == 0) {
			t.Errorf("with the stamp %d: %v", stamp, err)
		}
		check(t, unwritable.Close())
	}
}
