package agent

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestSecondsAreToldAgainAfterATakeoverButNotAfterAMove(t *testing.T) {
	for joined, want := range map[uint64]power.Watts{5: 2000, 11: 0, 0: 0} {
		b := newBench()
		b.Receive(somewhere, &wire.Call{Node: "n1", Fence: lease.Fence{Revision: 10}, Joined: 5})
		b.tallies.seconds = wire.Seconds{End: 101, Draws: [3]power.Watts{2000}}
		b.Receive(somewhere, &wire.Call{Node: "n1", Fence: lease.Fence{Revision: 11}, Joined: joined})
		if got := b.last().Seconds; got.In(100) != want {
			t.Errorf("a manager that has it as joined at %d is told %+v", joined, got)
		}
	}
}
