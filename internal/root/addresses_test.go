package root

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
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
		"a move":                    {time.Second, 0, false, otherAddr},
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

func TestLateAnnouncementsOfADeadRunMakeNoCopyOfTheNext(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceFrom(agentAddr, 7, 1)
	d.wait(time.Second)
	d.announceFrom(otherPort, 7, 2)
	for range 3 {
		d.wait(probeGap)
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

// speaking is an agent of the machine with ID 7.
type speaking struct {
	run     uint64 // 0 for one of 0.2.0, which also echoes nothing and takes no other ID
	process wire.Process
	answers int // how many probes of each move
}

func (d *desk) speak(from netip.AddrPort, s speaking, echo uint64) {
	hardware := datasheet.Hardware{ID: 7, Sheet: *d.state.Node("n1").Sheet}
	d.Receive(d.now, from, &wire.Announce{Node: "n1", Run: s.run, Echo: echo * min(s.run, 1), Process: s.process, Floor: 1200, Hardware: hardware})
}

// answerProbes has the agents at two addresses answer until the leader has decided.
func (d *desk) answerProbes(agents map[netip.AddrPort]speaking) {
	for len(d.leader.moves) > 0 {
		d.probes = map[netip.AddrPort]wire.Probe{}
		d.wait(sweep)
		for _, addr := range []netip.AddrPort{agentAddr, otherAddr} {
			if p, probed := d.probes[addr]; probed && !p.Copy && agents[addr].answers > 0 {
				s := agents[addr]
				s.answers--
				agents[addr] = s
				d.speak(addr, s, p.Echo)
			}
		}
	}
}

func TestACopyIsCountedThoughAgentsAreOfTheLastRelease(t *testing.T) {
	const all = moveProbes
	for name, c := range map[string]struct {
		original, newcomer speaking
		told, moved        bool
		floors             power.Watts
	}{
		"an old copy":                     {speaking{1, 1, all}, speaking{0, 2, all}, false, false, 3600},
		"an old original":                 {speaking{0, 1, all}, speaking{2, 2, all}, true, false, 2400}, // the third comes with the copy's new ID
		"both old":                        {speaking{0, 1, all}, speaking{0, 2, all}, false, false, 3600},
		"an upgrade, and a late datagram": {speaking{0, 1, 1}, speaking{2, 2, all}, false, true, 2400},
		"an upgrade, and then late ones":  {speaking{1, 1, all}, speaking{0, 2, 1}, false, false, 2400},
		"an old agent at another port":    {speaking{0, 1, 1}, speaking{0, 2, all}, false, true, 2400},
		"an old agent on two networks":    {speaking{0, 1, all}, speaking{0, 1, all}, false, true, 2400},
	} {
		d := newDesk(datasheet.Ideal)
		d.speak(agentAddr, c.original, 0)
		d.wait(time.Second)
		for range 2 {
			d.speak(otherAddr, c.newcomer, 0)
			d.answerProbes(map[netip.AddrPort]speaking{agentAddr: c.original, otherAddr: c.newcomer})
			d.wait(time.Second)
		}
		told, moved := len(d.copies) > 0, d.state.Node("n1").Addr == otherAddr
		if told != c.told || moved != c.moved || d.state.Floors() != c.floors {
			t.Errorf("%s: told to take another ID: %v; moved: %v; floors of %v", name, told, moved, d.state.Floors())
		}
		if _, heard := d.hearing.recently(speaker{"n1", true}); heard != (len(d.state.StraysOf("n1")) > 0) {
			t.Errorf("%s: a second machine is heard: %v", name, heard)
		}
	}
}

func TestASecondMachineThatOnlyItsManagerHearsHasAFloor(t *testing.T) {
	for name, c := range map[string]struct {
		listed, second netip.AddrPort
		floors         power.Watts
	}{
		"from a fresh roster": {agentAddr, otherAddr, 3700},
		"from an old roster":  {otherAddr, agentAddr, 2400},
	} {
		d := newDesk(datasheet.Ideal)
		d.announceFrom(agentAddr, 7, 1)
		d.wait(100 * time.Millisecond)
		for range 2 {
			d.Receive(d.now, agentAddr, &wire.Copied{
				Tenure: d.leader.enclaves[0].tenure.Tenure, Node: "n1", Hardware: d.state.Node("n1").Hardware.Key(), Listed: c.listed, Addr: c.second, Floor: 1300,
			})
			d.wait(100 * time.Millisecond)
		}
		if n := d.state.Node("n1"); d.state.Floors() != c.floors || n.Addr != agentAddr || n.Successor != nil {
			t.Errorf("%s: floors of %v, and the node is %+v", name, d.state.Floors(), n)
		}
	}
}
