package lab

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/protocol/datagram"
	"wattlease/internal/verify/lab/layout"
)

// waits is how long due work waited for the loops of one role.
type waits struct {
	Counts    [len(datagram.WaitBounds) + 1]uint64 `json:"counts"`
	LongestUS []int64                              `json:"longest_us"` // at each sample
}

func newWaits() map[string]*waits {
	return map[string]*waits{"root": {}, "root_leader": {}, "manager": {}}
}

// sampleWaits adds what has been counted since it was last called to the sums of each role.
func (m *meter) sampleWaits(byRole map[string]*waits, leader layout.Endpoint) {
	for _, sum := range byRole {
		sum.LongestUS = append(sum.LongestUS, 0)
	}
	for e := range layout.Endpoint(m.layout.Roots + m.layout.Managers) {
		role, _ := m.layout.Role(e)
		sums := []*waits{byRole[string(role)]}
		if e == leader {
			sums = append(sums, byRole["root_leader"])
		}
		counter := m.board.Waits(e)
		before, now, longest := m.waited[counter], counter.Read(), counter.TakeLongest()
		m.waited[counter] = now
		for _, sum := range sums {
			last := len(sum.LongestUS) - 1
			sum.LongestUS[last] = max(sum.LongestUS[last], longest.Microseconds())
			for i := range sum.Counts {
				sum.Counts[i] += now.Counts[i] - before.Counts[i]
			}
		}
	}
}

// String gives the bound that all but a thousandth of the waits kept, and the longest.
func (w *waits) String() string {
	longest := time.Duration(slices.Max(w.LongestUS)) * time.Microsecond
	all, _, within := datagram.WaitCounts{Counts: w.Counts}.Histogram()
	most := longest
	for _, bound := range datagram.WaitBounds {
		if 1000*within[bound.Seconds()] >= 999*all {
			most = min(most, bound)
		}
	}
	return fmt.Sprintf("99.9%% within %v, longest %v", most.Round(time.Millisecond), longest.Round(time.Millisecond))
}
