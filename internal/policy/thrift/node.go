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

	job     *job
	span    datasheet.Range
	window  time.Duration // of its sensor
	lap     time.Duration // from a move to the reading that shows it, or between two writes if that is longer
	joined  clock.Time    // its job
	taken   clock.Time    // its newest reading, on the device's clock
	reading reading
	traits  traits

	former  float32 // the demand of its last job
	resting float32 // the watts that its sensor reads while it idles; 0 until that is known
}

type reading struct {
	draw, bound   float32
	pinned, fresh bool
	until         clock.Time // when it is out of date; 0 if there is none
}

// traits say how a node differs from the others of its job.
type traits struct {
	tilt, doubt   float32 // how much more it needs, and how wrong that may be
	lead, oftener float32 // how much more it has lately drawn, and been pinned
	top, bottom   float32 // its recent readings' extremes
}

// Claim takes the setting that another manager has left. The node wants that until it has been read.
func (n *Node) Claim(setting power.Watts) { n.Setting, n.Want = setting, max(n.Want, setting) }

// Hear takes in a report. A reading from before the node's job says nothing of that job.
func (n *Node) Hear(now clock.Time, r *wire.Report) {
	s := &r.Sensed
	taken := r.Clock.Add(-s.Age)
	switch {
	case r.SensorFailed:
		n.take(now, reading{draw: n.part(r.Want), bound: 1})
	case float32(s.Unsteady) > clearly*float32(n.span.Span()): // a write has landed within its window
	case *s != wire.Sensed{} && taken != n.taken && now.Add(-s.Age-n.window) >= n.joined:
		read := reading{draw: n.part(s.Draw), bound: clamp(n.part(s.Bound), 0, 1), pinned: s.AtBound}
		if n.taken = taken; n.isJobless() {
			n.watchForWork(&read, float32(r.Draw), float32(s.Error))
		}
		n.take(now, read)
	}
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
	t := &n.traits
	r.draw, r.fresh, r.until = clamp(r.draw, 0, r.bound), true, now.Add(2*n.lap)
	if n.reading.until == 0 {
		t.top, t.bottom = r.draw, r.draw
	}
	n.reading, t.top, t.bottom = r, max(toward(t.top, r.draw, 0.06), r.draw), min(toward(t.bottom, r.draw, 0.06), r.draw)
}

func (n *Node) isJobless() bool { return n.job == nil || n.job.key == 0 }

func (n *Node) lowestWant() float32 {
	if n.isJobless() && n.resting > 0 {
		return restingWant
	}
	return leastWant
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
