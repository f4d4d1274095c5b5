package root

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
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

func TestASuccessorThatIsShortOfCPUInheritsOnlyTheCutsThatALoweringNeeds(t *testing.T) {
	// firstOffer has manager 1 fall silent as its 2 kW are being cut.
	firstOffer := func(pace time.Duration, headroom power.Watts) power.Watts {
		d := newDesk(datasheet.Ideal)
		beat := func(managers ...uint32) {
			for _, id := range managers {
				d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &wire.Hello{Session: wire.Session{Manager: id, Run: 1}, Leader: d.leader.fence, Stamp: d.now, Pace: pace})
			}
			d.wait(sweep)
		}
		d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 1}, Roster: d.leader.enclaves[0].Roster, Uses: stuck(500)})
		beat(1, 2, 3)
		d.setHeadroom(headroom)
		for end := d.now.Add(time.Minute); d.offer.Manager == 1 && d.now < end; {
			beat(2, 3)
		}
		return d.offer.Headroom
	}
	const pace = 100 * time.Millisecond
	if short, ample, lowered := firstOffer(pace, 2000), firstOffer(0, 2000), firstOffer(pace, 1900); short != 2000 || ample != 500 || lowered != 500 {
		t.Errorf("it was offered %v; with ample CPU %v; under a lowering %v", short, ample, lowered)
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
