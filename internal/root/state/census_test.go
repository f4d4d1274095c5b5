package state

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

func TestOnlySlowSensorsWithGapsLeaveWattsUnseen(t *testing.T) {
	for name, want := range map[string]power.Watts{"ideal": 0, "gpu": 0, "bmc": 0, "redfish": 2100} {
		device, err := datasheet.Named(name)
		if err != nil {
			t.Fatal(err)
		}
		node := &Node{}
		node.Sheet = &datasheet.Sheet{Range: datasheet.Range{Min: 2500, Max: 6700}, Device: device}
		hall := &Hall{Terms: wire.HallTerms{Capacity: 42_000}, Census: Census{Nodes: 10, Slowest: device.Timing}}
		for _, e := range []*Enclave{{Members: []*Node{node}}, {Hall: hall}} {
			if got := (&State{Enclaves: []*Enclave{e}}).Unseen(); got != want {
				t.Errorf("%s leaves %v unseen, want %v", name, got, want)
			}
		}
	}
}
