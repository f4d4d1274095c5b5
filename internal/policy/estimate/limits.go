package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// A network is right on average, but the promise of reuse is about every case. Two limits hold whatever a network says.
// A node whose draw is steady cannot keep watts that it does not use, and a node that is pinned is soon given more.

// limits is what those two keep between decisions.
type limits struct {
	level   level
	lately  lately
	lastJob time.Duration // how long the node's last job lasted; 0 if it has had none

	excess   time.Duration // for how long the network has lately asked for more than the ceiling
	over     bool          // it does so
	counted  clock.Time    // since when
	searched float32       // the last want while no reading showed the demand
	wary     clock.Time    // until then, it takes more to show a rise
	probing  clock.Time    // since when the node has tried a higher setting; 0 if it does not
	probed   int           // the last cycle in which it could begin to
}

// restart forgets what was true only of the job before.
func (l *limits) restart(now clock.Time, idle float32) {
	*l = limits{level: l.level, lately: l.lately, lastJob: l.lastJob}
	l.level.guess(now, idle)
}

// inStream reports whether the node's last job was so short that the next may be like it.
func (l *limits) inStream() bool { return l.lastJob > 0 && l.lastJob <= shortJob }

// followLevel takes in the node's newest reading.
func (n *Node) followLevel() {
	l, j := &n.limits.level, n.job
	r := &n.history.last
	// A flag proves that an idle node has risen. A probe would too, but an overloaded manager skips so small a raise.
	if l.add(r, &n.history.before, n.timing); l.measured && r.flag && r.pinned && n.seemsIdle() && !n.flagsLate() {
		l.measured, l.outgrown, l.runChance = false, r.at, 0
	}
	if j.key != 0 {
		j.stepped, j.outgrown = max(j.stepped, l.since), max(j.outgrown, l.outgrown)
	} else if l.outgrown == n.history.last.at && l.mean < n.history.idle+step && l.outgrown > j.alarmed {
		j.alarmed, j.moved, j.due, j.enclave.due = l.outgrown.Add(3*roundTrip(n.timing)), true, 0, 0
	}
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
	return is(!r.flag)*(r.error+n.limits.level.doubt/2) + leastNews
}

// limit returns the want that is nearest to a network's, and within the limits.
func (n *Node) limit(now clock.Time, want float32) float32 {
	p, l := &n.limits, &n.limits.level
	if !l.measured && (!n.seemsIdle() || l.runChance <= unlikely) {
		p.probing, p.searched = 0, n.search(now, want)
		return p.searched
	}
	if p.searched > l.mean+2*dipDepth && l.since < l.outgrown { // it leapt for nothing
		p.wary = now.Add(longMemory)
	}
	if p.searched = 0; n.hidesPeaks() && !n.rests(now) { // a rest also tests that
		return want
	}
	return max(n.rest(now, n.underCeiling(now, want)), n.probe(now), n.watch(now))
}

// jobIsUnknown reports whether neither a reading nor the jobs before it say what the node's job draws.
func (n *Node) jobIsUnknown() bool {
	foreseen := n.limits.inStream() && (isSlow(n.timing) || n.job.habits.alike > 0)
	return n.history.hasJob && n.limits.level.readings == 0 && !foreseen
}

// search limits the want of a node whose demand no reading shows.
func (n *Node) search(now clock.Time, want float32) float32 {
	h, p, l := &n.history, &n.limits, &n.limits.level
	if n.jobIsUnknown() {
		return 1
	}
	surelyRose := l.least > l.mean-l.crept+n.margin()*3/4+step/2*is(now < p.wary)
	switch {
	case !h.last.pinned || h.ofJob == 0:
		return want
	case h.last.at.Sub(l.outgrown) >= 2*(roundTrip(n.timing)+time.Second): // it is held under its want, so it cannot climb
		if isSlow(n.timing) { // or it follows a gradual rise
			return max(want, h.last.bound+2*leastNews)
		}
		return 1
	case surelyRose && (isSluggish(n.timing) || !h.hasJob && l.mean < h.idle+2*dipDepth): // it has no time to climb, or a job has begun unannounced
		return 1
	case l.least < l.mean+step && l.unrest > rounding && n.rests(now): // it is most likely noise
		return min(want, l.least)
	}
	return want
}

