package joblog

import (
	"testing"
	"time"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/state"
)

func TestARestoreKeepsALimitsProofIfOneRootKeptItsFile(t *testing.T) {
	withTrio(t, func(r *trio) {
		must(0, r.keepers[0].Load().AwaitWhole(r.t.Context()))
		backup, _, err := r.keepers[0].Load().Export(new(Cursor))
		snapshot, now := must(r.state.Snapshot(), err), time.Now().Unix()
		r.state.Schedule.Ended = []state.NamedLimit{{Name: "dr", Watts: 5000, Times: state.Times{From: now, Until: now + 1}}}
		tally := drawlog.Tally{Name: "dr", From: 1000 * now, Until: 1000*now + 1000, Span: drawlog.Span{Millis: 1000, Joules: 4000}}
		r.apply(state.Command{Bills: &billing.Entry{Draw: &drawlog.Entry{Tallies: []drawlog.Tally{tally}, Until: tally.Until}}})
		time.Sleep(2 * time.Second)
		r.restore(snapshot)
		r.dirs[1], r.dirs[2] = r.t.TempDir(), r.t.TempDir()
		for i := range r.dirs {
			r.start(i, false, backup()...)
		}
		time.Sleep(10 * time.Second)
		for i := range r.dirs {
			if got := must(r.keepers[i].Load().Proofs()); len(got) != 1 || got[0].Tally != tally || got[0].Spell.Watts != 5000 {
				r.t.Errorf("root %d has the proofs %+v", i+1, got)
			}
		}
	})
}

func TestARootThatCatchesUpFromASnapshotWritesTheProofsThatItMissed(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.run("1", 500)
		time.Sleep(10 * time.Second)
		away, now := r.keepers[0].Swap(nil), time.Now().Unix()
		r.state.Schedule.Ended = []state.NamedLimit{{Name: "dr", Watts: 5000, Times: state.Times{From: now, Until: now + 1}}}
		tally := drawlog.Tally{Name: "dr", From: 1000 * now, Until: 1000*now + 1000, Span: drawlog.Span{Millis: 1000, Joules: 4000}}
		r.apply(state.Command{Bills: &billing.Entry{Draw: &drawlog.Entry{Tallies: []drawlog.Tally{tally}, Until: tally.Until}}})
		time.Sleep(time.Minute)
		r.apply(state.Command{Bills: &billing.Entry{Draw: &drawlog.Entry{Until: tally.Until + 59_000}}})
		must(0, r.keepers[1].Load().Save(true))

		away.withFollower(func(f *follower) { f.book = nil }) // so the next comes as from a snapshot
		away.Applied(r.state)
		r.keepers[0].Store(away)
		time.Sleep(10 * time.Second)
		for i := range r.dirs {
			r.stop(i)
		}
		if got := must(r.start(0, false).Proofs()); len(got) != 1 || got[0].Tally != tally {
			r.t.Errorf("its file has the proofs %+v", got)
		}
	})
}

func TestNoRecordIsWrittenBeforeTheProofsThatPrecedeIt(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.run("1", 500)
		time.Sleep(5 * time.Second)
		k, now := r.keepers[0].Load(), time.Now().Unix()
		r.state.Schedule.Ended = []state.NamedLimit{{Name: "dr", Watts: 5000, Times: state.Times{From: now, Until: now + 1}}}
		tally := drawlog.Tally{Name: "dr", From: 1000 * now, Until: 1000*now + 1000, Span: drawlog.Span{Millis: 1000}}
		r.apply(state.Command{Bills: &billing.Entry{Draw: &drawlog.Entry{Tallies: []drawlog.Tally{tally}, Until: tally.Until}}})
		r.run("2", 30)
		must(0, k.Save(false))
		if got := must(k.Proofs()); len(got) != 1 {
			r.t.Errorf("the file has the proofs %+v", got)
		}
	})
}

func TestAProofKeepsTheDateOfTheFirstRestoreAfterIt(t *testing.T) {
	withTrio(t, func(r *trio) {
		must(0, r.keepers[0].Load().AwaitWhole(r.t.Context()))
		snapshot, now := r.state.Snapshot(), time.Now().Unix()
		r.state.Schedule.Ended = []state.NamedLimit{{Name: "dr", Watts: 5000, Times: state.Times{From: now, Until: now + 3600}}}
		tally := drawlog.Tally{Name: "dr", From: 1000 * now, Until: 1000*now + 1000, Span: drawlog.Span{Millis: 1000}}
		r.apply(state.Command{Bills: &billing.Entry{Draw: &drawlog.Entry{Tallies: []drawlog.Tally{tally}, Until: tally.Until}}})
		var resumed []int64
		for range 2 {
			time.Sleep(10 * time.Second)
			r.restore(snapshot)
			for i := range r.dirs {
				r.start(i, false)
			}
			resumed = append(resumed, r.state.Resumed())
		}
		time.Sleep(10 * time.Second)
		if got := must(r.keepers[0].Load().Proofs()); len(got) != 1 || got[0].Resumed != resumed[0] || resumed[0] == resumed[1] {
			r.t.Errorf("after restores at %v the file has the proofs %+v", resumed, got)
		}
	})
}
