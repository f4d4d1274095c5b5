package agent

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/proof"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestADeviceIsNamedForSmallPeaksThatKeepComing(t *testing.T) {
	for pause, named := range map[time.Duration]bool{probation + time.Second: true, maxRelapse + time.Second: false} {
		b := newBench()
		for range manyPeaks {
			b.drawFor(pause, 1900)
			b.drawFor(200*time.Millisecond, 2380)
		}
		if b.drawFor(time.Second, 1900); b.last().Peaking != named || b.last().Departing || b.last().OnTrial {
			t.Errorf("with peaks %v apart: %+v", pause, b.last())
		}
		if b.drawFor(maxRelapse+time.Second, 1900); b.last().Peaking {
			t.Error("it is still named, though the peaks have stopped")
		}
	}
}

func TestAnIdleDeviceStaysInQuarantine(t *testing.T) {
	b := newBench()
	b.drawFor(time.Second, 3100)
	if b.drawFor(3*maxRelapse, 1200); !b.last().OnTrial {
		t.Errorf("time has pardoned it: %+v", b.last())
	}
}

// testFor grants the setting of a test for some time. Before each reading, react is given the setting that is in the device.
func (b *bench) testFor(d time.Duration, react func(setting power.Watts)) {
	for range d / period {
		b.Receive(somewhere, &wire.Grant{
			Node: "n1", Run: 7, Fence: b.fence, Seq: b.Agent.grant.Seq + 1, Floor: 1200, Headroom: 237, Test: true, Anchor: b.now, Until: b.now.Add(lease.NodeTerm),
		})
		react(b.writes[b.landed].Cap)
		b.tick()
	}
	b.call(5)
}

// obey is a sound device under a full load.
func (b *bench) obey(setting power.Watts) { b.reading.Draw = setting }

// obeyWith is a node of three parts under a full load, of which only some are busy.
func (b *bench) obeyWith(busy uint64) func(power.Watts) {
	return func(setting power.Watts) {
		b.reading.Draw, b.reading.Covers, b.reading.Parts = setting, 0b111, device.Parts{Limited: 0b111, Held: busy, Rose: busy}
		if setting == 1200 {
			b.reading.Parts.Rose, b.reading.Parts.Fell = 0, busy
		}
	}
}

func quarantinedBench() *bench {
	b := newBench()
	b.drawFor(time.Second, 3100)
	b.drawFor(2*probation, 1200)
	return b
}

func TestAQuarantineEndsOnlyOnceTheDrawFollowsTheSetting(t *testing.T) {
	b := quarantinedBench()
	if b.drawFor(time.Minute, 1200); b.last().Departing || !b.last().OnTrial {
		t.Fatalf("after an idle minute: %+v", b.last())
	}
	if b.testFor(5*time.Second, b.obey); b.last().OnTrial || !b.last().Passed || b.writes[b.landed].Cap != 1437 {
		t.Errorf("once it obeys, it is set to %v: %+v", b.writes[b.landed].Cap, b.last())
	}
}

func TestADrawThatIsMerelyAtItsSettingPassesNoTest(t *testing.T) {
	b := newBench()
	if b.testFor(5*time.Second, func(power.Watts) { b.reading.Draw, b.reading.Throttled = 1437, true }); b.last().Passed || !b.last().OnTrial {
		t.Errorf("%+v", b.last())
	}
}

func TestAWatchedNodePassesNoTest(t *testing.T) {
	b := newBench()
	b.hardware.Mode = datasheet.Watch
	b.restart()
	b.call(5)
	if b.testFor(5*time.Second, b.obey); b.last().Passed {
		t.Errorf("%+v", b.last())
	}
}

func TestATestIsOnlyPartlyPassedWhileAPartIsIdle(t *testing.T) {
	b := newBench()
	for _, busy := range []uint64{0b011, 0b111, 0b100} {
		b.drawFor(time.Second, 1200)
		if b.testFor(5*time.Second, b.obeyWith(busy)); !b.last().Passed || b.last().Partly != (busy != 0b111) {
			t.Errorf("with parts %b busy: %+v", busy, b.last())
		}
	}
}

func TestAQuarantineAwaitsThePartsThatWereCaught(t *testing.T) {
	b := newBench()
	b.reading.Untested = true
	b.drawFor(time.Second, 3100)
	b.drawFor(2*probation, 1200)
	if b.testFor(time.Minute, b.obeyWith(0b001)); !b.last().OnTrial {
		t.Fatalf("while only its sound parts are busy: %+v", b.last())
	}
	if changes := len(b.writes); changes > 30 {
		t.Errorf("a test that cannot be decided has cost %d writes in a minute", changes)
	}
	b.reading.Untested = false
	if b.testFor(time.Minute, b.obeyWith(0b011)); b.last().OnTrial {
		t.Errorf("once they have passed, while another is idle: %+v", b.last())
	}
}

