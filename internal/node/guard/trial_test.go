package guard

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
)

// test takes the node from a test's setting to its floor and back, and returns the parts that followed both steps.
func (n *node) test() (followed uint64) {
	floor := n.sheet.Min
	hold := func(setting power.Watts) device.Parts {
		n.grant(setting, floor, lease.NodeTerm)
		n.renewFor(2*time.Second, func() {})
		return n.Sense().Parts
	}
	high := floor + lease.Trial(n.sheet.Span())
	hold(high)
	return hold(floor).Fell & hold(high).Rose
}

func TestAReadingSaysWhichPartsFollowTheSetting(t *testing.T) {
	n := guarded(t, mixed)
	if followed := n.test(); followed != 0b111 || n.Sense().Parts.Limited != 0b111 {
		t.Errorf("under a full load parts %b followed: %+v", followed, n.Sense())
	}
	n.fakes[1].demand = 90
	if followed := n.test(); followed != 0b101 || !n.Sense().Slack {
		t.Errorf("with one idle, parts %b followed", followed)
	}
	n.fakes[0].sensorFault = lost
	if followed := n.test(); followed != 0b100 {
		t.Errorf("with another unread, parts %b followed", followed)
	}
}

func TestAPartThatPassedItsLimitIsUntestedUntilItFollowsIt(t *testing.T) {
	n, _ := leased(t)
	read := func(draw power.Watts) bool {
		for range 4 {
			n.now = n.now.Add(cpu.Sample)
			n.read(draw, n.parts[1].limit, 200, 50)
		}
		return n.Sense().Untested
	}
	if read(n.parts[0].limit*102/100) || !read(500) || !read(90) || !read(n.parts[0].limit) {
		t.Fatalf("the node reads %+v", n.Sense())
	}
	n.now -= n.now % clock.Time(ms) // or the fakes take no samples
	n.fakes[0].demand = 90
	if n.test(); !n.Sense().Untested {
		t.Fatal("the other parts have passed for it")
	}
	n.fakes[0].demand = cpu.Max
	if n.test(); n.Sense().Untested {
		t.Error("it has not passed under load")
	}
}

func TestWhatOnlyTheMeterShowsIsBlamedOnThePartsWithNoSensor(t *testing.T) {
	metered := mixed
	metered.Meter = &cpu.Device
	n := guarded(t, metered)
	if n.read(100, unread, 200, 50, 700); n.Untested() != 0 {
		t.Fatalf("while the meter is within the limits, parts %b are on trial", n.Untested())
	}
	if n.read(100, unread, 200, 50, 1200); n.Untested() != 0b10 {
		t.Errorf("parts %b are on trial", n.Untested())
	}
}
