package agent

import (
	"testing"
	"time"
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
