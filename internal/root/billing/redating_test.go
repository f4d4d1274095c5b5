package billing

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

// reviveFromFile returns a job of 20 s that the backup lacks, 10 s after the crash.
func (w *world) reviveFromFile() Key {
	backup := w.backUp()
	job := w.start("7", 1, 1)
	w.pass(20_000)
	file := w.book.Bequest(w.book.Find(job))
	w.clock.Now += 10_000
	w.restore(backup, 2)
	w.collector.Inherit([]Inheritance{file}, func(string) ranges.Set { return ranges.Of(1) })
	w.pass(10_000)
	return job
}

func TestARunThatIsDatedAsEndingWithinItsCopyIsCountedAgain(t *testing.T) {
	w := newWorld(t)
	job := w.reviveFromFile()
	w.end(job, 26_000, Dated)
	w.pass(2000)
	w.wantBill(job, 21_000, 14_000, 0)
}

func TestTheGapAfterAGuessedEndStopsWhereTheNextRunIsDated(t *testing.T) {
	w := newWorld(t)
	job := w.reviveFromFile()
	w.entry(w.book.ConfirmAll)
	w.place(Key{"7", noon + 30_000}, power.Normal, ranges.Of(1))
	if w.pass(4000); w.last(job).Measured+w.last(job).Sums.Gap != 30_000 {
		t.Errorf("the next run begins after 30 s, and this one has %+v", w.last(job))
	}
}

func TestARunThatBeganInAnOutageIsCharged(t *testing.T) {
	w := newWorld(t)
	w.reviveFromFile()
	w.collector.Unrecorded(noon+20_000, noon+30_000)
	w.pass(2000)
	job := w.place(Key{"8", noon + 22_000}, power.Normal, ranges.Of(2))
	w.end(job, 0, Noticed)
	w.pass(2000)
	w.wantBill(job, 60_000, 20_000, 0)
}

func TestDatesCorrectAKeptRecord(t *testing.T) {
	for _, inBackup := range []bool{true, false} {
		w := newWorld(t)
		backup := w.backUp()
		job := w.start("7", 1, 2)
		if inBackup {
			backup = w.backUp()
		}
		w.pass(20_000)
		w.end(job, 0, Noticed)
		w.pass(2000)
		kept := w.last(job)
		w.restore(backup, 2)
		offer := func() {
			w.pass(1000)
			w.collector.Yield(&kept, ranges.Of(1, 2))
			w.pass(1000)
		}
		offer()
		w.end(job, 4000, Dated)
		w.entry(func() { w.book.Resize(w.book.RunsOf("7"), noon+10_000, noon+20_000, ranges.Of(1), "") })
		if offer(); w.wantBill(job, 60_000, 30_000, 0).Corrects != kept.Number {
			t.Errorf("%+v does not correct %+v", w.last(job), kept)
		}
	}
}

// keepRecord returns the record of a job of 20 s on node 1, which has been offered to the book after a restore.
func (w *world) keepRecord(inBackup bool) Record {
	backup := w.backUp()
	job := w.start("7", 1, 1)
	if inBackup {
		backup = w.backUp()
	}
	w.pass(20_000)
	w.end(job, 0, Noticed)
	w.pass(2000)
	kept := w.last(job)
	w.restore(backup, 2)
	w.collector.Yield(&kept, ranges.Of(1))
	w.pass(2000)
	return kept
}

func TestADateLeavesAKeptRecordTheEnergyThatItsNodesHaveForgotten(t *testing.T) {
	w := newWorld(t)
	job := w.keepRecord(false).Key
	w.silent = ranges.Of(1)
	w.end(job, 6000, Dated)
	w.elect()
	w.pass(5000)
	w.wantBill(job, 27_000, 18_000, 0)

	w.end(job, 27_000, Dated) // most of the sum is now of other time
	w.pass(5000)
	w.wantBill(job, 0, 2000, 2000)
}

func TestAKeptRecordPaysForItsTimeAfterADatedSuspension(t *testing.T) {
	for _, c := range []struct {
		inBackup      bool
		silent        ranges.Set
		before, after int64
	}{{false, nil, 7000, 17_000}, {true, nil, 7000, 17_000}, {false, ranges.Of(1), 7500, 16_500}, {true, ranges.Of(1), 7500, 16_500}} {
		w := newWorld(t)
		kept := w.keepRecord(c.inBackup)
		w.silent = c.silent
		w.end(kept.Key, 19_000, Dated)
		resumed := w.place(Key{"7", noon + 9000}, power.Normal, ranges.Of(1))
		w.end(resumed, 4000, Dated)
		w.pass(5000)
		w.collector.Yield(&kept, ranges.Of(1))
		w.pass(5000)
		w.wantBill(kept.Key, c.before, 5000, 0)
		w.wantBill(resumed, c.after, 11_000, 0)
	}
}

