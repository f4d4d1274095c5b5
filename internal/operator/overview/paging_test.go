package overview

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"weak"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/joblog"
)

func sifting(records []billing.Record) joblog.Sift {
	return func(_ joblog.Day, sieve joblog.Sieve, take func(*billing.Record)) error {
		for _, r := range records {
			if sieve.MayPlace(r.Listing()) {
				take(&r)
			}
		}
		return nil
	}
}

func TestASearchHoldsOnlyAboutAPageOfADaysRecords(t *testing.T) {
	const jobs, limit = 1000, 90
	var day []billing.Record
	for i := range jobs {
		order := i * 337 % jobs // each once
		day = append(day, billing.Record{Label: billing.Label{Key: billing.Key{ID: fmt.Sprint(order), Started: 1}}, Ended: int64(5000 - order), Number: 1})
	}
	watched := func(d joblog.Day, sieve joblog.Sieve, take func(*billing.Record)) error {
		var shown []weak.Pointer[billing.Record]
		err := sifting(day)(d, sieve, func(r *billing.Record) {
			shown = append(shown, weak.Make(r))
			take(r)
		})
		runtime.GC()
		if held := len(slices.DeleteFunc(shown, func(r weak.Pointer[billing.Record]) bool { return r.Value() == nil })); held > 3*limit {
			t.Fatalf("a page of %d holds %d records", limit, held)
		}
		return err
	}
	listed := 0
	for query := (api.RunQuery{Limit: limit}); listed == 0 || query.After != ""; {
		search, err := NewSearch(query, 1, 5)
		if err != nil || search.Gather(nil, nil, []joblog.Day{0}, watched) != nil {
			t.Fatal(err)
		}
		found := search.Answer(joblog.Extent{})
		for _, r := range found.Runs {
			if r.ID != fmt.Sprint(listed) {
				t.Fatalf("job %s is in place %d", r.ID, listed)
			}
			listed++
		}
		if query.After = found.Next; query.After == "" && listed != jobs {
			t.Fatalf("the pages have %d of %d jobs", listed, jobs)
		}
	}
}

func TestARunThatEndsBetweenTwoPagesIsListedOnce(t *testing.T) {
	run := func(id string, ended int64, number uint64) billing.Record {
		return billing.Record{Label: billing.Label{Key: billing.Key{ID: id, Started: int64(id[0])}}, Ended: ended, Number: number}
	}
	query, listed := api.RunQuery{Limit: 2}, ""
	page := func(last uint64, unsaved []billing.Record, saved ...billing.Record) {
		search, err := NewSearch(query, last, 0)
		if err != nil || search.Gather(unsaved, nil, []joblog.Day{0}, sifting(saved)) != nil {
			t.Fatal(err)
		}
		found := search.Answer(joblog.Extent{})
		for _, r := range found.Runs {
			listed += r.ID
		}
		query.After, query.Limit = found.Next, 10
	}
	revived, endedAgain := run("f", 0, 1), run("f", 700, 1)
	revived.FirstEnded, endedAgain.FirstEnded = 400, 400
	page(1, []billing.Record{run("b", 0, 0), run("c", 0, 0), run("d", 0, 0), run("e", 0, 0), revived}, run("a", 500, 1))
	page(3, []billing.Record{run("b", 0, 0), run("d", 700, 0), endedAgain}, run("a", 500, 1), run("c", 600, 2), run("e", 600, 3))
	if listed != "edcbaf" {
		t.Errorf("the pages have %s", listed)
	}
}

func TestAPageAsksForLittleMoreThanItsOwnRecords(t *testing.T) {
	const jobs, limit = 1000, 10
	var day []billing.Record
	for i := range jobs { // the newest first, with three of each end
		day = append(day, billing.Record{Label: billing.Label{Key: billing.Key{ID: fmt.Sprint(i), Started: int64(jobs - i)}}, Ended: int64(5000 - i/3), Number: uint64(jobs - i)})
	}
	listed, read := 0, 0
	counted := func(d joblog.Day, sieve joblog.Sieve, take func(*billing.Record)) error {
		return sifting(day)(d, sieve, func(r *billing.Record) {
			read++
			take(r)
		})
	}
	for query := (api.RunQuery{Limit: limit}); listed == 0 || query.After != ""; {
		search, err := NewSearch(query, jobs, 0)
		if err != nil || search.Gather(nil, nil, []joblog.Day{0}, counted) != nil || search.HideLastRecord(nil, nil, []joblog.Day{0}, counted) != nil {
			t.Fatal(err)
		}
		found := search.Answer(joblog.Extent{})
		for _, r := range found.Runs {
			if listed++; r.ID != fmt.Sprint(listed-1) {
				t.Fatalf("job %s is in place %d", r.ID, listed)
			}
		}
		query.After = found.Next
	}
	if listed != jobs || read > 3*jobs {
		t.Errorf("the pages have %d of %d jobs, and read %d records", listed, jobs, read)
	}
}
