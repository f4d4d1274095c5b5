package joblog

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/state"
)

// trio is three roots' keepers that follow one log and copy from each other, in virtual time.
type trio struct {
	t       *testing.T
	state   *state.State
	format  state.Format // of the next entry
	dirs    [3]string
	keepers [3]atomic.Pointer[Keeper] // nil while the root is down
	cut     [3]atomic.Bool
	foreign [3]atomic.Bool
	stops   [3]func()
	far     [3]time.Duration // what each adds to a round trip
}

func withTrio(t *testing.T, test func(*trio)) { withTrioOf(t, state.Newest, test) }

func withTrioOf(t *testing.T, format state.Format, test func(*trio)) {
	synctest.Test(t, func(t *testing.T) {
		r := &trio{t: t, state: newCluster(format), format: format}
		for i := range r.dirs {
			r.dirs[i] = t.TempDir()
			r.start(i, true)
			defer r.stop(i)
		}
		test(r)
	})
}

const epoch = 946_684_800 // the date in virtual time

func newCluster(format state.Format) *state.State {
	s := state.New()
	s.Apply(1, state.Command{Format: format, Genesis: &state.Genesis{Epoch: epoch, Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	return s
}

// apply gives an entry to the roots that run.
func (r *trio) apply(c state.Command) {
	c.Format, c.Clock.Now = r.format, time.Now().UnixMilli()
	r.state.Apply(r.state.Revision-r.state.Base+1, c)
	for i := range r.keepers {
		if k := r.keepers[i].Load(); k != nil {
			k.Applied(r.state)
		}
	}
}

func (r *trio) notice(kind state.Kind, id string) {
	r.apply(state.Command{Request: &state.Request{Kind: kind, Name: id, Nodes: "n1", Owner: state.Owner{User: "ana"}, At: time.Now().UnixMilli()}})
}

// run has the log save the record of a job that lasts a second.
func (r *trio) run(id string, joules int64) {
	r.notice(state.StartJob, id)
	time.Sleep(time.Second)
	r.notice(state.EndJob, id)
	run := r.state.Book().RunsOf(id)[0]
	count := billing.Count{Run: run.Serial, Edits: run.Edits, Region: run.Owed[0], Measurement: billing.Measurement{Millis: 1000, Joules: joules}}
	r.apply(state.Command{Bills: &billing.Entry{Counts: []billing.Count{count}, Save: []uint64{run.Serial}}})
}

// forget lets so much time pass that no snapshot has the records so far.
func (r *trio) forget() {
	r.state.Book().Now += billing.Memory.Milliseconds()
	r.apply(state.Command{})
	r.state.Book().Now -= billing.Memory.Milliseconds()
}

// start gives the root a snapshot, and before that perhaps the records of a backup.
func (r *trio) start(i int, creating bool, backup ...byte) *Keeper {
	k := Open(r.dirs[i], slog.New(slog.DiscardHandler), creating)
	if backup != nil {
		must(0, k.Import(bytes.NewReader(backup)))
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
	for id, fetch := range others {
		k.Meet(id)
		go k.Copy(ctx, id, fetch)
	}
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

// restore begins the log anew from a snapshot.
func (r *trio) restore(snapshot []byte) {
	for i := range r.dirs {
		r.stop(i)
	}
	r.state = state.New()
	r.apply(state.Command{Genesis: &state.Genesis{Epoch: uint64(time.Now().Unix()), Backup: snapshot}})
}

// usage is what a root answers.
func (r *trio) usage(i int) (Usage, error) {
	k := r.keepers[i].Load()
	if err := k.AwaitWhole(r.t.Context()); err != nil {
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

func TestARootThatSkippedRecordsAnswersOnlyOnceItHasFetchedThem(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.run("1", 500)
		r.stop(2)
		r.run("2", 30)
		r.forget()
		r.cut[2].Store(true)
		r.start(2, false)
		r.wantError(2, errCopying)
		r.cut[2].Store(false)
		r.cut[0].Store(true)
		if usage := r.wantJoules(2, 530); usage.Lost != nil {
			t.Errorf("%v is called lost", usage.Lost)
		}
	})
}

func TestRecordsThatNoFileHadAreTakenFromASnapshot(t *testing.T) {
	withTrio(t, func(r *trio) {
		for i := range r.dirs {
			r.stop(i)
		}
		r.run("1", 500)
		r.start(0, false)
		if usage := r.wantJoules(0, 500); usage.Lost != nil {
			t.Errorf("%v is called lost", usage.Lost)
		}
	})
}

func TestTwoEmptyRootsDoNotAnswerForOneThatIsDown(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.run("1", 500)
		r.forget()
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
		r.wantError(0, errCopying)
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
		must(0, opened.Import(bytes.NewReader(backup())))
		r.restore(r.state.Snapshot())
		opened.Applied(r.state)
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
		r.run("1", 500)
		time.Sleep(2 * pollGap)
		if _, err := r.usage(0); err == nil || full.Problems()[0] == "" {
			t.Errorf("the error is %v, and the problems are %v", err, full.Problems())
		}
		if r.wantJoules(1, 500); r.keepers[1].Load().Problems()[1] == "" {
			t.Error("another root does not know")
		}
	})
}

func TestARestoreNamesTheTimeThatNoFileHas(t *testing.T) {
	for _, kept := range []bool{false, true} {
		withTrio(t, func(r *trio) {
			r.run("1", 500)
			r.wantJoules(0, 500)
			backup, _, err := r.keepers[0].Load().Export(new(Cursor))
			must(0, err)
			snapshot, lostFrom, joules := r.state.Snapshot(), time.Now().UnixMilli(), int64(500)
			if r.run("2", 30); kept {
				lostFrom, joules = time.Now().UnixMilli(), 530
			}
			time.Sleep(time.Minute)
			r.restore(snapshot)
			for i := range r.dirs {
				if i < 2 || !kept {
					r.dirs[i] = t.TempDir()
				}
				r.start(i, false, backup()...)
			}
			want := []Period{{lostFrom, time.Now().UnixMilli()}}
			time.Sleep(5 * time.Second)
			r.stop(2)
			if usage := r.wantJoules(0, joules); !slices.Equal(usage.Lost, want) {
				t.Errorf("%v is called lost, want %v", usage.Lost, want)
			}
		})
	}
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
	must(a.save(news{missed: lack{Periods: []Period{{0, 1000}}}}, 0))
	must(0, k.Whole())
	touch(k.file.path + damagedSuffix)
	must(a.save(news{missed: lack{Periods: []Period{{5000, 6000}}}}, 0))
	if err := k.Whole(); err != nil {
		t.Error(err)
	}
}

func TestRootsAgreeOnRecordsOfFormat3ThatWereEquallyFull(t *testing.T) {
	withTrioOf(t, state.Format3, func(r *trio) {
		for i := range r.keepers {
			k, own := r.keepers[i].Load(), ended("7", DayOf(time.Now()), "ana", 9)
			own.Sums.Withheld = int64(i)
			must(0, k.amend(must(k.head()), func(c *change) { c.put(own) }))
		}
		for i := range r.keepers { // the last release had read the others' records, and kept its own
			k, cursors := r.keepers[i].Load(), map[int]Cursor{}
			for j := range r.keepers {
				h := must(r.keepers[j].Load().head())
				cursors[j+1] = Cursor{h.ID, h.Place}
			}
			must(0, k.amend(must(k.head()), func(c *change) { c.Cursors = cursors }))
		}
		r.format = state.Newest
		r.apply(state.Command{})
		time.Sleep(time.Minute)
		for i := range r.keepers {
			if got := must(r.keepers[i].Load().Runs("7")); got[0].Sums.Withheld != 2 {
				t.Errorf("root %d has %+v", i+1, got)
			}
		}
	})
}
