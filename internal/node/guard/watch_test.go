package guard

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/node/device"
	"wattlease/internal/node/parts"
)

func TestAWatchedNodeReadsAsIfItObeyed(t *testing.T) {
	config := mixed
	config.Watch = true
	n := guarded(t, config)
	for i, p := range n.fakes {
		n.Sampled(n.now.Add(ms), i, parts.Reading{Draw: p.Max, Joules: p.joules}, nil)
	}
	if r := n.Sense(); r.Draw != 700 || r.Withheld != 1300 {
		t.Errorf("at its floor of 700 W it draws 2 kW, and reads %+v", r)
	}
}

func TestNoSettingIsUnderWhatTheNodeDrawsAsItBoots(t *testing.T) {
	config := mixed
	config.Boot = 900
	n := guarded(t, config)
	n.expectSetting(900)
	if n.Write(n.now, 1, device.Setting{Cap: 1000, Floor: 800, Until: n.now.Add(time.Second)}) == nil {
		t.Error("a floor of 800 W was taken")
	}
}

func TestASettingWithNoDeadlineIsKept(t *testing.T) {
	n := guarded(t, mixed)
	if err := n.Write(n.now, 1, device.Setting{Cap: 1500, Floor: 700, Until: clock.Never}); err != nil {
		t.Fatal(err)
	}
	n.run(10 * time.Second)
	n.expectSetting(1500)
}

func TestAMeterThatLagsBehindADipShowsNoOverdraw(t *testing.T) {
	config := mixed
	config.Watch, config.Meter = true, &cpu.Device
	n := guarded(t, config)
	n.read(400, 700, 700, 50, 2000)
	if r := n.read(100, 100, 100, 50, 2000); r.Draw > 700 {
		t.Errorf("at its floor of 700 W, it reads %+v", r)
	}
	if r := n.read(100, 100, 100, 50, 500); r.Draw != 500 {
		t.Errorf("once the meter shows the dip to 500 W, it reads %+v", r)
	}
}
