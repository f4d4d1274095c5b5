package agent

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// shortDip is how long a job must have drawn less, before a low reading confirms a cut by itself. More finds out
// a device whose job has longer dips. But in a large machine some job has always just dipped, so each lowering waits about this long.
const shortDip = 250 * time.Millisecond

// dips remembers what a node drew before its job eased. A reading in a dip is within a cut whether
// or not the device obeys, so it proves nothing. One that shows the node held at its setting does.
type dips struct {
	drawn history // since the node was last seen to be held
}

// note takes in a reading, which stands for the time from when the one before was made.
func (d *dips) note(from clock.Time, drawn power.Watts, held bool) {
	if held {
		d.drawn = append(d.drawn[:0], change{from, drawn})
	}
	d.drawn.note(from, drawn, shortDip)
}

// drawnBefore returns the most that the node drew before any dip that may still be a short one.
func (d *dips) drawnBefore(now clock.Time) power.Watts {
	_, most := d.drawn.between(now.Add(-shortDip), now)
	return most
}
