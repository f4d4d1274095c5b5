package report

import (
	"strings"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

func TestOutcomesOfCaps(t *testing.T) {
	setCap := func(watts power.Watts, revision uint64, sent, saved int64, done *int64) record.Request {
		return record.Request{Do: scenario.SetCap, Cap: &watts, Revision: &revision, SentUS: sent, SavedUS: &saved, DoneUS: done}
	}
	all := []record.Request{setCap(100, 1, 0, 1, new(int64(5))), setCap(200, 2, 2, 3, new(int64(6))), setCap(300, 3, 9, 9, nil)}
	for i, want := range []string{"replaced", "done after", "by hand"} {
		if got := describeOutcome(all[i], all); !strings.Contains(got, want) {
			t.Errorf("request %d: got %q, want %q", i, got, want)
		}
	}
}
