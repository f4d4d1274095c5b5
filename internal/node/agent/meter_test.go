package agent

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestADeviceThatDepartsFromItsGrantsIsReported(t *testing.T) {
	for name, depart := range map[string]func(*bench){
		"it draws more":      func(b *bench) { b.reading.Draw = 3100 },
		"it takes no writes": func(b *bench) { b.slow = true; b.grant(7, 5, 2, 900) },
	} {
		b := newBench()
		b.grant(7, 5, 1, 800)
		if b.wait(500 * time.Millisecond); b.last().Departing {
			t.Errorf("departing before %s", name)
		}
		depart(b)
		if b.wait(2 * time.Second); !b.last().Departing || b.last().Draw != b.reading.Draw {
			t.Errorf("%s: %+v", name, b.last())
		}
	}
}

func TestTheReportedDrawIsTheSensorsWhateverWasGranted(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 1, 800)
	b.wait(200 * time.Millisecond)
	if b.grant(7, 5, 2, 300); b.last().Acked != 2 || b.last().Draw != 2000 {
		t.Fatalf("reported %+v", b.last())
	}
	b.reading.Draw = 1500
	if b.tick(); b.last().Draw != 1500 {
		t.Fatalf("the last report has %v, though the sensor has shown the cut", b.last().Draw)
	}
}

// A restarted agent would otherwise clear the record of a device that is still held from outside.
func TestADrawIsWithinItsSettingsOnlyOnceThoseAreKnown(t *testing.T) {
	b := benchOf(settling)
	b.reading.Draw = 3100
	b.restart()
	b.call(5)
	b.grant(7, 5, 1, 800)
	for range 20 {
		if b.wait(100 * time.Millisecond); b.meter.conduct.within {
			t.Fatal("3.1 kW is within a setting of 2 kW")
		}
	}
	b.reading.Draw = 1200
	if b.wait(probation + time.Second); !b.last().Within {
		t.Errorf("%+v", b.last())
	}
}

func TestARestartedAgentDoesNotTakeASettlingDrawForItsSensorsGain(t *testing.T) {
	b := benchOf(datasheet.Device{Timing: datasheet.Timing{Settle: time.Second, Sample: period}, Sensor: datasheet.Sensor{Bias: 0.01}})
	b.grant(7, 5, 1, 800)
	b.grant(7, 5, 2, 0)
	b.restart()
	b.call(5)
	b.reading.Draw = 1208
	b.wait(time.Second / 2)
	b.reading.Draw = 1200
	b.wait(2 * time.Second)
	if !b.meter.gauge.Pinned() {
		t.Error("a node that is throttled at its floor seems to draw less")
	}
}

func TestAnAgentThatFindsItsDeviceLongAtItsFloorLearnsTheSensorsGainAtOnce(t *testing.T) {
	b := benchOf(datasheet.Device{Timing: datasheet.Timing{Settle: time.Second, Sample: period}, Sensor: datasheet.Sensor{Bias: 0.05}})
	b.restart()
	b.reading.Draw = 1248
	b.wait(time.Second / 2)
	b.call(5)
	b.grant(7, 5, 1, 1800)
	b.reading.Draw = 2080
	b.wait(2 * time.Second)
	if draw := b.meter.gauge.Tell(b.now).Draw; draw > 2002 {
		t.Errorf("a draw of 2 kW, on a sensor that reads 4%% high, is told as %v", draw)
	}
}

func TestAFloorThatIsStillSettlingIsNotTakenForTheSensorsGain(t *testing.T) {
	b := benchOf(datasheet.Device{Timing: datasheet.Timing{Settle: time.Second, Sample: period}, Sensor: datasheet.Sensor{Bias: 0.01}})
	for seq, floor := range []power.Watts{1210, 1200} {
		b.reading.Draw = 1210
		b.Receive(somewhere, &wire.Grant{
			Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: uint64(seq + 1), Floor: floor, Anchor: b.now, Until: b.now.Add(lease.NodeTerm),
		})
		b.wait(time.Second / 2)
	}
	b.wait(time.Second / 2)
	b.reading.Draw = 1200
	b.wait(time.Second)
	if !b.meter.gauge.Pinned() {
		t.Error("a node that is throttled at its floor seems to draw less")
	}
}

// The first dip hides a cut, which a raise then undoes. The job goes on dipping, as it did before.
func TestOnlyTheDipInWhichACutWasUndoneKeepsItInDoubt(t *testing.T) {
	b := benchOf(datasheet.Device{Timing: datasheet.Timing{Sample: period}})
	b.drawFor(time.Second, 2000)
	b.grant(7, 5, b.Agent.grant.Seq+1, 700)
	b.reading.Draw = 1500
	b.tick()
	if b.drawFor(2*period, 1500); b.last().Above == 0 {
		t.Fatal("a raise in a dip confirmed the cut")
	}
	for range 10 {
		b.drawFor(period, 2000)
		b.drawFor(3*period, 1500)
	}
	if above := b.last().Above; above != 0 {
		t.Fatalf("ten dips later, a node that is within its 2 kW reports %v", above)
	}
}

func TestARealNodeWhoseReadingsStopIsReported(t *testing.T) {
	b := newBench()
	b.hardware.Mode, b.reading.Draw = datasheet.Enforce, 1200
	b.restart()
	b.call(5)
	b.wait(time.Second)
	for range 2 * lease.NodeTerm / period {
		b.now = b.now.Add(period)
		b.Step()
	}
	if r := b.last(); !r.Departing || !r.Excused {
		t.Fatalf("while its guard hangs: %+v", r)
	}
	if b.wait(2 * time.Second); b.last().Departing {
		t.Errorf("once it has woken: %+v", b.last())
	}
}

func TestASensorThatKeepsFailingIsReported(t *testing.T) {
	b := newBench()
	for _, failing := range []bool{true, false} {
		b.reading.Incomplete = failing
		if b.wait(3 * time.Second); b.last().SensorFailed != failing {
			t.Errorf("failing: %v, and the report is %+v", failing, b.last())
		}
	}
}
