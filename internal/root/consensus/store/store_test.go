package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"

	"wattlease/internal/root/consensus"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string) (*Store, consensus.Stored) {
	t.Helper()
	s, stored, err := Open(dir)
	check(t, err)
	return s, stored
}

func noise(size int, seed uint64) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func appending(from uint64, count, size int) consensus.Write {
	label := consensus.Label{Seat: consensus.Seat{ID: 2, Replicas: 5}, Lineage: 7, Term: from, Soundness: consensus.Whole, Stamps: consensus.Stamps{Latest: from + 1, Previous: from}}
	label.Runs[4] = from
	w := consensus.Write{Label: label, From: from}
	for index := from; index < from+uint64(count); index++ {
		w.Entries = append(w.Entries, &raftpb.Entry{Index: new(index), Term: new(from), Data: noise(size, index)})
	}
	return w
}

// randomWrite appends, overwrites, compacts or installs a snapshot from beyond the log.
func randomWrite(r *rand.Rand, s consensus.Stored, format uint8) (w consensus.Write) {
	defer func() { w.Format = format }()
	first, next := s.Snapshot.Index+1, s.Snapshot.Index+1+uint64(len(s.Entries))
	from := next
	if r.IntN(4) == 0 {
		from = first + r.Uint64N(next-first+1)
	}
	if r.IntN(6) > 0 {
		return appending(from, r.IntN(30), r.IntN(300))
	}
	index := first + r.Uint64N(next-first+10)
	w = appending(max(from, index+1), r.IntN(30), r.IntN(300))
	w.Snapshot = &consensus.Snapshot{Position: consensus.Position{Term: from, Index: index}, Data: noise(r.IntN(3*chunkSize), index)}
	return w
}

func equal(a, b consensus.Stored) bool {
	return a.Label == b.Label && a.Snapshot.Position == b.Snapshot.Position &&
		bytes.Equal(a.Snapshot.Data, b.Snapshot.Data) &&
		slices.EqualFunc(a.Entries, b.Entries, func(x, y *raftpb.Entry) bool {
			return x.GetIndex() == y.GetIndex() && x.GetTerm() == y.GetTerm() && bytes.Equal(x.GetData(), y.GetData())
		})
}

func TestAgreesWithStored(t *testing.T) {
	dir, r := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	var want consensus.Stored
	for round := range 60 {
		s, got := open(t, dir)
		if s.Damage != nil || !equal(got, want) {
			t.Fatalf("read back other data than were written; damage: %v", s.Damage)
		}
		for i := range 8 {
			w := randomWrite(r, want, 0)
			if 8*round+i > 244 { // the switch comes in the middle of a run
				w.Format = tailFormat
			}
			check(t, s.Write(w))
			want = want.After(w)
		}
		if s.tail != nil {
			check(t, s.Close())
			continue
		}
		check(t, s.db.View(func(tx *bbolt.Tx) error {
			if n := tx.Bucket(logBucket).Stats().KeyN; n != len(want.Entries) {
				return fmt.Errorf("the file keeps %d entries for a log of %d", n, len(want.Entries))
			}
			return nil
		}))
		check(t, s.Close())
	}
}

// A damaged file is called so, or else reads as it was last written.
func TestDamageIsFound(t *testing.T) { inBothLayouts(t, testDamageIsFound) }

func inBothLayouts(t *testing.T, test func(t *testing.T, format uint8)) {
	t.Run("in place", func(t *testing.T) { test(t, 0) })
	t.Run("appended", func(t *testing.T) { test(t, tailFormat) })
}

func testDamageIsFound(t *testing.T, format uint8) {
	dir, r := t.TempDir(), rand.New(rand.NewPCG(2, 2))
	s, stored := open(t, dir)
	for i := 0; i < 12 || s.tail != nil && s.tail.next < 12; i++ {
		w := randomWrite(r, stored, format)
		check(t, s.Write(w))
		stored = stored.After(w)
	}
	used := int(bytesUsed(t, s))
	check(t, s.Close())
	path := filepath.Join(dir, FileName)
	sound, err := os.ReadFile(path)
	check(t, err)

	found := 0
	for i := range 3000 {
		file, page := slices.Clone(sound[:used]), r.IntN(used/4096)*4096
		switch i % 5 {
		case 0:
			file = file[:r.IntN(used)]
		case 1:
			clear(file[page:][:4096])
		case 2:
			copy(file[page:][:4096], file[r.IntN(used/4096)*4096:])
		case 3:
			file[page+r.IntN(64)] ^= 1 << r.IntN(8) // where bbolt keeps its offsets
		case 4:
			file[r.IntN(used)] ^= 1 << r.IntN(8)
		}
		check(t, os.WriteFile(path, file, 0o600))
		got, err := load(path)
		if errors.Is(err, errDamaged) {
			found++
		} else if err != nil || !equal(stored, got) {
			t.Fatalf("damage %d gave other data than were last stored, or %v", i, err)
		}
	}
	if found < 300 {
		t.Errorf("only %d damages hit anything", found)
	}
}

