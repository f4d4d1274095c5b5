package overview

import (
	"time"

	"wattlease/internal/base/datasheet"
)

// Settings fit a lowering within promisedLowering if no write takes longer than quickWrite. With a longer one, that grows by twice the excess.
const promisedLowering, quickWrite = 5 * time.Second, 2 * time.Second

// followTime returns the longest that the draw of a device with no timer takes to follow a lowering, or 0 for any other.
func followTime(t datasheet.Timing) time.Duration {
	if t.HasTimer() {
		return 0
	}
	return promisedLowering + 2*max(t.Write-quickWrite, 0) + t.Settle
}

func (m *member) followTime() time.Duration {
	switch {
	case m.registered == nil:
		return 0
	case m.reported == nil:
		return followTime(m.registered.Timing)
	}
	return followTime(m.registered.Slower(m.reported.Timing))
}
