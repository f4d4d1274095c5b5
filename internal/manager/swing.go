package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// swingMemory is how long after its last dip a job is expected to dip again.
const swingMemory = 5 * time.Minute

// swing is a node's last dip in its present job. It only serves the preview of a ramp, which would hold the node there.
type swing struct {
	highest  power.Watts // of its draws since that dip
	from, to power.Watts
	at       clock.Time
}

// watchSwing takes a fall of the draw for a dip only if the draw is under its bound, since a cut also lowers the draw.
func (n *member) watchSwing(now clock.Time, r *wire.Report) {
	s, level := &n.trough.swing, max(r.Draw, n.Floor)
	switch {
	case n.trough.jobBegan != 0 && now.Sub(n.trough.jobBegan) < n.measuring(): // the reading may be of the last job
		*s = swing{}
	case r.Fell && level < s.highest || !r.Sensed.AtBound && wire.Fell(s.highest-level, n.Range.Span()):
		*s = swing{level, max(s.from, s.highest), level, now}
	default:
		s.highest = max(s.highest, level)
	}
}

func (s *swing) reading(now clock.Time) wire.Swing {
	if s.to == 0 || now.Sub(s.at) > swingMemory {
		return wire.Swing{}
	}
	return wire.Swing{From: s.from, To: s.to, SecondsAgo: uint32(now.Sub(s.at) / time.Second)}
}
