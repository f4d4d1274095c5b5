package estimate

import (
	"time"

	"wattlease/internal/base/clock"
)

// want is the setting that a node should have.
//
// While the cap binds, a watt that a node leaves unused costs as much as one that it lacks, so the best level is the median of its
// demand. But a node at that level cannot show that it wants more. Its cushion is paid for that when a rise is likely. Its climb
// does not depend on the forecast, so no mistake of a network can hold a pinned node down for long.
type want struct {
	level, cushion float32
	climb          float32    // the least that it wants in all; 0 unless it is pinned
	guess          float32    // the level when it became pinned, or after the level last leapt or fell
	guessed        clock.Time // when that was
}

func (w *want) sum() float32 { return max(w.level+w.cushion, w.climb) }

// choose takes in a forecast for the node.
func (w *want) choose(f *Forecast, n *Node) {
	h, r, before, s := &n.history, &n.history.last, *w, n.stance()
	blind, whole := time.Duration(is(r.pinned))*r.at.Sub(h.freed), r.wholeCushion(n.timing)
	afforded := min(n.supply.even()/(cushionsAfforded*whole+leastCushion), 1) // or all nodes' cushions would take most of the headroom
	afforded *= afforded
	// Too high a guess shows the truth at once, and too low a one only that it was too low.
	chance := s.quantile + afforded*s.hope*max(ratio(blind, memory), f.Throttled)
	level := f.level(chance)

	risk, patience := s.risk*afforded*max(f.above(level+whole+fine)-f.above(1), 0), longestBlind-roundTrip(n.timing)
	if !h.hasJob && n.rank < idleLookouts && isSlow(n.timing) {
		risk = max(risk, afforded*whole)
	} else if !n.isLookout() {
		patience = longestBlind
	}
	worth := min(risk/(whole+leastCushion), 1)
	cushion := s.cushion*whole*worth*worth + leastCushion // half a cushion shows far less than half as much
	if !h.hasJob && h.level <= r.error+r.doubt && (level < fine || afforded < 1) {
		level = -leastCushion // nothing says that it needs more than its floor
	}
	loss := func(x float32) float32 { return 2 * (f.above(x) + (1-chance)*x) }
	if loss(w.level)-loss(level) > writeCost || abs(cushion-w.cushion) > whole/2 || level < 0 {
		w.level, w.cushion = level, cushion
	}

	fresh, turned := n.unused > 0, w.level < max(before.level, w.guess)-dipDepth || w.level > before.sum()+dipDepth
	if !r.pinned || fresh && !h.before.pinned || turned {
		w.climb, w.guess, w.guessed = 0, w.level, r.at
	}
	fallForetold := w.level < r.draw-dipDepth && w.climb == 0 && r.at.Sub(w.guessed) < roundTrip(n.timing) // or it would have shown
	if s.climbs && r.pinned && fresh && !fallForetold {
		w.climbOn(n, before.sum(), afforded*float32(blind)-float32(patience))
	}
}

// climbOn takes in a pinned reading of a node that had asked for some setting. It has been pinned for late more than is tolerated.
func (w *want) climbOn(n *Node, asked, late float32) {
	r, t := &n.history.last, n.timing
	from, whole := min(asked, w.sum(), r.bound), r.wholeCushion(t)
	ahead := (late - float32(roundTrip(t))) / float32(longestBlind) // by then its first step should have shown something
	if granted := r.bound >= min(asked, 1)-whole/2-leastCushion; granted {
		ahead = max(ahead, climbGrowth*(from-w.guess-whole/2), is(r.flag || late > 0)*max(whole, 2*leastNews))
	}
	w.climb = max(w.climb, is(ahead > 0)*(from+ahead))
}
