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

func newCluster() *state.State {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	return s
}

func newDesk() *desk {
	d := &desk{Book: NewBook(), state: newCluster(), now: 1000}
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

// tellAt delivers tallies at a time.
func (d *desk) tellAt(at int64, tallies ...wire.Tally) {
	d.now = at
	d.tell(tallies...)
}

// closed returns a tally that is sent as it closes, from a node that has always drawn the same.
func closed(job, id uint32, millis uint64, watts uint32) wire.Tally {
	steady := wire.Recent{{Millis: 60_000, Watts: watts}}
	return wire.Tally{Job: job, ID: id, Age: millis, Millis: millis, Joules: millis * uint64(watts) / 1000, Edges: &wire.Edges{Opening: steady, Closing: steady}}
}

func TestTalliesCountOnceInAnyOrderAndAreFittedToTheNotices(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.end(11_000)
	lateStart, lateEnd := closed(tag, 1, 6000, 3000), closed(tag, 2, 13_000, 3000)
	lateStart.Edges.Opening = wire.Recent{{Millis: 3000, Watts: 1000}, {Millis: 5000, Watts: 2000}} // it was cut off, and fell to its floor
	lateEnd.Edges.Closing = wire.Recent{{Millis: 2000, Watts: 3500}, {Millis: 1000, Watts: 2000}, {Millis: 9000, Watts: 3000}}
	d.tellAt(11_000, lateStart, wire.Tally{Job: tag, ID: 1, Age: 3000, Millis: 3000, Joules: 9000})
	d.tellAt(14_000, lateEnd, lateEnd)
	if got := d.record(); got.Sums.Gap != 0 || got.Measured != 20_000 || got.Sums.Joules != (2000+3000+18_000)+30_000 {
		t.Errorf("%+v", got)
	}
	if first, again := d.Ended(d.now), d.Ended(d.now+linger+1); len(first) != 1 || len(again) != 0 || len(d.Runs) != 0 {
		t.Errorf("archived %v, then %v, and kept %v", first, again, d.Runs)
	}
}

func TestARestartedAgentLeavesAGapAndLosesNoEarlierEnergy(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.tellAt(5000, wire.Tally{Job: tag, ID: 1, Age: 4000, Millis: 4000, Joules: 4000})
	_, a := newKeeper(t)
	must(a.save(nil, d.pieces()))
	d.Book = must(a.book()) // and so does the root
	d.end(11_000)
	restarted := closed(tag, 9, 3000, 1000)
	restarted.Edges.Opening = wire.Recent{}
	d.tell(restarted, closed(tag, 2, 10_000, 1000))
	if got := d.record(); got.Sums.Joules != 17_000 || got.Sums.Gap != 3000 || got.Mean() != 2000 {
		t.Errorf("%+v", got)
	}
}

func TestARunningJobShowsEvenAShortGap(t *testing.T) {
	d := newDesk()
	d.tellAt(6000, wire.Tally{Job: d.tag(), ID: 1, Age: 5000, Millis: 3500, Missed: 1500}, wire.Tally{Job: d.tag(), ID: 2, Age: 4900, Millis: 4900})
	if got := d.record().Sums.Gap; got != 1500 {
		t.Errorf("the gap is %d ms", got)
	}
}

func TestAJobThatChangesStaysOneRun(t *testing.T) {
	d := newDesk()
	d.tellAt(2000, closed(d.tag(), 1, 1000, 10))
	d.ask(state.Request{Kind: state.SetJobPriority, Name: "7", Priority: power.High})
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "7", Nodes: "n[1-3]"}}})
	d.tellAt(4000, closed(d.tag(), 2, 1000, 10)) // it has been the job's for a second longer
	d.end(10_000)
	if got := d.Records(d.now, "7"); len(got) != 1 || got[0].Sums != (Sums{Jobs: 1, Joules: 30, Had: 26_000, Gap: 23_000}) || got[0].Priority != power.High {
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
	want := []Hold{{Code: "limit", Name: "dr", NodeMillis: 3000}, {Code: "cap", NodeMillis: 1500}, {Code: "circuit", NodeMillis: 7}}
	if got := d.record().Holds; !reflect.DeepEqual(got, want) {
		t.Errorf("%+v", got)
	}
}

