package estimate

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// On a slow device each move wastes watts for seconds, and one node's readings cannot tell a low demand from a dip or a wait. But most jobs
// work at one level, and return to it after every dip. So a job is raised until hardly any of its nodes is pinned, since none can be
// waiting then. Each node is held at the height that this shows. A job that proves to have no such plateau is left to the forecasts for a while.

const (
	// A job of under fewestOnPlateau nodes has too few readings to show one.
	fewestOnPlateau = 4
	// A job is free while its heights stand still and no more than freePinned of its nodes are pinned, and none twice in a row, or up to turnsPinned by turns.
	freePinned, turnsPinned = 0.2, 0.6
	// A node is at its height while within nearHeight of it. A job works while workingNear of its nodes are, and is flat while flatNear are.
	nearHeight, workingNear, flatNear = 0.03, 0.3, 0.88
	// A job has risen once its lookouts have been pinned for mostCaught of the last caughtMemory.
	mostCaught, caughtMemory = 0.8, 1500 * time.Millisecond
	// A job has drifted once its heights have moved by mostDrift on average.
	mostDrift = 0.03
	// A fall of under shallowFall is a new level, and no dip. So is any that lasts for longestDip.
	shallowFall, longestDip = 0.16, 7 * time.Second
	// A node wastes watts once it has drawn widestGap under its want for longestWaste. A job may waste mostWaste a node.
	widestGap, longestWaste, mostWaste = 0.08, 5 * time.Second, 0.04
	// A job that leaves its plateau is forecast for longMemory. That doubles each time, up to mostDoublings times.
	mostDoublings = 5
)

// plateau is what is known of one job's.
type plateau struct {
	rules, shown bool       // it stands in for the forecasts, and its heights have been measured
	resumes      clock.Time // after the job has left it
	left         int        // how often it has

	surveyed        clock.Time
	flat, throttled bool
	height, first   float32 // the mean of its nodes', and that when it last rose in the search, or was shown
	pinned, caught  float32 // the parts of its nodes and of its lookouts that have lately been pinned
	noise           noise

	held, uneven, worked clock.Time    // when the job was last not free, not flat or being raised, and at work
	dip                  time.Duration // the length of its last
	bottom               float32       // of its present dip
	rested               clock.Time    // when it was last there
	returned             clock.Time    // when its last dip ended
	rose                 clock.Time    // when its heights last did, in the search
	bound                float32       // the mean that later ones are compared with
	lends, lent          bool          // its dip's watts are with other jobs, and have been in this dip
}

// survey is the state of a job's nodes.
type survey struct {
	near, short    float32 // the parts of them that are at their heights, and held under those
	stuck, turning float32 // that are pinned twice in a row, and that have lately been both pinned and free
	waste          float32 // for each node
}

// mayHavePlateau leaves out a stream of jobs that are alike, which the forecasts know before their first readings.
// It also leaves out a machine with quicker nodes, which can use the watts of a dip and are promised them sooner.
func (n *Node) mayHavePlateau() bool {
	j := n.job
	return n.amongSlowNodes() && j.key != 0 && j.nodes >= fewestOnPlateau && !n.inLikeStream()
}

func (n *Node) inLikeStream() bool { return n.limits.inStream() && n.job.habits.alike > 0.1 }

func (n *Node) amongSlowNodes() bool { return n.job.enclave.allSlow && !n.supply.Quick }

// followPlateau takes in a new census.
func (j *job) followPlateau(now clock.Time, t datasheet.Timing) {
	p, before := &j.plateau, j.plateau
	if p.rules = j.members[0].mayHavePlateau() && (p.rules || p.left == 0 || now >= p.resumes && j.hasSettled(now, t)); p.rules {
		if !before.rules {
			j.beginPlateau(now)
		}
		s := j.survey(now, t)
		p.timeDips(now, t, j.census.pinned > 0 || s.near > workingNear)
		if !p.shown && j.isFree(now, t, s) {
			j.showPlateau()
		}
		if p.shown && j.roseFromPlateau(now) {
			p.shown, p.pinned, p.caught, p.held, p.uneven = false, 1, 0, now, now.Add(Horizon(t)+t.Write) // its first stride has yet to land
		}
		if j.cutOffPeaks(now, t) || s.waste > mostWaste || j.leftPlateau(now, t) {
			*p = plateau{resumes: now.Add(longMemory << min(p.left, mostDoublings)), left: p.left + 1}
		}
	}
	if p.rules != before.rules || p.shown != before.shown || p.lends != before.lends || !p.shown && p.urge() != before.urge() {
		j.republish(now)
	}
}

// hasSettled reports whether the job has lately kept one level, or only dipped briefly and often.
func (j *job) hasSettled(now clock.Time, t datasheet.Timing) bool {
	y := &j.members[0].history.rhythm
	if now.Sub(j.stepped) > longestDip {
		return true
	}
	return y.dip.count > 4 && y.dip.mean < roundTrip(t)/2 && y.period.scatter < t.Sample && now.Sub(y.fell) < y.period.mean
}

// beginPlateau takes over from the forecasts. A steady job that they have satisfied needs no search.
func (j *job) beginPlateau(now clock.Time) {
	p, short := &j.plateau, float32(0)
	*p = plateau{rules: true, left: p.left, surveyed: now, held: now, uneven: now, worked: now}
	for _, n := range j.members {
		h := &n.history
		n.height = height{level: is(h.ofJob > 0) * h.level, doubt: h.last.doubt / max(h.last.whole, rounding), used: now}
		p.first, short = p.first+n.height.level/j.nodes, short+is(h.last.pinned && n.Want > n.watts(h.last.bound+step))
	}
	p.shown = p.left > 0 && now.Sub(j.stepped) > longestDip && short < freePinned*j.nodes
}

