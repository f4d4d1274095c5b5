package overview

import (
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// describeWatching takes the name of a circuit, or none for the machine.
func (s Stamp) describeWatching(circuit string, verdict state.Enforcement) api.Watching {
	t := s.WatchTotals.Of(circuit)
	return api.Watching{
		Nodes: verdict.Watched(), Seconds: t.For.Seconds(), OverS: t.Over.Seconds(),
		PeakW: int64(t.Peak), EnergyJ: t.Joules, WithheldJ: t.WithheldJoules,
	}
}
