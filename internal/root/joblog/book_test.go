package joblog

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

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

// tellAt delivers tallies at a time.
func (d *desk) tellAt(at int64, tallies ...wire.Tally) {
	d.now = at
	d.tell(tallies...)
}

// counted returns a node's tally of some time in which it has always drawn the same.
func counted(job uint32, node string, from, through int64, watts uint64) wire.Tally {
	millis := uint64(through - from)
	return wire.Tally{Node: node, Job: job, ID: 1, Seq: uint64(through), Dated: true, Through: through, Millis: millis, Joules: millis * watts / 1000, Peak: power.Watts(watts)}
}

func closed(t wire.Tally) wire.Tally {
	t.Closed = true
	return t
}

// wantStays compares what the leader would tell nodes at a time.
func (d *desk) wantStays(t *testing.T, at int64, want ...wire.NodeStay) {
	t.Helper()
	d.now = at
	for i, s := range want {
		if s.Until == 0 && !s.Void {
			want[i].Known = at
		}
	}
	if got := d.Stays(at); !slices.Equal(got, want) {
		t.Errorf("at %d ms it tells %+v, want %+v", at, got, want)
	}
}

func stayOf(node string, job uint32, from, until int64) wire.NodeStay {
	return wire.NodeStay{Node: node, Stay: wire.Stay{Job: job, From: from, Until: until}}
}

func TestTalliesCountOnceInAnyOrderAndWheneverTheyCome(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.end(11_000)
	d.tellAt(11_000, closed(counted(tag, "n1", 1000, 11_000, 2000)), counted(tag, "n1", 1000, 4000, 3000))
	if got := d.Ended(d.now + 2*linger); len(got) != 1 || got[0].Sums.Gap != 10_000 {
		t.Errorf("while a node is cut off: %+v", got)
	}
	late := closed(counted(tag, "n2", 1000, 11_000, 3000))
	d.tellAt(d.now+2*linger, late, late)
	if got := d.record(); got.Sums.Gap != 0 || got.Measured != 20_000 || got.Sums.Joules != 50_000 {
		t.Errorf("%+v", got)
	}
	if first, again := d.Ended(d.now), d.Ended(d.now+1); len(first) != 1 || len(again) != 0 || len(d.Runs) != 0 {
		t.Errorf("archived %v, then %v, and kept %v", first, again, d.Runs)
	}
}

func TestANodeIsToldOfItsStayUntilItAnswers(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.wantStays(t, 5000, stayOf("n1", tag, 1000, 0), stayOf("n2", tag, 1000, 0))
	d.tell(counted(tag, "n1", 1000, 5000, 2000))
	d.wantStays(t, 5100)
	d.wantStays(t, 5000+askGap, stayOf("n2", tag, 1000, 0))
	d.wantStays(t, 5001+tallyAge, stayOf("n1", tag, 1000, 0), stayOf("n2", tag, 1000, 0)) // its agent may have restarted
	d.end(12_000)
	d.wantStays(t, 12_000, stayOf("n1", tag, 1000, 12_000), stayOf("n2", tag, 1000, 12_000))
	d.tell(closed(counted(tag, "n1", 1000, 12_000, 2000)), counted(tag, "n2", 1000, 12_000, 2000))
	d.wantStays(t, 12_000+askGap, stayOf("n2", tag, 1000, 12_000))
}

func TestANodeIsToldOfTheEndThatItMissedWithItsNextJob(t *testing.T) {
	d := newDesk()
	first := d.tag()
	d.end(11_000)
	d.Stays(11_000)
	d.now = 11_100
	d.ask(state.Request{Kind: state.StartJob, Name: "7", Nodes: "n2"})
	d.wantStays(t, 11_100, stayOf("n2", first, 1000, 11_000), stayOf("n2", d.tag(), 11_100, 0))
}

