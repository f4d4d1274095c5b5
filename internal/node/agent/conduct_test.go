package agent

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// drawFor has the node draw that much, under a setting of 2 kW that is renewed all the while.
func (b *bench) drawFor(d time.Duration, draw power.Watts) {
	b.reading.Draw = draw
	for range d / period {
		b.grant(7, 5, b.Agent.grant.Seq+1, 800)
		b.tick()
	}
}

func TestAJobsDipsDoNotHideADeviceThatIgnoresItsGrants(t *testing.T) {
	for _, peak := range []time.Duration{800 * time.Millisecond, 200 * time.Millisecond} {
		b := newBench()
		for second := range 20 {
			b.drawFor(peak, 3100)
			b.drawFor(time.Second-peak, 1300)
			if r := b.last(); second > 0 && (!r.Departing || r.Excused || r.Within) {
				t.Fatalf("after %d s with peaks of %v: %+v", second+1, peak, r)
			}
		}
		if b.drawFor(probation, 1300); b.last().Departing || !b.last().Within {
			t.Errorf("once it obeys: %+v", b.last())
		}
	}
}

func TestARareAndBriefOvershootIsForgiven(t *testing.T) {
	b := newBench()
	for range 5 {
		b.drawFor(probation+period, 2000)
		b.drawFor(200*time.Millisecond, 2380)
	}
	for _, r := range b.reports {
		if r.Departing {
			t.Fatalf("%+v", r)
		}
	}
}

func TestARaiseThatLandedWhileTheAgentWasPausedIsNoOverdraw(t *testing.T) {
	bmc, _ := datasheet.Named("bmc")
	b := benchOf(bmc)
	b.drawFor(3*time.Second, 2000)
	b.slow = true
	b.grant(7, 5, b.Agent.grant.Seq+1, 1900)
	b.land()
	b.now = b.now.Add(2 * time.Second)
	b.reading.At, b.reading.Draw = b.now.Add(-period), 3100
	if b.call(5); b.last().Departing {
		t.Errorf("%+v", b.last())
	}
}

func TestASlightOverdrawCountsOnceItLasts(t *testing.T) {
	b := newBench()
	for range 5 {
		b.drawFor(800*time.Millisecond, 2000)
		if b.drawFor(800*time.Millisecond, 2020); b.last().Departing {
			t.Fatalf("%+v", b.last())
		}
	}
	if b.drawFor(time.Second, 2020); !b.last().Departing || b.last().Excused {
		t.Errorf("%+v", b.last())
	}
}

func TestADeviceIsNotForgivenInEachLongPauseOfItsJob(t *testing.T) {
	const pause = 20 * time.Second
	b := newBench()
	for cycle := range 4 {
		b.drawFor(3*time.Second, 3100)
		if b.drawFor(pause, 1300); cycle > 0 && !b.last().Departing {
			t.Fatalf("it is forgiven in pause %d", cycle+1)
		}
	}
	if b.drawFor(pause+time.Second, 1300); b.last().Departing {
		t.Fatal("it is never forgiven")
	}
	b.drawFor(maxRelapse, 1300)
	b.drawFor(time.Second, 3100)
	if b.drawFor(probation+time.Second, 1300); b.last().Departing {
		t.Error("an old relapse still counts")
	}
}

func TestAPauseIsNoPartOfAProbation(t *testing.T) {
	b := newBench()
	b.drawFor(3*time.Second, 3100)
	b.drawFor(3*time.Second, 1300)
	b.now = b.now.Add(6 * time.Second)
	if b.drawFor(3*time.Second, 1300); !b.last().Departing || b.last().Within {
		t.Errorf("%+v", b.last())
	}
}

func TestADeviceIsNotBlamedForAWriteThatItsAgentsPauseHeldUp(t *testing.T) {
	b := benchOf(settling)
	b.drawFor(3*time.Second, 1300)
	b.slow = true
	b.grant(7, 5, b.Agent.grant.Seq+1, 400)
	b.now = b.now.Add(2200 * time.Millisecond)
	if b.call(5); b.last().Departing {
		t.Fatalf("%+v", b.last())
	}
	for range 2 * time.Second / period {
		b.grant(7, 5, b.Agent.grant.Seq+1, 400)
		b.tick()
	}
	if b.call(5); !b.last().Departing {
		t.Errorf("once the device has had its time: %+v", b.last())
	}
}

func TestShortDipsNeitherHideASlightOverdrawNorConfirmACut(t *testing.T) {
	b := newBench()
	for second := range 3 {
		b.drawFor(900*time.Millisecond, 2020)
		b.drawFor(100*time.Millisecond, 1960)
		if b.call(5); b.last().Above == 0 || second > 0 && !b.last().Departing {
			t.Fatalf("after %d s: %+v", second+1, b.last())
		}
	}
}

