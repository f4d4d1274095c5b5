package root

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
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

func TestAManagerThatWasSilentThroughoutTheElectionIsReplacedSooner(t *testing.T) {
	// replacedAfter has manager 1 silent, and the others calling on a follower that then takes office.
	replacedAfter := func(election time.Duration) time.Duration {
		d := newDesk(datasheet.Ideal)
		d.Follow()
		stamp := d.now
		beat := func() {
			for id := range uint32(3) {
				hello := &wire.Hello{Session: wire.Session{Manager: id + 2, Run: 1}, Beat: wire.Beat{Number: uint64(d.now)}, Stamp: stamp}
				if d.leader != nil {
					hello.Leader, hello.Stamp = d.leader.fence, d.now
				}
				d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), hello)
			}
			d.wait(sweep)
		}
		for range election / sweep {
			beat()
		}
		d.index++
		d.Lead(d.index)
		tookOffice := d.now
		for d.state.Enclaves[0].Manager.Manager == 1 && d.now.Sub(tookOffice) < time.Minute {
			beat()
		}
		return d.now.Sub(tookOffice)
	}
	if heard, unheard := replacedAfter(500*time.Millisecond), replacedAfter(0); heard > unheard-200*time.Millisecond {
		t.Errorf("it took %v after a long election, and %v after none", heard, unheard)
	}
}
