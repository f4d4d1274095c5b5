package manager

import (
	"testing"

	"wattlease/internal/base/clock"
)

func TestNodesThatFallTogetherAreTakenForOneJob(t *testing.T) {
	var (
		js                        jobs
		first, second, late, idle member
	)
	js.regroup(0, &first, false)
	js.regroup(0, &idle, false)
	js.regroup(clock.Time(together), &second, false)
	js.regroup(clock.Time(together), &idle, true)
	js.regroup(clock.Time(together)+1, &late, false)
	if first.job != second.job || len(first.job.members) != 2 || late.job == first.job || idle.job != nil {
		t.Fatalf("jobs: %p, %p, %p (late) and %p (idle)", first.job, second.job, late.job, idle.job)
	}
	if j := first.job; j.members[second.place] != &second || j.estimates[second.place] != &second.estimate {
		t.Fatal("a node lost its place when another left")
	}
}
