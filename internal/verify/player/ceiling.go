package player

import (
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// Ceiling returns a ledger line's ceiling_w, which is left out while it is the cap.
func Ceiling(s *state.State) *power.Watts {
	if len(s.Schedule.Loads) == 0 {
		return nil
	}
	return new(s.Ceiling())
}
