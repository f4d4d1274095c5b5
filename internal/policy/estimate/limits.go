package estimate

import (
	"cmp"
	"time"

	"wattlease/internal/base/clock"
)

// A network is right on average, but the promise of reuse is about every case. Two limits hold whatever a network says.
// A node whose draw is steady cannot keep watts that it does not use, and a node that is pinned is soon given more.

// limits is what those two keep between decisions.
type limits struct {
	level   clock.Time // when the level began that over is about
	over    clock.Time // since when the network has asked for more than the ceiling; 0 if it does not
	probing clock.Time // since when the node has tried a higher setting; 0 if it does not
	probed  int        // the last cycle in which it could begin to
}

// margin returns how far above a steady demand a bound must be for a rise to show soon.
func (n *Node) margin() float32 {
	r := &n.history.last
	return is(!r.flag)*(r.error+n.history.level.doubt/2) + leastNews
}

// limit returns the want that is nearest to a network's, and within the limits.
func (n *Node) limit(now clock.Time, want float32) float32 {
	if !n.history.level.measured && !n.seemsIdle() {
		n.limits.probing = 0
		return n.search(now, want)
	}
	if reach := n.hiddenPeaks(); reach > 0 {
		return clamp(want, reach-step/2, reach+dipDepth)
	}
	return max(n.underCeiling(now, want), n.probe(now))
}

// search limits the want of a node whose demand no reading shows. A network has some time to find it, and then the tries grow quickly.
func (n *Node) search(now clock.Time, want float32) float32 {
	h, l := &n.history, &n.history.level
	patience, blind := max(roundTrip(n.timing)+n.timing.Write, longestSearch), h.last.at.Sub(l.outgrown)
	newJob, inStream := h.hasJob && !h.seenFree, h.lastJob > 0 && h.lastJob < shortJob
	switch {
	case newJob && !inStream: // nothing is known of it
		return 1
	case newJob && h.alike > 0 && l.least < h.prior+step/2:
		return clamp(want, is(blind >= patience)*(h.prior+step), h.prior+step)
	case !h.last.pinned:
		return want
	case blind >= 2*patience, isSluggish(n.timing) && blind >= 0, !h.hasJob && l.mean < h.idle+step && l.least > l.mean+h.last.error:
		return 1
	case blind >= patience:
		return max(want, l.least+max(step, searchGrowth*(l.least-l.mean)))
	case l.least < l.mean+step && l.unrest > rounding && n.rests(now): // it is most likely noise
		return min(want, l.least)
	}
	return want
}

// hiddenPeaks returns about how high the node's demand swings unseen, or 0 if its job has not shown that it does.
func (n *Node) hiddenPeaks() float32 {
	h, j := &n.history, n.job
	if j.mean(stateClipped) < provenClipped || h.last.pinned || h.last.draw < h.usual-dipDepth {
		return 0
	}
	return max(j.mean(stateReach), h.lately.highest())
}

// seemsIdle reports whether the node has no job, and has drawn nothing that its sensor could tell from its lowest setting.
func (n *Node) seemsIdle() bool {
	h := &n.history
	return !h.hasJob && h.level.least <= h.level.doubt+min(h.last.error, 3*h.level.chance(h.last.error))+rounding
}

// underCeiling holds a steady node to its level: closely while it rests, and loosely once it has asked for more for too long.
func (n *Node) underCeiling(now clock.Time, want float32) float32 {
	h, l, t := &n.history, &n.history.level, n.timing
	delays := float32((t.Write + t.Settle + t.Sample + t.Window).Seconds())
	loose := max(l.mean, h.last.draw-h.last.error) + 2*l.unrest + h.last.error/2 + h.last.whole*(looseCeiling+looseCeilingPerSecond*delays)
	if want <= loose || n.limits.level != l.since {
		n.limits.level, n.limits.over = l.since, 0
	}
	if want > loose {
		if n.limits.over = cmp.Or(n.limits.over, now); now.Sub(n.limits.over) >= longestExcess {
			want = loose
		}
	}
	// Where cushions are dear a node rests between all its probes. So it does until that has shown its sensor's gain.
	rests, staysLow := n.rests(now), n.supply.Scarce || isSluggish(t) || l.doubt > mostDoubt
	switch chance := l.chance(h.last.error); {
	case !rests && chance > mostDoubt && h.last.error > step/2 && isSluggish(t): // a level that a poor sensor has put too low would learn nothing more
		return clamp(want, l.mean+chance, l.mean+2*chance)
	case !rests && (n.job.lockstep || !staysLow), n.job.lockstep && h.rhythm.dipping:
		return want
	case n.seemsIdle():
		return 0
	case now.Sub(l.since) < steadyAfter && rests && !isSluggish(t):
		return min(want, max(h.lately.highest()-2*h.last.error-fine, l.mean-l.doubt))
	case now.Sub(l.since) < steadyAfter:
		return want
	}
	sure := l.mean - l.doubt - l.chance(h.last.error)/4
	if n.supply.Scarce && (rests || isSlow(t)) {
		return min(want, sure, h.last.draw+h.last.error+is(h.last.pinned))
	}
	return clamp(want, sure-restSlack-2*l.unrest, sure+restSlack+l.unrest)
}

// rests reports whether it is the time of the node's rest.
func (n *Node) rests(now clock.Time) bool {
	c := &n.job.enclave.cycle
	_, into := c.position(now)
	return into >= c.restBegins(n.timing)
}

// probe returns the least that the node wants. A node that is held at its level reads the same whether or not its demand has
// risen. So from time to time it tries a higher setting, and the higher the longer it takes, until a reading is free.
func (n *Node) probe(now clock.Time) float32 {
	h, p := &n.history, &n.limits
	if due := n.probeIsDue(now); !h.last.pinned {
		p.probing = 0
	} else if due && p.probing == 0 {
		p.probing = now
	}
	if p.probing == 0 || n.rests(now) && Horizon(n.timing) < n.timing.Window/4 { // so short a rest spoils no reading
		return 0
	}
	if h.last.bound < h.level.mean-step { // the sharing holds it down, so a higher want would show nothing
		p.probing = now
	}
	trips := float32(now.Sub(p.probing) / (roundTrip(n.timing) + n.timing.Write + n.timing.Sample))
	return max(h.level.mean, 0) + n.margin()*(1+trips*trips)
}

// probeIsDue reports whether a node that is pinned should begin a probe now.
func (n *Node) probeIsDue(now clock.Time) bool {
	t, blind := n.timing, now.Sub(n.history.freed)
	if isSlow(t) {
		switch {
		case n.supply.Tight && n.seemsIdle(): // there are not watts enough for all to probe at once
			return blind >= longestBlind*time.Duration(tightTurns+n.place%(2*tightTurns))
		case n.supply.Scarce:
			return blind >= 2*longestBlind
		}
		return blind >= longestBlind
	}
	number, _ := n.job.enclave.cycle.position(now)
	if isSluggish(t) {
		number /= 2
	}
	begun := number != n.limits.probed
	n.limits.probed = number
	return begun && (blind >= time.Second || isSluggish(t))
}
