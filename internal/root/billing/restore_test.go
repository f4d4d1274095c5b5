package billing

import (
	"testing"

	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

func (w *world) backUp() Image {
	w.entry(func() {})
	return copied(w.book.Image())
}

func (w *world) restore(backup Image, epoch uint64) {
	w.book, w.asked = new(Book), nil
	w.book.Load(copied(backup))
	w.elect()
	w.entry(func() { w.book.Recover(epoch, backup.Head.Now, 0) })
}

// restartAgents has them forget all that they have measured.
func (w *world) restartAgents() {
	restarted := w.clock.Now
	w.edit = func(a *wire.Answer) {
		if a.From < restarted {
			a.Counts = wire.Counts{}
		}
	}
}

func TestARunThatTheBackupHasKeepsWhatAFileHadMeasured(t *testing.T) {
	for restarted, gap := range map[bool]int64{false: 0, true: 6000} {
		w := newWorld(t)
		job := w.start("7", 1, 1)
		w.pass(10_000)
		backup := w.backUp()
		w.pass(50_000)
		w.entry(func() {})
		file := w.book.Bequest(w.book.Find(job))
		if w.clock.Now += 4000; restarted {
			w.restartAgents()
		}
		w.restore(backup, 2)
		w.entry(w.book.ConfirmAll)
		for range 2 {
			w.pass(30_000)
			w.collector.Inherit([]Inheritance{file}, func(string) ranges.Set { return nil })
		}
		w.end(job, 0, Noticed)
		w.pass(1000)
		w.wantBill(job, (124_000-gap)*3/2, 124_000, gap)
	}
}

func TestARecordHasItsPartAfterEachRecovery(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 1)
	for epoch := range uint64(2) {
		w.pass(40_000)
		w.restore(w.backUp(), 2+epoch)
		w.entry(w.book.ConfirmAll)
	}
	w.pass(60_000)
	w.end(job, 0, Noticed)
	w.pass(1000)
	first := w.last(job).Afterwards
	if second := first.Afterwards; first.Measured != 100_000 || second == nil || second.Measured != 60_000 || second.Number == first.Number {
		t.Errorf("the parts are %+v and %+v", first, second)
	}
}

func TestAnOutageDoesNotUseUpTheTimeForInheritances(t *testing.T) {
	w := newWorld(t)
	w.start("7", 1, 1)
	w.restore(w.backUp(), 2)
	w.clock.Now += 2 * Memory.Milliseconds()
	w.entry(w.book.ConfirmAll)
	atFirst := w.book.Inheriting()
	if w.pass(Memory.Milliseconds() + 4000); !atFirst || w.book.Inheriting() {
		t.Errorf("it takes them is %v at first, and %v after an hour", atFirst, w.book.Inheriting())
	}
}

func TestAnEarlierDateCorrectsAKeptRecord(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 1)
	w.pass(4000)
	backup := w.backUp()
	w.pass(20_000)
	w.end(job, 0, Noticed)
	w.pass(1000)
	kept := w.last(job)
	w.restore(backup, 2)
	w.end(job, 17_000, Dated)
	w.pass(2000)
	w.collector.Yield(&kept, ranges.Of(1))
	w.pass(1000)
	if r := w.wantBill(job, 12_000, 8000, 0); r.Corrects != kept.Number {
		t.Errorf("%+v does not correct %+v", r, kept)
	}
}

func TestAJobThatAListLacksPaysUntilTheLastListThatAFileKnew(t *testing.T) {
	for _, inBackup := range []bool{true, false} {
		w := newWorld(t)
		backup := w.backUp()
		job := w.start("7", 1, 1)
		if inBackup {
			backup = w.backUp()
		}
		w.pass(10_000)
		w.entry(w.book.ConfirmAll)
		w.pass(6000)
		file := w.book.Bequest(w.book.Find(job))
		w.restore(backup, 2)
		w.collector.Inherit([]Inheritance{file}, func(string) ranges.Set { return nil })
		if w.pass(2000); inBackup {
			w.end(job, 0, Unlisted)
		}
		w.entry(w.book.ConfirmAll)
		if w.pass(4000); w.last(job).Sums.Joules != 15_000 {
			t.Errorf("it was listed after 15 kJ, and has the record %+v", w.last(job))
		}
	}
}

func TestAFileOfFormat3RevivesAJobThatItsBackupLacks(t *testing.T) {
	w := newWorld(t)
	file := Inheritance{Record: Record{Label: Label{Key: Key{"7", noon}}, Nodes: 2, Measured: 50_000, Sums: Sums{Had: Forever, Joules: 90_000}}}
	w.clock.Now += 30_000
	w.entry(func() {
		w.book.Open(1, true)
		w.book.Recover(2, 0, 0)
	})
	w.collector.Inherit([]Inheritance{file}, nil)
	w.pass(4000)
	w.wantBill(file.Key, 90_000, 50_000, 10_000)
}

func TestACopyThatOutlastsItsRunIsChargedOnlyForWhatIsSure(t *testing.T) {
	for guest, want := range map[int64]Sums{0: {Joules: 28_000, Gap: 1000}, 2000: {Joules: 25_000, Gap: 3000}} {
		w := newWorld(t)
		w.edit = func(a *wire.Answer) { a.Draws[0] = 2000 }
		job := w.start("7", 1, 1)
		if guest > 0 {
			other := w.start("8", 1, 1)
			w.pass(guest)
			w.end(other, 0, Noticed)
		}
		backup := w.backUp()
		w.pass(20_200 - guest)
		file := w.book.Bequest(w.book.Find(job))
		w.restartAgents()
		w.restore(backup, 2)
		w.collector.Inherit([]Inheritance{file}, func(string) ranges.Set { return nil })
		w.end(job, 1200, Dated)
		w.pass(4000)
		w.wantBill(job, want.Joules, 19_000, want.Gap)
	}
}

func TestACopyOfARunThatHadJustBegunLeavesAGap(t *testing.T) {
	w := newWorld(t)
	backup := w.backUp()
	job := w.start("7", 1, 1)
	file := w.book.Bequest(w.book.Find(job))
	w.clock.Now += 8000
	w.restore(backup, 2)
	w.collector.Inherit([]Inheritance{file}, func(string) ranges.Set { return ranges.Of(1) })
	w.pass(4000)
	w.wantBill(job, 0, 0, 8000)
}

func TestWhatTheCopyOfABackupsRunHadYetToCountIsAskedFor(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 1)
	backup := w.backUp()
	w.pass(10_500)
	w.silent = ranges.Of(1)
	w.pass(9500)
	w.entry(func() {})
	file := w.book.Bequest(w.book.Find(job))
	w.silent, w.edit = nil, func(a *wire.Answer) {
		if a.From < noon+10_000 {
			a.Counts = wire.Counts{}
		}
	}
	w.restore(backup, 2)
	w.entry(w.book.ConfirmAll)
	w.offerKept(nil, file)
	w.end(job, 0, Noticed)
	w.pass(4000)
	w.wantBill(job, 33_000, 22_000, 0)
}
