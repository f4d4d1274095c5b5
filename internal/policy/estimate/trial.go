package estimate

import (
	"time"

	"wattlease/internal/base/clock"
)

type trials struct {
	slot     uint64
	round int
	raise    float32    // of the present round; 0 between trials
	roundEnd clock.Time // of that
	drew, pinned, stand float32
	stood clock.Time
}

type trial struct{ offered, drew, kept, step float32 }

func (d *device) round() time.Duration {
	return time.Duration((d.lap + d.write + 0.3) * float32(time.Second))
}

func (j *job) nextTrial() clock.Time {
	if j.raise > 0 {
		return j.roundEnd
	}
	return clock.Never
}

func (n *Node) tried() float32 {
	t, r, j := &n.trial, &n.last, n.job
	o := t.offered
	if xShort > 0 && j.round == 0 && j.phase != probing {
		o = 0
	}
	o = max(o, t.kept)
	if r.pinned == 0 && r.draw < t.drew-dipDepth {
		return 0
	}
	return min(o, 1)
}

func (j *job) whole() (draw, pinned float32) {
	if j.apart.Nodes > 0 {
		return j.sent.Draw + j.apart.Draw, j.sent.Pinned + j.apart.Pinned
	}
	return j.all[toldDraw], j.all[toldPinned]
}

func (j *job) try(now clock.Time, since float32) {
	d := &j.device
	if xStep == 0 || d.policy == &policies()[untimed] {
		return
	}
	draw, pinned := j.whole()
	j.pinned = toward(j.pinned, pinned, squash(since, 1))
	if abs(draw-j.stand) > xStill { j.stand, j.stood = draw, now } else { j.stand = toward(j.stand, draw, squash(since, 2*d.lap)) }
	gap := time.Duration(xEvery) * time.Second
	slot := uint64(now.Sub(0)+j.enclave.supply.Ahead) / uint64(gap)
	switch {
	case j.raise > 0 && now >= j.roundEnd:
		used, raise := j.key != 0 && draw-j.drew > xUse*j.raise, xGrow*j.raise
		j.raise, j.drew = 0, draw
		j.round++
		for _, n := range j.members {
			t, r := &n.trial, &n.last
			if t.offered > 0 && (used || j.key == 0 && r.draw-t.drew > xUse*t.step) {
				if xKeep > 0 && j.round >= int(xKeep) { t.kept = min(t.offered, r.draw) }
				if t.offered < 1 {
					t.offered, t.drew, t.step = max(t.offered, r.bound)+raise, r.draw, raise
					j.raise, j.roundEnd = raise, now.Add(d.round())
					continue
				}
			}
			t.offered = 0
		}
	case j.raise == 0 && slot != j.slot && j.slot != 0 && j.phase == probing:
		size := len(j.members) + j.apart.Nodes
		step := xStep + xNoise/root(float32(size))
		for _, n := range j.members {
			t, r := &n.trial, &n.last
			t.kept = min(t.kept, r.draw)
			if size < 2 || j.key != 0 && seconds(now.Sub(j.stood)) < xLong*d.lap || j.key == 0 && n.past.crests[0]-n.past.trough > 2*xStill || j.key == 0 && xZero == 0 || j.key != 0 && j.all[toldBound]-j.all[toldDraw] > xGap || j.key != 0 && j.pinned < xPin || j.key == 0 && r.draw < idleWant || !n.isLive(now) || r.bound-r.draw > xGap && j.key == 0 {
				continue
			}
			t.offered, t.drew, t.step = r.bound+step, r.draw, step
			j.raise, j.roundEnd, j.drew, j.round = step, now.Add(d.round()), draw, 0
		}
	}
	j.slot = slot
}
