package joblog

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// site is one leading root with a keeper, a disk and a clock. Job 7 starts on two nodes at 1,000 ms of day 200.
type site struct {
	*Keeper
	t            *testing.T
	state        *state.State
	now, stepped int64 // now is without the steps
	acknowledged []wire.TallyName
}

func newSite(t *testing.T) *site {
	s := &site{t: t, state: newCluster(), now: 1000}
	s.open(t.TempDir(), true)
	s.Applied(s.state)
	s.ask(state.Request{Kind: state.StartJob, Name: "7", Nodes: "n[1-2]"})
	return s
}

func (s *site) open(dir string, creating bool) {
	k, before := Open(dir, slog.New(slog.DiscardHandler), creating), s.stepped
	k.Clock = func() (time.Time, time.Duration) {
		return time.UnixMilli(200*dayMillis + s.now + s.stepped), time.Duration(s.stepped-before) * time.Millisecond
	}
	s.t.Cleanup(func() { k.Close() })
	s.Keeper = k
}

// cutPower starts the root again with what its file holds, and a snapshot of the whole log.
func (s *site) cutPower() { s.startFrom(must(os.ReadFile(s.file.path))) }

func (s *site) startFrom(file []byte) {
	dir := s.t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, FileName), file, 0o600))
	s.open(dir, false)
	s.state = must(state.Restore(s.state.Snapshot()))
	s.Applied(s.state)
}

func (s *site) ask(r state.Request) {
	r.At = s.date()
	s.state.Apply(s.state.Revision+1, state.Command{Request: &r})
	s.Applied(s.state)
}

func (s *site) endAt(now int64) {
	s.now = now
	s.ask(state.Request{Kind: state.EndJob, Name: "7"})
}

// lastTallies returns those of job 7's nodes, at 1 kW each.
func (s *site) lastTallies(millis uint64) []wire.Tally {
	tag := wire.JobTag(s.state.Job("7").Key())
	tallies := []wire.Tally{closed(tag, 1, millis, 1000), closed(tag, 2, millis, 1000)}
	tallies[0].Run, tallies[1].Run = 1, 2
	return tallies
}

// tell returns how many of the tallies are acknowledged.
func (s *site) tell(tallies ...wire.Tally) int {
	s.acknowledged, s.stalls = nil, stalls{} // the loop has not stood still, though the test has skipped its turns
	s.Tallied(&wire.Tallies{List: tallies}, func(names []wire.TallyName) { s.acknowledged = append(s.acknowledged, names...) })
	s.withBook(func(*Book, int64) {})
	s.SendReceipts()
	return len(s.acknowledged)
}

func (s *site) wantBill(joules, had int64) {
	s.t.Helper()
	if got := must(s.Runs("7")); len(got) != 1 || got[0].Sums != (Sums{Jobs: 1, Joules: joules, Had: had}) {
		s.t.Errorf("want %d J in %d ms, and the records are %+v", joules, had, got)
	}
}

func TestATallyIsAcknowledgedOnlyOnceItIsOnDisk(t *testing.T) {
	for _, ends := range []bool{true, false} {
		s := newSite(t)
		tallies := s.lastTallies(10_000)
		if s.now = 11_000; ends {
			s.endAt(11_000)
		}
		heard := s.tell(tallies...)
		must(0, s.Save(false))
		withRecord := s.tell(tallies...)
		must(0, s.Save(true))
		if withBook := s.tell(tallies...); heard != 0 || (withRecord == 2) != ends || withBook != 2 {
			t.Errorf("if the job ends is %v, %d are acknowledged at once, %d after the records' write and %d after the book's", ends, heard, withRecord, withBook)
		}
	}
}

func TestAnEndedJobTakesItsLastTalliesAfterARestart(t *testing.T) {
	s := newSite(t)
	tallies := s.lastTallies(10_000)
	s.endAt(11_000)
	s.tell(tallies[0])
	s.now += 20_000
	must(0, s.Save(true))
	s.cutPower()
	tallies[1].Age += 20_000
	s.tell(tallies[1])
	s.wantBill(20_000, 20_000)
}

func TestARootThatNeverSavedItsBookKnowsThatItSkippedJobs(t *testing.T) {
	s := newSite(t)
	s.endAt(11_000)
	s.cutPower()
	must(0, s.Gather(t.Context()))
	if usage := must(s.Usage(ByUser, 0, 1000)); len(usage.Lost) != 1 {
		t.Errorf("nothing is called lost: %+v", usage)
	}
}

