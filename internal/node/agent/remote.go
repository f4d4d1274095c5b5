package agent

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
)

// beginRemote takes in what a device on another machine knows of the node's earlier agents.
func (a *Agent) beginRemote(remote device.Remote) {
	standing := remote.Standing()
	a.remote, a.writes.began = remote, max(a.writes.began, standing.Quiet)
	a.meter.cached = a.hardware.Sample // A BMC reads its sensor in its own time, and answers with the last value.
	a.config.Unmoved = !standing.Adopted && (a.config.Unmoved || standing.Foreign)
	if a.writes.landed.Kept() { // The manager may still count a cut that no sensor has shown.
		a.counted = a.hardware.Span()
	}
}

// adopted reports whether an operator has moved the node to this machine. Like a run that has had grants, it is then believed
// at its new address if the old one is silent.
func (a *Agent) adopted() bool { return a.remote != nil && a.remote.Standing().Adopted }

// unproven returns what the manager must go on counting for a remote device, or 0 if its cuts may free their watts. A BMC can
// show a limit that it does not enforce, and others would draw those watts for many seconds before they could be cut again.
// So its sensor must show each cut, unless it has been overdrawn for long enough to have its whole range set aside.
func (a *Agent) unproven(now clock.Time, holding power.Watts) power.Watts {
	if a.remote == nil || a.counted <= holding || a.cutsAreProven(now, holding) {
		return 0
	}
	return a.counted
}

// provenFloorVersion returns the FloorVersion to acknowledge, or 0. With it the roots free an earlier floor, or the range
// of a machine that may have had no limit, so on a remote device it waits for the same proof as any other cut.
func (a *Agent) provenFloorVersion(now clock.Time, holding power.Watts) uint64 {
	floor := a.writes.highestFloor()
	if a.remote != nil && !a.cutsAreProven(now, holding) && (a.writes.provenFloor == 0 || floor < a.writes.provenFloor || a.meter.ungoverned) {
		return 0
	}
	a.writes.provenFloor = floor
	return a.writes.acked.floorVersion
}

func (a *Agent) cutsAreProven(now clock.Time, holding power.Watts) bool {
	m := &a.meter
	fresh := m.sampled != 0 && now.Sub(m.sampled) < m.patience() && !m.incomplete && !m.ungoverned && m.possible()
	shown := fresh && m.sheet.LeastDrawn(m.draw) <= a.writes.highestFloor()+holding
	setAside := m.conduct.overdrawn() && m.conduct.overshot > m.patience() && a.grant.Seq != 0 && a.grant.Headroom == 0
	return shown && !m.conduct.overdrawn() || setAside
}