// Bbolt alone would go back to the other meta page, and so to the write before.
func TestDamagedMetaPageTakesNoDiskBack(t *testing.T) {
	for page := range 2 {
		dir := t.TempDir()
		s, _ := open(t, dir)
		check(t, errors.Join(s.Write(appending(1, 1, 10)), s.Close()))
		path := filepath.Join(dir, FileName)
		file, err := os.ReadFile(path)
		check(t, err)
		file[page*os.Getpagesize()+40] ^= 1
		check(t, os.WriteFile(path, file, 0o600))
		if stored, err := load(path); !errors.Is(err, errDamaged) {
			t.Errorf("damage to page %d gave %d entries and %v", page, len(stored.Entries), err)
		}
	}
}

func TestDamagedFileIsKept(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, FileName), noise(1<<16, 1), 0o600))
	s, stored := open(t, dir)
	defer s.Close()
	kept, err := os.ReadFile(filepath.Join(dir, DamagedName))
	check(t, err)
	if s.Damage == nil || !s.WasDamaged() || !equal(stored, consensus.Stored{}) || !bytes.Equal(kept, noise(1<<16, 1)) {
		t.Errorf("the store did not start empty beside the damaged file; damage: %v", s.Damage)
	}
}

func TestNewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, dir)
	check(t, s.db.Update(func(tx *bbolt.Tx) error { return put(tx.Bucket(metaBucket), formatKey, number(Format+1)) }))
	check(t, s.Close())
	for range 2 {
		if _, _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "run a newer wattlease") {
			t.Fatalf("got %v", err)
		}
	}
}

func TestDiskOfFormat1IsWholeOnlyIfItHasALog(t *testing.T) {
	for entries, want := range []consensus.Soundness{consensus.Lost, consensus.Whole} {
		dir := t.TempDir()
		s, _ := open(t, dir)
		check(t, s.Write(appending(1, entries, 10)))
		old, err := binary.Append(nil, order, headOfFormat1{7, 3, headOf(s.stored).extent})
		check(t, err)
		check(t, s.db.Update(func(tx *bbolt.Tx) error {
			return errors.Join(put(tx.Bucket(metaBucket), formatKey, number(1)), put(tx.Bucket(metaBucket), headKey, old))
		}))
		check(t, s.Close())
		s, stored := open(t, dir)
		if stored.Label != (consensus.Label{Lineage: 7, Term: 3, Soundness: want}) || len(stored.Entries) != entries {
			t.Errorf("with %d entries, read %+v", entries, stored)
		}
		check(t, s.Close())
	}
}

func TestDirectoryIsLocked(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, dir)
	defer s.Close()
	if _, _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "another root") {
		t.Errorf("got %v", err)
	}
}

func TestWriteToFullDiskFailsAndCanBeRepeated(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, dir)
	w := appending(1, 100, 10_000)
	s.db.MaxSize = 1 << 16
	if s.Write(w) == nil {
		t.Fatal("the write succeeded")
	}
	s.db.MaxSize = 0
	check(t, s.Write(w))
	check(t, s.Close())
	s, got := open(t, dir)
	defer s.Close()
	if !equal(got, consensus.Stored{}.After(w)) {
		t.Error("the repeated write was not stored")
	}
}

// Bbolt returns a failed sync as a bare error, as it does this one.
func TestFileIsNotWrittenAgainAfterAFailureThatWasNoRefusal(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, dir)
	defer s.Close()
	old, err := os.Open(filepath.Join(dir, FileName))
	check(t, err)
	defer old.Close()
	w := appending(1, 100, 10_000)
	s.db.MaxSize = 1 << 16
	if s.Write(w) == nil {
		t.Fatal("the write succeeded")
	}
	s.db.MaxSize = 0
	check(t, s.Write(w))
	if info, err := old.Stat(); err != nil || isAt(old.Name(), info) {
		t.Errorf("the same file was written again, or %v", err)
	}
}

