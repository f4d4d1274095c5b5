//go:build cgo

package nvml

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/NVIDIA/go-nvml/pkg/nvml"
	"github.com/NVIDIA/go-nvml/pkg/nvml/mock/dgxa100"
	mock "github.com/NVIDIA/go-nvml/pkg/nvml/mock/server"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
	"wattlease/internal/testutil/fakesys"
)

// board adds power to a GPU of NVIDIA's mock, as nvml.h describes it. The mock
// panics at any call that has not been given a behaviour.
type board struct {
	*mock.Device
	asked, before uint32 // milliwatts
	askedAt       time.Time
	lag           time.Duration // until a limit is enforced
	outOfBand     uint32
	usage         uint32
	reasons       uint64
	millijoules   uint64
}

func newServer(t *testing.T) (server *mock.Server, boards []*board, sysfs string) {
	server = dgxa100.New()
	tree := fakesys.New(t)
	for i, device := range server.Devices {
		b := &board{Device: device.(*mock.Device), asked: 400_000, outOfBand: 400_000, usage: 300_000}
		boards = append(boards, b)
		tree.Put(fmt.Sprint("bus/pci/devices/", i), fakesys.Files{"vendor": "0x10de", "class": "0x030200"})
		b.GetPciInfoFunc = func() (nvml.PciInfo, nvml.Return) { return nvml.PciInfo{Bus: uint32(0x1a + i)}, nvml.SUCCESS }
		b.GetPersistenceModeFunc = func() (nvml.EnableState, nvml.Return) { return nvml.FEATURE_ENABLED, nvml.SUCCESS }
		b.GetPowerManagementLimitConstraintsFunc = func() (uint32, uint32, nvml.Return) { return 99_500, 500_000, nvml.SUCCESS }
		b.GetPowerManagementDefaultLimitFunc = func() (uint32, nvml.Return) { return 400_500, nvml.SUCCESS }
		b.GetTotalEnergyConsumptionFunc = func() (uint64, nvml.Return) { return b.millijoules, nvml.SUCCESS }
		b.GetFieldValuesFunc = func(fields []nvml.FieldValue) nvml.Return {
			fields[0].NvmlReturn = uint32(nvml.ERROR_NOT_SUPPORTED)
			return nvml.SUCCESS
		}
		b.GetPowerManagementLimitFunc = func() (uint32, nvml.Return) { return b.asked, nvml.SUCCESS }
		b.GetEnforcedPowerLimitFunc = func() (uint32, nvml.Return) {
			if time.Since(b.askedAt) < b.lag {
				return b.before, nvml.SUCCESS
			}
			return min(b.asked, b.outOfBand), nvml.SUCCESS
		}
		b.SetPowerManagementLimitFunc = func(limit uint32) nvml.Return {
			b.before, b.asked, b.askedAt = b.asked, limit, time.Now()
			return nvml.SUCCESS
		}
		b.GetCurrentClocksEventReasonsFunc = func() (uint64, nvml.Return) { return b.reasons, nvml.SUCCESS }
		b.GetPowerUsageFunc = func() (uint32, nvml.Return) { return b.usage, nvml.SUCCESS }
	}
	tree.Put("bus/pci/devices/switch", fakesys.Files{"vendor": "0x10de", "class": "0x068000"})
	return server, boards, tree.Root
}

func first(t *testing.T, server *mock.Server, sysfs string) parts.Part {
	found, err := find(sysfs, server)
	if err != nil {
		t.Fatal(err)
	}
	return parts.Checked(found[0], parts.Writable)
}

func TestTheSheetCoversWhatWasMeasuredOnRealGPUs(t *testing.T) {
	server, _, sysfs := newServer(t)
	if d := first(t, server, sysfs).Describe(); d.Bias < 0.055 || d.Error != spotError || d.Write < 8*33*time.Millisecond {
		t.Errorf("one of eight A100s is %+v", d)
	}
}

