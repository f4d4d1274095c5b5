package audit

import (
	"testing"

	"wattlease/internal/verify/record"
)

func TestFloorWritesCountOnlyLiveLeasesOfNodesThatWereDueWatts(t *testing.T) {
	toFloor := func(r run, at int64) { r.set(159, 160, at, at+2*second, 1200) }
	for name, test := range map[string]struct {
		spoil func(run)
		want  int
	}{
		"busy nodes":  {func(r run) { toFloor(r, 10*second) }, 2},
		"a mere cut":  {func(r run) { r.set(159, 160, 10*second, 12*second, 1300) }, 0},
		"a job's end": {func(r run) { r.Scenario.Jobs[1].End = duration(10 * second); toFloor(r, 10*second+50*millisecond) }, 0},
		"a job that has only just begun": {func(r run) {
			r.Scenario.Jobs[1].Start = duration(10 * second)
			toFloor(r, 10*second+500*millisecond)
		}, 0},
		"a cap with no watts for them": {func(r run) {
			r.ask(setCap(192_000), 10*second, r.books(10*second, 192_000, 192_000, 0, 0))
			toFloor(r, 10*second+30*millisecond)
		}, 0},
		"watts that are taken just in time": {func(r run) {
			r.ask(setCap(192_000), 10*second, r.books(10*second, 192_000, 192_000, 0, 0))
			toFloor(r, 10*second-110*millisecond)
		}, 0},
		"and too early": {func(r run) {
			r.ask(setCap(192_000), 10*second, r.books(10*second, 192_000, 192_000, 0, 0))
			toFloor(r, 10*second-300*millisecond)
		}, 2},
		"leases that had run out": {func(r run) {
			r.edit(159, 160, 9*second, 10*second, func(row *record.Row) { row.UntilUS = zero + 9*second + 500*millisecond })
			toFloor(r, 10*second)
		}, 0},
		"a move": {func(r run) {
			toFloor(r, 10*second)
			r.edit(159, 160, 11*second, onward, func(row *record.Row) { row.Enclave = r.Settings.EnclaveIndex("e001") })
		}, 0},
	} {
		r := tightRun(t)
		test.spoil(r)
		if got, err := Score(r.Record); err != nil || got.Scores.FloorWrites != test.want {
			t.Errorf("%s: %+v, %v; want %d floor writes", name, got.Scores, err, test.want)
		}
	}
}
