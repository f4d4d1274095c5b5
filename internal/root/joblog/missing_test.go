package joblog

import (
	"math"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// joiner returns a root that gets d's state as a snapshot. It has d's book as of some pieces, or a new disk.
func (d *desk) joiner(t *testing.T, pieces [][]byte) *desk {
	_, a := newKeeper(t)
	must(a.save(nil, pieces))
	late := &desk{Book: must(a.book()), state: must(state.Restore(d.state.Snapshot())), now: d.now}
	late.follow()
	return late
}

func wantBetter(t *testing.T, right, wrong Record) {
	t.Helper()
	if !right.better(&wrong) || wrong.better(&right) {
		t.Errorf("%+v does not replace %+v", right, wrong)
	}
}

func TestARootThatSkippedAGuestDoesNotBillItsTimeAgain(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.now = 5000
	saved := d.pieces()
	d.ask(state.Request{Kind: state.StartJob, Name: "guest", Nodes: "n[1-2]"})
	d.tell(closed(tag, 1, 4000, 1000), closed(tag, 2, 4000, 1000))
	guest := wire.JobTag(d.state.Job("guest").Key())
	d.now = 25_000
	d.ask(state.Request{Kind: state.EndJob, Name: "guest"})
	d.now = 30_000
	late := d.joiner(t, saved)
	for _, root := range []*desk{d, late} {
		root.end(35_000)
		for id := range uint32(2) {
			after := closed(tag, 3+id, 10_000, 1000)
			after.Previous = guest
			root.tell(after)
		}
	}
	if got := late.record().Sums.Joules; got != 20_000 {
		t.Errorf("the late root bills %d J", got)
	}
	wantBetter(t, d.record(), late.record())
}

func TestARootThatNeverKnewSomeNodesLosesThoughItSeesNoGap(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.tellAt(6000, wire.Tally{Job: tag, ID: 1, Age: 5000, Millis: 5000, Joules: 5000})
	d.now = 10_000
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "7", Nodes: "n2"}}})
	late := d.joiner(t, nil)
	for _, root := range []*desk{d, late} {
		for _, age := range []uint64{10_000, 15_000} {
			root.tellAt(1000+int64(age), wire.Tally{Job: tag, ID: 2, Age: age, Millis: age, Joules: age})
		}
		root.end(21_000)
		root.tell(closed(tag, 2, 20_000, 1000))
	}
	wantBetter(t, d.record(), late.record())
}

func TestARootThatReadsTalliesLateBillsNoMoreThanTheRunAndLoses(t *testing.T) {
	recordAt := func(at int64) Record {
		d := newDesk()
		tag := d.tag()
		d.end(1300)
		d.tellAt(at, closed(tag, 1, 300, 2000), closed(tag, 2, 300, 2000))
		return d.record()
	}
	right, paused := recordAt(1300), recordAt(21_300)
	if paused.Measured > 600 || paused.Sums.Joules > 1200 {
		t.Errorf("%+v", paused)
	}
	wantBetter(t, right, paused)
}

func TestARootThatHeardNothingForAWhileLosesUnlessItMeasuredMore(t *testing.T) {
	recordOf := func(every int64, nodes uint32) Record {
		d := newDesk()
		tag := d.tag()
		for age := every; age < 60_000; age += every {
			for id := range nodes {
				d.tellAt(1000+age, wire.Tally{Job: tag, ID: id, Age: uint64(age), Millis: uint64(age)})
			}
		}
		d.end(61_000)
		for id := range nodes {
			d.tell(closed(tag, id, 60_000, 1000))
		}
		return d.record()
	}
	wantBetter(t, recordOf(5000, 2), recordOf(50_000, 2))
	wantBetter(t, recordOf(50_000, 2), recordOf(5000, 1))
}

func TestGuessesDoNotReplaceASealedDay(t *testing.T) {
	present, a := newKeeper(t)
	records := []Record{ended("1", 101, "ana", 100), ended("2", 101, "ana", 100), ended("3", 100, "ana", 100)}
	returning, b := newKeeper(t)
	for _, r := range records {
		guess := ended(r.ID, 100, "ana", 55)
		guess.EndGuessed = true
		must(b.save([]Record{guess}, nil))
	}
	for day := range Day(JobDays) {
		records = append(records, ended("other", 102+day, "bob", 1))
		records[len(records)-1].Started = int64(day)
	}
	must(a.save(records, nil))
	must(returning.copyAll(1, feedOf(present)))
	must(present.copyAll(3, feedOf(returning)))
	for _, k := range []*Keeper{present, returning} {
		if got := must(k.Usage(ByUser, 0, 1000)).Names["ana"]; got != (Sums{Jobs: 3, Joules: 300}) {
			t.Errorf("%+v", got)
		}
	}
}

func TestNothingCountsAfterAJobsEndHoweverLateItsNodesHear(t *testing.T) {
	for _, late := range []uint64{10_000, 31_000, 50_000, 200_000} {
		d := newDesk()
		tally := closed(d.tag(), 1, 5000+late, 2000)
		tally.Throttled[wire.NoLease], tally.Withheld = late-3000, 9000
		d.end(6000)
		d.tellAt(6000+int64(late), tally)
		got := d.record()
		leased := int64(9000*8000/(5000+late)) * min(d.record().Measured, 1) // the part of the bound for the 8 s with a lease, unless all is a gap
		if got.Sums.Joules != 2*got.Measured || got.Sums.Throttled != 0 || got.Sums.Withheld < leased-1 || got.Sums.Withheld > leased+1 || got.Measured != 5000 && late < maxLate || got.Measured > 5000 {
			t.Errorf("%d ms late: %+v", late, got)
		}
	}
}

