package joblog

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/root/state"
)

// trio is three roots' keepers that follow one log and copy from each other, in virtual time.
type trio struct {
	t       *testing.T
	state   *state.State
	dirs    [3]string
	keepers [3]atomic.Pointer[Keeper] // nil while the root is down
	cut     [3]atomic.Bool
	foreign [3]atomic.Bool
	stops   [3]func()
	far     [3]time.Duration // what each adds to a round trip
}

func withTrio(t *testing.T, test func(*trio)) {
	synctest.Test(t, func(t *testing.T) {
		r := &trio{t: t, state: newDesk().state}
		for i := range r.dirs {
			r.dirs[i] = t.TempDir()
			r.start(i, true)
			defer r.stop(i)
		}
		test(r)
	})
}

// start gives the root a snapshot. A new or restored one has its first entry before that, and perhaps the records of a backup.
func (r *trio) start(i int, creating bool, backup ...byte) *Keeper {
	k := Open(r.dirs[i], slog.New(slog.DiscardHandler), creating)
	if backup != nil {
		must(0, k.Import(bytes.NewReader(backup)))
	}
	if creating || backup != nil {
		k.Applied(newCluster())
		k.follower.state = r.state // as if that had followed from it
	}
	k.Applied(r.state)
	others := map[int]Fetch{}
	for _, j := range []int{(i + 1) % 3, (i + 2) % 3} {
		far := r.far[i] + r.far[j]
		others[j+1] = func(after Cursor) ([]byte, error) {
			time.Sleep(far)
			other := r.keepers[j].Load()
			if other == nil || r.cut[i].Load() || r.cut[j].Load() {
				return nil, os.ErrDeadlineExceeded
			}
			if r.foreign[i].Load() != r.foreign[j].Load() {
				return nil, ErrForeign
			}
			return other.Feed(after), nil
		}
	}
	ctx, cancel := context.WithCancel(r.t.Context())
	r.keepers[i].Store(k)
	k.Copy(ctx, others)
	r.stops[i] = cancel
	return k
}

func (r *trio) stop(i int) {
	if k := r.keepers[i].Swap(nil); k != nil {
		r.stops[i]()
		synctest.Wait()
		must(0, k.Close())
	}
}

// give puts a record into some roots' archives.
func (r *trio) give(record Record, roots ...int) {
	for _, i := range roots {
		must(0, r.keepers[i].Load().file.use(func(a *archive) error {
			_, err := a.save([]Record{record}, nil)
			return err
		}))
	}
}

// usage is what a root answers.
func (r *trio) usage(i int) (Usage, error) {
	k := r.keepers[i].Load()
	if err := k.Gather(r.t.Context()); err != nil {
		return Usage{}, err
	}
	return k.Usage(ByUser, 0, 50_000)
}

func (r *trio) wantJoules(i int, want int64) Usage {
	r.t.Helper()
	usage, err := r.usage(i)
	if got := usage.Names["ana"].Joules; err != nil || got != want {
		r.t.Errorf("root %d has %d J and the error %v, want %d J", i+1, got, err, want)
	}
	return usage
}

func (r *trio) wantError(i int, want error) {
	r.t.Helper()
	if usage, err := r.usage(i); !errors.Is(err, want) {
		r.t.Errorf("root %d answers %+v, and the error %v", i+1, usage, err)
	}
}

func (r *trio) damage(i int) {
	path := r.keepers[i].Load().file.path
	r.stop(i)
	must(0, os.Truncate(path, 9000))
}

func TestARootThatWasCutOffAnswersOnlyWithTheOthersRecords(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.wantJoules(2, 0)
		r.cut[2].Store(true)
		r.give(ended("1", 100, "ana", 500), 0, 1)
		r.give(ended("1", 100, "ana", 0), 2)
		r.wantError(2, errCopying)
		r.cut[2].Store(false)
		r.cut[0].Store(true)
		r.wantJoules(2, 500)
	})
}

func TestTwoEmptyRootsDoNotAnswerForOneThatIsDown(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.give(ended("1", 100, "ana", 500), 0, 1, 2)
		r.stop(0)
		r.damage(1)
		r.damage(2)
		r.start(1, false)
		r.start(2, false)
		r.wantError(1, errCopying)
		r.start(0, false)
		if usage := r.wantJoules(1, 500); usage.Lost != nil {
			t.Errorf("%v is called lost", usage.Lost)
		}
	})
}

func TestRecordsAreNotSoughtOnAForeignRoot(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.foreign[2].Store(true)
		for i := range 2 {
			r.stop(i)
			r.dirs[i] = t.TempDir()
		}
		r.start(0, false)
		r.wantError(0, errCopying) // nor does it make a majority
		r.start(1, false)
		if usage := r.wantJoules(0, 0); len(usage.Lost) != 1 {
			t.Errorf("%v is called lost", usage.Lost)
		}
	})
}