func TestANodeThatCountsForAnUnknownJobIsToldToStop(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.tellAt(5000, counted(tag, "n1", 1000, 5000, 1), counted(tag, "n2", 1000, 5000, 1), counted(tag+1, "n2", 0, 5000, 1))
	d.wantStays(t, 5000, wire.NodeStay{Node: "n2", Stay: wire.Stay{Job: tag + 1, Void: true}})
}

func TestATallyThatRanPastTheEndBringsNoEnergyOfTheNextJob(t *testing.T) {
	d := newDesk()
	overran := counted(d.tag(), "n1", 1000, 13_000, 1200)
	overran.Joules, overran.Peak = 10*1200+2*3000, 3000
	d.tellAt(13_000, overran)
	d.end(11_000)
	if got := d.record(); got.Sums.Joules != 12_000 || got.Measured > 10_000 {
		t.Errorf("%+v", got)
	}
}

func TestTwoMachinesUnderOneNameMakeNoRecordLongerThanItsRun(t *testing.T) {
	d := newDesk()
	first, twin := counted(d.tag(), "n1", 1000, 8000, 2000), closed(counted(d.tag(), "n1", 1000, 11_000, 2000))
	twin.ID++
	d.end(11_000)
	d.tell(first, twin)
	if got := d.record(); got.Measured != 10_000 || got.Sums.Joules != 20_000 {
		t.Errorf("%+v", got)
	}
}

func TestARestartedAgentLeavesAGapAndLosesNoEarlierEnergy(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.tellAt(5000, counted(tag, "n1", 1000, 5000, 1000))
	_, a := newKeeper(t)
	must(a.save(nil, d.pieces()))
	d.Book = must(a.book()) // and so does the root
	d.end(11_000)
	restarted := closed(counted(tag, "n1", 8000, 11_000, 1000))
	restarted.ID++
	d.tell(restarted, closed(counted(tag, "n2", 1000, 11_000, 1000)))
	if got := d.record(); got.Sums.Joules != 17_000 || got.Sums.Gap != 3000 || got.Mean() != 2000 {
		t.Errorf("%+v", got)
	}
}

// The run is as a root of the last release saved it, with a tally of 4 s from each of its nodes.
func TestAJobThatRunsThroughAnUpgradeKeepsItsEnergy(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	saved := func(id uint32) []any {
		tally := map[string]any{"Job": tag, "ID": id, "Age": 4000, "Millis": 4000, "Joules": 4000, "Edges": nil}
		return []any{tally, 5000, []int{2000, 1000}, []int{5000, 4000}, 1000}
	}
	old := map[any]any{1: "7", 2: 1000, 7: 2, "Tags": []uint32{tag}, "Size": 2, "Resized": 1000, "Tallies": map[uint32]any{1: saved(1), 2: saved(2)}}
	_, a := newKeeper(t)
	must(a.save(nil, [][]byte{d.pieces()[0], encode(old)}))
	d.Book = must(a.book())
	d.follower.Forget()
	d.follow()
	d.tellAt(9000, wire.Tally{Job: tag, ID: 1, Seq: 8000, Millis: 8000, Joules: 8000}) // its agent is not yet upgraded
	d.end(11_000)
	d.tell(closed(counted(tag, "n2", 6000, 11_000, 1000)))
	if got := d.record(); got.Sums.Joules != 17_000 || got.Sums.Gap != 3000 || got.Withheld.Known {
		t.Errorf("%+v", got)
	}
}

func TestARecordThatHasBeenReadIsOnDisk(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.end(dayMillis)
	d.tell(closed(counted(tag, "n1", 1000, dayMillis, 1000)), closed(counted(tag, "n2", 1000, dayMillis, 1000)))
	k, a := newKeeper(t)
	k.book, k.Now = d.Book, func() time.Time { return time.UnixMilli(d.now) }
	if read, stored := must(k.Job(t.Context(), "7")), must(a.records("7", 1)); len(stored) != 1 || stored[0].Sums != read[0].Sums {
		t.Errorf("read %+v, and stored %+v", read, stored)
	}
}

