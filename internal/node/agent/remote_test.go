package agent

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// remoteBench is a bench whose device is on another machine, and takes 2 s to settle.
type remoteBench struct {
	*bench
	standing device.Standing
	seq      uint64
	floor    power.Watts // of its grants, and their FloorVersion
}

func (b *remoteBench) Standing() device.Standing       { return b.standing }
func (b *remoteBench) Granted(power.Watts, clock.Time) {}
func (b *remoteBench) Disown()                         { b.standing.Absent = true }

func newRemoteBench(standing device.Standing) *remoteBench { return remoteBenchOf(period, standing) }

func remoteBenchOf(sample time.Duration, standing device.Standing) *remoteBench {
	b := &remoteBench{bench: benchOf(datasheet.Device{Timing: datasheet.Timing{Write: time.Second, Settle: 2 * time.Second, Sample: sample}}), standing: standing, floor: 1200}
	b.Agent = New(Config{Node: "n1", Run: 7, Roots: []netip.AddrPort{somewhere}}, b, b)
	b.Step()
	b.call(5)
	return b
}

// keep renews a grant with no deadline for some time, and returns the least that its acknowledgements let the manager count.
func (b *remoteBench) keep(headroom power.Watts, lasts time.Duration) (least power.Watts) {
	least, b.reports = power.Max, nil
	for range lasts / period {
		b.seq++
		b.Receive(somewhere, &wire.Grant{
			Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: b.seq, Floor: b.floor, FloorVersion: uint64(b.floor), Headroom: headroom,
			Anchor: b.now.Add(-lease.NodeRenewal), Until: b.now.Add(time.Second), Ack: true, Keep: true,
		})
		b.tick()
	}
	for _, r := range b.reports {
		if r.Acked != 0 {
			least = min(least, max(r.Holding, r.Unreplaced))
		}
	}
	return least
}

func TestARemoteCutFreesWattsOnlyOnceTheSensorShowsIt(t *testing.T) {
	for name, reading := range map[string]device.Reading{"ignored": {Draw: 3000}, "unread": {Incomplete: true}} {
		b := newRemoteBench(device.Standing{})
		b.keep(1800, 5*time.Second)
		b.reading = reading
		if counted := b.keep(300, 10*time.Second); counted != 1800 {
			t.Errorf("a cut that is %s leaves %v counted", name, counted)
		}
		b.reading = device.Reading{Draw: 1500}
		if counted := b.keep(300, 10*time.Second); counted != 300 {
			t.Errorf("once it shows, a cut that was %s leaves %v counted", name, counted)
		}
	}
}

func TestARemoteFloorIsFreedOnlyOnceTheSensorShowsIt(t *testing.T) {
	for name, reading := range map[string]device.Reading{"ignored": {Draw: 3000}, "unread": {Incomplete: true}, "lost": {Draw: 1000, Ungoverned: true}} {
		b := newRemoteBench(device.Standing{})
		b.floor, b.reading.Draw = 3000, 3000
		if b.keep(0, 5*time.Second); b.last().FloorVersion != 3000 {
			t.Fatalf("it reports %+v", b.last())
		}
		b.floor, b.reading = 1200, reading
		if b.keep(300, 10*time.Second); b.last().FloorVersion == 1200 {
			t.Errorf("a lower floor that is %s is acknowledged", name)
		}
		b.reading = device.Reading{Draw: 1500}
		if b.keep(300, 10*time.Second); b.last().FloorVersion != 1200 {
			t.Errorf("once it shows, a floor that was %s is not acknowledged", name)
		}
	}
}

func TestABMCsCachedReadingIsNoOverdraw(t *testing.T) {
	const settle, sample = 2 * time.Second, time.Second
	for shows, departs := range map[time.Duration]bool{settle + sample - period: false, settle + 2*sample: true} {
		b := remoteBenchOf(sample, device.Standing{})
		b.reading.Draw = 3000
		b.keep(1800, 10*time.Second)
		b.keep(300, shows)
		b.reading.Draw = 1500
		if b.keep(300, sample); b.last().Departing != departs {
			t.Errorf("if a cut shows after %v, it reports %+v", shows, b.last())
		}
	}
}

func TestARemoteDeviceWhoseRangeIsSetAsideIsNotCountedTwice(t *testing.T) {
	b := newRemoteBench(device.Standing{})
	b.reading.Draw = 3000
	b.keep(1800, 5*time.Second)
	if counted := b.keep(0, 10*time.Second); counted != 0 || !b.last().Departing || b.last().Excused {
		t.Errorf("%v stays counted after %+v", counted, b.last())
	}
}

func TestASuccessorAcknowledgesNothingWhileAnEarlierWriteMayLand(t *testing.T) {
	b := newRemoteBench(device.Standing{Quiet: clock.Time(time.Minute)})
	b.reading.Draw = 1000
	if counted := b.keep(300, 55*time.Second); counted != power.Max || !b.last().Unsure {
		t.Errorf("it has acknowledged %v", counted)
	}
	if counted := b.keep(300, 10*time.Second); counted != 300 {
		t.Errorf("in the end it acknowledges %v", counted)
	}
}

func TestARemoteDeviceWithNoSensorTellsOfNoDraw(t *testing.T) {
	b := newRemoteBench(device.Standing{})
	b.reading = device.Reading{Draw: 3100, Guessed: 1600, Incomplete: true}
	if b.keep(300, 5*time.Second); !b.last().SensorFailed || b.last().Draw != 0 {
		t.Errorf("it reports %+v", b.last())
	}
}

func TestALostLimitIsAnOverdrawButNoQuarantine(t *testing.T) {
	b := newRemoteBench(device.Standing{})
	b.reading = device.Reading{Draw: 1000, Ungoverned: true}
	if b.keep(1900, time.Second); !b.last().Departing || b.last().Excused || b.last().OnTrial {
		t.Errorf("it reports %+v", b.last())
	}
}

func TestOnlyAnOperatorAccountsForARemoteDevicesNewAgent(t *testing.T) {
	if b := newRemoteBench(device.Standing{Foreign: true}); !b.announced.Unmoved || b.announced.Served {
		t.Errorf("an uninvited agent announces %+v", b.announced)
	}
	b := newRemoteBench(device.Standing{Foreign: true, Adopted: true})
	if b.announced.Unmoved || !b.announced.Served {
		t.Errorf("an invited one announces %+v", b.announced)
	}
	announces := b.announces
	if b.Receive(somewhere, &wire.Probe{Node: "n1", Copy: true, Echo: 7}); !b.standing.Absent || b.announces != announces {
		t.Errorf("a copy goes on, and announces %+v", b.announced)
	}
}
