package agent

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
)

// conduct is what the readings say of whether the device obeys its settings. One high reading counts
// for a whole probation, so that a job which peaks only for moments cannot slip between two reports.
type conduct struct {
	since     clock.Time // when the present run of obedient readings began; Never if there is none
	high      bool       // the last reading did not obey
	overdrawn bool       // as in wire.Reading
	within    bool       // as in wire.Reading
}

// judge takes in a reading. One that no device of its kind can give shows only that the sensor is broken,
// so it neither begins nor ends a probation.
func (c *conduct) judge(at clock.Time, obeys, possible bool) {
	if !obeys {
		*c = conduct{since: clock.Never, high: true, overdrawn: c.overdrawn || possible}
		return
	}
	c.since, c.high = min(c.since, at), false
	c.within = at.Sub(c.since) >= lease.Settling(lease.Probation)
	c.overdrawn = c.overdrawn && !c.within
}
