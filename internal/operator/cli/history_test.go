package cli

import (
	"testing"

	"wattlease/internal/root/state"
)

func TestSinceAsksForAllThatTheHistoryKeeps(t *testing.T) {
	const denials = 1000
	q, err := (&historyCmd{Since: "1h"}).query()
	if kept := 2*state.MaxHistory + state.MaxEvents + denials; err != nil || q.Limit < kept {
		t.Errorf("it asks for %d of %d entries: %v", q.Limit, kept, err)
	}
}
