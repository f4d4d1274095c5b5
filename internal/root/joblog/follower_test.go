package joblog

import (
	"testing"

	"wattlease/internal/root/state"
)

// Save runs beside the loop, which may be halfway through an entry.
func TestASaveGoesOnlyByEntriesThatTheLoopHasFinished(t *testing.T) {
	k, s := keeperOf(t, format1()), state.New()
	s.Book().LastRecord, s.Book().Converted, s.Book().Now = firstNumber, 1, 1
	k.Applied(s)
	s.Book().Now += 2 * dayMillis
	if must(0, k.Save(true)); len(k.follower.former.runs) == 0 {
		t.Fatal("the save read the loop's state, and dropped the former book")
	}
	k.Applied(s)
	if must(0, k.Save(true)); len(k.follower.former.runs) > 0 {
		t.Error("the former book is kept two days after the switch")
	}
}
