package joblog

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// newDisk returns a desk that begins with a snapshot of d's state, and whose book has seen no step of the clocks.
func (d *desk) newDisk() *desk {
	fresh := &desk{Book: NewBook(), state: must(state.Restore(d.state.Snapshot())), now: d.now}
	fresh.follow()
	return fresh
}

func (d *desk) inheritFrom(other *desk) {
	var runs []run
	must(0, decoder.Unmarshal(other.running(d.now), &runs))
	d.inherit(d.now, runs)
}

// One node's agent is restarted in order, and the other's is killed. The job then loses a node.
func TestARunningJobsPastOutlastsEveryDiskAndCountsOnce(t *testing.T) {
	for _, later := range []int64{20_000, longLinger + 20_000, 3 * longLinger} {
		first, second := newDesk(), newDesk()
		for _, d := range []*desk{first, second} {
			tag := d.tag()
			d.tellAt(11_000, closed(tag, 1, 10_000, 2000), wire.Tally{Job: tag, ID: 2, Age: 10_000, Millis: 10_000, Joules: 30_000})
			d.tellAt(12_000, wire.Tally{Job: tag, ID: 3, Age: 1000, Millis: 1000, Joules: 1000})
			d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "7", Nodes: "n1"}}})
			d.now += later
		}
		first.Ended(first.now) // which settles old tallies on this root alone
		want := first.record()
		third := first.newDisk()
		for _, from := range []*desk{first, second, first, first.newDisk()} {
			third.inheritFrom(from)
		}
		fourth := first.newDisk()
		fourth.inheritFrom(third)
		second.inheritFrom(first)
		for i, d := range []*desk{second, third, fourth} {
			if got := d.record(); got.Sums != want.Sums || got.Nodes != 2 || got.Sums.Joules != 51_000 {
				t.Errorf("after %d ms, root %d has %+v, want %+v", later, i+2, got, want)
			}
		}
	}
}

// One root was down for long, and last heard of a tally while it was open. The other has settled it since.
func TestATallyThatWasSettledElsewhereIsNotCountedAgain(t *testing.T) {
	down, up := newDesk(), newDesk()
	tag := up.tag()
	down.tellAt(6000, wire.Tally{Job: tag, ID: 1, Age: 5000, Millis: 5000, Joules: 10_000})
	up.tellAt(11_000, closed(tag, 1, 10_000, 2000), closed(tag, 2, 10_000, 2000), closed(tag, 3, 0, 0))
	up.now, down.now = 3*longLinger, 3*longLinger
	up.Ended(up.now)
	up.inheritFrom(down)
	down.inheritFrom(up)
	for _, d := range []*desk{up, down} {
		if got := d.record(); got.Sums.Joules != 40_000 || d.Runs[0].Settled.Millis == 0 {
			t.Errorf("%+v", got)
		}
	}
}

func TestAnInheritedPastMovesOntoThisBooksClock(t *testing.T) {
	d := newDesk()
	d.tellAt(11_000, closed(d.tag(), 1, 10_000, 2000))
	stepped := &desk{Book: NewBook(), state: must(state.Restore(d.state.Snapshot())), now: d.now + 3_600_000}
	stepped.Stepped = -3_600_000 // the clocks were set back before the job began
	stepped.follow()
	var runs []run
	must(0, decoder.Unmarshal(d.running(d.now), &runs))
	stepped.inherit(stepped.now, runs)
	for _, h := range stepped.Runs[0].Tallies {
		if h.At != stepped.now {
			t.Errorf("it was heard at %d, and it is %d", h.At, stepped.now)
		}
	}
	if got := stepped.record(); got.Sums.Joules != 20_000 {
		t.Errorf("%+v", got)
	}
}

func TestARootWithANewDiskIsCopyingUntilItHasItsRunningJobsPast(t *testing.T) {
	withTrio(t, func(r *trio) {
		began := time.Now().UnixMilli()
		r.state.Apply(r.state.Revision+1, state.Command{Request: &state.Request{Kind: state.StartJob, Name: "8", Nodes: "n3", At: began}})
		for i := range r.keepers {
			r.keepers[i].Load().Applied(r.state)
		}
		time.Sleep(10 * time.Second)
		for i := range r.keepers {
			r.keepers[i].Load().Tallied(&wire.Tallies{List: []wire.Tally{closed(wire.JobTag(r.state.Job("8").Key()), 1, 10_000, 2000)}}, nil)
		}
		for i := range r.dirs {
			r.stop(i)
			r.dirs[i] = t.TempDir()
			for k := r.start(i, false); k.Copying(); {
				time.Sleep(time.Millisecond)
			}
		}
		if runs := must(r.keepers[0].Load().Runs("8")); runs[0].Sums.Joules != 20_000 {
			t.Errorf("%+v", runs[0])
		}
		r.stop(0)
		r.cut[0].Store(true)
		restarted := r.start(0, false)
		must(0, restarted.Save(true))
		must(0, restarted.file.use(func(a *archive) error { // so that only its running jobs are in doubt
			return a.update(func(c *change) error {
				c.Lacks = lack{}
				return nil
			})
		}))
		if time.Sleep(2 * time.Second); !restarted.Copying() {
			t.Error("a root that has asked no other is not copying")
		}
	})
}
