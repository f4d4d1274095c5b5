package joblog

import (
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"wattlease/internal/root/billing"
	_ "wattlease/internal/testutil/fixedseed"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newKeeper(tb testing.TB) (*Keeper, *archive) {
	k := Open(tb.TempDir(), slog.New(slog.DiscardHandler), true)
	k.file.archive.db.NoSync = true
	tb.Cleanup(func() { k.Close() })
	return k, k.file.archive
}

func feedOf(k *Keeper) Fetch {
	return func(after Cursor) ([]byte, error) { return k.Feed(after), nil }
}

func ended(id string, day Day, user string, joules int64) billing.Record {
	return billing.Record{
		Label: billing.Label{Key: billing.Key{ID: id, Started: 1}, Owner: billing.Owner{User: user}}, Ended: day.Time().UnixMilli() + 1,
		Nodes: 1, Measured: joules, Sums: billing.Sums{Runs: 1, Joules: joules},
	}
}

// copyAll fetches the records after a number.
func copyAll(to, from *Keeper, after uint64) {
	must(0, to.fetchRange(feedOf(from), must(to.head()), must(from.head()).Lacks, Cursor{Place: after}, func(*change, Cursor) bool { return true }))
}

func numbered(r billing.Record, number, corrects uint64) billing.Record {
	r.Number, r.Corrects = number, corrects
	return r
}

// Job 7 is recorded and corrected. A restore loses both records, and it runs on, and is recorded and corrected again.
func TestRecordsGiveTheSameTotalsInAnyOrder(t *testing.T) {
	const first, second = 1 << 32, 2 << 32
	again := func(joules int64, number, corrects, partCorrects uint64) billing.Record {
		r, part := ended("7", 102, "ana", 1000), ended("7", 102, "ana", joules)
		part.Started, part.Repeat = Day(101).Time().UnixMilli(), true
		r.Afterwards = new(numbered(part, number-1, partCorrects))
		return numbered(r, number, corrects)
	}
	records := []billing.Record{
		numbered(ended("7", 100, "ana", 9), first+1, 0), numbered(ended("7", 100, "ana", 5), first+2, first+1),
		again(30, second+2, 0, 0), again(20, second+4, second+2, second+1),
		ended("from format 3", 100, "ana", 100), ended("from format 3", 100, "ana", 300),
	}
	rapid.Check(t, func(r *rapid.T) {
		k, a := newKeeper(t)
		other, _ := newKeeper(t)
		defer k.Close()
		defer other.Close()
		for _, record := range rapid.Permutation(slices.Repeat(records, 2)).Draw(r, "records") {
			must(a.save(news{records: []billing.Record{record}}, 0))
		}
		copyAll(other, k, 0)
		want := Totals{Names: map[string]billing.Sums{"ana": {Runs: 3, Joules: 325}}, Repeats: map[string]int64{"ana": 1}}
		for _, k := range []*Keeper{k, other} {
			if got := must(k.Usage(ByUser, 0, 1000)).Totals; !reflect.DeepEqual(got, want) {
				r.Fatalf("it has %+v", got)
			}
		}
	})
}

func TestARangeWhoseRecordsHaveGoneBringsTheirTotals(t *testing.T) {
	old, a := newKeeper(t)
	const days = JobDays + 5
	for day := Day(1); day <= days; day++ {
		must(a.save(news{records: []billing.Record{numbered(ended(fmt.Sprint(day), day, "ana", 1), firstNumber+uint64(day), 0)}}, 0))
	}
	for after, want := range map[uint64]int64{2: days, 30: 10} {
		fresh, _ := newKeeper(t)
		copyAll(fresh, old, firstNumber+after)
		if got := must(fresh.Usage(ByUser, 0, days)).Names["ana"].Runs; got != want {
			t.Errorf("the range after %d brings %d runs", after, got)
		}
	}
}

func TestJobsAreKeptForAMonthAndTotalsForThirteen(t *testing.T) {
	old, a := newKeeper(t)
	const days = totalDays + 20
	for day := Day(1); day <= days; day++ {
		must(a.save(news{records: []billing.Record{ended(fmt.Sprint(day), day, "ana", 1)}}, 0))
	}
	must(a.save(news{records: []billing.Record{ended("100", 100, "ana", 5)}}, 0)) // a late copy of a job that its day's totals have
	fresh, _ := newKeeper(t)
	copyAll(fresh, old, 0)
	for _, k := range []*Keeper{old, fresh} {
		if got := must(k.Usage(ByUser, 0, days)); got.Names["ana"] != (billing.Sums{Runs: totalDays, Joules: totalDays}) || got.Oldest != 21 {
			t.Errorf("%+v", got)
		}
		if got := must(k.Usage(ByAccount, 30, 39)).Names[""].Runs; got != 10 {
			t.Errorf("ten days had %d jobs", got)
		}
		kept, gone := must(k.Runs(fmt.Sprint(days-JobDays+1))), must(k.Runs(fmt.Sprint(days-JobDays)))
		if len(kept) != 1 || len(gone) != 0 {
			t.Errorf("the oldest day has %v, and the one before it %v", kept, gone)
		}
	}
	if b := must(old.read(Cursor{})); len(b.Records) != JobDays || len(b.Totals) != 3*(totalDays-JobDays) {
		t.Errorf("the feed has %d records and %d totals", len(b.Records), len(b.Totals))
	}
}

func TestAFloodOfJobsOrNamesTakesBoundedRoom(t *testing.T) {
	k, a := newKeeper(t)
	a.maxBytes = 200_000
	flood := func(day Day, jobs int) (refused int) {
		var records []billing.Record
		for i := range jobs {
			records = append(records, ended(fmt.Sprint(day, "-", i), day, fmt.Sprint(i), 1))
		}
		return must(a.save(news{records: records}, 0))
	}
	flood(1, maxNames+100)
	if got := must(k.Usage(ByUser, 1, 1)); len(got.Names) != maxNames || got.Others.Runs != 100 {
		t.Errorf("%d names, and %d jobs of others", len(got.Names), got.Others.Runs)
	}
	if !must(k.Extent()).HasAllFrom(1) {
		t.Error("a day that fits is said to lack records")
	}
	flood(2, 3000)
	if must(k.Extent()).HasAllFrom(1) {
		t.Error("a day that went early is said to have its records")
	}
	if len(must(k.Runs("1-0"))) != 0 || must(k.Usage(ByAccount, 1, 2)).Names[""].Runs != maxNames+3100 {
		t.Error("the older day should have only its totals left")
	}
	if flood(2, 10_000) == 0 {
		t.Error("one day took more than all the room")
	}
	if must(k.Extent()).HasAllFrom(2) {
		t.Error("a full day is said to have all its records")
	}
}

func TestJobsPastADaysRoomAreInItsTotalsAndNamedAsUnlisted(t *testing.T) {
	const jobs = 300
	k, a := newKeeper(t)
	a.maxBytes = 5000
	for i := range uint64(jobs) {
		r, at := numbered(ended(fmt.Sprint(i), 7, "ana", 2), firstNumber+2*i+1, 0), position{Last: firstNumber + 2*i + 2}
		for range 2 { // as after a write that seemed to fail
			must(a.save(news{position: at, records: []billing.Record{r, numbered(r, r.Number+1, r.Number)}}, 0))
		}
	}
	other, _ := newKeeper(t)
	copyAll(other, k, 0)
	must(0, k.Save(true))
	usage, copied := must(k.Usage(ByUser, 7, 7)), must(other.Usage(ByUser, 7, 7))
	if full, _ := k.Shortfalls(); usage.Names["ana"].Joules != 2*jobs || full != 7 || len(must(k.Extent()).Unlisted) != 1 {
		t.Errorf("the totals are %+v, and day %d is full", usage, full)
	}
	if len(usage.Lost) != 1 || !slices.Equal(copied.Lost, usage.Lost) {
		t.Errorf("%v has no records, and by a copy %v", usage.Lost, copied.Lost)
	}
}

func TestAJobThatRunsAgainAfterTheBookHasForgottenItCountsOnce(t *testing.T) {
	k, a := newKeeper(t)
	first, second := ended("7", 100, "ana", 5), ended("7", 101, "ana", 5)
	second.Started = first.Ended + 1
	must(a.save(news{records: []billing.Record{numbered(first, 1<<32+1, 0), numbered(second, 1<<32+2, 0)}}, 0))
	if usage := must(k.Usage(ByUser, 100, 101)); usage.Names["ana"].Runs != 2 || usage.Repeats["ana"] != 1 {
		t.Errorf("the totals are %+v", usage)
	}
}

func TestARequeueAddsNoTimeToAJobWhoseRunOnlyTheArchiveHas(t *testing.T) {
	k, a := newKeeper(t)
	requeued := func(id string, number uint64) billing.Record {
		r := numbered(ended(id, 101, "ana", 0), number, 0)
		r.Started, r.Sums.Had, r.Sums.Gap = r.Ended-500, 500, 500
		return r
	}
	must(0, a.update(func(c *change) {
		c.put(numbered(ended("7", 100, "ana", 9), firstNumber+1, 0))
		c.put(requeued("7", firstNumber+2))
		c.put(requeued("8", firstNumber+3))
	}))
	if got := must(k.Usage(ByUser, 0, 200)).Names["ana"]; got.Runs != 2 || got.Gap != 500 {
		t.Errorf("the sums are %+v", got)
	}
}

func TestARequeuesGapGoesOnAfterAMonthsEnd(t *testing.T) {
	k, a := newKeeper(t)
	first, second := numbered(ended("7", 100, "ana", 0), firstNumber+1, 0), numbered(ended("7", 101, "ana", 0), firstNumber+2, 0)
	first.Sums.Had, first.Sums.Gap = 500, 500
	second.Started, second.Repeat, second.Sums.Had, second.Sums.Gap = first.Ended, true, 2000, 2000
	must(0, a.update(func(c *change) {
		c.put(first)
		c.put(second)
	}))
	if got := must(k.Usage(ByUser, 0, 200)).Names["ana"]; got.Gap != 2500 {
		t.Errorf("the sums are %+v", got)
	}
}

// Each of three runs was the first that a book knew. Dates then leave the oldest with no time.
func TestAJobCountsOnceInWhateverOrderItsRunsArrive(t *testing.T) {
	var records []billing.Record
	for i := range 3 {
		r := numbered(ended("7", 100+Day(i), "ana", 5), firstNumber+1+uint64(i), 0)
		r.Started = r.Ended - 1
		records = append(records, r)
	}
	emptied := numbered(records[0], firstNumber+4, records[0].Number)
	emptied.Repeat, emptied.Sums = true, billing.Sums{}
	rapid.Check(t, func(r *rapid.T) {
		k, a := newKeeper(t)
		defer k.Close()
		for _, record := range rapid.Permutation(append(records, emptied)).Draw(r, "records") {
			must(a.save(news{records: []billing.Record{record}}, 0))
		}
		if early, late := must(k.Usage(ByUser, 0, 101)), must(k.Usage(ByUser, 102, 102)); early.Repeats["ana"] != 0 || late.Repeats["ana"] != 1 {
			r.Fatalf("the totals are %+v and %+v", early, late)
		}
		if runs := must(k.Runs("7")); !reflect.DeepEqual(runs, []billing.Record{records[2], records[1], emptied}) {
			r.Fatalf("the records have become %+v", runs)
		}
	})
}

func TestOfManyRecordsFromBeforeARecoveryTheNewestComeFirst(t *testing.T) {
	k, a := newKeeper(t)
	must(0, a.update(func(c *change) {
		for i := range uint64(manyKept + 1) {
			r := numbered(ended(fmt.Sprint(i), 100, "ana", 1), firstNumber+1+i, 0)
			r.Ended += int64(i)
			c.put(r)
		}
	}))
	k.withFollower(func(f *follower) { f.Last = firstNumber + 1<<32 })
	if kept := must(k.FromEarlierEpochs(1)); kept[0].ID != fmt.Sprint(manyKept) || kept[manyKept].ID != "0" {
		t.Errorf("they go from %s to %s", kept[0].ID, kept[manyKept].ID)
	}
}
