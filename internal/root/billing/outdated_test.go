package billing

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

// offerKept does what a leader does with the roots' files. All jobs have node 1.
func (w *world) offerKept(records []Record, copies ...Inheritance) {
	for range 2 {
		w.collector.Inherit(copies, func(string) ranges.Set { return ranges.Of(1) })
		for i := range records {
			w.collector.Yield(&records[i], ranges.Of(1))
		}
		w.collector.UnrecordedAfter(records)
		w.pass(1000)
	}
}

// dateAll follows the ends that a scheduler has dated.
func (w *world) dateAll(stakes map[Key]Stake) {
	w.entry(func() {
		for key, stake := range stakes {
			w.book.Attest(key.ID, noon, w.date())
			w.book.DateStakes(w.book.Find(key), []Stake{stake}, noon, w.date(), Reach{DateSlack, DateSlack})
		}
		w.book.Review()
	})
	w.pass(5000)
}

// Job a ends after 4 s, and its notice is lost. Job b seems to share the node for all of its 12 s.
func TestADateOfANeighboursEndCorrectsAKeptRecord(t *testing.T) {
	for _, inBackup := range []bool{false, true} {
		for forgotten, want := range map[bool]Sums{false: {Joules: 6000/4 + 12_000}, true: {Joules: 18_000 / 4, Gap: 8000}} {
			w := newWorld(t)
			a := w.startSharing("a", Stake{GPUs: 3})
			backup := w.backUp()
			b := w.startSharing("b", Stake{GPUs: 1})
			if inBackup {
				backup = w.backUp()
			}
			w.pass(12_000)
			w.endAll(b)
			kept, file := w.last(b), w.book.Bequest(w.book.Find(a))
			if w.restore(backup, 2); forgotten {
				w.restartAgents()
			}
			w.offerKept([]Record{kept}, file)
			w.end(a, w.date()-noon-4000, Dated)
			w.end(b, w.date()-kept.Ended, Dated)
			w.dateAll(map[Key]Stake{a: {GPUs: 3}, b: {GPUs: 1}})
			if w.offerKept([]Record{kept}); w.wantBill(b, want.Joules, 12_000, want.Gap).Corrects != kept.Number {
				t.Errorf("%+v does not correct %+v", w.last(b), kept)
			}
		}
	}
}

func TestAKeptRecordNoLongerPaysForAGuestThatOnlyDatesTellOf(t *testing.T) {
	w := newWorld(t)
	w.edit = func(a *wire.Answer) { a.Draws[0] = 2000 }
	backup := w.backUp()
	host := w.start("host", 1, 1)
	w.pass(20_000)
	w.endAll(host)
	kept := w.last(host)
	w.restore(backup, 2)
	w.offerKept([]Record{kept})
	guest := w.place(Key{"guest", noon + 4000}, power.High, ranges.Of(1))
	w.end(guest, w.date()-noon-8000, Dated)
	w.entry(w.book.Review)
	w.pass(5000)
	w.wantBill(host, 30_000-8000, 20_000, 8000) // the guest may have had the peak draw, or none
	if r := w.last(guest); r.Sums.Had != 4000 {
		t.Errorf("the guest has %+v", r.Sums)
	}
}

func TestSharesThatComeAfterARestoreDivideAKeptRecord(t *testing.T) {
	w := newWorld(t)
	backup := w.backUp()
	older := w.startSharing("older", Stake{GPUs: 1})
	w.pass(4000)
	newer := w.startSharing("newer")
	w.pass(12_000)
	w.endAll(older, newer)
	kept := []Record{w.last(older), w.wantBill(newer, 18_000, 12_000, 0)}
	w.restore(backup, 2)
	w.offerKept(kept)
	w.dateAll(map[Key]Stake{older: {GPUs: 1}, newer: {GPUs: 1}})
	w.wantBill(newer, 9000, 12_000, 0)
	w.wantBill(older, 6000+9000, 16_000, 0)
}

func TestDatesEndTheDoubtOfARecordThatASecondRestoreHasKept(t *testing.T) {
	w := newWorld(t)
	host := w.startSharing("host", Stake{GPUs: 3})
	w.pass(4000)
	backup := w.backUp()
	w.restore(backup, 2)
	guest := w.startSharing("guest", Stake{GPUs: 1})
	w.pass(12_000)
	w.endAll(guest)
	kept := w.wantBill(guest, 4500, 12_000, 9000)
	w.restore(backup, 3)
	w.offerKept([]Record{kept})
	w.entry(w.book.ConfirmAll)
	w.dateAll(map[Key]Stake{host: {GPUs: 3}, guest: {GPUs: 1}})
	w.wantBill(guest, 4500, 12_000, 0)
}

