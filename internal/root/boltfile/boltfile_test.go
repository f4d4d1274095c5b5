package boltfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"go.etcd.io/bbolt"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sample is a file with branches, overflow, free pages, and buckets that are nested or inline.
type sample struct {
	path         string
	data         []byte
	meta         meta
	branch, size int // the offset of a branch page, and the size of a page
}

func newSample(t *testing.T, options *bbolt.Options) sample {
	s := sample{path: filepath.Join(t.TempDir(), "db")}
	db, err := bbolt.Open(s.path, 0o600, options)
	check(t, err)
	check(t, Check(s.path))
	for round := range 5 {
		check(t, db.Update(func(tx *bbolt.Tx) error {
			big, err := tx.CreateBucketIfNotExists([]byte("big"))
			check(t, err)
			for i := range 60 {
				check(t, big.Put(fmt.Append(nil, round, i), make([]byte, 100+i/59*9000)))
			}
			small, err := big.CreateBucket(fmt.Append(nil, "small", round))
			check(t, err)
			return small.Put([]byte("key"), []byte("value"))
		}))
		check(t, Check(s.path))
	}
	s.size = db.Info().PageSize
	check(t, db.View(func(tx *bbolt.Tx) error { s.branch = int(tx.Bucket([]byte("big")).Root()) * s.size; return nil }))
	check(t, db.Close())
	s.data, err = os.ReadFile(s.path)
	check(t, err)
	s.meta, err = newestMeta(bytes.NewReader(s.data))
	check(t, err)
	return s
}

func TestSoundFilesPass(t *testing.T) {
	newSample(t, &bbolt.Options{NoSync: true, NoFreelistSync: true})
	newSample(t, &bbolt.Options{NoSync: true, PageSize: 16 << 10})
	if err := Check(filepath.Join(t.TempDir(), "none")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing file gave %v", err)
	}
}

type badSector struct{}

func (badSector) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestSectorThatCannotBeReadIsDamage(t *testing.T) {
	if _, err := newestMeta(badSector{}); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestDamageIsFound(t *testing.T) {
	s := newSample(t, &bbolt.Options{NoSync: true, PageSize: 4096})
	free, inline := int(s.meta.FreeList)*s.size, bytes.LastIndex(s.data, []byte("keyvalue"))-elementSize-headerSize
	set := func(at int, n uint64) func([]byte) []byte {
		return func(b []byte) []byte { binary.NativeEndian.PutUint64(b[at:], n); return b }
	}
	flip := func(at int) func([]byte) []byte { return func(b []byte) []byte { b[at] ^= 0x40; return b } }
	for name, damage := range map[string]func([]byte) []byte{
		"an empty file":                   func([]byte) []byte { return nil },
		"a short file":                    func(b []byte) []byte { return b[:int(s.meta.Pages)*s.size-1] },
		"the first meta page":             flip(40),
		"the second meta page":            flip(s.size + 40),
		"one meta page twice":             func(b []byte) []byte { copy(b[s.size:], b[:s.size]); return b },
		"a branch that leads to itself":   set(s.branch+headerSize+8, uint64(s.branch/s.size)),
		"a branch that leads to the root": set(s.branch+headerSize+8, s.meta.Root.Root),
		"a huge overflow":                 flip(s.branch + 15),
		"a huge key":                      flip(s.branch + headerSize + 7),
		"a free page that is in use":      set(free+headerSize, uint64(s.branch/s.size)),
		"a huge free list":                flip(free + 11),
		"an inline page of another kind":  flip(inline + 8),
		"an inline page with a number":    flip(inline),
	} {
		check(t, os.WriteFile(s.path, damage(slices.Clone(s.data)), 0o600))
		if err := Check(s.path); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
