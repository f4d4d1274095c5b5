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
	dips  lengths // weighted by their depths, in watts
	// Until blurred, windows hold the level before the last fall too.
	blurred clock.Time

	dipping bool
	high    level      // the level before the dip
	fell    clock.Time // when the dip was seen to begin
	resumed int        // how often it has gone on after a rise
	// busy is when the node was last known to want the level before the dip.
	busy clock.Time

	low        float64 // the level before the last rise
	midway     float64 // halfway up from the last dip; 0 once the node has drawn that much
	remembered bool    // level is the one from before the last dip, and no reading has confirmed it

	strides strides
	misses  misses
}

func newPhases(sheet datasheet.Sheet, guess float64) phases {
	return phases{sheet: sheet, level: level{mean: guess}, noise: newNoise()}
}

// amplitude returns that of the noise, in watts.
func (p *phases) amplitude() float64 { return p.noise.amplitude(p.sheet.Sensor) * p.level.mean }

// step returns the least change that is one of level.
func (p *phases) step() float64 {
	return max(phaseStep*p.amplitude(), leastStep*float64(p.sheet.Span()))
}

// observe takes in a reading. outgrown means that it is pinned in spite of a margin.
func (p *phases) observe(r, last reading, outgrown bool) {
	risen := outgrown || r.watts > p.level.mean+p.step()
	if risen && !p.stride(r) {
		p.rise(r)
	}
	p.strides.draw(r.watts)
	p.misses.draw(r)
	if r.watts > p.midway {
		p.midway = 0
	}
	if risen && (r.pinned || p.sheet.Window > 0) { // the reading shows only part of the rise
		return
	}
	p.endStrides(r)
	mayReach := p.remembered && r.setting > p.level.mean-p.step()
	if p.remembered && (!r.pinned || r.setting > p.low+2*p.step()) {
		p.confirm(r)
	}
	switch {
	case !r.pinned && r.watts < p.level.known()-p.step():
		if mayReach {
			p.level.mean = p.misses.miss(last, p.level.mean, p.step())
		}
		p.fall(r, last)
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

func (p *phases) fall(r, last reading) {
	next := level{mean: r.watts, measured: true}
	if p.dipping { // a demand that falls on and on would otherwise keep its margin for good
		next.watched = p.level.watched
	} else {
		p.beginDip(r, last)
	}
	p.level, p.blurred = next, r.at.Add(p.sheet.Window+p.sheet.Sample/2)
}

func (p *phases) beginDip(r, last reading) {
	// A rise that came to little does not end a long dip, whose parts would be learned as short ones.
	// Many such rises do: they are real, and over before their watts arrive.
	cameBack := p.midway == 0
	long := r.at.Sub(p.fell) > 2*shortestChase(p.sheet.Timing)
	if !cameBack && long && p.resumed < averaged {
		p.resumed++
	} else {
		p.fell, p.resumed = r.at, 0
	}
	// A fall that the last setting would have hidden may be old.
	fresh := r.watts < last.setting-clearance(last.setting, p.sheet.Sensor)
	if cameBack && fresh {
		p.busy = r.at
	}
	p.dipping, p.high = true, p.level
}

// poorSensor reports whether the node's margins are wider than the promise of reuse lets last, on any device.
func (p *phases) poorSensor() bool { return p.sheet.Error > usualNoise/2 }

// slow reports whether each wrong guess costs the node a large part of the time that the promise of reuse allows.
func (p *phases) slow() bool { return handOver(p.sheet.Timing) >= slowHandOver }

// stride guesses that the node has risen about as far as it did before, and reports false if that is all the way.
func (p *phases) stride(r reading) bool {
	top := float64(p.sheet.Max)
	if p.dipping {
		top = p.high.mean
	}
	guess, ok := p.strides.next(r.watts, p.level.known(), top, p.step(), p.dipping, p.slow())
	if ok {
		p.level = level{mean: guess, least: min(r.watts, r.setting), watched: p.level.watched, probe: p.carriedProbe()}
	}
	return ok
}

// endStrides ends a rise at a free reading, and the dip too if strides have come all the way back from it.
func (p *phases) endStrides(r reading) {
	if !r.pinned && p.strides.end(r.watts) && p.dipping && r.watts > p.high.known()-p.step() {
		p.dipping, p.high = false, level{}
	}
}

// carriedProbe returns the probe for a level that is guessed after a rise. A rise that a probe has found is late already, so the probe goes on.
func (p *phases) carriedProbe() probe {
	return probe{on: p.level.probe.on, tried: min(p.level.probe.tried, roundTrip(p.sheet.Timing))}
}

// rise guesses that the node is back where it was before its dip, or else wants all it can have.
func (p *phases) rise(r reading) {
	next := level{mean: float64(p.sheet.Max), least: min(r.watts, r.setting)}
	if p.dipping {
		length := r.at.Sub(p.fell)
		if r.pinned {
			length -= p.sheet.Window // a whole window had to be pinned
		}
		p.dips.learn(max(length, 0), p.depth())
		p.midway = p.level.mean + p.depth()/2
		outOfGuesses := p.slow() && p.strides.taken > 0
		if p.high.mean+(1+spareMargin)*p.amplitude() > r.watts && !outOfGuesses {
			next = p.high
		}
	}
	p.remembered = p.dipping && next.measured
	next.probe = p.carriedProbe()
	p.low, p.level, p.busy = p.level.mean, next, r.at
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
	// A demand that does not return to its levels has no phases, only wide noise. A node that is held
	// at its mean would pay for that guess with wide margins, and one whose window may have blurred the
	// reading cannot tell. To those, a reading under the level is another dip.
	if p.sheet.Window == 0 && p.noise.trackable(p.sheet.Device) {
		p.noise.widen(miss / p.level.mean)
		p.level = level{mean: r.watts, measured: true}
	}
}

// learn takes in a reading that belongs to the present level.
func (p *phases) learn(r, last reading) {
	l, amplitude := &p.level, p.amplitude()
	sliding := l.slide.observe(r, l.mean, amplitude, p.noise.shortfall)
	change := demandChange(r, last, amplitude)
	if change < p.step() {
		p.noise.learnChurn(change/l.mean, p.sheet.Sample)
	}
	p.noise.shrinkIfCalm(r, amplitude, p.sheet.Sample)
	if r.pinned && p.noise.trackable(p.sheet.Device) { // the next reading will be free
		return
	}
	// The further a setting is under the level, the less a reading says of that.
	weight := 1.0
	if r.pinned {
		weight = min((r.setting-l.mean+amplitude)/(2*amplitude), 1)
	}
	// A level that followed its margin up would keep the margin from ever being whole.
	underMargin := r.highest > halfFree(l.mean, p.sheet.Sensor)+amplitude/2
	// But a poor sensor's high readings are pinned by its error alone, and the level would be too low without them.
	// Those of a node that draws its whole margin are further up, and would have the level climb margin by margin.
	byError := p.poorSensor() && r.setting > l.mean && r.watts <= l.mean+phaseStep*amplitude
	if weight <= 0 || r.pinned && underMargin && !byError {
		return
	}
	top := l.mean - l.lag(p.sheet.Sample, p.sheet.Error) // that is not noise
	if r.pinned {
		top = min(top, r.setting)
	}
	p.noise.learn(min(max(top-r.watts, 0), 1.25*amplitude)/l.mean, p.sheet.Sample)
	if sliding {
		p.noise.shortfall, l.age = l.slide.shortfall, min(l.age, slideMemory)
	}
	swing := p.noise.ofDemand(p.sheet.Sensor)
	demand := r.watts + r.hidden(l.mean, swing*l.mean, p.sheet.Device)
	l.average(min(demand, float64(p.sheet.Max)+amplitude), weight, p.sheet.Sample, swing, p.sheet.Error)
}

// depth returns that of the dip, in watts.
func (p *phases) depth() float64 { return max(p.high.known()-p.level.mean, 1) }

// ridingOut reports whether the node is in a dip that should be over before its watts could be of use elsewhere.
func (p *phases) ridingOut(now clock.Time) bool {
	familiar := p.dips.count > 0 && p.depth() <= 2*p.dips.weight
	if !p.dipping || !familiar {
		return false
	}
	shortest := shortestChase(p.sheet.Timing)
	return p.dips.mean <= shortest && now.Sub(p.busy) <= min(shortest*5/4, longestRide)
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