func TestAJobThatARestoreBringsBackIsBilledOnlyIfItRanOn(t *testing.T) {
	for ranOn, want := range map[bool]int64{true: 120_000, false: 0} {
		d := newDesk()
		restored := state.New()
		restored.Apply(1, state.Command{Genesis: &state.Genesis{Epoch: 40, Backup: d.state.Snapshot()}})
		d = &desk{Book: NewBook(), state: restored, now: 40_500}
		d.follow()
		tag := d.tag()
		tally := wire.Tally{Job: tag, Previous: 99, Age: 4000, Millis: 4000}
		if ranOn {
			tally.Age, tally.Millis = 44_000, 44_000
		}
		d.tellAt(45_000, tally)
		d.end(61_000)
		for id := range uint32(2) {
			d.tell(closed(tag, id, tally.Millis+16_000, 1000))
		}
		if got := d.record(); got.Sums.Joules != want || got.EndGuessed == ranOn {
			t.Errorf("if it ran on is %v: %+v", ranOn, got)
		}
	}
}

func TestAJobThatShrinksHasItsTrueMeanDraw(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.now = 11_000
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "7", Nodes: "n1"}}})
	d.tell(closed(tag, 2, 10_000, 2000))
	d.end(21_000)
	d.tell(closed(tag, 1, 20_000, 2000))
	if got := d.record(); got.Mean() != 3000 || got.Members != "n[1-2]" {
		t.Errorf("%+v has a mean of %v", got, got.Mean())
	}
}

func TestANodeCountsForAJobAfterAnyNumberOfGuests(t *testing.T) {
	const turns = 2000
	d := newDesk()
	tag := d.tag()
	for id := range uint32(turns) {
		tally := closed(tag, id, 1000, 1000)
		tally.Previous = tag
		d.tellAt(d.now+2000, tally)
		d.Ended(d.now)
	}
	if got := d.record().Sums.Joules; math.Abs(float64(got-turns*1000)) > 1 || len(d.Runs[0].Tallies) > turns/4 {
		t.Errorf("it has %d J, and keeps %d tallies", got, len(d.Runs[0].Tallies))
	}
}

func TestTwoAgentsWithOneTallyIDBothCountOnce(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.end(11_000)
	for _, run := range []uint32{0, 5, 6, 0, 6, 5} { // 0 has come through an older manager
		tally := closed(tag, 1, 10_000, 1000)
		tally.Run = run
		if run == 0 {
			tally.Edges = nil
		}
		d.tell(tally)
	}
	if got := d.record().Sums; got.Joules != 20_000 || len(d.Runs[0].Tallies) != 2 {
		t.Errorf("%+v", got)
	}
}

func TestANodeThatWasCutOffAsTheJobGaveItUpCountsOnlyUntilThen(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.tellAt(5000, wire.Tally{Job: tag, ID: 2, Age: 4000, Millis: 4000, Joules: 4000})
	d.now = 6000
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "7", Nodes: "n1"}}})
	for age := uint64(5000); age < 40_000; age += 5000 {
		d.tellAt(1000+int64(age), wire.Tally{Job: tag, ID: 1, Age: age, Millis: age, Joules: 3 * age})
	}
	d.tell(closed(tag, 2, 35_000, 1000))
	d.end(41_000)
	d.tell(closed(tag, 1, 40_000, 3000))
	if got := d.record().Sums; got.Joules != 125_000 || got.Gap != 0 {
		t.Errorf("%+v", got)
	}
}

func TestALateEndInAnUnevenStretchLeavesAGap(t *testing.T) {
	d := newDesk()
	tally := closed(d.tag(), 1, 26_000, 2000)
	tally.Edges.Closing = wire.Recent{{Millis: 17_000, Watts: 2000}, {Millis: 5000, Watts: 2000, Uneven: 1500}, {Millis: 9000, Watts: 2000}}
	d.end(7000)
	d.tellAt(27_000, tally, closed(tally.Job, 2, 26_000, 2000))
	if got := d.record().Sums; got.Joules != 20_000 || got.Gap != 2000 {
		t.Errorf("%+v", got)
	}
}

func TestAListDatesAnEndWhoseNoticeWasLost(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.now = 31_000
	d.ask(state.Request{Kind: state.ReconcileJobs, Notes: state.ListNotes{Ended: map[string]int64{"7": 6000}}})
	d.tell(closed(tag, 1, 30_000, 2000), closed(tag, 2, 30_000, 2000))
	if got := d.record(); got.Ended != 6000 || got.Sums != (Sums{Jobs: 1, Joules: 20_000, Had: 10_000}) {
		t.Errorf("%+v", got)
	}
}

func TestASharedNodeCountsOnceAmongItsPriority(t *testing.T) {
	d := newDesk()
	d.ask(state.Request{Kind: state.StartJob, Name: "8", Nodes: "n[1-3]"})
	if got := d.Classes(d.now)[power.Normal]; got.Jobs != 2 || got.Nodes != 3 {
		t.Errorf("%+v", got)
	}
}

func TestAStartThatAFastClockDatedCostsNoEnergy(t *testing.T) {
	d := newDesk()
	d.state.Apply(d.state.Revision+1, state.Command{Request: &state.Request{Kind: state.StartJob, Name: "8", Nodes: "n9", At: d.now + 3_600_000}})
	d.follow()
	tag := wire.JobTag(d.state.Job("8").Key())
	d.now = 11_000
	d.ask(state.Request{Kind: state.EndJob, Name: "8"})
	d.tell(closed(tag, 1, 10_000, 2000))
	if got := d.Records(d.now, "8")[0].Sums; got != (Sums{Jobs: 1, Joules: 20_000, Had: 10_000}) {
		t.Errorf("%+v", got)
	}
}
