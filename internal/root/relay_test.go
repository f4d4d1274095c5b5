package root

import (
	"net/netip"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
)

func TestALeaderTakesWhatAFollowerHeardTwiceInItsOwnEpoch(t *testing.T) {
	addr := netip.MustParseAddrPort("127.0.0.1:2")
	hardware := datasheet.Hardware{ID: 1, Sheet: datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 3100}, Device: datasheet.Ideal}}
	for _, test := range []struct {
		times        int
		epochsBehind uint64
		taken        bool
	}{{1, 0, false}, {2, 0, true}, {2, 1, false}} {
		leader, follower := newDesk(datasheet.Ideal), newDesk(datasheet.Ideal)
		follower.Follow()
		leader.state.Epoch += test.epochsBehind
		for range test.times {
			follower.Receive(follower.now, addr, &wire.Announce{Node: "n1", Hardware: hardware, Floor: 1200})
			follower.step()
		}
		leader.Told(follower.told)
		if leader.wait(5 * maxDivisionGap); (leader.state.Node("n1").Addr == addr) != test.taken {
			t.Errorf("%+v: its address is %v", test, leader.state.Node("n1").Addr)
		}
	}
}
