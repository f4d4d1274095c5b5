package datasheet

import (
	"testing"
	"time"
)

func TestAHoldIsAmendedSettingBySetting(t *testing.T) {
	const half = Hold(30 * time.Second)
	for _, c := range []struct {
		before  Hold
		spec    HoldSpec
		after   Hold
		atFault string
	}{
		{half, HoldSpec{}, half, ""},
		{0, HoldSpec{ReclaimAfter: "30 s"}, half, ""},
		{half, HoldSpec{ReclaimAfter: "0"}, 0, ""},
		{half, HoldSpec{WhenCutOff: "keep"}, KeepSetting, ""},
		{0, HoldSpec{"0s", "keep"}, KeepSetting, ""},
		{KeepSetting, HoldSpec{WhenCutOff: "floor"}, NeverReclaim, ""},
		{KeepSetting, HoldSpec{"30s", "floor"}, half, ""},
		{KeepSetting, HoldSpec{ReclaimAfter: "0s"}, KeepSetting, "reclaim_after"},
		{0, HoldSpec{"30s", "keep"}, 0, "reclaim_after"},
		{0, HoldSpec{ReclaimAfter: "30"}, 0, "reclaim_after"},
		{0, HoldSpec{ReclaimAfter: "-1s"}, 0, "reclaim_after"},
		{0, HoldSpec{ReclaimAfter: "25h"}, 0, "reclaim_after"},
		{0, HoldSpec{WhenCutOff: "stay"}, 0, "when_cut_off"},
	} {
		got, err := c.spec.Amend(c.before)
		if got != c.after || (err != nil) != (c.atFault != "") || err != nil && c.spec.KeyAtFault() != c.atFault {
			t.Errorf("%+v on %v gives %v and %v", c.spec, c.before, got, err)
		}
		if again, err := got.Spec().Amend(KeepSetting); again != got || err != nil {
			t.Errorf("%v is written as %+v, which gives %v and %v", got, got.Spec(), again, err)
		}
	}
}

func TestADeviceWithNoTimerKeepsItsSetting(t *testing.T) {
	slow := named["redfish"].Timing
	if hold, err := (HoldSpec{}).AmendOn(slow, 0); hold != KeepSetting || err != nil {
		t.Errorf("by default: got %v, %v", hold, err)
	}
	for key, spec := range map[string]HoldSpec{"when_cut_off": {WhenCutOff: toFloor}, "reclaim_after": {ReclaimAfter: "30s"}} {
		if _, err := spec.AmendOn(slow, 0); err == nil || spec.KeyAtFault() != key {
			t.Errorf("%+v: got %v in %s", spec, err, spec.KeyAtFault())
		}
	}
}
