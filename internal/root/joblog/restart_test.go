package joblog

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/state"
)

func TestAJobThatEndsBeforeTheSwitchToFormat4KeepsItsFullestRecord(t *testing.T) {
	withTrioOf(t, state.Format3, func(r *trio) {
		r.notice(state.StartJob, "1")
		r.notice(state.StartJob, "2")
		r.stop(0)
		r.start(0, false)
		time.Sleep(10 * time.Second)
		r.notice(state.EndJob, "1")
		if got := r.wantJoules(0, 0).Names["ana"]; got.Gap != 10_000 || must(r.keepers[0].Load().head()).Format != formerFormat {
			t.Errorf("it has %+v, or the last release cannot read its file", got)
		}
		r.cut[2].Store(true)
		measured := must(r.keepers[0].Load().Runs("1"))[0]
		measured.Charge(billing.Measurement{Millis: 10_000, Joules: 500})
		r.keepers[2].Load().withFollower(func(f *follower) { f.records = append(f.records, measured) })
		r.format = state.Format4
		r.notice(state.EndJob, "2")
		r.cut[2].Store(false)
		time.Sleep(time.Second)
		for i := range r.dirs {
			if got := r.wantJoules(i, 500); got.Names["ana"].Runs != 2 || got.Lost != nil {
				t.Errorf("root %d has %+v", i+1, got)
			}
		}
	})
}

func TestWhatOneRootHadMeasuredInFormat3ReachesAll(t *testing.T) {
	withTrioOf(t, state.Format3, func(r *trio) {
		for i := range r.dirs {
			r.stop(i)
		}
		must(0, os.WriteFile(filepath.Join(r.dirs[2], FileName), format1(), 0o600))
		for i := range r.dirs {
			r.start(i, false)
		}
		time.Sleep(2 * pollGap)
		if got := r.keepers[0].Load().Inheritances(); len(got) != 1 || got[0].ID != "running" || got[0].Sums.Joules == 0 {
			t.Errorf("%+v", got)
		}
	})
}

func TestAJobThatEndsAsTheRootsStopIsOfferedOnlyAfterARestore(t *testing.T) {
	for _, restored := range []bool{false, true} {
		withTrio(t, func(r *trio) {
			snapshot := r.state.Snapshot()
			r.notice(state.StartJob, "1")
			time.Sleep(2 * time.Second)
			r.notice(state.EndJob, "1")
			if r.stop(0); restored {
				r.restore(snapshot)
			}
			got := r.start(0, false).Inheritances()
			if restored != (len(got) == 1) || restored && got[0].Lasted != 2000 {
				r.t.Errorf("restored is %v, and the file offers %+v", restored, got)
			}
		})
	}
}

func TestACrashBetweenAJobsEndAndItsRecordLeavesItsCopy(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.notice(state.StartJob, "1")
		time.Sleep(12 * time.Second)
		r.notice(state.EndJob, "1")
		k := r.keepers[0].Load()
		must(0, k.Save(true))
		if got := keeperOf(r.t, must(os.ReadFile(k.file.path))).Inheritances(); len(got) != 1 || got[0].Lasted != 12_000 {
			r.t.Errorf("the file offers %+v", got)
		}
	})
}

func TestOnlyARollbackMakesOthersReadAFileOfFormat3Again(t *testing.T) {
	k, _ := newKeeper(t)
	give := func(id string) {
		must(k.file.archive.save(news{records: []billing.Record{ended(id, 100, "ana", 1)}}, 0))
	}
	give("1")
	image, early := must(os.ReadFile(k.file.path)), must(k.read(Cursor{})).Next
	give("2")
	late := must(k.read(Cursor{})).Next
	k = keeperOf(t, image)
	give("3")
	if a, b := must(k.read(early)).Records, must(k.read(late)).Records; len(a) != 1 || len(b) != 2 {
		t.Errorf("the cursors bring %d and %d records", len(a), len(b))
	}
}

func TestAJobThatWrongClocksDateOnASealedDayIsCountedOnce(t *testing.T) {
	k := keeperOf(t, sealedArchive(t)) // which has days 100 to 136
	for _, r := range []billing.Record{numbered(ended("7", 50, "bob", 1), firstNumber+1, 0), numbered(ended("7", 50, "bob", 2), firstNumber+2, firstNumber+1)} {
		must(k.file.archive.save(news{records: []billing.Record{r}}, r.Ended))
	}
	other, _ := newKeeper(t)
	copyAll(other, k, 0)
	for _, root := range []*Keeper{k, other} {
		if got := must(root.Usage(ByUser, 136, 136)).Names["bob"]; got.Runs != 1 || got.Joules != 2 {
			t.Errorf("%+v", got)
		}
	}
}

func TestAFileRemovedWhileOpenIsWrittenAgainAtAStop(t *testing.T) {
	k := keeperOf(t, sealedArchive(t))
	want := must(heldBy(k))
	must(0, os.Remove(k.file.path))
	must(0, k.Close())
	if got := must(heldBy(keeperOf(t, must(os.ReadFile(k.file.path))))); !slices.EqualFunc(got.records, want.records, func(a, b billing.Record) bool { return a.Key == b.Key }) {
		t.Errorf("the new file has %d records, want %d", len(got.records), len(want.records))
	}
}

func TestAnOperatorMustAcceptThatEveryFileWasDeleted(t *testing.T) {
	withTrio(t, func(r *trio) {
		for i, dir := range r.dirs {
			r.stop(i)
			must(0, os.Remove(filepath.Join(dir, FileName)))
		}
		for i, dir := range r.dirs {
			NoteIfDeleted(dir, slog.New(slog.DiscardHandler))
			r.start(i, false)
		}
		r.wantError(0, ErrAllDamaged)
	})
}

func TestAClusterThatIsCreatedAgainNamesThePastAsLost(t *testing.T) {
	k, _ := newKeeper(t)
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Again: true, Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	k.Applied(s)
	must(0, k.Whole())
	if usage := must(k.Usage(ByUser, 0, 1000)); len(usage.Lost) != 1 {
		t.Errorf("nothing is called lost: %+v", usage)
	}
}
