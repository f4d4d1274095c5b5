package cli

import (
	"cmp"
	"testing"

	"wattlease/internal/operator/api"
)

func TestSinceListsMoreThanOneAnswerMayHave(t *testing.T) {
	const kept = 2*api.MaxEntries + 7
	roots := func(q api.HistoryQuery) (entries []api.Entry, _ error) {
		if q.Limit < 1 || q.Limit > api.MaxEntries {
			t.Fatalf("the roots would refuse a limit of %d", q.Limit)
		}
		for revision := cmp.Or(q.Before, kept+1) - 1; revision > 0 && len(entries) < q.Limit; revision-- {
			entries = append(entries, api.Entry{Revision: revision})
		}
		return entries, nil
	}
	for want, cmd := range map[int]historyCmd{kept: {Since: "1h"}, 30: {}, api.MaxEntries: {Limit: new(api.MaxEntries)}} {
		q, _ := cmd.query()
		if all, err := allPages(q, roots); err != nil || len(all) != want || all[want-1].Revision != uint64(kept-want+1) {
			t.Errorf("got %d entries, and not %d: %v", len(all), want, err)
		}
	}
}
