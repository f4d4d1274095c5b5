package estimate

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// fallFor has a node fall for a while, and returns what was kept for it at first.
func fallFor(p *Patience, device string, length time.Duration) power.Watts {
	f := NewFall(0, 3000, 1, gpu, named(device).Timing)
	kept := p.Want(0, &f, 1200, false)
	p.Want(clock.Time(length), &f, 1200, length < Wait(named(device).Timing))
	return kept
}

func TestWattsAreKeptWhileFallsAreMostlyBrief(t *testing.T) {
	var p Patience
	for i, step := range []struct {
		length time.Duration
		kept   power.Watts
	}{{time.Second, 1200}, {time.Second, 3000}, {time.Minute, 3000}, {time.Minute, 3000}, {time.Minute, 1200}} {
		if kept := fallFor(&p, "bmc", step.length); kept != step.kept {
			t.Errorf("fall %d: kept %v, not %v", i, kept, step.kept)
		}
	}
}

func TestWattsAreNotKeptPastTheWaitNorOnAQuickDevice(t *testing.T) {
	p := Patience{lasting: -1}
	f := NewFall(0, 3000, 1, gpu, named("bmc").Timing)
	if kept := p.Want(clock.Time(3*time.Second), &f, 1200, false); kept != 1200 {
		t.Errorf("kept %v after 3 s", kept)
	}
	if kept := fallFor(&p, "inband", time.Second); kept != 1200 {
		t.Errorf("kept %v on a quick device", kept)
	}
}
