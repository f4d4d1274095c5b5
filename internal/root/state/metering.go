package state

import (
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/root/feedlog"
)

// Metered is what `wattlease meter` says of a load besides its watts, which include a margin.
type Metered struct {
	ByReader      bool        `cbor:",omitempty"`
	IncludesNodes bool        `cbor:",omitempty"`
	Watts         power.Watts `cbor:",omitempty"` // the meter's own reading, if it has one
	Other         power.Watts `cbor:",omitempty"` // that less the nodes' draw
	Peak          power.Watts `cbor:",omitempty"` // the highest of its last few readings
	Age, Stands   int64       `cbor:",omitempty"` // in milliseconds: since the reading's time ended, and the most that it stands for

	Losses Losses `cbor:",omitzero" format:"7"`
}

// HasReading is true of a steady meter that reads 0 W too.
func (m *Metered) HasReading() bool { return m.Watts != 0 || m.Stands != 0 }

// LoweringTime returns how long the draw may take to follow a lower ceiling, given the longest write. A cut may have to wait for another write.
func (s *State) LoweringTime(write time.Duration) time.Duration {
	return max(loweringTime*time.Second, time.Second+2*write) + s.LongestSettle()
}

// logReading records what the feed's own meter has read, unless the time is in doubt.
func (s *State) logReading(r *Request) {
	const slack = 5 // seconds by which the leader's own clock may be off
	m := &r.Meter
	if m.IncludesNodes && m.Watts != 0 && !s.CannotDeliver(m.Watts) && !disagree(r.Now) && r.Now.From-slack <= r.At/1000 && r.At/1000 <= r.Now.Until+slack {
		reading := feedlog.Reading{Ended: r.At - m.Age, Stands: m.Stands, Watts: m.Watts, Peak: m.Peak}
		if s.Format() >= Format7 { // a reader dates a reading to half the time between its polls, and `late` may be off
			reading.Misdated = m.Stands/8 + 500
		}
		s.FeedLog.Add(reading)
	}
}

// WithoutMargin is Most, but leaves out a reader's margin.
func (l *Load) WithoutMargin(window calendar.Period) power.Watts {
	if !l.Meter.HasReading() || l.Silent(window) {
		return l.Most(window)
	}
	return min(l.Meter.Other, l.Watts)
}
