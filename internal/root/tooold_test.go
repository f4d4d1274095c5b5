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
	announce := func(from netip.AddrPort, run uint64, fieldsLacked int) {
		data := new(wire.Encoder).Append(nil, &wire.Announce{Node: "n1", Hardware: hardware, Floor: 1200, Run: run})
		for range 3 {
			m, _ := new(wire.Decoder).Decode(data[:len(data)-fieldsLacked])
			d.Receive(d.now, from, m)
			d.wait(time.Second)
		}
	}
	const sinceFollowed = 3
	announce(agentAddr, 1, sinceFollowed)
	announce(otherAddr, 2, sinceFollowed)
	if n := d.state.Node("n1"); d.state.Floors() != 3600 || n.Key == hardware.Key() {
		t.Fatalf("floors of %v, and the node is %+v", d.state.Floors(), n)
	}
	announce(d.state.Node("n1").Addr, 3, 0)
	if n := d.state.Node("n1"); d.state.Floors() != 3600 || n.Successor == nil || n.Successor.Hardware.Key() != hardware.Key() {
		t.Errorf("after its upgrade: floors of %v, and the node is %+v", d.state.Floors(), n)
	}
}
