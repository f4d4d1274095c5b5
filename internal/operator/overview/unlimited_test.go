package overview

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func TestAPreviewSetsAsideTheRangeOfANodeThatIsAddedBehindABMC(t *testing.T) {
	redfish, _ := datasheet.Named("redfish")
	d := &Detail{Summary: &Summary{}}
	d.Min, d.Max, d.Device, d.HasReal = 1200, 3100, datasheet.Ideal, true
	for _, c := range []struct {
		request state.Request
		want    power.Watts
	}{
		{state.Request{Device: &redfish}, 1900},
		{state.Request{Device: &redfish, Mode: "enforce", Max: 2000}, 800},
		{state.Request{Device: &redfish, Mode: "watch"}, 0},
		{state.Request{Mode: "enforce"}, 0},
	} {
		c.request.Kind = state.AddNodes
		if aside := d.asideForAdded(&c.request, &member{}, nil); aside != c.want {
			t.Errorf("%+v sets aside %v", c.request, aside)
		}
	}
}
