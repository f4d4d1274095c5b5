package agent

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// shortDip is the longest dip of a job that cannot pass for a cut taking effect. More finds out a device whose
// job has longer dips. But in a large machine some job has always just dipped, so each lowering waits about this long.
const shortDip = 250 * time.Millisecond

// dips remembers the levels that a node may be about to draw again. A reading in a dip is within a cut whether or not
// the device obeys, so a level is forgotten only once no short dip could explain the lower readings since.
//
// Take a sensor that gives the mean of each second. A dip of 0.2 s can lower two readings in a row, by a fifth in all.
// So it takes a third low reading, or a deeper fall, to show that the level is gone.
type dips struct {
	levels []level     // oldest and highest first
	room   [5]level    // for them while they fit, which saves a fetch from memory
	last   power.Watts // the reading before
}

type level struct {
	watts    power.Watts   // the least that the node drew by the reading
	firstLow clock.Time    // of the reading after it; Never until then
	lacking  time.Duration // for how long a node at this level would have had to draw nothing, to give the readings since
}

// note takes in a reading.
func (d *dips) note(at clock.Time, reading power.Watts, throttled bool, sensor *datasheet.Device) {
	least, most := sensor.LeastDrawn(reading), sensor.MostDrawn(reading)
	// A mean can be at the setting by chance. Only a flag that is read at an instant proves that the job is in no dip.
	noDip := throttled && sensor.Flag && sensor.Window == 0
	kept := d.room[:0]
	if len(d.levels) >= len(d.room) {
		kept = d.levels[:0]
	}
	for _, l := range d.levels {
		l.firstLow = min(l.firstLow, at)
		if most < l.watts {
			l.lacking += time.Duration(float64(min(sensor.Window, sensor.Sample)) * (1 - float64(most)/float64(l.watts)))
		}
		shortest := max(at.Sub(l.firstLow)-sensor.Window, l.lacking) // of the dips that would explain the readings
		if l.watts > least && shortest < shortDip && !noDip {
			kept = append(kept, l)
		}
	}
	d.levels = kept
	// A mean that is clearly under the one before has part of each of two levels, and is no level itself.
	falling := sensor.Window > 0 && float64(reading) < float64(d.last)*(1-2*sensor.Error)
	if d.last = reading; !falling {
		d.levels = append(d.levels, level{watts: least, firstLow: clock.Never})
	}
}

// drawnBefore returns the most that the node drew before any dip that may still be a short one.
func (d *dips) drawnBefore() power.Watts {
	if len(d.levels) == 0 {
		return 0
	}
	return d.levels[0].watts
}

// began returns the time of the first reading of a dip that may still be a short one, or Never. The node draws at most so much.
func (d *dips) began(most power.Watts) clock.Time {
	if d.drawnBefore() <= most {
		return clock.Never
	}
	return d.levels[0].firstLow
}
