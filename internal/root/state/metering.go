package state

import (
	"time"

	"wattlease/internal/base/power"
)

// Metered is what `wattlease meter` says of a load besides its watts, which include a margin.
type Metered struct {
	ByReader      bool        `cbor:",omitempty"`
	IncludesNodes bool        `cbor:",omitempty"`
	Watts         power.Watts `cbor:",omitempty"` // the meter's own reading; 0 if it has none
	Other         power.Watts `cbor:",omitempty"` // that less the nodes' draw
}

// LoweringTime returns how long the draw may take to follow a lower ceiling.
func (s *State) LoweringTime() time.Duration { return loweringTime*time.Second + s.LongestSettle() }

// LoadsUnderCap returns what a new cap must leave for the loads. A reader's load counts at its fallback,
// which it goes to whenever its meter fails, and the floors could not then be held under that cap.
func (sc *Schedule) LoadsUnderCap() power.Watts {
	loads := sc.Loaded
	for _, l := range sc.Loads {
		if l.Meter.ByReader {
			loads += l.WhenSilent() - l.Most(sc.Window)
		}
	}
	return loads
}
