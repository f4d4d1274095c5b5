package billing

import (
	"slices"
	"testing"

	"wattlease/internal/protocol/cause"
)

func TestARecordNamesARecoveryForTheTimeThatItLasted(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 1)
	for _, bounds := range [][]cause.Cause{nil, {{Code: cause.HoldOff}}, nil} {
		w.entry(func() { w.book.FollowBounds(bounds) })
		w.pass(3100)
	}
	w.end(job, 0, Noticed)
	w.pass(2000)
	if got, want := w.last(job).Holds, []Hold{{Code: cause.Cap, NodeMillis: 6200}, {Code: cause.HoldOff, NodeMillis: 3100}}; !slices.Equal(got, want) {
		t.Errorf("it was held by %+v", got)
	}
}
