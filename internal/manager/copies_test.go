package manager

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
)

var unlisted = netip.MustParseAddrPort("127.0.0.9:9")

// reportFrom has a run ask for a grant, with a lease in its device that ends at until.
func (d *desk) reportFrom(from netip.AddrPort, run uint64, until clock.Time) {
	d.Receive(d.now, from, &wire.Report{Node: "n1", Run: run, Fence: d.tenure.Fence, Clock: d.now, Until: until, Renew: true, Want: 3100})
}

// relist gives the node another address in the roster.
func (d *desk) relist(addr netip.AddrPort) {
	m := d.members["n1"].Member
	m.Addr = addr
	d.hear(&wire.Roster{Tenure: d.tenure, Page: wire.Page{Version: 9, Total: 1}, Members: []wire.Member{m}})
}

// isRenewed reports whether a run that asks from an address gets a grant.
func (d *desk) isRenewed(from netip.AddrPort, run uint64) bool {
	d.grants, d.probes = nil, map[netip.AddrPort]wire.Probe{}
	d.reportFrom(from, run, d.now.Add(time.Second))
	d.wait(resendGap + sweep)
	return len(d.grants) > 0 && d.granted().Run == run
}

func TestOnlyTheRunThatAnswersAtTheRostersAddressIsServed(t *testing.T) {
	for name, c := range map[string]struct {
		resident uint64
		served   bool
	}{
		"a copy is listed":          {2, false},
		"a dead copy is listed":     {0, false},
		"one agent on two networks": {1, true},
	} {
		d := newServingDesk(0)
		if d.relist(unlisted); d.isRenewed(somewhere, 1) {
			t.Errorf("%s: it is served before it has answered there", name)
		}
		if c.resident != 0 {
			d.hear(&wire.Announce{Node: "n1", Run: c.resident, Echo: d.probes[unlisted].Echo})
		}
		if served := d.isRenewed(somewhere, 1); served != c.served {
			t.Errorf("%s: served: %v", name, served)
		}
	}
}

func TestARunKeepsItsLeaseWhenItsAddressChanges(t *testing.T) {
	if d := newServingDesk(0); !d.isRenewed(unlisted, 1) || !d.granted().Moved {
		t.Errorf("its grants are %+v", d.grants)
	}
}

func TestAnAgentThatIsNotServedIsIntroducedToTheLeader(t *testing.T) {
	d := newServingDesk(0)
	introduced := func() bool {
		d.isRenewed(unlisted, 2)
		_, probed := d.probes[unlisted]
		return probed
	}
	first, atOnce := introduced(), introduced()
	d.wait(unservedGap)
	if later := introduced(); !first || atOnce || !later {
		t.Errorf("probed at first: %v; again at once: %v; later: %v", first, atOnce, later)
	}
	answer := wire.Announce{Node: "n1", Run: 2, Floor: 2500, Overdrawn: true}
	if d.Receive(d.now, unlisted, &answer); d.relayed.From != unlisted || d.relayed.Announce != answer {
		t.Errorf("the leader is told %+v", d.relayed)
	}
}

func TestALeaseMovesToTheListedMachineOnlyOnceTheOthersHasRunOut(t *testing.T) {
	d := newServingDesk(0)
	ends := d.granted().Until
	d.relist(unlisted)
	for range 50 {
		d.reportFrom(somewhere, 1, ends)
		d.wait(50 * time.Millisecond)
		d.reportFrom(unlisted, 2, 0)
		d.wait(50 * time.Millisecond)
		if g := d.granted(); g.Run == 1 && g.Until > ends || g.Run == 2 && d.now < ends {
			t.Fatalf("%v before the first lease ends, the last grant is %+v", ends.Sub(d.now), g)
		}
	}
	if g := d.granted(); g.Run != 2 {
		t.Errorf("the last grant is %+v", g)
	}
}

func TestAnAgentThatRestartsAtAnotherPortKeepsItsLease(t *testing.T) {
	d := newServingDesk(0)
	until := d.granted().Until
	d.wait(silence + tick)
	d.relist(unlisted)
	d.reportFrom(unlisted, 2, until)
	if d.wait(4 * tick); d.granted().Run != 2 {
		t.Errorf("the last grant is %+v", d.granted())
	}
}

func TestARebootEndsAHoldOnASecondNetworkToo(t *testing.T) {
	for resident, ends := range map[uint64]bool{2: true, 3: false} {
		d := newServingDesk(0)
		m := d.members["n1"].Member
		m.Hold, m.Successor, m.Leaving = datasheet.NeverReclaim, 77, 9
		d.hear(&wire.Roster{Tenure: d.tenure, Page: wire.Page{Version: 9, Total: 1}, Members: []wire.Member{m}})
		d.probes = map[netip.AddrPort]wire.Probe{}
		for range 10 {
			d.Receive(d.now, unlisted, &wire.Report{Node: "n1", Run: 2, Hardware: 77, Fence: d.tenure.Fence, Clock: d.now})
			d.hear(&wire.Announce{Node: "n1", Run: resident, Echo: d.probes[m.Addr].Echo})
			d.wait(time.Second)
		}
		if released := d.members["n1"].lease.Released(); released != ends {
			t.Errorf("run %d answers at its address, and it is released: %v", resident, released)
		}
	}
}