func TestALimitIsBlamedThroughARootsOutageAndBeyondThoseThatAreNamed(t *testing.T) {
	d := newDesk()
	throttledUntil := func(at int64) {
		d.tellAt(at, wire.Tally{Job: d.tag(), ID: 1, Age: uint64(at - 1000), Millis: uint64(at - 1000), Throttled: [wire.Causes]uint64{wire.ByCap: uint64(at - 1000)}})
	}
	for i := range maxLimits + 2 {
		d.Apply(d.now, Changes{ceiling: ceiling{power.Watts(100_000 - i), fmt.Sprint("dr-", i)}})
		throttledUntil(d.now + 5000)
		throttledUntil(d.now + 60_000)
	}
	holds := d.record().Holds
	if len(holds) != maxLimits+1 || holds[0] != (Hold{Code: "limit", NodeMillis: 130_000}) {
		t.Errorf("%+v", holds)
	}
}

func TestANodesClockThatDriftsChangesNoEnergy(t *testing.T) {
	const week = 7 * dayMillis
	d := newDesk()
	tag := d.tag()
	d.tellAt(2000, wire.Tally{Job: tag, ID: 1, Age: 950, Millis: 950}, wire.Tally{Job: tag, ID: 2, Age: 1000, Millis: 1000})
	d.end(1000 + week)
	d.tell(closed(tag, 1, week*95/100, 3000), closed(tag, 2, week+90_000, 3000))
	if got := d.record().Sums; got.Gap != 0 || math.Abs(float64(got.Joules-2*3*week)) > 10 {
		t.Errorf("%+v", got)
	}
}

func TestATallyThatWasHeldUpIsDatedByItsRepeat(t *testing.T) {
	d := newDesk()
	tally := closed(d.tag(), 1, 10_000, 3000)
	tally.Edges.Opening[0].Watts = 1200
	d.end(11_000)
	d.tellAt(15_000, tally)
	tally.Age += 5000
	d.tellAt(16_000, tally)
	if got := d.record(); got.Measured != 10_000 || got.Sums.Joules != 30_000 {
		t.Errorf("%+v", got)
	}
}

// A root that starts near a job's end sees the node's clock for a second, in which a short delay looks like drift.
func TestADelayThatLooksLikeDriftAddsNoEnergyOfTheJobBefore(t *testing.T) {
	for _, delay := range []int64{0, 30, 70} {
		d := newDesk()
		tally := closed(d.tag(), 1, 14_000, 1200)
		tally.Edges.Opening[0].Watts = 2700
		d.tellAt(14_000+delay, wire.Tally{Job: d.tag(), ID: 1, Age: 13_000, Millis: 13_000, Joules: 15_600})
		d.end(15_000)
		d.tell(tally)
		got := d.record()
		drawn := 1.2 * float64(got.Measured)
		if math.Abs(float64(got.Sums.Joules)-drawn) > drawn/100 || got.Measured < 13_200 {
			t.Errorf("after a delay of %d ms: %+v", delay, got)
		}
	}
}

func TestASharedNodesEnergyCountsForOneJob(t *testing.T) {
	d := newDesk()
	d.ask(state.Request{Kind: state.StartJob, Name: "urgent", Nodes: "n1", Priority: power.High})
	tally := closed(d.tag(), 1, 4000, 3000)
	tally.Previous = wire.JobTag(d.state.Job("urgent").Key())
	d.now = 6000
	d.ask(state.Request{Kind: state.EndJob, Name: "urgent"})
	d.end(11_000)
	d.tell(tally)
	if got := d.record(); got.Measured != 5000 || got.Sums.Joules != 15_000 {
		t.Errorf("%+v", got)
	}
}

func TestARootWithAWrongClockLosesToOneWithARightOne(t *testing.T) {
	recordOf := func(ahead int64) Record {
		d := newDesk()
		d.Runs[0].Opened += ahead
		tally := closed(d.tag(), 1, 10_000, 2000)
		tally.Edges.Opening[0].Watts = 3000
		d.end(11_000)
		d.Runs[0].Closed += ahead
		d.tellAt(11_000+ahead, tally)
		return d.record()
	}
	for _, ahead := range []int64{-500, 3000, dayMillis} {
		if right, wrong := recordOf(0), recordOf(ahead); !right.better(&wrong) || wrong.better(&right) {
			t.Errorf("with a clock %d ms ahead, %+v is no worse than %+v", ahead, wrong, right)
		}
	}
}

func TestAFloodOfJobsLingersLessAndLosesNoRecord(t *testing.T) {
	const jobs = 2 * maxLingering / 64
	d, archived := newDesk(), 0
	d.end(2000)
	for i := range jobs {
		d.end(d.now + 1)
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
	const talliesPerNode = 64
	d := newDesk()
	for i := range 2 * maxSpare / (64 * talliesPerNode) {
		name := fmt.Sprint("job", i)
		d.Apply(d.now, Changes{jobs: []changedJob{{Job: &state.Job{Name: name, Started: uint64(i + 1)}, size: 64, hostlist: func() string { return "n[1-64]" }}}})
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
