package estimate

import (
	"time"

	"wattlease/internal/base/clock"
)

// A network is right on average, but the promise of reuse is about every case. Two limits hold whatever a network says.
// A node whose draw is steady cannot keep watts that it does not use, and a node that is pinned is soon given more.

// limits is what those two keep between decisions.
type limits struct {
	excess   time.Duration // for how long the network has lately asked for more than the ceiling
	over     bool          // it does so
	counted  clock.Time    // since when
	searched float32       // the last want while no reading showed the demand
	wary     clock.Time    // until then, it takes more to show a rise
	probing  clock.Time    // since when the node has tried a higher setting; 0 if it does not
	probed   int           // the last cycle in which it could begin to
}

// spend takes in whether the network now asks for more than the ceiling, and reports whether it has done so for too long.
func (l *limits) spend(now clock.Time, over bool) bool {
	if passed := now.Sub(l.counted); l.over {
		l.excess = min(l.excess+passed, longestExcess*4/3)
	} else {
		l.excess = max(l.excess-passed/2, 0)
	}
	l.over, l.counted = over, now
	return l.excess >= longestExcess
}

// margin returns how far above a steady demand a bound must be for a rise to show soon.
func (n *Node) margin() float32 {
	r := &n.history.last
	return is(!r.flag)*(r.error+n.history.level.doubt/2) + leastNews
}

// limit returns the want that is nearest to a network's, and within the limits.
func (n *Node) limit(now clock.Time, want float32) float32 {
	if !n.history.level.measured && !n.seemsIdle() {
		n.limits.probing, n.limits.searched = 0, n.search(now, want)
		return n.limits.searched
	}
	if l := &n.history.level; n.limits.searched > l.mean+2*dipDepth && l.since < l.outgrown { // it leapt for nothing
		n.limits.wary = now.Add(longMemory)
	}
	n.limits.searched = 0
	if reach := n.job.peaks.hidden(n.job); reach > 0 && !n.history.last.pinned && !n.seemsIdle() {
		return n.experiment(now, max(reach, n.history.lately.highest()))
	}
	if want = n.underCeiling(now, want); !n.rests(now) {
		want = n.experiment(now, want)
	}
	return max(want, n.probe(now))
}

// search limits the want of a node whose demand no reading shows. A network has some time to find it, and then the tries grow quickly.
func (n *Node) search(now clock.Time, want float32) float32 {
	h, l := &n.history, &n.history.level
	patience, blind := max(roundTrip(n.timing)+n.timing.Write, longestSearch), h.last.at.Sub(l.outgrown)
	newJob, inStream := h.hasJob && !h.seenFree, h.lastJob > 0 && h.lastJob < shortJob
	surelyRose := l.least > l.mean+n.margin()*3/4+step/2*is(now < n.limits.wary)
	jobRose := surelyRose && (!h.hasJob || n.job.mean(statePinned) > 0.9) // noise pins only some of a job's nodes
	switch {
	case !h.hasJob && h.readings == 0 && (h.lastGap == 0 || h.lastGap > Horizon(n.timing)): // its job has ended, and no other is likely to come before its watts can move
		return min(want, h.idle+n.margin())
	case newJob && !inStream: // nothing is known of it
		return 1
	case newJob && h.alike > 0 && l.least < h.prior+step/2:
		return clamp(want, is(blind >= patience)*(h.prior+step), h.prior+step)
	case !h.last.pinned:
		return want
	case blind >= 2*patience, surelyRose && (isSluggish(n.timing) || !h.hasJob && l.mean < h.idle+step):
		return 1
	case jobRose && l.unrest < leastNews && n.job.mean(stateTrend) < leastNews/2 && isSlow(n.timing): // it was a step, and there is no time for small tries
		return max(want, h.high, l.least+3*dipDepth)
	case blind >= patience:
		return max(want, l.least+max(step, searchGrowth*(l.least-l.mean)))
	case l.least < l.mean+step && l.unrest > rounding && n.rests(now): // it is most likely noise
		return min(want, l.least)
	}
	return max(want, is(jobRose && isSlow(n.timing))*(l.least+2*(l.least-l.mean)))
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
	loose := max(l.mean+2*l.unrest, h.lately.highest()-h.last.error) + h.last.error/2 + h.last.whole*(looseCeiling+looseCeilingPerSecond*delays)
	loose += max(n.job.mean(stateTrend), 0) * float32(roundTrip(t).Seconds())
	if n.limits.spend(now, want > loose) || h.rhythm.dip.count == 0 && now.Sub(l.since) > longestExcess {
		want = min(want, loose)
	}
	if h.rhythm.dip.count == 0 && h.last.pinned { // nothing says that it wants less than it did
		want = max(want, l.mean-l.doubt-2*l.unrest)
	}
	// Where cushions are dear a node rests between all its probes. So it does until that has shown its sensor's gain.
	rests, staysLow := n.rests(now), n.supply.Scarce || isSluggish(t) || l.doubt > mostDoubt
	switch chance := l.chance(h.last.error); {
	case !rests && chance > mostDoubt && h.last.error > step/2 && isSluggish(t): // a level that a poor sensor has put too low would learn nothing more
		return clamp(want, l.mean+2*chance, l.mean+3*chance)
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
	return max(h.level.mean, 0) + n.margin()*(1+is(isSlow(n.timing) && !n.supply.Scarce)/2+trips*trips)
}

// probeIsDue reports whether a node that is pinned should begin a probe now.
func (n *Node) probeIsDue(now clock.Time) bool {
	t, blind := n.timing, now.Sub(n.history.freed)
	if isSlow(t) {
		switch {
		case n.supply.Tight && n.seemsIdle(): // there are not watts enough for all to probe at once
			return blind >= longestBlind*time.Duration(tightTurns+n.place%(2*tightTurns))
		case n.supply.Scarce && n.seemsIdle():
			return blind >= 2*longestBlind
		case n.supply.Scarce:
			return blind >= 3*longestBlind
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
