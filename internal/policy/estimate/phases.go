package estimate

import (
	"math"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// phases follows one job's changes of level on one node.
type phases struct {
	sheet datasheet.Sheet
	level level
	noise noise
	dips  dips
	// Until blurred, windows hold the level before the last fall too.
	blurred clock.Time

	dipping bool
	high    level      // the level before the dip
	fell    clock.Time // when the dip was seen to begin

	low        float64 // the level before the last rise
	remembered bool    // level is the one from before the last dip, and no reading has confirmed it
}

func newPhases(sheet datasheet.Sheet, guess float64) phases {
	return phases{sheet: sheet, level: level{mean: guess}, noise: newNoise(), dips: newDips()}
}

// amplitude returns that of the noise, in watts.
func (p *phases) amplitude() float64 { return p.noise.amplitude(p.sheet.Sensor) * p.level.mean }

// step returns the least change that is one of level.
func (p *phases) step() float64 {
	return max(phaseStep*p.amplitude(), leastStep*float64(p.sheet.Span()))
}

// observe takes in a reading. outgrown means that it is pinned in spite of a margin.
func (p *phases) observe(r, last reading, outgrown bool) {
	if outgrown || r.watts > p.level.mean+p.step() {
		p.rise(r)
		if r.pinned || p.sheet.Window > 0 { // then it shows only part of the rise
			return
		}
	}
	if p.remembered && (!r.pinned || r.setting > p.low+2*p.step()) {
		p.confirm(r)
	}
	switch {
	case !r.pinned && r.watts < p.level.known()-p.step():
		p.fall(r.at, r.watts)
	case p.level.measured && !r.pinned && r.at < p.blurred:
		p.level.mean = r.watts
	case p.level.measured:
		p.learn(r, last)
	case r.pinned:
		p.level.least = max(p.level.least, min(r.watts, r.setting))
	case p.sheet.Window < p.sheet.Sample && p.level.age == 0 && (p.low == 0 || r.watts < p.low+p.step()):
		// This sensor does not see all that happens, and one reading may fall between two peaks.
		p.level.least, p.level.age = r.watts, p.sheet.Sample
	default:
		p.level = level{mean: r.watts, measured: true}
	}
}

func (p *phases) fall(now clock.Time, to float64) {
	if !p.dipping {
		p.dipping, p.high, p.fell = true, p.level, now
	}
	p.level, p.blurred = level{mean: to, measured: true}, now.Add(p.sheet.Window+p.sheet.Sample/2)
}

// rise guesses that the node is back where it was before its dip, or else wants all it can have.
func (p *phases) rise(r reading) {
	next := level{mean: float64(p.sheet.Max), least: min(r.watts, r.setting)}
	if p.dipping {
		length := r.at.Sub(p.fell)
		if r.pinned {
			length -= p.sheet.Window // a whole window had to be pinned
		}
		p.dips.learn(max(length, 0), max(p.high.mean-p.level.mean, 1))
		if p.high.mean+watchMargin*p.amplitude() > r.watts {
			next = p.high
		}
	}
	p.remembered = p.dipping && next.measured
	p.low, p.level = p.level.mean, next
	p.dipping, p.high = false, level{}
}

// confirm checks the remembered level against the first reading since a dip that can tell.
func (p *phases) confirm(r reading) {
	p.remembered = false
	miss := r.watts - p.level.mean
	confirmed := r.pinned || math.Abs(miss) <= p.step()
	dippedAgain := math.Abs(r.watts-p.low) <= p.step()
	if confirmed || dippedAgain {
		return
	}
	// A demand that does not return to its levels has no phases, only wide noise. A node that
	// is held at its mean would pay for that guess with wide margins, so it makes none. Nor
	// does one whose window may have blurred the reading.
	if p.sheet.Window == 0 && p.noise.trackable(p.sheet.Device) {
		p.noise.widen(miss / p.level.mean)
	}
	p.level = level{mean: r.watts, measured: true}
}

// learn takes in a reading that belongs to the present level.
func (p *phases) learn(r, last reading) {
	l, amplitude := &p.level, p.amplitude()
	change := demandChange(r, last, amplitude)
	if change < p.step() {
		p.noise.learnChurn(change/l.mean, p.sheet.Sample)
	}
	p.noise.shrinkIfCalm(r, amplitude, p.sheet.Sample)
	tracking := p.noise.trackable(p.sheet.Device)
	// A pinned reading says something of the mean only if the setting is within the noise. A
	// node that tracks its noise will have a free one next.
	if r.pinned && (tracking || math.Abs(r.setting-l.mean) > amplitude) {
		return
	}
	if r.setting >= l.mean-amplitude/2 {
		p.noise.learn(max(r.watts-min(l.mean, r.setting), -1.25*amplitude)/l.mean, p.sheet.Sample)
	}
	demand := r.watts
	if !tracking {
		demand = min(r.watts, r.setting*(1+p.sheet.Error)) + l.unseen(r.setting, amplitude)
	}
	l.average(min(demand, float64(p.sheet.Max)+amplitude), p.sheet.Sample)
}

// demandChange returns how far the demand is seen to have moved between two readings. What a change
// of setting explains is left out, or a node's own probes would keep it from ever following its demand again.
func demandChange(r, last reading, amplitude float64) float64 {
	switch {
	case r.pinned && (last.pinned || r.setting < last.watts):
		return 0
	case r.pinned:
		return amplitude
	case last.pinned && r.setting > last.setting:
		return max(last.watts-r.watts, 0)
	default:
		return math.Abs(r.watts - last.watts)
	}
}
