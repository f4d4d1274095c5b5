package joblog

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"wattlease/internal/protocol/wire"
)

func TestPagesOfASearchListEachMatchOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		k, a := newKeeper(t)
		defer k.Close()
		names, start := rapid.SampledFrom([]string{"", "ana", "Ana", "anabel", "é"}), Day(100).Time().UnixMilli()
		times := rapid.Map(rapid.Int64Range(0, 12), func(n int64) int64 { return start + n/3*dayMillis + n%3 - 1 }) // around midnights
		q := Query{Title: names.Draw(r, "part"), From: times.Draw(r, "from"), Until: times.Draw(r, "until"), Most: rapid.IntRange(1, 5).Draw(r, "most")}
		q.Owner.User = names.Draw(r, "whose")
		var want, got []Place
		for _, id := range rapid.SliceOfDistinct(rapid.StringMatching(`\d{1,3}`), rapid.ID).Draw(r, "ids") {
			job := ended(id, 0, names.Draw(r, "user"), 1)
			job.Title, job.Owner.Account, job.Ended = names.Draw(r, "title"), names.Draw(r, "account"), times.Draw(r, "end")
			must(a.save([]Record{job}, nil))
			named := strings.Contains(strings.ToLower(job.Title), strings.ToLower(q.Title)) && (q.Owner.User == "" || q.Owner.User == job.Owner.User)
			if named && q.From <= job.Ended && job.Ended < q.Until {
				want = append(want, job.Place())
			}
		}
		for more := true; more; {
			found := must(k.Search(q))
			for _, run := range found.Runs {
				got, q.After = append(got, run.Place()), new(run.Place())
			}
			if more = found.More; more && len(found.Runs) != q.Most {
				r.Fatalf("a page that is not the last has %d runs", len(found.Runs))
			}
		}
		if slices.SortFunc(want, Place.compare); !slices.Equal(got, want) {
			r.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestIdleNodesAreSummedOnceAndAreNoJob(t *testing.T) {
	const day = Day(20_000)
	now := day.Time().Add(-90 * time.Second)
	var roots [2]*Keeper
	for i := range roots {
		roots[i], _ = newKeeper(t)
		roots[i].Now = func() time.Time { return now }
	}
	for second := range 200 {
		for i, k := range roots {
			if lost := second == 30 || i == 1 && second > 60 && second < 80; !lost {
				k.Tallied(&wire.Draws{Jobs: []wire.JobDraw{{Nodes: 9, Unread: 1, Draw: 1000}}})
			}
		}
		now = now.Add(time.Second)
	}
	k := roots[1]
	must(0, k.Copy(1, func(after Cursor, _ bool) ([]byte, error) { return roots[0].Feed(after, true) }))
	k.Flush(t.Context())
	for d, seconds := range map[Day]int64{day - 1: 90, day: 110} {
		usage := must(k.Usage(ByUser, d, d))
		if want := (Sums{Joules: 1000 * seconds, Had: 10_000 * seconds, Gap: 1000 * seconds}); usage.Idle != want || usage.Sum() != want || len(usage.Names) != 0 {
			t.Errorf("day %d has %+v, want %+v", d, usage, want)
		}
	}
	if found := must(k.Search(Query{Until: now.UnixMilli(), Most: 10})); len(found.Runs) != 0 {
		t.Errorf("the ended jobs are %+v", found.Runs)
	}
	if data, _, _ := k.Export(new(Cursor)); must(CheckExported(bytes.NewReader(data))).Runs != 0 {
		t.Error("a backup counts idle minutes as jobs")
	}
}
