package agent

import (
	"testing"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestARestartedAgentDoesNotGoBackToReplacedRootsInItsFile(t *testing.T) {
	b := newBench()
	var kept uint64
	b.config.Memory.Keep = func(epoch uint64) { kept = epoch }
	b.follows(2000, somewhere)
	b.restart()
	b.config.Memory = lease.Memory{Epoch: kept}
	if told := b.announcement(false).Followed; told != 2000 {
		t.Errorf("it tells the roots of epoch %d", told)
	}
	b.Receive(somewhere, &wire.Call{Node: "n1", Fence: lease.Fence{Epoch: 1000}, Root: somewhere, Wall: 3000})
	if b.fence.Epoch != 0 || !b.follows(2000, somewhere) {
		t.Error("it does not keep to the later cluster")
	}
}
