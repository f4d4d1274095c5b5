package store

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"wattlease/internal/root/consensus"
)

func contents(t *testing.T, s *Store) ([]byte, consensus.Stored) {
	data, err := os.ReadFile(s.name(FileName))
	check(t, err)
	stored := s.stored
	stored.Entries = slices.Clone(stored.Entries)
	return data, stored
}

func loadCopy(t *testing.T, dir string, file []byte) (consensus.Stored, error) {
	path := filepath.Join(dir, "copy")
	check(t, os.WriteFile(path, file, 0o600))
	return load(path)
}

func TestAPowerCutLeavesAllOfAnAppendOrNone(t *testing.T) {
	const sector = 512
	dir, r := t.TempDir(), rand.New(rand.NewPCG(3, 3))
	s := openIn(t, dir, tailFormat)
	defer s.Close()
	outcomes := map[bool]int{}
	for range 60 {
		old, before := contents(t, s)
		check(t, s.Write(next(s, 1+r.IntN(3), r.IntN(900))))
		whole, after := contents(t, s)
		for range 5 {
			torn := slices.Clone(old)
			for at := 0; at+sector <= len(torn); at += sector {
				if r.IntN(3) > 0 {
					copy(torn[at:at+sector], whole[at:])
				}
			}
			got, err := loadCopy(t, dir, torn)
			if outcomes[equal(got, after)]++; err != nil || !equal(got, before) && !equal(got, after) {
				t.Fatalf("read %d entries of %d, and %v", len(got.Entries), len(after.Entries), err)
			}
		}
	}
	if len(outcomes) != 2 {
		t.Errorf("every cut had the same outcome: %v", outcomes)
	}
}

func TestDamageToTheLastAppendTakesNoDiskBack(t *testing.T) {
	for _, size := range []int{100, largestCopy} {
		dir := t.TempDir()
		s := openIn(t, dir, tailFormat)
		check(t, s.Write(next(s, 1, size)))
		file, want := contents(t, s)
		file[s.tail.start+slotSize+s.tail.records.Size()-1] ^= 1
		check(t, s.Close())
		got, err := loadCopy(t, dir, file)
		if copied := size < largestCopy; copied && !equal(got, want) || errors.Is(err, errDamaged) == copied {
			t.Errorf("with %d bytes, read %d entries and %v", size, len(got.Entries), err)
		}
	}
}

func TestAnAppendThatFailsIsRepeatedInANewFile(t *testing.T) {
	s := openIn(t, t.TempDir(), tailFormat)
	defer s.Close()
	w, first := next(s, 3, 10), s.file
	check(t, s.tail.file.Close())
	if s.Write(w) == nil {
		t.Fatal("the write succeeded")
	}
	check(t, s.Write(w))
	if got, err := load(s.name(FileName)); len(got.Entries) != 3 || isAt(s.name(FileName), first) {
		t.Errorf("read %d entries and %v, or the same file was written again", len(got.Entries), err)
	}
}