// hidesPeaks reports whether the node reads well under its bound, in a job whose draws have followed their bounds. Its
// demand then swings too quickly for the sensor, and each cut to its reading would lead to another.
func (n *Node) hidesPeaks() bool {
	r, long := &n.history.last, &n.job.recent[2]
	followed := long[sumFollowed] > long[sumPushed]/4+r.error*sqrt(long[sumPushed]) // by more than the sensor's error explains
	return followed && n.timing.Window > 0 && r.bound-n.limits.lately.highest() > step/3+r.error+n.limits.level.doubt
}

// seemsIdle reports whether the node has no job, and has drawn nothing that its sensor could tell from its lowest setting.
func (n *Node) seemsIdle() bool {
	h := &n.history
	return !h.hasJob && n.limits.level.least <= n.limits.level.doubt+min(h.last.error, 3*n.limits.level.chance(h.last.error))+rounding
}

// underCeiling holds a node a little above its recent draws, once it has asked for more for too long.
func (n *Node) underCeiling(now clock.Time, want float32) float32 {
	h, l, t := &n.history, &n.limits.level, n.timing
	ceiling := max(l.mean+2*l.unrest, n.limits.lately.highest()-h.last.error) + min(h.last.error/2, precision) - l.doubt/2 + n.looseness()
	needless := n.job.isSeldomPinned() || n.job.key == 0 && now.Sub(l.since) > longestExcess // nodes with no job say nothing of each other
	unused := n.limits.spend(now, want > ceiling) && !isSlow(t) && needless
	changed := max(l.since, n.job.stepped)
	if n.job.surelyWaits() || n.job.census.pinned > mostlyPinned { // in a noisy job some node has always just outgrown its level
		changed = max(changed, n.job.outgrown)
	}
	if unused || h.rhythm.dip.count == 0 && now.Sub(changed) > longestExcess {
		return min(want, ceiling)
	}
	return want
}

// looseness returns about half of what the promise lets the node leave unused.
func (n *Node) looseness() float32 {
	return n.history.last.whole * (looseCeiling + looseCeilingPerSecond*float32(delays(n.timing).Seconds()))
}

// delays is the promise's measure of how slow a device is.
func delays(t datasheet.Timing) time.Duration { return t.Write + t.Settle + t.Sample + t.Window }

func (j *job) isSeldomPinned() bool {
	return j.recent[2][sumPinned] < j.recent[2][sumReports]*seldomPinned
}

// rest holds a node to what it is sure to use, at the end of each cycle. Where cushions are dear it does so between all probes.
func (n *Node) rest(now clock.Time, want float32) float32 {
	h, l, t := &n.history, &n.limits.level, n.timing
	if h.rhythm.dip.count == 0 && h.last.pinned && h.last.bound < l.mean-step { // nothing says that it wants less than it did
		want = max(want, l.mean-l.doubt)
	}
	rests, staysLow := n.rests(now), n.supply.Scarce && now.Sub(n.job.stepped) > steadyAfter || n.probesAreDear() || l.doubt > mostDoubt && !isSlow(t)
	chance := l.chance(h.last.error)
	switch {
	case !rests && chance > mostDoubt && h.last.error > step/2 && isSluggish(t): // a level that a poor sensor has put too low would learn nothing more
		return clamp(want, l.mean+2*chance, l.mean+3*chance)
	case !rests && !staysLow, n.job.surelyWaits() && (!rests || !n.job.isSeldomPinned()):
		return want
	case n.seemsIdle():
		return 0
	case now.Sub(l.since) < steadyAfter && rests && !isSluggish(t):
		return min(want, max(n.limits.lately.highest()-2*h.last.error-fine, l.mean-l.doubt))
	case now.Sub(l.since) < steadyAfter:
		return want
	}
	return n.sureOf(want, rests)
}

