package agent

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

const (
	// An urgent node tells the roots after witnessSilence without a grant, and any other after usualSilence.
	witnessSilence, usualSilence = time.Second, 6 * time.Second
	// maxAnnounceGap bounds the back-off that spares the roots when many nodes are orphaned.
	maxAnnounceGap = 4 * time.Second
	// unservedGap is that bound for a run that has had no grant. The roots may not have its
	// address to probe, and must have three chances to hear it in the 5 s before a `node off`.
	unservedGap = 1500 * time.Millisecond
	// An agent that has grants still announces itself once in every one to two refreshGap. A manager may serve an
	// upgraded agent whose first announcements were lost, and the roots would show its old version for good.
	refreshGap = 5 * time.Minute
	// Under a rotated key that gap starts at keyRefreshGap and doubles, since an operator is waiting to see the key in use.
	keyRefreshGap = 4 * time.Second
	// After a change of address it starts at movedGap, since a successor would call the old one. It doubles
	// here too, as a machine may for good have one address towards its manager and another towards the roots.
	// So it does in quarantine, of which roots that were restored may not know.
	movedGap = 250 * time.Millisecond
	// It is retiringGap while the guard waits for the roots' word that it may lift the limits.
	retiringGap = 500 * time.Millisecond
	// It is at most unrecordedGap until the roots have what the machine can draw with no guard, which they drop until their upgrade is finished.
	unrecordedGap = 2 * time.Second
)

// announcer times a node's announcements to the roots. They go on until the run's first
// grant, since no manager serves a device that the roots have not recorded.
type announcer struct {
	served    bool       // this run has had a grant
	granted   clock.Time // when the newest arrived
	announced clock.Time
	gap       time.Duration // 0 until the first announcement since then
	refreshes int           // made while it had grants
	moved     bool          // the newest grant says that the roots have an old address
	recorded  *uint64       // the epoch in which it heard wire.Probe.Recorded, which a restore may undo; nil for none
}

func (s *announcer) noteGrant(now clock.Time, moved bool) {
	if moved && !s.moved {
		s.refreshes = 0
	}
	s.served, s.granted, s.gap, s.moved = true, now, 0, moved
}

// announce sends an announcement if one is due, and returns when the next is.
func (a *Agent) announce(now clock.Time) clock.Time {
	s := &a.announcer
	silence := usualSilence
	if a.urgent() {
		silence = witnessSilence + 2*a.pace
	}
	if s.served && now.Sub(s.granted) < silence {
		if now.Sub(s.announced) > a.nextRefreshGap() {
			s.refreshes++
			a.tellRoots(now, false)
		}
		return s.granted.Add(silence)
	}
	if s.gap == 0 || now.Sub(s.announced) >= s.gap {
		s.gap = a.nextAnnounceGap()
		a.tellRoots(now, s.served)
	}
	return s.announced.Add(s.gap)
}

// urgent reports whether the roots must soon hear that the node has no manager. One whose
// device ignores its grants may have been removed, and then nobody else can have others cut for it.
func (a *Agent) urgent() bool { return a.grant.Witness || a.meter.conduct.overdrawn() }

func (a *Agent) nextRefreshGap() time.Duration {
	gap := refreshGap
	switch {
	case a.meter.retiring:
		gap = retiringGap
	case a.announcer.moved, a.Quarantined():
		gap = min(movedGap<<min(a.announcer.refreshes, 12), gap)
	case a.config.Serial > 0:
		gap = min(keyRefreshGap<<min(a.announcer.refreshes, 8), gap)
	}
	if a.isUnrecorded() {
		gap = min(unrecordedGap, gap)
	}
	return gap + time.Duration(a.config.Run%uint64(gap)) // so that a machine's agents do not all do it at once
}

func (a *Agent) isUnrecorded() bool {
	epoch := a.announcer.recorded
	return (a.hardware.Ungated || a.hardware.Boost != 0) && (epoch == nil || *epoch != a.fence.Epoch)
}

func (a *Agent) nextAnnounceGap() time.Duration {
	gap := min(max(a.announcer.gap*3/2, witnessSilence/2), maxAnnounceGap)
	switch {
	case !a.announcer.served:
		return min(gap, unservedGap)
	case !a.urgent():
		return maxAnnounceGap
	}
	return gap
}

func (a *Agent) tellRoots(now clock.Time, orphaned bool) {
	a.announcer.announced = now
	announcement := a.announcement(orphaned)
	announcement.Doubted = a.doubt.asked // never in the answer to a probe, which may come from a replaced cluster
	for _, root := range a.config.Roots {
		a.out.Send(root, announcement)
	}
}

func (a *Agent) announcement(orphaned bool) *wire.Announce {
	return &wire.Announce{
		Node: a.config.Node, Serial: a.config.Serial, Version: a.config.Version, Run: a.config.Run, Followed: a.config.Memory.Epoch,
		Orphaned: orphaned, Hardware: a.hardware, Floor: a.writes.highestFloor(), Kept: a.writes.kept(), Clock: a.looked,
		Overdrawn: a.meter.conduct.overdrawn(), Within: a.meter.conduct.within, OnTrial: a.meter.conduct.untested, Served: a.announcer.served || a.adopted(), Unmoved: a.config.Unmoved,
		Untried: !a.meter.conduct.tried, Passed: a.meter.conduct.proven, Retiring: a.meter.retiring, Unrecorded: a.isUnrecorded(), Rules: wire.NewestRules,
	}
}

// takeOwnID is for a machine that has another's ID. Under one ID the two would share one reserved floor, and each
// would free the other's watts. The original gives way too, if the roots took its copy for the node while it was silent.
func (a *Agent) takeOwnID() {
	a.hardware.ID = a.config.Run
	a.hardwareKey = a.hardware.Key()
}
