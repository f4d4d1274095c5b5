package joblog

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"testing"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/state"
)

func TestARootThatHasBecomeWholeIsAskedAgain(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.run("1", 500)
		r.forget()
		r.stop(2)
		r.damage(0)
		r.damage(1)
		r.start(0, false)
		r.start(1, false)
		r.wantError(0, errCopying)
		r.cut[0].Store(true)
		r.start(2, false)
		r.wantJoules(1, 500)
		r.stop(2)
		r.cut[0].Store(false)
		r.wantJoules(0, 500)
	})
}

func TestCopiesOfThePresentEpochAreNotHandedOn(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.run("1", 500)
		k := r.keepers[0].Load()
		present, earlier := billing.Inheritance{Epoch: epoch}, billing.Inheritance{Epoch: epoch - 1}
		present.ID, earlier.ID = "present", "earlier"
		k.withFollower(func(f *follower) { f.heard.add(present, earlier) })
		if sent := must(feedOf(k).batch(runningOnly)).Running; len(sent) != 1 || sent[0].ID != "earlier" {
			t.Errorf("it sends %+v", sent)
		}
	})
}

func TestARootOfFormat3IsUnderstoodAndAskedAgainOnceItIsNew(t *testing.T) {
	k, _ := newKeeper(t)
	old := func(after Cursor) ([]byte, error) {
		if after == standingOnly { // which asks it for its running jobs
			return encode([]formerRun{{}}), nil
		}
		return encode(batch{}), nil
	}
	upgraded := func(after Cursor) ([]byte, error) {
		b := batch{standing: standing{Last: epoch << 32}}
		if after == runningOnly {
			b.Running = make([]billing.Inheritance, 1)
		}
		return encode(b), nil
	}
	for _, fetch := range []Fetch{old, old, upgraded, upgraded} {
		if err := k.CopyFrom(2, fetch); err != nil {
			t.Error(err)
		}
	}
	if len(k.Inheritances()) != 1 {
		t.Error("its running jobs were not fetched")
	}
}

func TestARootOfFormat3GetsTheRunningJobsThatItAsksFor(t *testing.T) {
	withTrioOf(t, state.Format3, func(r *trio) {
		r.notice(state.StartJob, "1")
		var runs []formerRun
		if err := decoder.Unmarshal(r.keepers[0].Load().Feed(standingOnly), &runs); err != nil || len(runs) != 1 {
			t.Errorf("it gets %d, and the error %v", len(runs), err)
		}
	})
}

func TestAStartLeavesTheCheckOfTheRecordsToTheFirstUse(t *testing.T) {
	withTrio(t, func(r *trio) {
		for job := range 50 { // so that the records have pages of their own
			r.run(fmt.Sprint("a job", job), 500)
		}
		path := r.keepers[0].Load().file.path
		r.stop(0)
		must(0, os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), []byte("a job"), []byte("a jab")), 0o600))
		k := Open(r.dirs[0], slog.New(slog.DiscardHandler), false)
		defer k.Close()
		if k.file.wasDamaged() {
			t.Error("the start has read the records")
		}
		if err := k.Whole(); err == nil || !k.file.wasDamaged() {
			t.Errorf("the first use has the error %v", err)
		}
	})
}
