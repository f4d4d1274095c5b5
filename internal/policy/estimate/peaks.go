package estimate

import (
	"wattlease/internal/base/clock"
)

// peaks looks for a swing that is too quick for the sensor's window. Such a node reads under its bound though its peaks are cut
// off. Only a change of the bound shows that: the slope of the draw against the bound is the part of the time that is throttled.
type peaks struct {
	clipped float32 // from 0 to 1: how often the draw has lately followed the bound
	reach   float32 // the best guess at the peaks; 0 if there seem to be none
	beyond  float32 // a bound above which the draw did not follow; 0 if none is known
	tested  clock.Time

	from reading // the free reading that the next is compared with; its time is 0 if there is none
}

func (p *peaks) add(r, before *reading) {
	p.clipped *= fading(r.at.Sub(before.at), 2*longMemory)
	if r.at.Sub(p.tested) > 2*memory { // a lower guess makes a cut, which is the next test
		p.reach, p.tested = max(p.reach-1.5*step, 0), r.at
	}
	// If the bound moved within the window, a steady node may have been held back for part of it.
	if r.pinned || r.bound-r.draw < r.unsteady/3+r.error {
		return
	}
	from := p.from
	pushed, followed := r.bound-from.bound, r.draw-from.draw
	if from.at == 0 || r.at.Sub(from.at) > 3*memory || abs(followed) > abs(pushed)+2*r.error+fine { // the demand has moved by itself
		p.from = *r
		return
	}
	if abs(pushed) < 4*r.error+fine {
		return
	}
	p.from = *r
	low, high := min(r.bound, from.bound), max(r.bound, from.bound)
	switch slope := followed / pushed; {
	case min(r.bound-r.draw, from.bound-from.draw) < step*2/3: // too near the draw for any swing
		p.clipped, p.reach, p.beyond = p.clipped/4, 0, 0
	case slope > 1.15 || slope < -0.5:
		return
	case slope > 0.5:
		p.clipped, p.reach = (p.clipped+1)/2, max(p.reach, high)
		if high > p.beyond+step {
			p.reach, p.beyond = min(max(p.reach, high+dipDepth), 1), 0
		}
	case slope > 0.25 && p.reach > 0:
		p.reach, p.beyond = (low+high)/2, high
	case low < p.reach+step:
		p.reach, p.beyond = min(p.reach, low), low
	default:
		return
	}
	p.tested = r.at
}