func TestAKeptRecordStandsIfTheBookHasOnlyLostItsGrowth(t *testing.T) {
	for _, ago := range []int64{2000, 5000} {
		w := newWorld(t)
		job := w.start("7", 1, 1)
		backup := w.backUp()
		w.pass(2000)
		w.place(job, power.Normal, ranges.Of(1, 2))
		w.pass(20_000)
		w.end(job, 0, Noticed)
		w.pass(2000)
		kept := w.last(job)
		w.restore(backup, 2)
		w.end(job, ago, Dated)
		w.pass(4000)
		w.collector.Yield(&kept, ranges.Of(1, 2))
		if w.pass(2000); w.last(job).Corrects == kept.Number {
			t.Errorf("%+v replaces %+v", w.last(job), kept)
		}
	}
}

func TestAKeptRecordOfAnUnevenDrawShowsAGapWhenItIsCut(t *testing.T) {
	w := newWorld(t)
	w.edit = func(a *wire.Answer) { a.Draws[0] = 2000 }
	job := w.keepRecord(false).Key
	w.silent = ranges.Of(1)
	w.end(job, 7000, Dated) // its last 3 s had 5 kJ, which is more than their share
	w.pass(5000)
	w.wantBill(job, 24_000, 17_000, 3000)
}

func TestARunSinceTheNewestKeptRecordIsCharged(t *testing.T) {
	w := newWorld(t)
	kept := w.keepRecord(false)
	kept.ID = "one that the book has not reopened"
	w.collector.Unrecorded(noon+21_900, noon+22_000)
	w.pass(1000)
	w.collector.UnrecordedAfter([]Record{kept})
	w.pass(1000)
	job := w.place(Key{"8", noon + 19_000}, power.Normal, ranges.Of(2))
	w.end(job, 0, Noticed)
	w.pass(2000)
	w.wantBill(job, 18_000, 7000, 1000)
}

func TestARunBeforeAReopenedRecordPaysWhereThatHasNot(t *testing.T) {
	w := newWorld(t)
	kept := w.keepRecord(false)
	w.collector.UnrecordedAfter([]Record{kept})
	w.pass(2000)
	job := w.place(Key{"8", noon + 10_000}, power.Normal, ranges.Of(1, 2))
	w.end(job, 4000, Dated)
	w.pass(2000)
	w.wantBill(job, 3000+36_000, 24_000, 10_000)
}

func TestDatesAddNoSecondRunBesideAKeptRecordWithAGap(t *testing.T) {
	w := newWorld(t)
	backup := w.backUp()
	w.pass(30_000)
	w.restore(backup, 2)
	job := w.place(Key{"7", noon + 10_000}, power.Normal, ranges.Of(1))
	w.end(job, 10_000, Dated)
	w.pass(1000)
	w.collector.Yield(&Record{Label: Label{Key: Key{"7", noon + 11_000}}, Nodes: 1, Ended: noon + 20_000, Lasted: 9000, Number: 1<<32 + 1}, ranges.Of(1))
	w.pass(1000)
	w.wantBill(job, 0, 0, 0)
}

func TestACopyOfNoLengthLeavesEarlierTimeOpenToDates(t *testing.T) {
	w := newWorld(t)
	backup := w.backUp()
	w.pass(20_000)
	file := w.book.Bequest(w.book.Find(w.start("7", 1, 1)))
	w.restore(backup, 2)
	w.collector.Inherit([]Inheritance{file}, func(string) ranges.Set { return ranges.Of(1) })
	w.pass(1000)
	w.collector.UnrecordedAfter([]Record{file.Record})
	w.pass(1000)
	earlier := w.place(Key{"7", noon + 10_000}, power.Normal, ranges.Of(1))
	w.end(earlier, 2000, Dated)
	w.pass(2000)
	w.wantBill(earlier, 15_000, 10_000, 0)
}

func TestARunBeforeACopyPaysWhereThatHasNot(t *testing.T) {
	w := newWorld(t)
	backup := w.backUp()
	w.pass(20_000)
	running := w.start("7", 1, 1)
	w.pass(11_000)
	file := w.book.Bequest(w.book.Find(running))
	w.restore(backup, 2)
	w.collector.Inherit([]Inheritance{file}, func(string) ranges.Set { return ranges.Of(1) })
	w.pass(1000)
	w.collector.UnrecordedAfter([]Record{file.Record})
	w.pass(1000)
	other := w.place(Key{"8", noon + 10_000}, power.Normal, ranges.Of(1, 2))
	w.end(other, 8000, Dated)
	w.pass(2000)
	if got := w.last(other); got.Sums.Had != 30_000 || got.Sums.Gap != 5000 {
		t.Errorf("of 15 s on two nodes, the copy has paid for 5 s on one, and the record is %+v", got)
	}
}

func TestARunThatDatesPutWhollyOnOtherNodesNamesThose(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 2)
	w.pass(4000)
	w.end(job, 0, Noticed)
	w.entry(func() { w.book.Resize(w.book.RunsOf("7"), noon, noon+4000, ranges.Of(3), "n3") })
	w.pass(2000)
	if r := w.wantBill(job, 18_000, 4000, 0); r.AllNodes() != "n3" || r.Nodes != 1 {
		t.Errorf("it has the %d nodes %s", r.Nodes, r.AllNodes())
	}
}