func TestARunningJobShowsEvenAShortGap(t *testing.T) {
	d := newDesk()
	paused := counted(d.tag(), "n1", 1000, 6000, 1)
	paused.Millis -= 1500
	d.tellAt(6000, paused, counted(d.tag(), "n2", 1000, 5900, 1))
	if got := d.record().Sums.Gap; got != 1500 {
		t.Errorf("the gap is %d ms", got)
	}
}

func TestAJobThatChangesStaysOneRun(t *testing.T) {
	d := newDesk()
	first := d.tag()
	d.now = 2000
	d.ask(state.Request{Kind: state.SetJobPriority, Name: "7", Priority: power.High})
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "7", Nodes: "n[1-3]"}}})
	second := d.tag()
	d.now = 9000
	d.ask(state.Request{Kind: state.RemoveNodes, Nodes: "n2"})
	released := state.Progress{Fence: d.state.Enclaves[0].Fence, Step: wire.Step{Node: "n2", Released: d.state.Node("n2").Leaving}}
	d.state.Apply(d.state.Revision+1, state.Command{Update: &state.Update{Progress: []state.Progress{released}}})
	d.now = 9900 // as on a root that applies it late
	d.follow()
	d.end(10_000)
	d.wantStays(t, 10_000, stayOf("n1", first, 1000, 2000), stayOf("n1", second, 2000, 10_000),
		stayOf("n2", first, 1000, 2000), stayOf("n2", second, 2000, 9000), stayOf("n3", second, 2000, 10_000))
	d.tell(closed(counted(first, "n1", 1000, 2000, 10)), closed(counted(second, "n2", 3000, 4000, 10)))
	if got := d.Records(d.now, "7"); len(got) != 1 || got[0].Sums != (Sums{Jobs: 1, Joules: 20, Had: 25_000, Gap: 23_000}) || got[0].Priority != power.High {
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

func TestARootThatMissesAChangeOfNodesBillsNoneThatItMayHaveLost(t *testing.T) {
	d := newDesk()
	first := d.tag()
	d.now = 3000
	d.ask(state.Request{Kind: state.StartJob, Name: "8", Nodes: "n9"})
	for _, missed := range []state.Request{
		{Kind: state.ReconcileJobs, At: 5000, Jobs: []state.ListedJob{{Name: "7", Nodes: "n3"}}},
		{Kind: state.SetCap, At: 9000, Watts: 190_000},
	} {
		d.state.Apply(d.state.Revision+1, state.Command{Request: &missed})
	}
	d.state, d.now = must(state.Restore(d.state.Snapshot())), 10_000
	d.follow()
	d.wantStays(t, 10_000, stayOf("n1", first, 1000, 3000), stayOf("n2", first, 1000, 3000), stayOf("n3", d.tag(), 9000, 0))
}

func TestAGuessedEndIsNotTheTimeOfARestart(t *testing.T) {
	d := newDesk()
	d.state, d.now = must(state.Restore(d.state.Snapshot())), 50_000
	d.follow()
	d.state.Apply(d.state.Revision+1, state.Command{Request: &state.Request{Kind: state.EndJob, Name: "7", At: 2000}})
	d.state = must(state.Restore(d.state.Snapshot()))
	d.follow()
	if got := d.record(); !got.EndGuessed || got.Ended > 2000 {
		t.Errorf("%+v", got)
	}
}

func TestAnEndThatIsSavedAfterALaterChangeKeepsItsDate(t *testing.T) {
	d := newDesk()
	first := d.tag()
	d.now = 5000
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "7", Nodes: "n1"}}})
	second := d.tag()
	d.end(3000)
	d.wantStays(t, 6000, stayOf("n1", first, 1000, 3000), stayOf("n1", second, 5000, 5000), stayOf("n2", first, 1000, 3000))
	if got := d.record(); got.Ended != 3000 || got.Sums.Had != 4000 {
		t.Errorf("%+v", got)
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
		d.tell(wire.Tally{Node: "n1", Job: d.tag(), Dated: true, Seq: uint64(at), Through: at, Millis: uint64(at - 1000), Throttled: [wire.Causes]uint64{wire.ByCap: millis, wire.ByCircuit: 7}})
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

func TestARecordIsTheSameOnARootWithAWrongClockOrOneThatRestarted(t *testing.T) {
	recordOf := func(ahead int64) Record {
		d := newDesk()
		tag := d.tag()
		d.end(11_000)
		d.Runs[0].Opened, d.Runs[0].Closed = 1000+ahead, 11_000+ahead
		d.tellAt(11_000+ahead, closed(counted(tag, "n1", 1000, 11_000, 2000)))
		return d.record()
	}
	for _, ahead := range []int64{-500, 3000, dayMillis} {
		if right, other := recordOf(0), recordOf(ahead); !reflect.DeepEqual(right, other) || other.better(&right) {
			t.Errorf("with a clock %d ms ahead, %+v is not %+v", ahead, other, right)
		}
	}
}

func TestATallyThatWasCountedAgainReplacesTheRecordWhetherHigherOrLower(t *testing.T) {
	for _, watts := range []uint64{1000, 3000} {
		d := newDesk()
		first, again := closed(counted(d.tag(), "n1", 1000, 11_000, 2000)), closed(counted(d.tag(), "n1", 1000, 11_000, watts))
		again.Seq++
		d.end(11_000)
		d.tell(first)
		before := d.record()
		d.tell(again, first)
		if got := Best(before, d.record()).Sums.Joules; got != 10*int64(watts) {
			t.Errorf("at %d W the record has %d J", watts, got)
		}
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
			d.tell(counted(d.tag(), fmt.Sprint("n", id+1), 0, 1, 1))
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
		d.Apply(d.now, Changes{jobs: []changedJob{{&state.Job{Name: name, Started: uint64(i + 1)}, 64, func() string { return "n[1-64]" }}}})
		for id := range uint32(64 * talliesPerNode) {
			d.tell(wire.Tally{Node: fmt.Sprint("n", id%64+1), Job: d.Runs[i+1].Tags[0], ID: id, Seq: 1, Dated: true})
		}
		d.Ended(d.now)
	}
	last := d.Runs[len(d.Runs)-1]
	if _, spare := d.countTallies(); spare > maxSpare+64*talliesPerNode || last.tallies() != 64 {
		t.Errorf("%d tallies are spare, and the last job has %d", spare, last.tallies())
	}
}

func TestAStartThatTakesANodeFromAnOldJobListsNoNodesOfThat(t *testing.T) {
	d := newDesk()
	for i := range state.MaxJobsPerNode {
		d.ask(state.Request{Kind: state.StartJob, Name: fmt.Sprint("guest", i), Nodes: "n2"})
	}
	if has, placings := d.state.Job("7").Size(), d.Runs[0].Placings; has != 1 || len(placings) != 1 || placings[0].Size != 2 {
		t.Errorf("the job has %d nodes, and the book %+v", has, placings)
	}
}

func TestAStartOnSharedNodesTellsTheBookOfNoOtherJob(t *testing.T) {
	d := newDesk()
	d.state.Apply(d.state.Revision+1, state.Command{Request: &state.Request{Kind: state.StartJob, Name: "8", Nodes: "n[1-2]"}})
	if changes, _ := d.follower.Follow(d.state); len(changes.jobs) != 1 {
		t.Errorf("%d jobs changed", len(changes.jobs))
	}
}

func TestANodeWhoseTallyOpensAgainIsCountedAsClosedOnce(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.end(11_000)
	for seq, isClosed := range []bool{true, false, true} {
		tally := counted(tag, "n1", 1000, 11_000, 2000)
		tally.Seq, tally.Closed = uint64(1+seq), isClosed
		d.tell(tally)
	}
	if !d.Runs[0].lacksTallies() {
		t.Error("it no longer waits for n2")
	}
}
