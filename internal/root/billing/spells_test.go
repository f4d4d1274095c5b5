package billing

import (
	"fmt"
	"slices"
	"testing"

	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/cause"
	"wattlease/internal/protocol/wire"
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

func TestALateCountDoesNotNameTheCapForALimitThatIsForgotten(t *testing.T) {
	w := newWorld(t)
	w.book.Format7 = true
	first := w.clock.Now
	for i := range 3 * maxBindings {
		w.limit = fmt.Sprint("signal-", i)
		w.entry(func() {})
		w.pass(1000)
	}
	if got := holdOf(w.book.boundsAt(first+500, "").Name(wire.ByCap), 1); got != (Hold{Code: cause.Limit, NodeMillis: 1}) || len(w.book.Bindings) > maxBindings {
		t.Errorf("the time is put down to %+v, and the book has %d bindings", got, len(w.book.Bindings))
	}
}

func TestASpellOutlastsTheUsualCountsAndALaterOneIsReported(t *testing.T) {
	for silence, bound := range map[int64]Bound{0: 0, 3 * lateCount: TooManySpells} {
		w := newWorld(t)
		job := w.start("7", 1, 1)
		w.silent = ranges.Of(1)
		for range 2 * maxEndedSpells {
			for _, bounds := range [][]cause.Cause{{{Code: cause.HoldOff}}, nil} {
				w.entry(func() { w.book.FollowBounds(bounds) })
				w.pass(100)
			}
		}
		w.end(job, 0, Noticed)
		w.pass(silence)
		w.entry(func() { w.book.FollowBounds(nil) })
		w.silent = nil
		w.pass(60_000)
		holds := w.last(job).Holds
		if named := slices.Contains(holds, Hold{Code: cause.HoldOff, NodeMillis: 200 * maxEndedSpells}); w.book.Shortfall.Bound != bound || !named && bound == 0 {
			t.Errorf("after %d ms it was held by %+v, and the book has given up %+v", silence, holds, w.book.Shortfall)
		}
	}
}
