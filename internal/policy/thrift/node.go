package thrift

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// clearly is a difference between two bounds that no sensor's error explains.
const clearly = 0.04

// Node is what is known of one node's demand and writes. Its watts include its floor.
type Node struct {
	Want, Peak   power.Watts
	Extra, Keeps float32 // as in allocate.Need

	Setting, Share power.Watts // the owner keeps these up to date
	Budget         Budget

	job            *job
	scouts         bool // see stages.go
	span           datasheet.Range
	window         time.Duration // of its sensor
	lap            time.Duration // from a move to the reading that shows it, or between two writes if that is longer
	joined         clock.Time    // its job; 0 if that was under another manager
	taken          clock.Time    // its newest reading, on the device's clock
	reading        reading
	lightness      lightness
	latest, passed power.Watts // its Setting at its newest report, and the one before that

	tilt, heeded float32 // by what part of all its watts it needs more than its job's other nodes, and on how many readings that rests
	needed       float32 // lately, by its newest announced job that has been read
	bounded      float32 // its newest reading, under any job
	brief        bool    // that was too short for a lasting fall
	resting      float32 // the watts that its sensor reads while it idles; 0 until that is known
}

type reading struct {
	draw, bound   float32
	pinned, fresh bool
	until         clock.Time // when it is out of date; 0 if there is none
}

// Claim takes the setting that another manager has left. Until the next beat the node wants that, or more if its job is pinned there.
// A want that sagged for a second would have the other nodes take back the cuts that are settling for it.
func (n *Node) Claim(setting power.Watts, pinned bool) {
	n.Setting, n.Want = setting, max(n.Want, setting, n.watts(prior*is(pinned && !n.isJobless())))
}

// Hear takes in a report. A reading from before the node's job says nothing of that job.
func (n *Node) Hear(now clock.Time, r *wire.Report) {
	if n.Setting != n.latest {
		n.latest, n.passed = n.Setting, n.latest
	}
	s := &r.Sensed
	taken := r.Clock.Add(-s.Age)
	switch {
	case r.SensorFailed:
		n.take(now, reading{draw: n.part(r.Want), bound: 1})
	case float32(s.Unsteady) > clearly*float32(n.span.Span()): // a write has landed within its window
	case *s != wire.Sensed{} && taken != n.taken && (n.joined == 0 || now.Add(-s.Age-n.window) >= n.joined):
		read := reading{draw: n.part(s.Draw), bound: clamp(n.part(s.Bound), 0, 1), pinned: s.AtBound}
		n.seeThroughCut(&read)
		if n.taken = taken; n.isJobless() {
			n.watchForWork(&read, float32(r.Draw), float32(s.Error))
		}
		n.take(now, read)
	}
}

// seeThroughCut frees a reading that lies between the node's old setting and its new one. The agent takes that for a device on its way down.
// But the next reading would then be lower, and one such reading lowers no want. If it is the demand, it saves a guess.
// A reading at the setting between two cuts shows only the first of those.
func (n *Node) seeThroughCut(r *reading) {
	if r.pinned && r.draw > n.part(n.Setting)+clearly && r.bound < n.bounded-clearly/2 && abs(r.draw-n.part(n.passed)) > clearly/2 {
		r.pinned, r.bound = false, n.bounded
	}
	n.bounded = r.bound
}

// watchForWork tells an idle node from one that an unannounced job holds at its bound. Under leastWant the sensor's bias could hide that,
// so there the plain reading is compared with the node's own earlier ones. At its floor an idle node is pinned too.
func (n *Node) watchForWork(r *reading, plain, noise float32) {
	rests := r.draw < leastWant*2/3 && (!r.pinned || r.bound < leastWant*3/4)
	if n.resting > 0 && r.bound < leastWant {
		rests = plain < n.resting+1.5*noise
	}
	if r.pinned = !rests && (r.pinned || r.bound < leastWant); !rests {
		return
	}
	if r.draw = 0; n.hasMargin(r.bound) {
		n.resting = toward(n.resting, plain, 0.2+0.8*is(n.resting == 0))
	}
}

func (n *Node) take(now clock.Time, r reading) {
	r.draw, r.fresh, r.until = clamp(r.draw, 0, r.bound), true, now.Add(2*n.lap)
	n.reading = r
}

func (n *Node) isJobless() bool { return n.job == nil || n.job.key == 0 }

func (n *Node) lowestWant() float32 {
	if n.isJobless() && n.resting > 0 {
		return restingWant
	}
	return leastWant
}

// lowestCut leaves leastWant to a node that is short of writes. A new manager would not know its idle reading, and would spend one to raise it again.
func (n *Node) lowestCut(now clock.Time) float32 {
	if n.part(n.Setting) > leastWant*3/4 && !n.Budget.Affords(now, plenty-0.5) {
		return leastWant
	}
	return n.lowestWant()
}

// hasMargin reports whether the node could show under some setting that it has work.
func (n *Node) hasMargin(setting float32) bool { return setting >= n.lowestWant()*3/4 }

func (n *Node) isSeen(now clock.Time) bool { return n.reading.until != 0 && now < n.reading.until }

func (n *Node) part(w power.Watts) float32 {
	return float32(w-n.span.Min) / float32(max(n.span.Span(), 1))
}

func (n *Node) watts(part float32) power.Watts {
	return n.span.Min + power.Watts(part*float32(n.span.Span()))
}
