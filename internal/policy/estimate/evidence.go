package estimate

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// Evidence is all that a forecast is made from, beside the network's own memory.
type Evidence struct {
	Anchors  [Anchors]float32  // levels that the demand may be near
	Features [Features]float32 // each between about -1 and 1

	// The readings that came since the last forecast stand for the time Covered, which ended Age ago.
	Covered, Age time.Duration
}

// Horizon returns how long after a forecast the watts that it moves are in place: a cut
// lands and settles, and then the raise that it pays for lands.
func Horizon(t datasheet.Timing) time.Duration { return t.Write*3/2 + t.Settle + controlDelay }

// lead returns how far ahead a rhythm is foretold. On a slow device a write often waits for the one before it.
func lead(t datasheet.Timing) time.Duration {
	return Horizon(t) + t.Write*3/5*time.Duration(is(isSlow(t)))
}

// roundTrip returns how long it takes from a forecast until a reading shows what became of it.
func roundTrip(t datasheet.Timing) time.Duration { return Horizon(t) + t.Window + t.Sample }

// gather fills in the evidence for a forecast now.
func (n *Node) gather(now clock.Time, e *Evidence) {
	h, r, t := &n.history, &n.history.last, n.timing
	j, habits := n.job, n.job.habits
	j.fade(now, t)
	quick, lately, long := &j.recent[0], &j.recent[1], &j.recent[2]
	const prior = 1e-4 // with no report to go by, a mean over the job is the node's own value
	peers := (lately[sumDraw] + prior*r.draw) / (lately[sumReports] + prior)
	movers := (quick[sumMovedTo] + prior*peers) / (quick[sumMoved] + prior)
	e.Covered, e.Age = time.Duration(n.unused)*t.Sample, now.Sub(r.at)
	e.Anchors = [Anchors]float32{r.draw, h.level, r.bound, h.high, h.low, h.top, h.usual, h.shown, movers, 1}

	f := e.Features[:0]
	for _, anchor := range e.Anchors[1:] {
		f = append(f, anchor-r.draw, squash(anchor-r.draw, fine))
	}
	change := r.draw - h.before.draw
	f = append(f, squash(r.draw, step), is(r.pinned), r.atBound, squash(r.meanBound-r.meanDraw, fine), squash(r.meanDraw-r.draw, step),
		change, squash(change, fine), squash(r.bound-h.before.bound, step), squash(h.pushed(), step)*squash(change, step), squash(h.jitter, step), squash(h.readings, 8),
		squash(n.unused, 2), ratio(e.Age, t.Sample), ratio(now.Sub(n.forecast), t.Sample), ratio(now.Sub(h.freed), roundTrip(t)), ratio(now.Sub(h.freed), memory),
		is(h.hasJob), squash(h.jobs, 2), ratio(r.at.Sub(h.began), t.Window+t.Sample), ratio(now.Sub(h.began), memory), is(h.seenFree),
		r.draw-h.known, squash(r.draw-h.known, fine), squash(r.bound-h.known, fine))
	perSecond := float32(time.Second) / float32(max(t.Sample, 1)) / (habits.readings + 1)
	f = append(f, habits.brief, habits.alike, habits.starts, squash(habits.rose*perSecond, 0.05), squash(habits.fell*perSecond, 0.05), squash(habits.unannounced*perSecond, 0.005))

	nodes := max(j.nodes, 1)
	for i := range j.recent {
		s := &j.recent[i]
		f = append(f, squash(s[sumFell]/nodes, 0.2), squash(s[sumRose]/nodes, 0.2), squash(s[sumCaught]/nodes, 0.2), squash(s[sumChange]/nodes, step))
	}
	f = append(f, 1/Hypot(min(nodes, 48)/4), squash(peers-r.draw, step), lately[sumPinned]/(lately[sumReports]+prior), lately[sumGap]/(lately[sumReports]+prior),
		squash(long[sumFollowed]/(long[sumPushed]+prior), 1), squash(long[sumPushed], step*step), long[sumFollowed]/(float32(math.Sqrt(float64(long[sumPushed]*long[sumFreeMoved])))+prior))

	c, bound := &j.census, r.bound/(1+n.waits.extra)
	f = append(f, c.pinned, squash(c.pinned*nodes, 1), squash(c.stuck*nodes, 1), squash(c.draw-r.draw, step), squash(c.scatter, step), squash(c.gap, step), squash(c.leastGap, fine),
		squash(c.bound-bound, step), squash(bound-c.lowest, step), squash(c.top-h.top, step), c.foretold, c.dip, ratio(now.Sub(max(c.cleared, h.began)), memory), ratio(now.Sub(max(c.held, h.began)), memory),
		squash(c.heldAt-r.draw, step), is(h.shown == 1), squash(j.balance.uneven, 2*fine), j.balance.lasting, j.balance.fitting, is(j.together.hinted), squash(n.waits.usual, 2*fine), squash(n.size, fine))

	y, effect, trip := &h.rhythm, now.Add(lead(t)), roundTrip(t)
	dipping, since, until := y.foretell(effect)
	side := is(until > 0) * (1 - 2*is(dipping))
	f = append(f, is(y.dipping), squash(float32(y.dip.count), 2), side, side*ratio(since, y.period.scatter+t.Sample), side*ratio(until, y.period.scatter+t.Sample),
		is(y.period.count > 1)*(1-ratio(y.period.scatter, t.Sample)), is(y.dip.count > 1)*(1-ratio(y.dip.scatter, trip)), ratio(y.dip.mean, trip), ratio(y.period.mean, 4*trip),
		is(y.dipping)*ratio(effect.Sub(y.fell)-y.dip.mean, y.dip.scatter+t.Sample), ratio(now.Sub(max(y.fell, y.rose, h.began)), trip),
		is(y.dipping && y.rising != 0), j.turned(y.dipping), h.order, squash(j.turned(y.dipping)-h.order, 0.2))

	e.Features = [Features]float32(append(f, ratio(t.Write, t.Sample), ratio(t.Settle, t.Sample), ratio(t.Window, t.Sample), ratio(t.Sample, time.Second/4), squash(r.error, fine), squash(r.doubt, fine), is(r.flag), n.supply.even(), habits.lasting))
}

// pushed returns the bound's last change, if both readings were free and of this job. A draw that follows it is the mark of a swing
// whose peaks are clipped: the slope of the mean draw against the bound is the part of the time that the node is throttled.
func (h *history) pushed() float32 {
	return is(!h.last.pinned && !h.before.pinned && h.ofJob > h.last.count) * (h.last.bound - h.before.bound)
}

// squash maps all numbers to between -1 and 1, and half to 0.5.
func squash(x, half float32) float32 { return x / (abs(x) + half) }

func abs(x float32) float32               { return math.Float32frombits(math.Float32bits(x) &^ (1 << 31)) }
func ratio(d, half time.Duration) float32 { return squash(float32(d), float32(max(half, 1))) }

func is(b bool) float32 {
	if b {
		return 1
	}
	return 0
}
