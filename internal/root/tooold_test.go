package root

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
)

func TestAnAgentThatIsTooOldIsCountedAtEachAddressAndNeverServed(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	hardware := datasheet.Hardware{ID: 7}
	hardware.Range, hardware.Device = datasheet.Range{Min: 1200, Max: 3100}, datasheet.Ideal
	announce := func(from netip.AddrPort, run uint64, isOld bool) {
		data := new(wire.Encoder).Append(nil, &wire.Announce{Node: "n1", Hardware: hardware, Floor: 1200, Run: run})
		m, _ := new(wire.Decoder).Decode(data)
		for isOld && !wire.IsTooOld(m) { // it lacks all the fields that later releases added
			data = data[:len(data)-1]
			m, _ = new(wire.Decoder).Decode(data)
		}
		for range 3 {
			d.Receive(d.now, from, m)
			d.wait(time.Second)
		}
	}
	announce(agentAddr, 1, true)
	announce(otherAddr, 2, true)
	if n := d.state.Node("n1"); d.state.Floors() != 3600 || n.Key == hardware.Key() {
		t.Fatalf("floors of %v, and the node is %+v", d.state.Floors(), n)
	}
	announce(d.state.Node("n1").Addr, 3, false)
	if n := d.state.Node("n1"); d.state.Floors() != 3600 || n.Successor == nil || n.Successor.Hardware.Key() != hardware.Key() {
		t.Errorf("after its upgrade: floors of %v, and the node is %+v", d.state.Floors(), n)
	}
}
