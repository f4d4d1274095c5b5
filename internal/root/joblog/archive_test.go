package joblog

import (
	"fmt"
	"log/slog"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"wattlease/internal/root/state"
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

func ended(id string, day Day, user string, joules int64) Record {
	return Record{
		Key: Key{id, 1}, Ended: day.Time().UnixMilli() + 1, Owner: state.Owner{User: user},
		Nodes: 1, Measured: joules, Sums: Sums{Jobs: 1, Joules: joules},
	}
}

func TestRootsThatCopyEachOtherCountEachJobOnceAtItsBest(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var roots [3]*Keeper
		for i := range roots {
			roots[i], _ = newKeeper(t)
			defer roots[i].Close()
		}
		best, root := map[string]Record{}, rapid.IntRange(0, 2)
		copyFrom := func(to, from int) { must(roots[to].copyAll(from, feedOf(roots[from]))) }
		r.Repeat(map[string]func(*rapid.T){
			"end": func(r *rapid.T) {
				id := rapid.SampledFrom([]string{"1", "11", "1\x00", "2"}).Draw(r, "id")
				record := ended(id, Day(rapid.IntRange(100, 102).Draw(r, "day")), "user"+id[:1], rapid.Int64Range(1, 9).Draw(r, "joules"))
				must(roots[root.Draw(r, "root")].file.archive.save([]Record{record}, nil))
				if old, known := best[id]; !known || record.better(&old) {
					best[id] = record
				}
			},
			"copy": func(r *rapid.T) { copyFrom(root.Draw(r, "to"), root.Draw(r, "from")) },
		})
		want := Totals{Names: map[string]Sums{}}
		for _, record := range best {
			want.add(record.Owner.User, record.Sums, 1, maxRows)
		}
		for to, k := range roots {
			copyFrom(to, (to+1)%3)
			copyFrom(to, (to+2)%3)
			if got := must(k.Usage(ByUser, 0, 1000)).Totals; !reflect.DeepEqual(got, want) {
				r.Fatalf("root %d has %+v, want %+v", to, got, want)
			}
			for id, record := range best {
				if got := must(k.Runs(id)); !reflect.DeepEqual(got, []Record{record}) {
					r.Fatalf("root %d has %+v, want %+v", to, got, record)
				}
			}
		}
	})
}

func TestJobsAreKeptForAMonthAndTotalsForThirteen(t *testing.T) {
	old, a := newKeeper(t)
	const days = totalDays + 20
	for day := Day(1); day <= days; day++ {
		must(a.save([]Record{ended(fmt.Sprint(day), day, "ana", 1)}, nil))
	}
	must(a.save([]Record{ended("100", 100, "ana", 5)}, nil)) // a late copy of a job that its day's totals have
	fresh, _ := newKeeper(t)
	must(fresh.copyAll(1, feedOf(old)))
	for _, k := range []*Keeper{old, fresh} {
		if got := must(k.Usage(ByUser, 0, days)); got.Names["ana"] != (Sums{Jobs: totalDays, Joules: totalDays}) || got.Oldest != 21 {
			t.Errorf("%+v", got)
		}
		if got := must(k.Usage(ByAccount, 30, 39)).Names[""].Jobs; got != 10 {
			t.Errorf("ten days had %d jobs", got)
		}
		kept, gone := must(k.Runs(fmt.Sprint(days-JobDays+1))), must(k.Runs(fmt.Sprint(days-JobDays)))
		if len(kept) != 1 || len(gone) != 0 {
			t.Errorf("the oldest day has %v, and the one before it %v", kept, gone)
		}
	}
	if b := must(a.read(Cursor{})); len(b.Records) != JobDays || len(b.Totals) != 3*(totalDays-JobDays) {
		t.Errorf("the feed has %d records and %d totals", len(b.Records), len(b.Totals))
	}
}

func TestAFloodOfJobsOrNamesTakesBoundedRoom(t *testing.T) {
	k, a := newKeeper(t)
	a.maxBytes = 200_000
	flood := func(day Day, jobs int) (refused int) {
		var records []Record
		for i := range jobs {
			records = append(records, ended(fmt.Sprint(day, "-", i), day, fmt.Sprint(i), 1))
		}
		return must(a.save(records, nil))
	}
	flood(1, maxNames+100)
	if got := must(k.Usage(ByUser, 1, 1)); len(got.Names) != maxNames || got.Others.Jobs != 100 {
		t.Errorf("%d names, and %d jobs of others", len(got.Names), got.Others.Jobs)
	}
	flood(2, 3000)
	if len(must(k.Runs("1-0"))) != 0 || must(k.Usage(ByAccount, 1, 2)).Names[""].Jobs != maxNames+3100 {
		t.Error("the older day should have only its totals left")
	}
	if flood(2, 10_000) == 0 {
		t.Error("one day took more than all the room")
	}
}
