package joblog

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"reflect"
	"runtime"
	"strconv"
	"testing"
	"testing/synctest"
)

// overwrite changes a keeper's open file in place.
func overwrite(k *Keeper, edit func(data []byte)) {
	data := must(os.ReadFile(k.file.path))
	edit(data)
	file := must(os.OpenFile(k.file.path, os.O_WRONLY, 0))
	defer file.Close()
	must(file.Write(data))
}

func TestARunningRootDoesNotFallBackOnAnEarlierWrite(t *testing.T) {
	const transactionAt, checksumAt = 64, 72 // in a meta page
	for _, oldCopy := range []bool{false, true} {
		withTrio(t, func(r *trio) {
			k := r.keepers[0].Load()
			r.run("1", 500)
			r.wantJoules(0, 500)
			earlier := must(os.ReadFile(k.file.path))
			r.run("2", 30)
			r.wantJoules(0, 530)
			overwrite(k, func(data []byte) {
				second := data[os.Getpagesize():]
				switch {
				case oldCopy:
					copy(data, earlier)
				case binary.NativeEndian.Uint64(second[transactionAt:]) > binary.NativeEndian.Uint64(data[transactionAt:]):
					second[checksumAt] ^= 1
				default:
					data[checksumAt] ^= 1
				}
			})
			r.wantJoules(0, 530)
		})
	}
}

func TestDamageToThePagesOfAnOpenFileChangesNoAnswer(t *testing.T) {
	whole, random := sealedArchive(t), rand.New(rand.NewPCG(1, 1))
	want := must(keeperOf(t, whole).Usage(ByUser, 0, 50_000))
	const countAt = 10 // in a page's header
	for page := 0; page < len(whole); page += os.Getpagesize() {
		k := keeperOf(t, whole)
		overwrite(k, func(data []byte) { data[page+countAt] = byte(random.IntN(max(int(data[page+countAt]), 1))) })
		for id := 4702; id < 4702+JobDays; id++ {
			if runs, err := k.Runs(strconv.Itoa(id)); err == nil && len(runs) != 1 {
				t.Fatalf("with fewer entries in the page at %d, job %d has %d runs", page, id, len(runs))
			}
		}
		if got, err := k.Usage(ByUser, 0, 50_000); err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("with fewer entries in the page at %d, the usage is %+v", page, got)
		}
	}
}

// Bbolt frees as many pages as a header claims, and takes memory for each.
func TestADamagedPageIsNotWrittenOver(t *testing.T) {
	const overflowAt = 12 // in a page's header
	k := keeperOf(t, sealedArchive(t))
	overwrite(k, func(data []byte) {
		for page := 2 * os.Getpagesize(); page < len(data); page += os.Getpagesize() {
			data[page+overflowAt+1] ^= 1
		}
	})
	_ = k.file.use(func(*archive) error { // the damage is its error
		t.Error("bbolt is given the file")
		return nil
	})
	if !k.file.wasDamaged() {
		t.Error("the file was not set aside")
	}
}

func TestACopyIsNotWholeIfItsSourceIsDamagedMeanwhile(t *testing.T) {
	for _, noticed := range []bool{false, true} {
		withTrio(t, func(r *trio) {
			r.run("1", 500)
			r.stop(2)
			r.run("second", 30)
			r.forget()
			r.cut[2].Store(true)
			source, k := r.keepers[0].Load(), r.start(2, false)
			_ = k.CopyFrom(1, func(after Cursor) ([]byte, error) { // it may fail
				if after.Archive == 0 {
					overwrite(source, func(data []byte) { hideInFeed(data, "second") })
					if noticed {
						_ = source.file.check() // it finds the damage
					}
				}
				return source.Feed(after), nil
			})
			r.cut[2].Store(false)
			r.wantJoules(2, 530)
		})
	}
}

// hideInFeed lowers the place under which the feed names a job.
func hideInFeed(data []byte, id string) {
	const placeSize = 8
	for at := range data {
		if bytes.HasPrefix(data[at:], append([]byte{'j'}, idPrefix(id)...)) {
			data[at-placeSize] = 0
		}
	}
}

func TestASnapshotThatComesAsACopyBeginsLetsNoLaggingSourcePass(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.run("1", 500)
		r.wantJoules(2, 500)
		r.stops[1]()
		r.stops[2]()
		synctest.Wait()
		r.run("2", 30)
		lagging, k := r.keepers[1].Swap(nil), r.keepers[2].Swap(nil)
		r.run("3", 4)
		r.forget()

		k.writing.Lock() // as in a slow write
		copied := make(chan error)
		go func() { copied <- k.CopyFrom(2, feedOf(lagging)) }()
		for range 10_000 { // synctest cannot wait for a goroutine that waits for a lock
			runtime.Gosched()
		}
		k.withFollower(func(f *follower) { f.book = nil }) // so the next comes as from a snapshot
		k.Applied(r.state)
		k.writing.Unlock()
		must(0, <-copied)
		if k.known()[2].tried {
			t.Error("a root that lacks the same entries counts as copied")
		}
		r.keepers[1].Store(lagging)
		r.keepers[2].Store(k)
	})
}