func (j *job) survey(now clock.Time, t datasheet.Timing) (s survey) {
	p, each := &j.plateau, 1/j.nodes
	var height, lookouts, caught float32
	for _, n := range j.members {
		h, r, level := &n.history, &n.history.last, n.height.level
		pinned := r.pinned && r.bound < 1
		s.near += each * is(r.draw > level-nearHeight-3*p.noise.size)
		s.stuck += each * is(h.ofJob == 0 || pinned && h.before.pinned)
		s.short += each * is(n.height.isAbove(r, p.noise.size))
		s.waste += each * is(r.at.Sub(n.height.used) >= longestWaste) * n.unusedWant()
		s.turning += each * is(now.Sub(min(h.freed, n.height.pinned)) < roundTrip(t)*3/2)
		height += each * level
		if n.watchesPlateau() && r.draw > level-fine {
			lookouts, caught = lookouts+1, caught+is(pinned && r.bound > level+r.error/2)
		}
	}
	passed := now.Sub(p.surveyed)
	p.surveyed, p.height, p.flat, p.throttled = now, height, s.near > flatNear, s.short > 0
	p.pinned = max(j.census.pinned, p.pinned*fading(passed, time.Duration(float32(roundTrip(t))*(1.4-s.near)))) // a dip frees nodes too
	p.caught += (caught - p.caught*lookouts) / max(lookouts, 1) * (1 - fading(passed, caughtMemory))
	return s
}

// isFree reports whether the job's nodes have all had time to show their demands.
func (j *job) isFree(now clock.Time, t datasheet.Timing, s survey) bool {
	p, trip := &j.plateau, roundTrip(t)
	if j.census.pinned > freePinned || s.stuck > 0 {
		p.held = now
	}
	if p.height > p.first+2*leastNews+p.noise.size {
		p.held, p.rose, p.first = now, now, p.height
	}
	if j.census.bound > p.bound+nearHeight { // the search is still getting watts
		p.uneven, p.bound = max(p.uneven, now), j.census.bound
	}
	p.bound = min(p.bound, j.census.bound)
	if !p.flat { // each node needs a few readings to have had one outside a dip
		p.uneven = now
		return s.near > workingNear && now.Sub(p.held) > trip*3/4
	}
	// A share that lies within the job's noise pins its nodes by turns. The slowest node of a job that waits is always pinned.
	byTurns := s.turning > flatNear && p.pinned < turnsPinned && now.Sub(max(p.uneven, p.rose)) > trip*3/2
	return byTurns || now.Sub(max(p.held, p.uneven)) > trip/3
}

// showPlateau ends the search.
func (j *job) showPlateau() {
	p := &j.plateau
	p.shown, p.first = true, 0
	for _, n := range j.members {
		n.height.level -= is(p.flat) * min(n.height.level-n.history.last.draw, 3*p.noise.size) // its highest reading was partly noise
		p.first += n.height.level / j.nodes
	}
	p.height = p.first
}

// timeDips lends a dip's watts only if the last was long enough for them to go and come back, and recalls them in time for its end.
func (p *plateau) timeDips(now clock.Time, t datasheet.Timing, works bool) {
	trip := roundTrip(t)
	if works {
		// Watts that come back late make a dip seem longer than it was.
		if length := now.Sub(p.worked); length > trip/2 && (!p.lent || length < p.dip || length > p.dip+trip/2) {
			p.dip = length
		}
		if now.Sub(p.worked) > trip/2 {
			p.returned = now
		}
		p.worked, p.lent = now, false
	}
	p.lends = !works && p.dip > trip*3/2 && now.Sub(p.worked) < p.dip-trip
	p.lent = p.lent || p.lends
}

// roseFromPlateau reports whether a new search should begin. A job that outgrows its lookouts soon after the last one is merely restless.
func (j *job) roseFromPlateau(now clock.Time) bool {
	p := &j.plateau
	return p.caught > mostCaught && now.Sub(p.held) > 2*longestDip
}

// leftPlateau reports whether the job has done what none on a plateau would.
func (j *job) leftPlateau(now clock.Time, t datasheet.Timing) bool {
	p, c := &j.plateau, &j.census
	moved := p.shown && (p.caught > mostCaught || abs(p.height-p.first) > mostDrift+p.noise.size)
	slides := now.Sub(p.worked) > roundTrip(t)/2 && c.draw < p.bottom-step && c.pinned == 0 // a dip has reached its bottom by then
	if p.worked == now {
		p.bottom = p.height - shallowFall
	} else if c.draw < p.bottom+fine+p.noise.size {
		p.bottom, p.rested = min(p.bottom, c.draw), now
	}
	between := now.Sub(max(p.worked, p.rested)) > roundTrip(t)/2
	longest := longestDip
	if !p.shown && c.bound > p.height+step { // a search that has overshot has no height to wait at
		longest = roundTrip(t) / 2
	} else if p.returned != 0 { // a job that dips for longer than it works has only bursts
		longest = min(max(p.worked.Sub(p.returned), roundTrip(t)/2), longest)
	}
	// Nodes that are out of step each dip for longer than their job does.
	outOfStep := p.worked == now && c.dip > ratio(max(p.dip+t.Sample, roundTrip(t)), roundTrip(t))
	return moved || slides || outOfStep || between || now.Sub(p.worked) > longest
}

// urge returns how boldly the search goes on, from 0 to 1. It moves in tenths, since each change writes the whole job.
func (p *plateau) urge() float32 {
	pinned := float32(math.Floor(float64(p.pinned)*10+0.9)) / 10
	return pinned * (1 + pinned) / 2
}