func TestDatesAreTooSoonUntilTheBookHasWhatTheFilesKept(t *testing.T) {
	w := newWorld(t)
	backup := w.backUp()
	job := w.start("7", 1, 1)
	w.pass(4000)
	w.endAll(job)
	w.restore(backup, 2)
	atFirst := w.book.IsTooSoonFor(noon, w.date())
	if w.offerKept([]Record{w.last(job)}); !atFirst || w.book.IsTooSoonFor(noon, w.date()) || w.book.KnownSince > noon {
		t.Errorf("they are too soon at first is %v, and then the book has %+v", atFirst, w.book.Head)
	}
}

func TestWhatACopyHadYetToCountIsAskedFor(t *testing.T) {
	w := newWorld(t)
	backup := w.backUp()
	job := w.start("7", 1, 1)
	w.pass(10_000)
	w.silent = ranges.Of(1)
	w.pass(10_000)
	w.entry(func() {})
	file := w.book.Bequest(w.book.Find(job))
	w.silent = nil
	w.restore(backup, 2)
	w.offerKept(nil, file)
	w.pass(4000)
	w.wantBill(job, 30_000, 20_000, 0)
}

func TestARestoredRunIsCutWhereAFileShowsThatAMonthsEndHadCutIt(t *testing.T) {
	w := newWorld(t)
	month := w.endMonthIn(10_000)
	job := w.start("7", 1, 1)
	backup := w.backUp()
	w.pass(10_000)
	w.entry(func() { w.book.GoOn(w.book.Find(job), month) })
	w.pass(4000)
	file := w.book.Bequest(w.book.Find(Key{"7", month}))
	w.restore(backup, 2)
	if w.offerKept(nil, file); w.book.CountRuns("7") != 1 || !w.book.MayCut(w.book.Find(job), month) {
		t.Errorf("it has %d runs, and the first is %+v", w.book.CountRuns("7"), w.book.Find(job))
	}
}

func TestWitnessesDoNotStretchACopyOverARunThatDatesHaveAdded(t *testing.T) {
	w := newWorld(t)
	backup := w.backUp()
	w.pass(4000)
	file := w.book.Bequest(w.book.Find(w.start("7", 1, 1)))
	w.clock.Now += 10_000
	w.restore(backup, 2)
	w.silent = ranges.Of(1)
	w.offerKept([]Record{file.Record}, file)
	dated := w.place(Key{"7", noon + 2000}, power.Normal, ranges.Of(1))
	w.end(dated, w.date()-noon-14_000, Dated)
	w.silent, w.edit = nil, func(a *wire.Answer) { a.Vouched = a.Until }
	w.pass(10_000)
	if w.wantBill(dated, 18_000, 12_000, 0); w.last(file.Key).Sums.Had != 0 {
		t.Errorf("the copy has become %+v", w.last(file.Key))
	}
}

func TestARecountOutdatesARunsCopy(t *testing.T) {
	w := newWorld(t)
	a, b := w.startSharing("a", Stake{GPUs: 3}), w.startSharing("b", Stake{GPUs: 1})
	w.pass(10_000)
	file := w.book.Bequest(w.book.Find(b))
	atFirst := w.book.Find(b).Outdates(&file)
	w.end(a, 6000, Dated)
	if w.pass(1000); atFirst || !w.book.Find(b).Outdates(&file) {
		t.Errorf("it is outdated at first is %v", atFirst)
	}
}

func TestAGrowthThatARestoreLostKeepsDatesOnlyFromThoseNodes(t *testing.T) {
	w := newWorld(t)
	grown := w.start("grown", 1, 1)
	backup := w.backUp()
	w.pass(2000)
	w.place(grown, power.Normal, ranges.Of(1, 2))
	w.pass(10_000)
	w.endAll(grown)
	kept := w.last(grown)
	kept.Members = "more"
	w.restore(backup, 2)
	for range 2 {
		w.collector.Yield(&kept, ranges.Of(1, 2))
		w.collector.UnrecordedAfter([]Record{kept})
		w.pass(1000)
	}
	lost := w.place(Key{"lost", noon + 4000}, power.Normal, ranges.Of(2, 3))
	w.end(lost, w.date()-noon-8000, Dated)
	w.pass(2000)
	w.wantBill(lost, 18_000, 8000, 4000)
}
