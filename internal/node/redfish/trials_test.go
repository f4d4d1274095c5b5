package redfish

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/redfish/bmc"
)

func TestASoundPartPassesNoTestForOneThatWasCaught(t *testing.T) {
	sheet := datasheet.Sheet{}
	sheet.Device, _ = datasheet.Named("redfish")
	part := datasheet.Range{Min: 200, Max: 700}
	s := &shape{Node: &bmc.Node{Limits: []*bmc.Limit{{Path: "cpu", Range: part}, {Path: "gpu", Range: part}}}}
	all, at := trials{}, clock.Time(time.Hour)
	// hold gives both parts a limit for a while. The processor is busy, and obeys.
	hold := func(limit, gpu power.Watts) (r device.Reading) {
		for range 10 {
			at = at.Add(sheet.Sample)
			r = device.Reading{At: at}
			all.follow(&r, s, view{{Watts: limit, Draw: limit}, {Watts: limit, Draw: gpu}}, sheet)
		}
		return r
	}
	if r := hold(500, 500); r.Untested {
		t.Fatalf("while both obey: %+v", r)
	}
	hold(200, 700)
	hold(260, 80)
	if r := hold(200, 80); !r.Untested || r.Parts.Fell != 0b01 {
		t.Fatalf("while the GPU idles: %+v", r)
	}
	hold(260, 260)
	hold(200, 200)
	if r := hold(260, 260); r.Untested || r.Parts.Rose != 0b11 {
		t.Errorf("once the GPU follows: %+v", r)
	}
}