func TestEightGPUsAreFoundAndLetGo(t *testing.T) {
	server, boards, sysfs := newServer(t)
	boards[7].GetPersistenceModeFunc = func() (nvml.EnableState, nvml.Return) { return nvml.FEATURE_DISABLED, nvml.SUCCESS }
	found, err := find(sysfs, server)
	if err != nil || len(found) != 8 {
		t.Fatal(found, err)
	}
	for i, f := range found {
		d := f.Describe()
		if d.Name != fmt.Sprintf("gpu-0000:%x:00.0", 0x1a+i) || d.Range != (datasheet.Range{Min: 100, Max: 400}) || !d.Flag || d.Peak() != 500 || d.Device.Check() != nil || (f.Unfit != "") != (i == 7) {
			t.Errorf("GPU %d is %+v, unfit: %q", i, d, f.Unfit)
		}
		if users := len(server.InitCalls()) - len(server.ShutdownCalls()); users != 8-i || f.Close() != nil {
			t.Errorf("with %d GPUs open the library has %d users", 8-i, users)
		}
		if len(boards[i].SetPowerManagementLimitCalls()) > 0 {
			t.Errorf("finding GPU %d set its limit", i)
		}
	}
}

func TestOnlyALimitThatIsAskedForAndEnforcedCounts(t *testing.T) {
	answer := func(status nvml.Return) func(*board) {
		return func(b *board) { b.SetPowerManagementLimitFunc = func(uint32) nvml.Return { return status } }
	}
	for name, c := range map[string]struct {
		change func(*board)
		lands  bool
	}{
		"obeyed":              {func(*board) {}, true},
		"enforced soon":       {func(b *board) { b.lag = 30 * time.Millisecond }, true},
		"under a BMC's":       {func(b *board) { b.outOfBand = 150_000 }, true},
		"never enforced":      {func(b *board) { b.lag = time.Hour }, false},
		"ignored":             {answer(nvml.SUCCESS), false},
		"only a BMC has it":   {func(b *board) { answer(nvml.SUCCESS)(b); b.outOfBand = 250_000 }, false},
		"without permission":  {answer(nvml.ERROR_NO_PERMISSION), false},
		"after a GPU is lost": {answer(nvml.ERROR_GPU_IS_LOST), false},
	} {
		synctest.Test(t, func(t *testing.T) {
			server, boards, sysfs := newServer(t)
			c.change(boards[0])
			if err := first(t, server, sysfs).Set(250); (err == nil) != c.lands || c.lands && boards[0].asked != 250_000 {
				t.Errorf("%s: the GPU has %d mW, and the write gives %v", name, boards[0].asked, err)
			}
		})
	}
}

func TestOnlyThePowerLimitCountsAsThrottling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, boards, sysfs := newServer(t)
		part := first(t, server, sysfs)
		for reasons, want := range map[uint64]bool{0: false, nvml.ClocksEventReasonSwThermalSlowdown: false, nvml.ClocksEventReasonSwPowerCap: true} {
			boards[0].reasons = reasons
			if r, err := part.Sense(); r != (parts.Reading{Draw: 300, Throttled: want}) || err != nil {
				t.Errorf("with reasons %#x it reads %+v, %v", reasons, r, err)
			}
		}
	})
}

func TestAnOldLibraryIsNotAskedWhatItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, boards, sysfs := newServer(t)
		server.LookupSymbolFunc = func(string) error { return errors.New("undefined symbol") }
		boards[0].GetCurrentClocksEventReasonsFunc = nil
		part := first(t, server, sysfs)
		if _, err := part.Sense(); err != nil || part.Describe().Flag {
			t.Error(err, part.Describe())
		}
	})
}

