package root

import (
	"net/netip"
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestEnclavesWhoseNodesHaveYetToComeAreSharedWithALaterManagerAtOnce(t *testing.T) {
	d := newRosterDesk()
	for range 3 {
		for id := range uint32(2) {
			hello := &wire.Hello{Session: wire.Session{Manager: id + 1, Run: 1}, Leader: d.leader.fence, Stamp: d.now}
			d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), hello)
		}
		d.step()
		d.commit()
	}
	served := map[uint32]int{}
	for _, e := range d.state.Enclaves {
		served[e.Manager.Manager]++
	}
	if served[1] != served[2] {
		t.Errorf("the managers have these many enclaves: %v", served)
	}
}
