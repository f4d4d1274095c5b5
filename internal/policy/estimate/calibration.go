package estimate

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// calibration remembers what a node's last agent had learned of its sensor's gain. A new agent on the same
// device starts from the lowest gain again, so its readings are higher by up to twice the bias, and that looks like a rise.
type calibration struct {
	run         uint64
	hardware    uint32
	doubt, kept float32    // as parts of the draw: of the newest reading, and of the last agent's last
	until       clock.Time // when kept is forgotten
}

// correct returns the readings as the last agent would have told them, if it knew more.
func (c *calibration) correct(now clock.Time, report *wire.Report) wire.Sensed {
	s := report.Sensed
	if report.Hardware != c.hardware {
		*c = calibration{hardware: report.Hardware}
	} else if report.Run != c.run {
		c.kept, c.until = c.doubt, now.Add(gainMemory/2)
	}
	c.run, c.doubt = report.Run, float32(s.Doubt)/float32(max(s.Draw, 1))
	if now >= c.until || c.doubt <= c.kept {
		return s
	}
	excess := func(draw power.Watts) power.Watts { return power.Watts((c.doubt-c.kept)*float32(draw) + 0.5) }
	s.Draw, s.MeanDraw, s.Doubt = s.Draw-excess(s.Draw), s.MeanDraw-excess(s.MeanDraw), s.Doubt-excess(s.Draw)
	if !s.Flag && s.Draw+s.Error+1 < s.Bound-s.Unsteady/12 {
		s.AtBound, s.Pinned = false, 0
	}
	c.doubt = c.kept
	return s
}