func TestAGPUThatCannotBeReachedIsAnError(t *testing.T) {
	for want, change := range map[string]func(*mock.Server){
		"only 0 of the machine's 8": func(s *mock.Server) { s.InitFunc = func() nvml.Return { return nvml.ERROR_DRIVER_NOT_LOADED } },
		"only 7 of the machine's 8": func(s *mock.Server) { s.Devices = s.Devices[:7] },
		"NVIDIA GPU 3": func(s *mock.Server) {
			s.Devices[3].(*mock.Device).GetPowerManagementLimitConstraintsFunc = func() (uint32, uint32, nvml.Return) { return 0, 0, nvml.ERROR_GPU_IS_LOST }
		},
	} {
		server, _, sysfs := newServer(t)
		change(server)
		if _, err := find(sysfs, server); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestADrawIsAveragedOnceWhetherOrNotTheGPUDoesIt(t *testing.T) {
	for capability, want := range map[mock.CudaComputeCapability]power.Watts{{Major: 7, Minor: 5}: 310, {Major: 8}: 310, {Major: 8, Minor: 6}: 500, {Major: 9}: 500} {
		synctest.Test(t, func(t *testing.T) {
			server, boards, sysfs := newServer(t)
			boards[0].GetCudaComputeCapabilityFunc = func() (int, int, nvml.Return) { return capability.Major, capability.Minor, nvml.SUCCESS }
			part := first(t, server, sysfs)
			_, _ = part.Sense()
			time.Sleep(100 * time.Millisecond)
			boards[0].usage = 500_000
			if r, err := part.Sense(); r.Draw != want || err != nil {
				t.Errorf("a GPU of %v reads %v, %v", capability, r, err)
			}
		})
	}
}

func TestAnotherLimitsThrottlingIsNotTakenForOurs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, boards, sysfs := newServer(t)
		boards[0].reasons, boards[0].outOfBand = nvml.ClocksEventReasonSwPowerCap, 300_000
		if r, err := first(t, server, sysfs).Sense(); r.Throttled || err != nil {
			t.Errorf("under a BMC's limit it reads %+v, %v", r, err)
		}
		boards[0].GetFieldValuesFunc = func(fields []nvml.FieldValue) nvml.Return {
			binary.NativeEndian.PutUint32(fields[0].Value[:], 900_000)
			return nvml.SUCCESS
		}
		if first(t, server, sysfs).Describe().Flag {
			t.Error("the flag is believed under a module's limit")
		}
	})
}

func TestEnergyIsTheCountersIfThereIsOne(t *testing.T) {
	for hasCounter, want := range map[bool]float64{true: 95, false: 120} {
		synctest.Test(t, func(t *testing.T) {
			server, boards, sysfs := newServer(t)
			if boards[0].millijoules = 7_000_000; !hasCounter {
				boards[0].GetTotalEnergyConsumptionFunc = func() (uint64, nvml.Return) { return 0, nvml.ERROR_NOT_SUPPORTED }
			}
			part := first(t, server, sysfs)
			start, _ := part.Sense()
			var end parts.Reading
			for _, boards[0].millijoules = range []uint64{7_000_000, 7_070_000, 5_000, 25_000} { // A reset starts it again.
				time.Sleep(100 * time.Millisecond)
				end, _ = part.Sense()
			}
			if got := end.Joules - start.Joules; got != want {
				t.Errorf("with a counter: %v, it counts %v J", hasCounter, got)
			}
		})
	}
}

func TestARestoredLimitIsExact(t *testing.T) {
	server, boards, sysfs := newServer(t)
	boards[0].asked = 450_250
	found, _ := find(sysfs, server)
	saved, err := found[0].Save()
	if err := errors.Join(err, found[0].Write(200), found[0].Restore(saved)); err != nil || boards[0].asked != 450_250 {
		t.Errorf("the GPU has %d mW: %v", boards[0].asked, err)
	}
}

func TestADisplayGPUHidesNoMissingComputeGPU(t *testing.T) {
	server, _, _ := newServer(t)
	tree := fakesys.New(t)
	for i := range 8 {
		tree.Put(fmt.Sprintf("bus/pci/devices/0000:%x:00.0", 0x1b+i), fakesys.Files{"vendor": "0x10de", "class": "0x030200"})
	}
	tree.Put("bus/pci/devices/0000:1a:00.0", fakesys.Files{"vendor": "0x10de", "class": "0x030000"})
	if _, err := find(tree.Root, server); err == nil {
		t.Error("the GPU at 0000:22:00.0 is not missed")
	}
}
