package agent

import (
	"testing"
	"time"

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

func TestATestIsOnlyPartlyPassedWhileAPartIsIdle(t *testing.T) {
	var c conduct
	for _, slack := range []bool{true, false, true} {
		c.hear(&wire.Grant{}, 0)
		c.hear(&wire.Grant{Test: true, Floor: 1200, Headroom: 240}, 0)
		for range 3 {
			c.test(time.Second, 1440, true, slack)
		}
		if !c.proven || c.partly != slack {
			t.Errorf("with a part idle: %v, it is %+v", slack, c)
		}
	}
}
