package overview

import (
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/joblog"
)

func TestARunThatEndsBetweenTwoPagesIsListedOnce(t *testing.T) {
	run := func(id string, ended int64, number uint64) billing.Record {
		return billing.Record{Label: billing.Label{Key: billing.Key{ID: id, Started: int64(id[0])}}, Ended: ended, Number: number}
	}
	query, listed := api.RunQuery{Limit: 2}, ""
	page := func(last uint64, unsaved []billing.Record, saved ...billing.Record) {
		search, err := NewSearch(query, last, 0)
		if err != nil || search.Gather(unsaved, nil, []joblog.Day{0}, func(joblog.Day) ([]billing.Record, error) { return saved, nil }) != nil {
			t.Fatal(err)
		}
		found := search.Answer(joblog.Extent{})
		for _, r := range found.Runs {
			listed += r.ID
		}
		query.After, query.Limit = found.Next, 10
	}
	page(1, []billing.Record{run("b", 0, 0), run("c", 0, 0), run("d", 0, 0), run("e", 0, 0)}, run("a", 500, 1))
	page(3, []billing.Record{run("b", 0, 0), run("d", 700, 0)}, run("a", 500, 1), run("c", 600, 2), run("e", 600, 3))
	if listed != "edcba" {
		t.Errorf("the pages have %s", listed)
	}
}
