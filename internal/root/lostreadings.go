package root

import (
	"wattlease/internal/root/feedlog"
	"wattlease/internal/root/state"
)

// PutBackReadings has a leader log readings of the meter that a recovery has lost.
func (r *Root) PutBackReadings(lost feedlog.Copy) {
	if r.admit() == nil && r.state.Format() >= state.Format7 {
		r.leadership.propose(state.Command{LostReadings: &lost}, func(state.Result, error) {})
	}
}