func TestWriteThatSucceedsIsInTheDirectory(t *testing.T) { inBothLayouts(t, testWriteIsInTheDirectory) }

func testWriteIsInTheDirectory(t *testing.T, format uint8) {
	for _, deleted := range []string{"", FileName} {
		dir := filepath.Join(t.TempDir(), "data")
		s, want := open(t, dir)
		first, second := appending(1, 3, 10), appending(4, 3, 10)
		first.Format, second.Format = format, format
		check(t, s.Write(first))
		check(t, os.RemoveAll(filepath.Join(dir, deleted)))
		if s.Write(second) != nil {
			check(t, s.Write(second))
		}
		if _, err := Lock(dir); !errors.Is(err, ErrInUse) {
			t.Errorf("the directory is not locked: %v", err)
		}
		check(t, s.Close())
		s, got := open(t, dir)
		if !equal(got, want.After(first).After(second)) {
			t.Errorf("after %q was deleted, the directory has %d entries", deleted, len(got.Entries))
		}
		check(t, s.Close())
	}
}

func TestFileThatWasPutInPlaceOfTheOpenOneIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, dir)
	defer s.Close()
	path := filepath.Join(dir, FileName)
	check(t, errors.Join(os.Remove(path), os.WriteFile(path, []byte("a copy"), 0o600)))
	for range 2 {
		if s.Write(appending(1, 1, 10)) == nil {
			t.Error("a write that no restart would find succeeded")
		}
	}
	if kept, err := os.ReadFile(path); string(kept) != "a copy" {
		t.Errorf("the other file was overwritten, or %v", err)
	}
}

// next returns a write that goes on from the store's last.
func next(s *Store, count, size int) consensus.Write {
	w := appending(headOf(s.stored).Last+1, count, size)
	w.Format = s.stored.Format
	return w
}

func openIn(t testing.TB, dir string, format uint8) *Store {
	s, _ := open(t, dir)
	check(t, s.Write(consensus.Write{Label: consensus.Label{Format: format}, From: 1}))
	return s
}

// cycle writes some entries, then a snapshot that covers them.
func cycle(t testing.TB, s *Store, snapshotSize int) {
	for range 5 {
		check(t, s.Write(next(s, snapshotSize/5/500, 400)))
	}
	w := next(s, 1, 400)
	w.Snapshot = &consensus.Snapshot{Position: consensus.Position{Term: 1, Index: headOf(s.stored).Last}, Data: make([]byte, snapshotSize)}
	check(t, s.Write(w))
}

func bytesUsed(t testing.TB, s *Store) (size int64) {
	if s.tail != nil {
		return s.tail.start + slotSize + (s.tail.records.Size()/4096+1)*4096
	}
	check(t, s.db.View(func(tx *bbolt.Tx) error { size = tx.Size(); return nil }))
	return size
}

func TestFileStopsGrowing(t *testing.T) { inBothLayouts(t, testFileStopsGrowing) }

func testFileStopsGrowing(t *testing.T, format uint8) {
	s := openIn(t, t.TempDir(), format)
	defer s.Close()
	const snapshotSize = 500 << 10
	for i := range 40 {
		cycle(t, s, snapshotSize+i*1000)
	}
	if size := bytesUsed(t, s); size > 5*snapshotSize {
		t.Errorf("%d bytes hold a snapshot of %d", size, snapshotSize)
	}
}

func BenchmarkAppend(b *testing.B) {
	s := openIn(b, b.TempDir(), Format)
	defer s.Close()
	for range 3 {
		cycle(b, s, 15<<20)
	}
	for b.Loop() {
		check(b, s.Write(next(s, 1, 200)))
	}
}

func BenchmarkSnapshot(b *testing.B) {
	s := openIn(b, b.TempDir(), Format)
	defer s.Close()
	for size := 15 << 20; b.Loop(); size += 10_000 {
		cycle(b, s, size)
	}
	b.ReportMetric(float64(bytesUsed(b, s)>>20), "MiB")
}
