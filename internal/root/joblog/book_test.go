package joblog

import (
	"fmt"
	"math"
	"reflect"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// desk plays a root's loop to a book. Job 7 starts on two nodes at 1,000 ms.
type desk struct {
	*Book
	follower Follower
	state    *state.State
	now      int64
}

func newDesk() *desk {
	d := &desk{Book: NewBook(), state: state.New(), now: 1000}
	d.state.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	d.ask(state.Request{Kind: state.StartJob, Name: "7", Nodes: "n[1-2]"})
	return d
}

func (d *desk) ask(r state.Request) {
	r.At = d.now
	d.state.Apply(d.state.Revision+1, state.Command{Request: &r})
	d.follow()
}

func (d *desk) follow() {
	if changes, changed := d.follower.Follow(d.state); changed {
		d.Apply(d.now, changes)
	}
}

func (d *desk) tag() uint32 { return wire.JobTag(d.state.Job("7").Key()) }

func (d *desk) tell(tallies ...wire.Tally) { d.Hear(d.now, &wire.Tallies{List: tallies}) }

func (d *desk) end(at int64) {
	d.now = at
	d.ask(state.Request{Kind: state.EndJob, Name: "7"})
}

func (d *desk) record() Record { return d.Records(d.now, "7")[0] }

func TestTalliesCountOnceInAnyOrderAndAreFittedToTheNotices(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.end(11_000)
	lateStart := wire.Tally{Job: tag, ID: 1, Closed: true, Millis: 9500, Joules: 28_500, First: 1000, Last: 3000}
	lateEnd := wire.Tally{Job: tag, ID: 2, Closed: true, Millis: 10_500, Joules: 30_600, First: 3000, Last: 1200}
	d.tell(lateStart, wire.Tally{Job: tag, ID: 1, Millis: 5000, Joules: 15_000}, lateEnd, lateEnd)
	const want = 29_000 + 30_000 // but for the 5 ms of each that are put down to drift
	if got := d.record(); got.Sums.Gap != 0 || got.Measured != 20_000 || math.Abs(float64(got.Sums.Joules-want)) > 20 {
		t.Errorf("%+v", got)
	}
	if first, again := d.Ended(d.now), d.Ended(d.now+linger+1); len(first) != 1 || len(again) != 0 || len(d.Runs) != 0 {
		t.Errorf("archived %v, then %v, and kept %v", first, again, d.Runs)
	}
}

func TestARestartedAgentLeavesAGapAndLosesNoEarlierEnergy(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.tell(wire.Tally{Job: tag, ID: 1, Millis: 4000, Joules: 4000})
	_, a := newKeeper(t)
	must(a.save(nil, d.pieces()))
	d.Book = must(a.book()) // and so does the root
	d.end(11_000)
	d.tell(wire.Tally{Job: tag, ID: 9, Closed: true, Millis: 3000, Joules: 3000}, wire.Tally{Job: tag, ID: 2, Closed: true, Millis: 10_000, Joules: 10_000})
	if got := d.record(); got.Sums.Joules != 17_000 || got.Sums.Gap != 3000 || got.Mean() != 2000 {
		t.Errorf("%+v", got)
	}
}

func TestAJobThatChangesStaysOneRun(t *testing.T) {
	d := newDesk()
	d.tell(wire.Tally{Job: d.tag(), ID: 1, Closed: true, Millis: 1000, Joules: 10})
	d.now = 2000
	d.ask(state.Request{Kind: state.SetJobPriority, Name: "7", Priority: power.High})
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "7", Nodes: "n[1-3]"}}})
	d.tell(wire.Tally{Job: d.tag(), ID: 2, Closed: true, Millis: 1000, Joules: 10})
	d.end(10_000)
	if got := d.Records(d.now, "7"); len(got) != 1 || got[0].Sums != (Sums{Jobs: 1, Joules: 20, Had: 26_000, Gap: 24_000}) || got[0].Priority != power.High {
		t.Errorf("%+v", got)
	}
}

func TestARootThatMissesAnEndSaysSo(t *testing.T) {
	d := newDesk()
	d.state.Apply(d.state.Revision+1, state.Command{Request: &state.Request{Kind: state.EndJob, Name: "7"}})
	d.state, d.now = must(state.Restore(d.state.Snapshot())), 99_000
	d.follow()
	guessed := d.record()
	if seen := (Record{Ended: 5000}); !guessed.EndGuessed || guessed.Ended != 1000 || !seen.better(&guessed) {
		t.Errorf("%+v", guessed)
	}
}