func TestAQuarantineAwaitsEveryPartIfNoneIsNamed(t *testing.T) {
	inherited := newBench()
	inherited.Agent = New(Config{Node: "n1", Run: 7, Quarantined: true}, inherited, inherited)
	inherited.call(5)
	inherited.drawFor(time.Second, 1200)
	inherited.reading.Untested = true // a brief overshoot of a sound part
	inherited.drawFor(time.Second, 1200)
	inherited.reading.Untested = false
	for name, b := range map[string]*bench{"only a meter saw it": quarantinedBench(), "the device has forgotten them": inherited} {
		if b.testFor(10*time.Second, b.obeyWith(0b011)); !b.last().OnTrial {
			t.Errorf("%s, and it has passed with an idle part", name)
		}
		if b.testFor(time.Minute, b.obeyWith(0b111)); b.last().OnTrial {
			t.Errorf("%s, and it has not passed with all parts busy", name)
		}
	}
}

func TestAnAgentHasItsQuarantineKeptForTheNext(t *testing.T) {
	var kept []bool
	b := newBench()
	b.config.KeepQuarantine = func(on bool) { kept = append(kept, on) }
	b.drawFor(time.Second, 3100)
	b.drawFor(2*probation, 1200)
	if b.testFor(5*time.Second, b.obey); !slices.Equal(kept, []bool{true, false}) {
		t.Errorf("it has told %v", kept)
	}
}

func TestANodeIsTestedAsAWholeIfItsGuardTellsOfNoParts(t *testing.T) {
	for _, slack := range []bool{false, true} {
		b := newBench()
		b.reading.Covers, b.reading.Slack = 0b111, slack
		if b.testFor(5*time.Second, b.obey); !b.last().Passed || b.last().Partly != slack {
			t.Errorf("with a part idle: %v, it reports %+v", slack, b.last())
		}
	}
}

func TestATestWaitsForAPartThatHasLeftItsLimitForAMoment(t *testing.T) {
	var test trial
	rating := proof.Rating{Span: 1900, Reach: 3 * time.Second}
	test.setting(0, &wire.Grant{Floor: 1200, Headroom: 237})
	for second, held := range []uint64{0b000, 0b011, 0b001, 0b001, 0b001, 0b011, 0b011} {
		test.observe(rating, clock.Time(0).Add(time.Duration(second)*time.Second), device.Parts{Limited: 0b111, Held: held})
		if test.lowers && held != 0b011 {
			t.Fatalf("after %d s it steps down without that part", second)
		}
	}
	if !test.lowers {
		t.Error("it never steps down")
	}
}

func TestAQuarantineEndsBesideADeadSensorOfAnotherPart(t *testing.T) {
	b := newBench()
	b.reading.Untested, b.reading.Covers, b.reading.Incomplete, b.reading.Guessed = true, 0b011, true, 50
	b.drawFor(time.Second, 3100)
	if b.drawFor(2*probation, 1200); !b.last().OnTrial {
		t.Fatalf("it was not caught: %+v", b.last())
	}
	b.reading.Untested = false
	b.testFor(time.Minute, func(setting power.Watts) {
		b.obeyWith(0b011)(setting)
		b.reading.Covers = 0b011
	})
	if b.last().OnTrial || !b.last().Partly {
		t.Errorf("once the parts that were caught have passed: %+v", b.last())
	}
}

func TestABusyPartThatMissesAStepGetsAnother(t *testing.T) {
	for misses, partly := range map[int]bool{1: false, 100: true} {
		b := newBench()
		b.testFor(time.Minute, func(setting power.Watts) {
			if b.obeyWith(0b111)(setting); b.meter.conduct.trial.tries <= misses {
				b.reading.Parts.Fell &= 0b011
			}
		})
		if !b.last().Passed || b.last().Partly != partly {
			t.Errorf("after %d misses: %+v", misses, b.last())
		}
	}
}

func TestAStepLastsWhileAPartsNoiseIsAveraged(t *testing.T) {
	var test trial
	test.setting(0, &wire.Grant{Floor: 1200, Headroom: 237})
	if test.observe(proof.Rating{Span: 1900, Reach: time.Second}, clock.Time(time.Minute), device.Parts{Limited: 0b11, Held: 0b01, Averaging: 0b10}) {
		t.Error("the step is over")
	}
}

func TestAPartThatIsHeldOnlyAtTheFloorGetsNoOtherStep(t *testing.T) {
	b := newBench()
	b.testFor(5*time.Second, func(setting power.Watts) {
		if b.obeyWith(0b011)(setting); setting == 1200 {
			b.reading.Parts.Held = 0b111
		}
	})
	if !b.last().Passed || !b.last().Partly {
		t.Errorf("%+v", b.last())
	}
}
