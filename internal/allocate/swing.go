package allocate

import (
	"time"

	"wattlease/internal/clock"
	"wattlease/internal/device"
	"wattlease/internal/power"
)

const (
	ageBin = 2 * time.Millisecond
	// inFlight is how long after its sample a node's silence starts to mean anything.
	inFlight = time.Millisecond
)

// FollowSwing lets the first of a job's nodes to be sampled speak for the rest.
// A job's nodes swing together, but their sensors are refreshed at different
// times. If nearly all that were sampled in the last few milliseconds moved the
// same way, the others are expected to; a wrong guess lasts until their own samples.
func FollowSwing(now clock.Time, job []*Estimate, highest power.Watts) {
	if window, peak, ok := witnessed(now, job, rose, int(RiseWitnesses)); ok {
		want := highest
		if peak > 0 {
			want = min(peak+power.Watts(FirstProbe), highest)
		}
		for _, e := range job {
			if e.canShow(rose) && (!e.exact || now.Sub(e.sampled) > window) || e.moved == rose && !e.exact {
				e.Want = max(e.Want, want)
			}
			e.forget(rose)
		}
	}
	if window, peak, ok := witnessed(now, job, fell, int(FallWitnesses)); ok {
		want := peak + power.Watts(FirstProbe)
		for _, e := range job {
			if e.expected() > want+power.Watts(Swing)/2 && now.Sub(e.sampled) > window {
				e.Want, e.seen = want, want
			}
			e.forget(fell)
		}
	}
}

// witnessed looks for a recent window in which the nodes that moved outweigh
// those that were sampled and did not. peak is the highest true draw among them.
func witnessed(now clock.Time, job []*Estimate, d direction, enough int) (window time.Duration, peak power.Watts, ok bool) {
	var votes [device.SensorPeriod / ageBin]int
	for _, e := range job {
		age := max(now.Sub(e.sampled), 0)
		switch {
		case e.moved == d && age < device.SensorPeriod:
			votes[age/ageBin]++
			if e.exact {
				peak = max(peak, e.Want)
			}
		case e.canShow(d):
			// A node reports only news, so its samples since are inferred from its phase.
			votes[max(age-inFlight, 0)%device.SensorPeriod/ageBin] -= 2
		}
	}
	total := 0
	for bin, v := range votes {
		if total += v; total >= enough {
			return time.Duration(bin+1) * ageBin, peak, true
		}
	}
	return 0, 0, false
}

// canShow reports whether a swing would show in the node's next sample. One that
// is throttled already cannot show a rise.
func (e *Estimate) canShow(d direction) bool { return d == fell || e.Limit >= e.Want }

func (e *Estimate) forget(d direction) {
	if e.moved == d {
		e.moved = steady
	}
}
