package root

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/presence"
	"wattlease/internal/root/state"
)

var otherAddr, otherPort = netip.MustParseAddrPort("127.0.0.2:2"), netip.MustParseAddrPort("127.0.0.1:3")

func (d *desk) announceFrom(from netip.AddrPort, id, run uint64) { d.answerFrom(from, id, run, 0) }

func (d *desk) answerFrom(from netip.AddrPort, id, run, echo uint64) {
	d.Receive(d.now, from, &wire.Announce{Node: "n1", Run: run, Echo: echo, Floor: 1200, Hardware: datasheet.Hardware{ID: id, Sheet: *d.state.Node("n1").Sheet}})
}

func TestAnIDAtASecondAddressIsACopyOnlyIfAnotherAgentAnswersAtTheFirst(t *testing.T) {
	for name, c := range map[string]struct {
		lead      time.Duration // of the first agent's announcement
		answering uint64        // the run at the first address, or 0
		isCopy    bool
		second    netip.AddrPort
	}{
		"a copy":                    {time.Second, 1, true, otherAddr},
		"a copy at another port":    {time.Second, 1, true, otherPort},
		"a restart at another port": {time.Second, 0, false, otherPort},
		"a copy that boots with it": {0, 1, true, otherAddr},
		"one agent on two networks": {time.Second, 2, false, otherAddr},
	} {
		d := newDesk(datasheet.Ideal)
		d.announceFrom(agentAddr, 7, 1)
		d.wait(c.lead)
		d.announceFrom(c.second, 7, 2)
		for range 500 * time.Millisecond / sweep {
			before := len(d.probed)
			if d.wait(sweep); len(d.probed) > before && c.answering != 0 {
				d.answerFrom(agentAddr, 7, c.answering, d.probe.Echo)
			}
		}
		told, moved := slices.Contains(d.copies, c.second), d.state.Node("n1").Addr == c.second
		if told != c.isCopy || moved == c.isCopy || told && d.probe.Echo != 2 {
			t.Errorf("%s: told to take another ID: %v; the lease is for %v", name, told, d.state.Node("n1").Addr)
		}
	}
}

// waitWithManager lets time pass in which a manager is heard, and so could relay probes.
func (d *desk) waitWithManager(length time.Duration) {
	for range length / sweep {
		d.Receive(d.now, agentAddr, &wire.Hello{Session: wire.Session{Manager: 1, Run: 1}, Leader: d.leader.fence, Stamp: d.now})
		d.wait(sweep)
	}
}

func TestOnlyARunThatWasServedTakesASilentMachinesRecordToAnotherIPAddress(t *testing.T) {
	for _, served := range []bool{true, false} {
		d := newDesk(datasheet.Ideal)
		d.announceFrom(agentAddr, 7, 1)
		d.waitWithManager(time.Second)
		d.Receive(d.now, otherAddr, &wire.Announce{Node: "n1", Run: 2, Served: served, Floor: 1200, Hardware: *d.state.Node("n1").Hardware})
		d.waitWithManager(6 * time.Second)
		if told, moved := slices.Contains(d.copies, otherAddr), d.state.Node("n1").Addr == otherAddr; told == served || moved != served {
			t.Errorf("served: %v; told to take another ID: %v; the record has moved: %v", served, told, moved)
		}
	}
}

func TestOnlyARunThatPickedItsNewPortTakesASilentMachinesRecordThere(t *testing.T) {
	for _, unmoved := range []bool{true, false} {
		d := newDesk(datasheet.Ideal)
		d.announceFrom(agentAddr, 7, 1)
		d.waitWithManager(time.Second)
		d.Receive(d.now, otherPort, &wire.Announce{Node: "n1", Run: 2, Unmoved: unmoved, Floor: 1200, Hardware: *d.state.Node("n1").Hardware})
		d.waitWithManager(6 * time.Second)
		if told, moved := slices.Contains(d.copies, otherPort), d.state.Node("n1").Addr == otherPort; told != unmoved || moved == unmoved {
			t.Errorf("unmoved: %v; told to take another ID: %v; the record has moved: %v", unmoved, told, moved)
		}
	}
}

func TestManyCopiesOfASilentMachineDoNotCrowdEachOtherOut(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceFrom(agentAddr, 7, 1)
	for range 5 {
		d.waitWithManager(time.Second)
		for i := range uint16(2 * presence.MaxSightings) {
			d.announceFrom(netip.AddrPortFrom(otherAddr.Addr(), 100+i), 7, 100+uint64(i))
		}
	}
	if len(d.copies) == 0 {
		t.Error("none was told to take another ID")
	}
}