func TestARootThatSkippedAJobGetsItFromOneThatAwaitsItsTallies(t *testing.T) {
	whole, skipping := newSite(t), newSite(t)
	for _, s := range []*site{whole, skipping} {
		s.ask(state.Request{Kind: state.StartJob, Name: "8", Nodes: "n9"})
		s.ask(state.Request{Kind: state.EndJob, Name: "8"})
	}
	skipping.cutPower()
	must(skipping.copyAll(1, feedOf(whole.Keeper)))
	if usage := must(skipping.Usage(ByUser, 0, 1000)); usage.sum().Jobs != 1 {
		t.Errorf("%+v", usage)
	}
}

func TestAFileThatWasRolledBackIsReadAgain(t *testing.T) {
	s, reader := newSite(t), newSite(t)
	give := func(ids ...string) {
		for _, id := range ids {
			must(s.file.archive.save([]Record{ended(id, 100, "ana", 1)}, nil))
		}
		must(reader.copyAll(1, feedOf(s.Keeper)))
	}
	give("1")
	image := must(os.ReadFile(s.file.path))
	give("2")
	s.startFrom(image)
	give("3", "4")
	if got := must(reader.Usage(ByUser, 0, 1000)).Names["ana"].Jobs; got != 4 {
		t.Errorf("the reader has %d jobs", got)
	}
}

func TestARestartDoesNotMakeOthersReadAFileAgain(t *testing.T) {
	s := newSite(t)
	must(s.file.archive.save([]Record{ended("1", 100, "ana", 1)}, nil))
	cursor := must(s.read(Cursor{})).Next
	s.cutPower()
	must(s.file.archive.save([]Record{ended("2", 100, "ana", 1)}, nil))
	if got := must(s.read(cursor)).Records; len(got) != 1 || got[0].ID != "2" {
		t.Errorf("%+v", got)
	}
}

func TestAStepOfAllClocksChangesNoBill(t *testing.T) {
	for _, step := range []int64{3_600_000, -3_600_000, -5000} {
		s := newSite(t)
		tallies, started := s.lastTallies(14_000), s.date()
		s.now, s.stepped = 8000, step
		must(0, s.Save(false))
		s.cutPower()
		s.endAt(15_000)
		s.tell(tallies...)
		s.wantBill(28_000, 28_000)
		if got := must(s.Runs("7"))[0]; got.Started != started || got.Ended != s.date() {
			t.Errorf("after a step of %d ms, its dates are %d and %d", step, got.Started, got.Ended)
		}
	}
}

func TestAJobThatWrongClocksDateOnASealedDayIsCountedOnce(t *testing.T) {
	s, other := newSite(t), newSite(t)
	s.startFrom(sealedArchive(t)) // which has days 100 to 136
	tallies := s.lastTallies(10_000)
	s.stepped = -150 * dayMillis
	s.endAt(11_000)
	for _, tally := range tallies {
		s.now, tally.Age = s.now+2000, tally.Age+uint64(s.now+2000-11_000)
		s.tell(tally)
		must(other.copyAll(1, feedOf(s.Keeper)))
	}
	must(0, s.Gather(t.Context()))
	for _, root := range []*site{s, other} {
		if got := must(root.Usage(ByUser, 136, 136)).Names[""]; got.Jobs != 1 || got.Joules != 20_000 {
			t.Errorf("%+v", got)
		}
	}
}

func TestAFileRemovedWhileOpenIsWrittenAgainAtAStop(t *testing.T) {
	k := keeperOf(t, sealedArchive(t))
	want := must(heldBy(k))
	must(0, os.Remove(k.file.path))
	must(0, k.Close())
	if got := must(heldBy(keeperOf(t, must(os.ReadFile(k.file.path))))); !slices.EqualFunc(got.records, want.records, func(a, b Record) bool { return a.Key == b.Key }) {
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
	s := newSite(t)
	s.open(t.TempDir(), true)
	s.state = state.New()
	s.state.Apply(1, state.Command{Genesis: &state.Genesis{Again: true, Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	s.Applied(s.state)
	must(0, s.Gather(t.Context()))
	if usage := must(s.Usage(ByUser, 0, 1000)); len(usage.Lost) != 1 {
		t.Errorf("nothing is called lost: %+v", usage)
	}
}