// Writes that were asked 400 ms apart land so too, each in good time but for the pause.
func TestWritesThatWereQueuedBeforeAPauseEachHaveTheirTime(t *testing.T) {
	bmc, _ := datasheet.Named("bmc")
	b := benchOf(bmc)
	b.drawFor(3*time.Second, 1300)
	b.slow = true
	const apart = 400 * time.Millisecond
	grant := func(headroom power.Watts) { b.grant(7, 5, b.Agent.grant.Seq+1, headroom) }
	for step := range power.Watts(3) {
		b.wait(apart)
		grant(400 + step)
	}
	b.now = b.now.Add(1600 * time.Millisecond)
	for step := range power.Watts(6) {
		grant(500 + step)
		b.wait(apart)
		if b.call(5); b.last().Departing {
			t.Fatalf("at grant %d: %+v", step, b.last())
		}
		b.landed++
	}
}

func TestEachRelapseDoublesTheProbation(t *testing.T) {
	b := newBench()
	for _, length := range []time.Duration{probation, 2 * probation, 4 * probation} {
		b.drawFor(3*time.Second, 3100)
		if b.drawFor(length-time.Second, 2000); !b.last().Departing {
			t.Fatalf("it is forgiven in under %v", length)
		}
		if b.drawFor(2*time.Second, 2000); b.last().Departing {
			t.Fatalf("it is not forgiven after %v", length)
		}
		b.reading.Draw = 2500
		for range 40 * time.Second / period {
			b.grant(7, 5, b.Agent.grant.Seq+1, 1500)
			b.tick()
		}
	}
}

func TestBriefPeaksFarAboveTheSettingAddUp(t *testing.T) {
	for pause, named := range map[time.Duration]bool{probation + time.Second: true, time.Minute: true, maxRelapse + time.Second: false} {
		b := newBench()
		for range 2 {
			b.drawFor(pause, 1200)
			b.drawFor(200*time.Millisecond, 3100)
		}
		if b.call(5); b.last().Departing != named {
			t.Errorf("with peaks %v apart: %+v", pause, b.last())
		}
	}
}

func TestAFailedSensorProvesNothing(t *testing.T) {
	b := newBench()
	b.drawFor(time.Second, 2000)
	b.reading.Guessed = 3100
	if b.drawFor(2*probation, 3100); b.last().Departing || b.last().Above != 0 {
		t.Errorf("a sound device: %+v", b.last())
	}
	b.reading.Guessed = 0
	b.drawFor(time.Second, 3100)
	b.reading.Guessed = 3100
	if b.drawFor(2*probation, 3100); !b.last().Departing {
		t.Errorf("one that ignored its grants: %+v", b.last())
	}
}

func TestALimitThatIsStuckFarTooHighIsNoBrokenSensor(t *testing.T) {
	for _, unlimited := range []bool{false, true} {
		b := newBench()
		b.reading.Unlimited = unlimited
		if b.drawFor(2*time.Second, 7000); !b.last().Departing || b.last().Excused == unlimited {
			t.Errorf("the limit is stuck: %v; %+v", unlimited, b.last())
		}
	}
}

func TestOnlyTheSensorsThatShowedAnOverdrawAreNeededToClearIt(t *testing.T) {
	for covers, cleared := range map[uint64]bool{0b110: true, 0b100: false} {
		b := newBench()
		b.reading.Guessed, b.reading.Covers = 300, 0b110
		if b.drawFor(3*time.Second, 3100); !b.last().Departing {
			t.Fatalf("while it ignores its grants: %+v", b.last())
		}
		b.reading.Covers = covers
		b.drawFor(2*probation, 2300)
		if r := b.last(); r.Within != cleared || r.Departing == cleared || !r.OnTrial {
			t.Errorf("with parts %b measured: %+v", covers, r)
		}
	}
}

func TestAnOverdrawThatNoSensorSawBringsNoTrial(t *testing.T) {
	for _, c := range []struct{ unread, limitStuck, seen bool }{{unread: true}, {limitStuck: true}, {limitStuck: true, seen: true}} {
		b := newBench()
		b.reading.Incomplete, b.reading.Unlimited, b.reading.Untested = c.unread, c.limitStuck, c.seen
		if b.drawFor(time.Second, 3100); !b.last().Departing || b.last().OnTrial != c.seen {
			t.Errorf("with %+v it reports %+v", c, b.last())
		}
	}
}

func TestAProbationEndsThoughItsAgentKeepsStalling(t *testing.T) {
	b := newBench()
	b.drawFor(time.Second, 3100)
	for range 3 {
		b.drawFor(probation/2, 1200)
		b.now = b.now.Add(2 * stalledAfter)
	}
	if b.drawFor(time.Second, 1200); !b.last().Within {
		t.Errorf("%+v", b.last())
	}
}