// The two are never heard at once. But the first run has outlasted the second, so it is on another machine.
func TestARunThatReturnsAfterItsCopyAtAnotherPortHasEndedIsASecondMachine(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceFrom(agentAddr, 7, 1)
	d.wait(time.Second)
	d.announceFrom(otherPort, 7, 2)
	d.answerFrom(otherPort, 7, 2, d.probe.Echo)
	d.wait(time.Second)
	d.announceFrom(agentAddr, 7, 1)
	if d.wait(time.Second); !slices.Contains(d.copies, agentAddr) {
		t.Errorf("it was not told to take another ID, and the lease is for %v", d.state.Node("n1").Addr)
	}
}

// The late one is answered at the copy's address, where the new run now listens.
func TestALateAnnouncementOfARestartedCopyDoesNotMakeItPassForTheOriginal(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceFrom(agentAddr, 7, 1)
	d.wait(time.Second)
	d.announceFrom(otherAddr, 7, 2)
	d.answerFrom(otherAddr, 7, 2, d.probe.Echo)
	d.waitWithManager(3 * time.Second)
	d.Receive(d.now, agentAddr, &wire.RelayedAnnounce{From: otherAddr, Announce: wire.Announce{Node: "n1", Run: 3, Floor: 1200, Hardware: *d.state.Node("n1").Hardware}})
	d.announceFrom(otherAddr, 7, 2)
	d.answerFrom(otherAddr, 7, 3, d.probe.Echo)
	d.wait(time.Second)
	d.announceFrom(otherAddr, 7, 3)
	if d.wait(time.Second); d.state.Node("n1").Addr != agentAddr {
		t.Error("the copy has taken the original's record")
	}
}

func TestEachOfTwoNewcomersIsCheckedThoughItIsHeardOnlyOnce(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	third := netip.MustParseAddrPort("127.0.0.3:1")
	d.announceFrom(agentAddr, 7, 1)
	d.wait(time.Second)
	d.announceFrom(otherAddr, 7, 2)
	d.announceFrom(third, 7, 3)
	if d.waitWithManager(3 * time.Second); !slices.Contains(d.copies, otherAddr) || !slices.Contains(d.copies, third) {
		t.Errorf("only %v were told to take another ID", d.copies)
	}
}

func TestATwinThatRestartsAtItsOwnPortDoesNotTakeItsSilentOriginalsRecord(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceFrom(agentAddr, 7, 1)
	d.wait(time.Second)
	d.announceFrom(otherPort, 2, 2)
	d.wait(time.Second)
	d.announceFrom(otherPort, 7, 3)
	if d.wait(time.Second); !slices.Contains(d.copies, otherPort) || d.state.Node("n1").Addr != agentAddr {
		t.Errorf("%v were taken for copies, and the lease is for %v", d.copies, d.state.Node("n1").Addr)
	}
}

func TestLateAnnouncementsOfADeadRunMakeNoCopyOfTheNext(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceFrom(agentAddr, 7, 1)
	d.wait(time.Second)
	d.announceFrom(otherPort, 7, 2)
	for range 3 {
		d.wait(presence.ProbeGap)
		d.announceFrom(agentAddr, 7, 1)
	}
	if d.wait(time.Second); len(d.copies) > 0 || d.state.Node("n1").Addr != otherPort {
		t.Errorf("%v were taken for copies, and the lease is for %v", d.copies, d.state.Node("n1").Addr)
	}
}

// The last leader saw the machine at another address than this root does.
func TestARebootIsNoSecondMachineToARootOnAnotherNetwork(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceFrom(agentAddr, 7, 1)
	d.wait(time.Second)
	d.Follow()
	d.announceFrom(otherAddr, 7, 1)
	d.elect()
	for range 2 {
		d.announceFrom(otherAddr, 8, 2)
		d.wait(time.Second)
	}
	if n := d.state.Node("n1"); n.Successor == nil || len(d.state.Strays()) > 0 {
		t.Fatalf("the successor is %v, and the strays are %v", n.Successor, d.state.Strays())
	}
}

func TestARootConfirmsOnlyItsOwnEpochToAnAgent(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.Follow()
	for _, c := range []struct{ doubted, confirmed uint64 }{{d.state.Epoch + 1, 0}, {d.state.Epoch, d.state.Epoch}} {
		if d.Receive(d.now, agentAddr, &wire.Announce{Node: "n1", Doubted: c.doubted}); d.probe.Epoch != c.confirmed {
			t.Errorf("asked about epoch %d, it confirms %d", c.doubted, d.probe.Epoch)
		}
	}
}

// Addresses are not signed, so a heartbeat that is replayed from elsewhere is taken for the manager's own.
func TestOffersFollowTheHeartbeatsOfAManagerThatSendsNoSummary(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	for _, from := range []netip.AddrPort{otherAddr, agentAddr} {
		for range 10 {
			d.Receive(d.now, from, &wire.Hello{Session: wire.Session{Manager: 1, Run: 1}, Leader: d.leader.fence, Stamp: d.now})
			d.wait(40 * time.Millisecond)
		}
		if d.offerTo != from {
			t.Errorf("the manager is heard at %v, and its offers go to %v", from, d.offerTo)
		}
	}
}

