package thrift

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// A search on the scores found these; see journal/budgets-of-writes.md.
const (
	// A pinned node tries a part of the way up to usualTop, which counts as at least leastLeft: firstStep while
	// its job is new, step once its demand has shown, and nextStep after a raise that left it pinned.
	firstStep, step, nextStep = 0.32, 0.17, 0.52
	usualTop, leastLeft       = 0.83, 0.25
	// These are the wants of a job of which nothing is known, of an idle node, and of one that has risen with no job announced.
	usualWant, idleWant, unannounced = 0.6, 0.03, 0.9
	// A guess counts for so many laps, and a job's last want after its end.
	memory, idleMemory = 2.1, 1.2
	// A node's want lies this far from the mean of its guesses to the highest. One above its job's mean is pulled that far down to it.
	height, pull = 0.67, 0.45
)

// clearly is a difference between two bounds that no sensor's error explains.
const clearly = 0.04

// Node is what is known of one node's demand.
type Node struct {
	Want power.Watts // with the floor

	job     *job
	span    datasheet.Range
	window  time.Duration // of its sensor
	lap     time.Duration // from a move to the reading that shows it, or between two writes if that is longer
	joined  clock.Time    // its job
	taken   clock.Time    // its newest reading, on the device's clock
	reading reading
	guesses []guess
	own     float32 // its want, before its job's other nodes have a say
	lastJob float32 // that at the end of its last job; 0 if it has had none

	step     float32 // the part of the way up that it tries when it is pinned
	pinnedAt float32 // the bound at which it last was; 0 once it has had clearly more, and left some
}

type reading struct {
	draw, bound   float32 // the first allows for the sensor's error
	pinned, fresh bool
}

// guess is what one reading says that the node wants.
type guess struct {
	want     float32
	pinnedAt float32 // the reading's bound, if it says only that the node wants more than that; else 0
	blind    bool    // it rests on no reading, and stands only while all are pinned
	until    clock.Time
}

// Hear takes in a report. A reading from before the node's job says nothing of that job.
func (n *Node) Hear(now clock.Time, r *wire.Report) {
	s := &r.Sensed
	taken := r.Clock.Add(-s.Age)
	switch {
	case r.SensorFailed:
		n.reading = reading{draw: n.part(r.Want), bound: 1, fresh: true}
	case float32(s.Unsteady) > clearly*float32(n.span.Span()): // a write has landed within its window
	case *s != wire.Sensed{} && taken != n.taken && now.Add(-s.Age-n.window) >= n.joined:
		n.reading, n.taken = reading{n.part(s.Draw + s.Error + s.Doubt), n.part(s.Bound), s.AtBound, true}, taken
	}
}

// join makes the guess that stands until a reading comes. It moves as few watts as it can: a job is likely to draw
// what the one before did, and after a job the next may come before the watts could move.
func (n *Node) join(now clock.Time, j *job, setting power.Watts) {
	first := guess{want: n.part(setting)}
	switch {
	case n.job == nil:
	case j.key == 0:
		first, n.lastJob = guess{want: min(first.want, n.own), until: n.after(now, idleMemory)}, n.own
	case n.job.key != 0:
		first.want = max(first.want, n.own)
	case n.lastJob > 0 && now.Sub(n.joined) < n.lap:
		first.want = max(first.want, n.lastJob)
	case n.lastJob > 0 || first.want < 2*idleWant:
		first.want = max(first.want, usualWant)
	}
	if j.key != 0 {
		first.blind, first.until = true, n.after(now, memory)
	}
	n.job, n.joined, n.reading, n.pinnedAt, n.step = j, now, reading{}, 0, firstStep
	n.guesses, n.own = append(n.guesses[:0], first), max(first.want, idleWant)
}

func (n *Node) after(now clock.Time, laps float32) clock.Time {
	return now.Add(time.Duration(laps * float32(n.lap)))
}

// guess turns the newest reading into a guess. pinned is the share of the job's nodes that are.
func (n *Node) guess(now clock.Time, pinned float32) {
	r := &n.reading
	n.chooseStep()
	g, rise := guess{want: r.draw, until: n.after(now, memory)}, n.step*max(usualTop-r.bound, leastLeft)
	switch {
	case n.job.key != 0:
		g.want = max(g.want+rise*(is(r.pinned)+pinned)/2, is(n.step == firstStep)*pinned*usualWant)
	case r.bound < idleWant*3/4: // an idle node at its floor is pinned too
		g.want = idleWant
	case r.pinned:
		g.want = max(unannounced, r.draw+rise)
	}
	if r.pinned {
		g.pinnedAt = r.bound
	} else { // A draw above a bound that once pinned the node is no dip, and shows how much more it wanted.
		n.guesses = slices.DeleteFunc(n.guesses, func(old guess) bool {
			return old.blind || old.pinnedAt > 0 && r.bound > old.pinnedAt+clearly && r.draw > old.pinnedAt
		})
	}
	n.guesses, r.fresh = append(n.guesses, g), false
}

// chooseStep takes long steps while raises leave the node pinned, and short ones once its demand has shown near its bound.
func (n *Node) chooseStep() {
	r := &n.reading
	raised := r.bound > n.pinnedAt+clearly
	switch {
	case r.pinned && raised && n.pinnedAt > 0:
		n.step, n.pinnedAt = nextStep, r.bound
	case r.pinned:
		n.pinnedAt = cmp.Or(min(n.pinnedAt, r.bound), r.bound)
	case raised && r.bound-r.draw < 3*clearly:
		n.step, n.pinnedAt = step, 0
	}
}

// recall sets the node's own want from the guesses that still count. The newest always does.
func (n *Node) recall(now clock.Time) {
	newest := len(n.guesses) - 1
	last := n.guesses[newest]
	n.guesses = append(slices.DeleteFunc(n.guesses[:newest], func(g guess) bool { return g.until <= now }), last)
	var top, mean float32
	for _, g := range n.guesses {
		top, mean = max(top, g.want), mean+g.want/float32(len(n.guesses))
	}
	if n.own = top; n.job.key != 0 {
		n.own = mean + height*(top-mean)
	}
	n.own = min(max(n.own, idleWant), 1)
}

func (n *Node) part(w power.Watts) float32 {
	return float32(w-n.span.Min) / float32(max(n.span.Span(), 1))
}

func is(b bool) float32 {
	if b {
		return 1
	}
	return 0
}
