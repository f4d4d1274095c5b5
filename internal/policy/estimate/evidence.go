package estimate

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// Evidence is all that a Network decides from.
type Evidence struct {
	Anchors  [Anchors]float32  // levels that the demand may be near
	Features [Features]float32 // each between about -1 and 1
	Need     float32           // the node's need so far, as in a Decision
}

// LastAim is the place among the anchors of the aim that is in force.
const LastAim = 2

// Horizon returns how long after a decision the watts that it moves are in place: a cut
// lands and settles, and then the raise that it pays for lands.
func Horizon(t datasheet.Timing) time.Duration { return t.Write*3/2 + t.Settle + controlDelay }

// roundTrip returns how long it takes from a decision until a reading shows what became of it.
func roundTrip(t datasheet.Timing) time.Duration { return Horizon(t) + t.Window + t.Sample }

// gather fills in the evidence for a decision now.
func (n *Node) gather(now clock.Time, e *Evidence) {
	h, r, j := &n.history, &n.history.last, n.job
	j.fade(now, n.timing.Sample)
	const prior = 1e-4 // with no move to go by, the movers are where the node is
	movers := (j.events[0][eventMovedTo] + prior*r.draw) / (j.events[0][eventMoved] + prior)
	ahead := r.draw + j.mean(stateTrend)*float32(roundTrip(n.timing).Seconds())
	e.Need = n.need
	e.Anchors = [Anchors]float32{r.draw, h.level.least - h.level.doubt/2, n.aim, h.high, h.low, h.crest, h.top, h.usual, movers, j.mean(stateCrest), ahead, 1,
		max(j.peaks.hidden(j), j.mean(stateLately)), j.mean(stateAim), h.lately.highest(), h.known, r.bound, h.idle}

	f := e.Features[:0]
	for _, anchor := range e.Anchors[1 : Anchors-3] {
		f = append(f, squash(anchor-r.draw, 2*step))
	}
	f = n.appendReadings(f, now)
	f = n.appendPast(f, now)
	f = n.appendPeers(f)
	f = n.appendRhythm(f, now)
	t := n.timing
	f = append(f, ratio(Horizon(t), t.Sample), ratio(t.Window, t.Sample), squash(r.error, fine), is(r.flag), is(n.supply.Scarce))
	_ = f[Features-1 : Features : Features]
}

// appendReadings describes the node's latest readings.
func (n *Node) appendReadings(f []float32, now clock.Time) []float32 {
	h, r := &n.history, &n.history.last
	return append(f, is(r.pinned), r.atBound, squash(r.bound-r.draw, step), squash(r.meanBound-r.meanDraw, fine), squash(n.aim-r.bound, step),
		squash(r.draw-h.before.draw, step), squash(r.bound-h.before.bound, step), squash(r.draw-h.level.mean, fine), squash(r.draw-h.known, fine), squash(r.draw-h.known, 4*step),
		is(n.fresh), ratio(now.Sub(h.freed), 2*roundTrip(n.timing)), is(h.level.measured), ratio(now.Sub(h.level.since), memory))
}

// appendPast describes the node's job so far, and the jobs before.
func (n *Node) appendPast(f []float32, now clock.Time) []float32 {
	h, trip := &n.history, roundTrip(n.timing)
	return append(f, squash(h.jitter, step), h.pinned, squash(h.rises, 1), is(h.hasJob), is(h.seenFree), is(h.readings > 0), ratio(now.Sub(h.began), 2*memory),
		h.alike, ratio(h.lastJob, 4*trip), ratio(h.lastGap, trip))
}

// appendPeers describes the job's other nodes, and how this one differs from them.
func (n *Node) appendPeers(f []float32) []float32 {
	h, j := &n.history, n.job
	each := 1 / j.size()
	for i := range j.events {
		s := &j.events[i]
		f = append(f, squash(s[eventFell]*each, 0.2), squash(s[eventRose]*each, 0.2), squash(s[eventCaught]*each, 0.2))
	}
	gap := j.mean(stateGap)
	return append(f, squash(j.events[0][eventChange]*each, step), sqrt(max(each, 1.0/32)), is(n.rank%lookoutEvery == 0), j.mean(statePinned), j.mean(stateOutgrown), j.mean(stateOftenPinned),
		squash(j.mean(stateDraw)-h.last.draw, step), j.peaks.slope, squash(j.mean(stateJitter), step),
		squash(gap, step), squash(h.gap-gap, abs(gap)+fine/4), squash(j.mean(stateGapApart), fine), squash(h.crest-j.mean(stateCrest), step),
		squash(j.mean(stateWaitsApart), 0.05), squash(h.waits-j.mean(stateWaits), 0.1), squash(j.mean(stateDipApart), j.mean(stateDip)/4+float32(n.timing.Sample.Seconds())/2),
		is(j.hinted), 5*(n.need-j.mean(stateNeed)))
}

// appendRhythm describes the node's dips, and where among them a decision would take effect.
func (n *Node) appendRhythm(f []float32, now clock.Time) []float32 {
	h, y, t := &n.history, &n.history.rhythm, n.timing
	effect, trip := now.Add(Horizon(t)), roundTrip(t)
	dipping, since, until := y.foretell(effect)
	side := is(until > 0) * (1 - 2*is(dipping))
	return append(f, is(y.dipping), squash(float32(y.dip.count), 2), side, side*ratio(since, y.period.scatter+t.Sample), side*ratio(until, y.period.scatter+t.Sample),
		is(y.period.count > 1)*(1-ratio(y.period.scatter, t.Sample)), is(y.dip.count > 1)*(1-ratio(y.dip.scatter, trip)), ratio(y.dip.mean, trip), ratio(y.period.mean, 4*trip),
		is(y.dipping)*ratio(effect.Sub(y.fell)-y.dip.mean, y.dip.scatter+t.Sample), ratio(now.Sub(max(y.fell, y.rose, h.began)), trip),
		n.job.turned(y.dipping), squash(n.job.turned(y.dipping)-h.order, 0.2))
}

// squash maps all numbers to between -1 and 1, and half to 0.5.
func squash(x, half float32) float32 { return x / (abs(x) + half) }

// ratio squashes a time.
func ratio(d, half time.Duration) float32 { return squash(float32(d), float32(max(half, 1))) }

// fading returns about how much is left, after some time, of what decays with a time constant.
func fading(after, constant time.Duration) float32 {
	x := float32(max(after, 0)) / float32(constant)
	return 1 / (1 + x + x*x/2)
}

func abs(x float32) float32 { return math.Float32frombits(math.Float32bits(x) &^ (1 << 31)) }

func clamp(x, low, high float32) float32 { return min(max(x, low), high) }

func is(b bool) float32 {
	if b {
		return 1
	}
	return 0
}
