package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

const (
	// censusGap is the least time between two censuses of a job. Less costs more CPU.
	censusGap = 60 * time.Millisecond
	// A job's forecasts are all renewed once the part of its nodes that are pinned has fallen by release.
	release = 0.7
	// The nodes of a paced job leave pacedGap unused on average.
	pacedGap = 0.1
)

// census is the state of all a job's nodes at one time, by their newest readings. One node's reading cannot tell a low
// demand from a wait for the others. But nobody waits unless some node is pinned, so the readings of a job with none are its demands.
type census struct {
	at clock.Time

	pinned, stuck float32 // the parts of its nodes that are pinned, and that have been for a round trip
	draw, scatter float32 // the mean of their draws, and of the distances from that
	gap, leastGap float32 // how far their draws are under their bounds
	bound, lowest float32 // of their bounds, without their extras
	top           float32 // the mean of their highest recent levels
	foretold, dip float32 // the means of their rhythms: 1 for work and -1 for a dip at the horizon, and a dip's length

	cleared, held clock.Time // when no node was last pinned, and when some node last was
	heldAt        float32    // about the highest bound at which some node lately has been
	mostPinned    float32    // since the last release
}

func (c *census) clear() bool { return c.cleared == c.at }

// paced reports whether a pinned node seems to set the job's pace: the others have far more than it does, and draw hardly more.
func (c *census) paced() bool {
	return c.pinned > 0 && c.gap > pacedGap && abs(c.draw-c.lowest) < c.gap/3
}

// takeCensus renews the job's census if that is due.
func (j *job) takeCensus(now clock.Time, t datasheet.Timing) {
	c := &j.census
	if now.Sub(c.at) < max(t.Sample/4, censusGap) {
		return
	}
	next := census{at: now, leastGap: 1, lowest: 1, cleared: c.cleared, held: now, heldAt: c.heldAt * fading(now.Sub(c.at), time.Minute)}
	effect, trip, each := now.Add(Horizon(t)), roundTrip(t), 1/j.nodes
	whole, heldBack := float32(0), false
	for _, n := range j.members {
		h, r, l := &n.history, &n.history.last, &n.limits.level
		pinned, bound := is(r.pinned && r.bound < 1 || h.ofJob == 0), r.bound/(1+n.waits.extra)
		next.pinned, next.stuck = next.pinned+each*pinned, next.stuck+each*pinned*is(r.at.Sub(h.freed) > trip)
		next.draw, next.scatter, whole = next.draw+each*r.draw, next.scatter+each*abs(r.draw-c.draw), whole+each*r.whole
		next.gap, next.leastGap = next.gap+each*(r.bound-r.draw), min(next.leastGap, r.bound-r.draw)
		next.bound, next.lowest, next.heldAt = next.bound+each*bound, min(next.lowest, bound), max(next.heldAt, pinned*bound)
		dipping, _, until := h.rhythm.foretell(effect)
		next.top, next.foretold, next.dip = next.top+each*h.top, next.foretold+each*is(until > 0)*(1-2*is(dipping)), next.dip+each*ratio(h.rhythm.dip.mean, trip)
		heldBack = heldBack || h.ofJob == 0 || pinned > 0 && (!l.measured || r.bound < l.mean-fine) // and not merely set at its level
	}
	if next.pinned == 0 {
		next.cleared, next.held = now, c.held
	}
	if next.mostPinned = max(c.mostPinned, next.pinned); next.pinned < next.mostPinned-release && j.nodes > 1 && j.key != 0 {
		next.mostPinned, j.enclave.due = next.pinned, now
		j.renewAll(now, false)
	}
	if *c = next; heldBack || j.key == 0 {
		j.sizes.mean = 0
	} else {
		j.compareDraws(now, t, whole)
	}
	j.followPlateau(now, t)
	j.followRoom(now, t)
}
