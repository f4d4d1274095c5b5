package redfish

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// doubts are the writes that have been sent and may yet land. No lower setting is confirmed while one of them could undo it.
type doubts []doubt

type doubt struct {
	setting  power.Watts
	until    clock.Time // it cannot land later
	accepted bool       // the BMC has answered, so once the setting reads back it has landed
}

func (ds doubts) highest() (most power.Watts) {
	for _, d := range ds {
		most = max(most, d.setting)
	}
	return most
}

// afterRead drops those that a read which began at that time would have shown. A setting that reads back
// proves nothing if another write may have brought it.
func (ds doubts) afterRead(began clock.Time, shows func(power.Watts) bool) doubts {
	var left doubts
	for i, d := range ds {
		twin := func(o doubt) bool { return o.setting == d.setting }
		alone := !slices.ContainsFunc(ds[:i], twin) && !slices.ContainsFunc(ds[i+1:], twin)
		if landed := d.accepted && alone && shows(d.setting); !landed && began < d.until {
			left = append(left, d)
		}
	}
	return left
}
