package hwmon

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/parts"
	"wattlease/internal/testutil/fakesys"
)

func only(t *testing.T, tree fakesys.Tree) parts.Part {
	found, err := Find(tree.Root)
	if err != nil || len(found) != 1 {
		t.Fatal(found, err)
	}
	return parts.Checked(found[0], parts.Writable)
}

func TestAMeterIsDescribedReadAndSet(t *testing.T) {
	tree := fakesys.New(t)
	dir := tree.Meter(0, "node", 1200, 3100)
	tree.Put(dir, fakesys.Files{
		"power1_cap_min": 1_200_001_000, "power1_cap_max": 3_100_999_000, "power1_cap": 0,
		"power1_average": 2_969_600_000, "power1_average_interval": 500, "power1_accuracy": "98.50%",
	})
	meter := only(t, tree)
	if d := meter.Describe(); d.Range != (datasheet.Range{Min: 1201, Max: 3100}) || d.Window != 500*time.Millisecond || d.Bias != 0.0195 || d.Flag {
		t.Errorf("it is described as %+v", d)
	}
	if r, err := meter.Sense(); r.Draw != 2970 || err != nil {
		t.Errorf("it reads %v, %v", r, err)
	}
	if limit, err := meter.Limit(); limit != parts.Uncapped || err != nil {
		t.Errorf("a cap of 0 reads as %v, %v", limit, err)
	}
	if err := meter.Set(2000); err != nil || tree.Get(dir, capFile) != "2000000000" {
		t.Errorf("a write left %s, %v", tree.Get(dir, capFile), err)
	}
}

func TestACapThatCannotBeWrittenGivesNoRange(t *testing.T) {
	tree := fakesys.New(t)
	if err := os.Chmod(filepath.Join(tree.Root, tree.Meter(0, "", 1200, 3100), capFile), 0o444); err != nil {
		t.Fatal(err)
	}
	if d := only(t, tree).Describe(); !d.Fixed() {
		t.Errorf("its range is %v", d.Range)
	}
}

func gpu(draw int) fakesys.Files {
	return fakesys.Files{"name": "amdgpu", "power1_cap": 500_000_000, "power1_cap_min": 0, "power1_cap_max": 560_000_000, "power1_input": draw}
}

func TestANumberThatPassesToOtherHardwareIsNotFollowed(t *testing.T) {
	tree := fakesys.New(t)
	old := tree.Hwmon(3, "0000:c1:00.0", gpu(0))
	part := only(t, tree)
	for _, path := range []string{old, "class/hwmon/hwmon3"} {
		if err := os.RemoveAll(filepath.Join(tree.Root, path)); err != nil {
			t.Fatal(err)
		}
	}
	other := tree.Hwmon(3, "0000:d1:00.0", gpu(0))
	if _, err := part.Limit(); err == nil || part.Set(300) == nil || tree.Get(other, capFile) != "500000000" {
		t.Error("the other GPU was taken for the first")
	}
}

func TestAMomentsSpikeIsAveraged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tree := fakesys.New(t)
		dir := tree.Hwmon(0, "0000:c1:00.0", gpu(400e6))
		part := only(t, tree)
		var r parts.Reading
		for _, draw := range []int{400e6, 700e6, 400e6} {
			tree.Put(dir, fakesys.Files{"power1_input": draw})
			r, _ = part.Sense()
			time.Sleep(100 * time.Millisecond)
		}
		if r.Draw != 430 {
			t.Errorf("it reads %v", r)
		}
	})
}

func TestAValueThatTheKernelRepeatsIsAnError(t *testing.T) {
	for line, want := range map[string]struct{ draw, limit bool }{
		`4,90,7,-;ACPI: \x5c_SB_.PMI0: _PMM evaluation failed: AE_ERROR`: {draw: true},
		`4,90,7,-;ACPI: \x5c_SB_.PMI0: _GHL evaluation failed: AE_TIME`:  {limit: true},
		`3,90,7,-;ACPI Error: AE_NOT_EXIST, Evaluating _PMM (20190816)`:  {draw: true},
		`4,90,7,-;ACPI: \x5c_SB_.PMI1: _PMM evaluation failed: AE_ERROR`: {},
	} {
		tree := fakesys.New(t)
		tree.Meter(0, "", 1200, 3100)
		tree.Log(line) // A failure from before the meter was opened says nothing.
		meter := only(t, tree)
		for _, failing := range []bool{false, true, false} {
			if failing {
				tree.Log(line)
			}
			_, drawErr := meter.Sense()
			if setErr := meter.Set(2000); (drawErr != nil) != (failing && want.draw) || (setErr != nil) != (failing && want.limit) {
				t.Errorf("%s, logged anew: %v; a reading gives %v, and a write %v", line, failing, drawErr, setErr)
			}
		}
	}
}

func TestAMeterWithAShortWindowMissesNoEnergy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const window = 50 * time.Millisecond
		tree := fakesys.New(t)
		dir := tree.Meter(0, "", 0, 0)
		tree.Put(dir, fakesys.Files{"power1_average_interval": window.Milliseconds()})
		meter := only(t, tree)
		var r parts.Reading
		for at := time.Duration(0); at <= time.Second; at += meter.Describe().Sample {
			tree.Put(dir, fakesys.Files{"power1_average": []int{100e6, 300e6}[at/window%2]})
			r, _ = meter.Sense()
			time.Sleep(meter.Describe().Sample)
		}
		if r.Joules != 200 {
			t.Errorf("a second of 100 W and 300 W in turn counts as %v J", r.Joules)
		}
	})
}

func TestAGPUsRangeEndsAtItsFactoryLimit(t *testing.T) {
	tree := fakesys.New(t)
	tree.Put(tree.Hwmon(0, "0000:c1:00.0", gpu(0)), fakesys.Files{"power1_cap_default": 500_000_000})
	if part := only(t, tree); part.Set(501) == nil || part.Set(500) != nil || part.Describe().Peak() != 560 {
		t.Errorf("it is rated %+v", part.Describe().Rating)
	}
}

func TestASocketsWriteAllowsForTwoSlowMessages(t *testing.T) {
	tree := fakesys.New(t)
	tree.Hwmon(0, "amd_hsmp", fakesys.Files{"name": "amd_hsmp_hwmon", "power1_cap": 280_000_000, "power1_cap_max": 280_000_000})
	if d := only(t, tree).Describe(); d.Write < 400*time.Millisecond || d.Device.Check() != nil {
		t.Errorf("its timing is %+v", d.Timing)
	}
}

func TestHardwareThatGetsAnotherNumberIsFollowed(t *testing.T) {
	tree := fakesys.New(t)
	old := tree.Hwmon(3, "0000:c1:00.0", gpu(0))
	part := only(t, tree)
	if err := os.RemoveAll(filepath.Join(tree.Root, old)); err != nil {
		t.Fatal(err)
	}
	dir := tree.Hwmon(9, "0000:c1:00.0", gpu(0))
	if err := part.Set(300); err != nil || tree.Get(dir, capFile) != "300000000" {
		t.Errorf("a write left %s, %v", tree.Get(dir, capFile), err)
	}
}

func TestAMeterWithNoReadingFails(t *testing.T) {
	for _, shown := range []int{0, 4294967295000} {
		tree := fakesys.New(t)
		tree.Put(tree.Meter(0, "", 1200, 3100), fakesys.Files{"power1_average": shown})
		if r, err := only(t, tree).Sense(); err == nil {
			t.Errorf("%d µW reads as %v", shown, r)
		}
	}
}
