package agent

import (
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
)

// tellGuardCounted passes on wire.Probe.Counted. A guard that is retiring only watches, so the setting cuts nothing.
func (a *Agent) tellGuardCounted(run uint64) {
	now, w := a.look(), &a.writes
	if run == a.config.Run && a.meter.retiring && w.makeRoom() {
		w.begin(now, device.Setting{Cap: w.landed.Floor, Floor: w.landed.Floor, Until: now.Add(lease.NodeTerm), Counted: true}, receipt{})
	}
}