// The clock has been put right by the time that the first entry is applied.
func TestARestoreNamesTheTimeThatItLostThoughItsFileWasMadeUnderASlowClock(t *testing.T) {
	withTrio(t, func(r *trio) {
		opened := Open(t.TempDir(), slog.New(slog.DiscardHandler), false)
		defer opened.Close()
		time.Sleep(time.Hour)
		backup, _, err := r.keepers[0].Load().Export(new(Cursor))
		must(0, err)
		taken := time.Now().UnixMilli()
		time.Sleep(time.Minute)
		must(0, opened.Import(bytes.NewReader(backup)))
		opened.Applied(newCluster())
		must(0, opened.Save(false))
		h, err := opened.head()
		if want := []Period{{taken, time.Now().UnixMilli()}}; err != nil || !slices.Equal(h.Lacks.Periods, want) {
			t.Errorf("it lacks %v, want %v; the error is %v", h.Lacks.Periods, want, err)
		}
	})
}

func TestAnOperatorMustAcceptThatEveryFileIsDamaged(t *testing.T) {
	withTrio(t, func(r *trio) {
		for i := range r.dirs {
			r.damage(i)
		}
		for i := range r.dirs {
			r.start(i, false)
		}
		for i := range r.dirs {
			r.wantError(0, ErrAllDamaged)
			must(0, os.Remove(r.keepers[i].Load().file.path+damagedSuffix))
		}
		if usage := r.wantJoules(0, 0); len(usage.Lost) != 1 {
			t.Errorf("%v is called lost", usage.Lost)
		}
	})
}

func TestARootThatCannotWriteAnswersNothingAndIsNamed(t *testing.T) {
	withTrio(t, func(r *trio) {
		full := r.keepers[0].Load()
		must(0, full.file.use(func(a *archive) error { return a.db.Close() }))
		full.withBook(func(*Book, int64) { full.unwritten = []Record{ended("1", 100, "ana", 500)} })
		if _, err := r.usage(0); err == nil || full.Problems()[0] == "" {
			t.Errorf("the error is %v, and the problems are %v", err, full.Problems())
		}
		if r.wantJoules(1, 0); r.keepers[1].Load().Problems()[1] == "" {
			t.Error("another root does not know")
		}
	})
}

func TestARestoreNamesTheTimeThatItLost(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.give(ended("1", 100, "ana", 500), 0)
		backup, _, err := r.keepers[0].Load().Export(new(Cursor))
		must(0, err)
		taken := time.Now().UnixMilli()
		time.Sleep(time.Hour)
		for i := range r.dirs {
			r.stop(i)
			r.dirs[i] = t.TempDir()
		}
		for i := range r.dirs {
			r.start(i, false, backup...)
		}
		want := []Period{{taken, time.Now().UnixMilli()}}
		time.Sleep(5 * time.Second)
		r.stop(2)
		if usage := r.wantJoules(0, 500); !slices.Equal(usage.Lost, want) {
			t.Errorf("%v is called lost, want %v", usage.Lost, want)
		}
	})
}

func TestAFarRootIsAwaitedWhileRecordsAreSought(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.far = [3]time.Duration{0, 40 * time.Millisecond, 400 * time.Millisecond}
		for i := range r.dirs {
			r.stop(i)
			r.dirs[i] = t.TempDir()
		}
		for i := range r.dirs {
			r.start(i, false)
		}
		time.Sleep(10 * time.Second)
		r.wantJoules(0, 0)
		for i := range r.dirs {
			r.stop(i)
		}
		time.Sleep(time.Minute) // for the fetches that are on their way
	})
}

func TestARootWithANewDiskSaysThatItIsCopyingUntilItHasAll(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.stop(0)
		r.dirs[0] = r.t.TempDir()
		r.cut[0].Store(true)
		k := r.start(0, false)
		time.Sleep(time.Minute)
		if !k.Copying() || r.keepers[1].Load().Copying() {
			t.Error("only the new root should be copying")
		}
		r.cut[0].Store(false)
		time.Sleep(10 * time.Second)
		if k.Copying() {
			t.Error("it is still copying")
		}
	})
}

func TestDamageThatWasHealedIsNotBlamedForAPastThatWasGivenUp(t *testing.T) {
	k, a := newKeeper(t)
	must(a.save(nil, nil, Period{0, 1000}))
	must(0, k.GatherFrom(nil))
	touch(k.file.path + damagedSuffix)
	must(a.save(nil, nil, Period{5000, 6000}))
	if err := k.GatherFrom(nil); err != nil {
		t.Error(err)
	}
}

func TestARestoreOverABookOfFormat1NamesTheTimeThatItLost(t *testing.T) {
	s := newSite(t)
	taken := s.date()
	backup, _, err := s.Export(new(Cursor))
	must(0, err)
	s.withBook(func(b *Book, _ int64) { b.Exact = false })
	must(0, s.Save(true))
	s.now += 60_000
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, FileName), must(os.ReadFile(s.file.path)), 0o600))
	s.open(dir, false)
	must(0, s.Import(bytes.NewReader(backup)))
	s.Applied(newCluster())
	must(0, s.Save(false))
	must(0, s.GatherFrom(nil))
	if lost := must(s.Usage(ByUser, 0, 1000)).Lost; !slices.Equal(lost, []Period{{taken, s.date()}}) {
		t.Errorf("%v is called lost", lost)
	}
}