// probesAreDear reports whether the node's readings come slowly, and are so restless that a margin above them would take more than the promise allows.
func (n *Node) probesAreDear() bool {
	h := &n.history
	return isSluggish(n.timing) && (h.jitter-is(h.last.flag)*h.last.error)*3/2 > n.looseness() // a flag needs no margin for the error
}

// sureOf returns the want of a steady node at rest.
func (n *Node) sureOf(want float32, cycleEnds bool) float32 {
	r, l := &n.history.last, &n.limits.level
	sure := l.mean - l.doubt - l.chance(r.error)/4
	if n.supply.Scarce && (cycleEnds || isSlow(n.timing)) {
		return min(want, sure, r.draw+r.error+is(r.pinned))
	}
	return clamp(want, sure-restSlack-2*l.unrest, sure+restSlack+l.unrest)
}

// rests reports whether it is the time of the node's rest.
func (n *Node) rests(now clock.Time) bool {
	c := &n.job.enclave.cycle
	_, into := c.position(now)
	return into >= c.restBegins(n.timing)
}

// watch returns the least that an idle node wants. A job may start unannounced on any of them, so some keep
// a cushion: the more, the fewer are idle. Once one has risen all do for a moment, since its job has other nodes.
func (n *Node) watch(now clock.Time) float32 {
	j := n.job
	every := min(1+lookoutEvery*len(j.members)/j.enclave.size, lookoutEvery)
	if !n.seemsIdle() || n.rank%every != 0 && now >= j.alarmed || n.supply.Scarce || roundTrip(n.timing) > cyclePeriod/4 || n.rests(now) {
		return 0
	}
	return (n.margin() + n.history.last.error*is(every == 1)) * is(!n.history.last.flag) // a few can afford enough for one reading to be news; a flag needs none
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
	if h.last.bound < n.limits.level.mean-step { // the sharing holds it down, so a higher want would show nothing
		p.probing = now
	}
	trips := float32(now.Sub(p.probing) / (roundTrip(n.timing) + n.timing.Write + n.timing.Sample))
	stride := n.margin() * (1 + trips*trips)
	if n.flagsLate() && (trips > 0 || n.seemsIdle()) { // it surely wants more, and only a reading beyond the sensor's error shows how much
		stride += 2*h.last.error + h.last.doubt
	}
	return max(n.limits.level.mean, 0) + stride
}

// flagsLate reports whether the node's sensor says when it is throttled, but too slowly for a search in small strides.
func (n *Node) flagsLate() bool {
	return n.history.last.flag && roundTrip(n.timing) > cyclePeriod/4
}

// probeIsDue reports whether a node that is pinned should begin a probe now.
func (n *Node) probeIsDue(now clock.Time) bool {
	t, blind := n.timing, now.Sub(n.history.freed)
	if n.flagsLate() && n.seemsIdle() && !n.supply.Tight {
		return true
	}
	if isSlow(t) {
		switch {
		case n.supply.Tight && n.seemsIdle(): // there are not watts enough for all to probe at once
			turn := uint64(now)/uint64(probeGap) + uint64(n.place*turnsApart)
			return blind >= probeGap && (turn%tightTurns == 0 || now < n.job.alarmed)
		case n.supply.Scarce && n.seemsIdle():
			return blind >= probeGap*3/2
		case n.supply.Scarce:
			return blind >= 3*probeGap
		}
		return blind >= 2*probeGap // its climb may be held under the ceiling
	}
	number, _ := n.job.enclave.cycle.position(now)
	begun, y := number != n.limits.probed, &n.history.rhythm
	n.limits.probed = number
	skipped := number%2 == 1 && n.probesAreDear() && (!y.dipping || now.Sub(y.fell) > cyclePeriod) // many a dip is over by the time that it shows
	justIdle := n.seemsIdle() && now.Sub(n.limits.level.since) < 2*cyclePeriod                     // its fall to idle still counts as jitter
	return begun && (!skipped || justIdle) && (blind >= time.Second || isSluggish(t))
}