// Its next record would be applied after the original's, and so would move that.
func TestTheCopyOfASilentMachineThatIsOnItsWayToTheLeaseIsASecondMachine(t *testing.T) {
	for name, setUp := range map[string]func(*desk){
		"its announcement is not committed": func(d *desk) { d.announceFrom(agentAddr, 7, 1) },
		"it has rebooted, and only an earlier leader has heard that": func(d *desk) {
			d.announceFrom(agentAddr, 6, 1)
			d.wait(time.Second)
			rebooted := state.Announcement{Node: "n1", Addr: agentAddr, Floor: 1200, Hardware: datasheet.Hardware{ID: 7, Sheet: *d.state.Node("n1").Sheet}}
			d.leadership.propose(state.Command{Update: &state.Update{Heard: state.Group([]state.Announcement{rebooted})}}, nil)
			d.commit()
		},
	} {
		d := newDesk(datasheet.Ideal)
		setUp(d)
		d.announceFrom(otherAddr, 7, 2)
		for range time.Second / sweep { // in which nothing is committed
			d.step()
		}
		if d.waitWithManager(3 * time.Second); !slices.Contains(d.copies, otherAddr) {
			t.Errorf("%s: the copy was not told to take another ID, and the lease is for %v", name, d.state.Node("n1").Addr)
		}
	}
}

func TestAMachineThatWasSaidToBeOffKeepsItsIDAtAnyAddress(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceFrom(agentAddr, 7, 1)
	d.announceFrom(otherPort, 8, 2)
	d.wait(presence.HeardFor)
	d.leadership.propose(state.Command{Request: &state.Request{ID: "off", Kind: state.NodesOff, Nodes: "n1", Spare: true}}, nil)
	d.commit()
	d.announceFrom(otherAddr, 8, 3)
	d.waitWithManager(3 * time.Second)
	if strays := d.state.StraysOf("n1"); len(d.copies) > 0 || len(strays) != 1 || strays[0].Addr != otherAddr {
		t.Errorf("told to take another ID: %v; strays: %+v", d.copies, strays)
	}
}

func TestAMachineThatBootsAsItIsSaidToBeOffIsStillToldFromItsCopy(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.leadership.propose(state.Command{Request: &state.Request{ID: "off", Kind: state.NodesOff, Nodes: "n1"}}, nil)
	d.announceFrom(agentAddr, 7, 1)
	d.commit()
	d.announceFrom(otherAddr, 7, 2)
	if d.waitWithManager(3 * time.Second); !slices.Contains(d.copies, otherAddr) {
		t.Errorf("the copy was not told to take another ID, and the lease is for %v", d.state.Node("n1").Addr)
	}
}

// This root has never heard the machine on record. Only a run that has had a grant is known to be on that one.
func TestACopyThatRebootsBeforeItIsCountedDoesNotTakeItsOriginalsRecord(t *testing.T) {
	for _, served := range []bool{false, true} {
		d := newDesk(datasheet.Ideal)
		original := state.Announcement{Node: "n1", Addr: agentAddr, Floor: 1200, Hardware: datasheet.Hardware{ID: 7, Sheet: *d.state.Node("n1").Sheet}}
		d.leadership.propose(state.Command{Update: &state.Update{Heard: state.Group([]state.Announcement{original})}}, nil)
		d.commit()
		d.Receive(d.now, otherAddr, &wire.Announce{Node: "n1", Run: 2, Served: served, Floor: 1200, Hardware: original.Hardware})
		d.announceFrom(otherAddr, 8, 3)
		d.wait(2 * sweep)
		if moved := d.state.Node("n1").Addr == otherAddr; moved != served {
			t.Errorf("served: %v; the record has moved: %v", served, moved)
		}
	}
}

func TestACopyCountsAsDeafOnlyIfItWentOnAnnouncingByItsOwnClock(t *testing.T) {
	for lasted, twins := range map[time.Duration]int{time.Second: 0, 12 * time.Second: 1} {
		d := newDesk(datasheet.Ideal)
		d.announceFrom(agentAddr, 7, 1)
		d.waitWithManager(time.Second)
		m := wire.Announce{Node: "n1", Run: 2, Floor: 1200, Hardware: *d.state.Node("n1").Hardware, Clock: 1}
		d.Receive(d.now, otherAddr, new(m))
		d.waitWithManager(12 * time.Second)
		m.Clock = m.Clock.Add(lasted)
		d.Receive(d.now, otherAddr, &m)
		if d.waitWithManager(time.Second); d.state.Floors()-newDesk(datasheet.Ideal).state.Floors() != power.Watts(twins)*1200 {
			t.Errorf("after %v by its clock, the floors are %v", lasted, d.state.Floors())
		}
	}
}