func TestThePeakCountsNoNodeTwice(t *testing.T) {
	d := newDesk()
	for manager, draw := range []wire.JobDraw{{Nodes: 1, Draw: 2000}, {Nodes: 1, Draw: 2500}, {Nodes: 2, Draw: 4400}} { // the last has taken over
		draw.Job = d.tag()
		d.Hear(d.now, &wire.Draws{Session: wire.Session{Manager: uint32(manager)}, Jobs: []wire.JobDraw{draw}})
	}
	if got := d.record().Peak; got != 4500 {
		t.Errorf("the peak is %v", got)
	}
}

func TestTimeUnderANamedLimitIsBlamedOnIt(t *testing.T) {
	d := newDesk()
	throttled := func(at int64, millis uint64) {
		d.now = at
		d.tell(wire.Tally{Job: d.tag(), ID: 1, Millis: uint64(at), Throttled: [wire.Causes]uint64{wire.ByCap: millis, wire.ByCircuit: 7}})
	}
	throttled(5000, 1000)
	d.Apply(6000, Changes{ceiling: ceiling{100_000, "dr"}})
	d.Apply(9000, Changes{ceiling: ceiling{200_000, ""}})
	throttled(10_000, 4000)
	throttled(20_000, 4500)
	want := []Hold{{Code: "limit", Limit: "dr", NodeMillis: 3000}, {Code: "cap", NodeMillis: 1500}, {Code: "circuit", NodeMillis: 7}}
	if got := d.record().Holds; !reflect.DeepEqual(got, want) {
		t.Errorf("%+v", got)
	}
}

func TestAClockThatDriftsLeavesNoGapInALongJob(t *testing.T) {
	const week = 7 * dayMillis
	d := newDesk()
	tag := d.tag()
	d.end(1000 + week)
	for id, millis := range []uint64{week - 60_000, week + 90_000} {
		d.tell(wire.Tally{Job: tag, ID: uint32(id), Closed: true, Millis: millis, Joules: 3 * millis, First: 1200, Last: 1200})
	}
	if got := d.record().Sums; got.Gap != 0 || got.Joules != 2*3*week {
		t.Errorf("%+v", got)
	}
}

func TestAFloodOfJobsLingersLessAndLosesNoRecord(t *testing.T) {
	const jobs = 2 * maxLingering / 64
	d, archived := newDesk(), 0
	d.end(2000)
	for i := range jobs {
		d.now++
		d.ask(state.Request{Kind: state.StartJob, Name: "7", Nodes: "n[1-64]"})
		for id := range uint32(64) {
			d.tell(wire.Tally{Job: d.tag(), ID: id, Millis: 1})
		}
		if i%100 == 0 {
			archived += len(d.Ended(d.now))
		}
	}
	archived += len(d.Ended(d.now + lastTallies))
	if lingering, _ := d.countTallies(); lingering > maxLingering || archived != jobs {
		t.Errorf("%d tallies linger, and %d of %d jobs were archived", lingering, archived, jobs)
	}
}

func TestRunningJobsTakeOnlySoManySpareTallies(t *testing.T) {
	d := newDesk()
	for i := range 2 * maxSpare / (64 * talliesPerNode) {
		name := fmt.Sprint("job", i)
		d.Apply(d.now, Changes{jobs: []changedJob{{&state.Job{Name: name}, 64, func() string { return "n[1-64]" }}}})
		for id := range uint32(64 * talliesPerNode) {
			d.tell(wire.Tally{Job: d.Runs[i+1].Tags[0], ID: id, Millis: 1})
		}
		d.Ended(d.now)
	}
	last := d.Runs[len(d.Runs)-1]
	if _, spare := d.countTallies(); spare > maxSpare+64*talliesPerNode || len(last.Tallies) != 64 {
		t.Errorf("%d tallies are spare, and the last job has %d", spare, len(last.Tallies))
	}
}

func TestAStartOnSharedNodesTellsTheBookOfNoOtherJob(t *testing.T) {
	d := newDesk()
	d.state.Apply(d.state.Revision+1, state.Command{Request: &state.Request{Kind: state.StartJob, Name: "8", Nodes: "n[1-2]"}})
	if changes, _ := d.follower.Follow(d.state); len(changes.jobs) != 1 {
		t.Errorf("%d jobs changed", len(changes.jobs))
	}
}
