package estimate

import "wattlease/internal/base/clock"

const (
	// A job's nodes start at warmHeight, or at coldHeight where watts leave between jobs. More starves
	// the jobs below it for a round trip, and often for nothing. Less takes more round trips to reach a hungry job's demand.
	warmHeight, coldHeight = 0.78, 0.58
	// A search raises a node by up to searchStride, and by at least pinnedUrge of that if it is pinned itself.
	searchStride, pinnedUrge = 0.126, 0.4
	// A height is the mean of about heightReadings. Fewer follow a drift sooner, and waits too.
	heightReadings = 20
	// One node in plateauLookouts has a cushion, to show a rise.
	plateauLookouts = 8
)

// height is one node's part in its job's plateau.
type height struct {
	level    float32 // its highest draw while the search lasts, and then its usual draw at work
	readings float32 // that have moved it since
	asked    float32 // the level, as of its last change that was worth a write
	doubt    float32 // the gauge's, as a fraction of the draw

	pinned clock.Time // its last such reading
	used   clock.Time // when it last drew most of what it had asked for and been given
}

// isAbove reports whether the sharing held the node under its height, by more than some margin.
func (h *height) isAbove(r *reading, margin float32) bool {
	return r.pinned && r.bound < h.level-fine-r.doubt-margin
}

// noise is how far a job's readings stray, apart from what its nodes do together.
type noise struct{ size, readings, change float32 }

// add takes in the change of one node's draw. The node that was heard before it has seen nearly the same part of any dip.
func (n *noise) add(change float32) {
	n.readings = min(n.readings+1, 32)
	opposed := is(change*n.change < 0) * min(abs(change), abs(n.change)) // on average, a third of the noise
	n.size += (3*opposed - n.size) / n.readings
	n.change = change
}

// followHeight takes in the node's newest reading.
func (n *Node) followHeight() {
	h, r, before, p := &n.height, &n.history.last, &n.history.before, &n.job.plateau
	h.level, h.doubt = h.level+(r.doubt/r.whole-h.doubt)*n.whole(h.level), r.doubt/r.whole // the gauge corrects its readings anew
	if p.worked < p.surveyed || n.unusedWant() < widestGap {
		h.used = r.at
	}
	if r.pinned {
		h.pinned = r.at
	}
	if !p.rules {
		return
	}
	if n.history.ofJob > r.count && !r.pinned && !before.pinned {
		p.noise.add(r.draw - before.draw)
	}
	noise, weight := clamp(p.noise.size, r.error/2, step), 1/min(2+h.readings, heightReadings)
	rising := max(weight, is(!p.flat)/2) // dips leave few readings at work
	switch off := r.draw - h.level; {
	case !p.shown:
		h.level = max(h.level, r.draw)
	case h.isAbove(r, 0):
	case r.pinned: // its demand was most likely higher
		h.level, h.readings = h.level+max(off, 0)*rising+weight*0.8*noise, h.readings+1
	case off > 0:
		h.level += off * rising
	case (p.flat || off > -fine) && !p.throttled:
		h.level, h.readings = h.level+weight*max(off, -2*noise), h.readings+1
	}
}

// unusedWant leaves out spare watts that the node did not ask for.
func (n *Node) unusedWant() float32 {
	r := &n.history.last
	return min(r.bound, float32(n.Want-n.span.Min)/float32(max(n.span.Span(), 1))) - r.draw
}

func (n *Node) firstHeight() float32 {
	if n.history.jobs > 1 && n.job.habits.brief <= 0 {
		return coldHeight
	}
	return warmHeight
}

func (n *Node) watchesPlateau() bool { return n.rank%plateauLookouts == 0 }

// onPlateau returns what the node wants in place of its forecast's want. One that has outgrown its height by itself follows that.
func (n *Node) onPlateau(forecast float32) float32 {
	h, r, p := &n.height, &n.history.last, &n.job.plateau
	if abs(h.level-h.asked) > leastNews {
		h.asked = h.level
	}
	cushion := is(n.watchesPlateau()) * (r.error + leastNews)
	switch {
	case p.lends:
		return min(r.draw+nearHeight+r.error, h.asked)
	case p.shown && r.pinned && !n.limits.level.measured && r.draw > h.level+r.error+p.noise.size:
		return clamp(forecast, r.draw+r.error+leastNews, r.draw+step+3*(r.draw-h.level))
	case p.shown && !p.throttled && n.supply.Scarce && n.history.rhythm.fell == 0: // the limits know how little it can do with
		return min(forecast, h.asked+cushion)
	case p.shown:
		return h.asked + leastNews/2 + cushion
	case n.isLight():
		return h.asked + fine
	case !r.pinned && p.pinned < turnsPinned && p.surveyed.Sub(p.uneven) > roundTrip(n.timing)/2: // its share lies among its job's demands
		return h.asked + fine
	}
	stride := fine + r.error + searchStride*max(p.urge(), is(r.pinned)*pinnedUrge)
	unknown := p.left == 0 && (!n.history.seenFree || p.urge() > 0 && h.level > n.firstHeight()-shallowFall)
	mayWait := !p.flat || p.urge() > 0 // or its readings may all have fallen in dips
	return max(h.asked+stride, is(unknown)*n.firstHeight(), is(mayWait)*p.height*(1+n.waits.extra)+stride*2/3)
}
