package audit

import (
	"errors"
	"testing"

	"wattlease/internal/verify/record"
)

func TestAChangeByHandExcusesOnlyThePromisesThatItCanSpoil(t *testing.T) {
	overCap := func(r run) { r.set(1, 1, 5*second, 6*second, 2001) }
	starved := func(r run) { r.set(159, 160, 5*second, onward, 1200) }
	longLease := func(r run) {
		r.edit(3, 3, 5*second, 6*second, func(row *record.Row) { row.UntilUS += second })
	}
	for name, c := range map[string]struct {
		spoil              func(run)
		rearranged, broken bool
	}{
		"a job does not explain a sum over the cap": {overCap, false, true},
		"a node may":                        {overCap, true, false},
		"a job may explain watts unused":    {starved, false, false},
		"nothing explains a lease too long": {longLease, true, true},
	} {
		r := tightRun(t)
		c.spoil(r)
		r.Run.ChangedByHand, r.Run.Rearranged = true, c.rearranged
		err := r.judge().Err()
		if _, broken := errors.AsType[*BrokenError](err); broken != c.broken || !broken && !errors.Is(err, errChangedByHand) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
