package audit

import (
	"testing"
	"time"
)

func TestABudgetOfWritesHoldsOverTheRunAndInEachMinute(t *testing.T) {
	for _, c := range []struct {
		changes  int
		gap, run time.Duration
		worn     bool
	}{
		{9, time.Second, 90 * time.Second, false},
		{10, 9 * time.Second, 90 * time.Second, true},
		{12, time.Second, time.Hour, false},
		{13, 4 * time.Second, time.Hour, true},
		{100, 5 * time.Second, time.Hour, false},
	} {
		var times []int64
		for i := range c.changes {
			times = append(times, int64(i)*microseconds(c.gap))
		}
		if worn := overspent(times, 6, c.run); worn != c.worn {
			t.Errorf("%+v: worn is %v", c, worn)
		}
	}
}
