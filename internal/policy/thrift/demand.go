package thrift

import (
	"cmp"
	"slices"
)

const (
	// A job is hungry in part once unknownFrom of its nodes are held, and wholly with unknownWidth more. One whose need is known
	// has been set close to that, so some of its nodes are often held.
	unknownFrom, unknownWidth = 0.02, 0.27
	knownFrom, knownWidth     = 0.45, 0.7
	// In a beat, known goes knownRise of the way up while the job is free, and knownDrop of the way down while it is all but wholly held.
	// It also fades, so that a parallel job that hides its hunger in waits is tried again.
	knownRise, knownDrop, knownFade, wholly = 0.25, 0.17, 0.008, 0.87
	// A job of which only some nodes outgrow a known need most likely does so by little, so its guess is knownDoubt shorter.
	knownDoubt = 0.7
	// In a beat, high goes so far up to a guess, or down to a reading. It falls as quickly as it rises if the job is clearly free, so that one cut will do.
	highRise, highFall = 0.95, 0.6
	// What a job has drawn before counts so much less with each beat.
	formerFade = 0.001
	// A job that draws so much less than it did when it was hungry is in a dip, which says nothing of high. No dip is longer than longestDip beats.
	dipDepth, longestDip = 0.02, 12

	// A rise or a fall is lasting after so many beats. Less chases phases that are over before the watts land, and more is too late for `reuse`.
	lastingRise, lastingFall = 5, 6
	// A fall of over deepFall has lastingDeep beats. It is often a checkpoint, and a cut that lands as that ends costs the job two writes and a lap.
	deepFall, lastingDeep = 0.2, 8
	// A job whose need varies, and has fallen, by over varies will most likely fall again, so it gets risenShort less than a rise calls for. `reuse` allows a job that.
	varies, risenShort = 0.05, 0.15
	// So many samples are remembered. Each counts fade less than the next, and what was expected of the job counts as beforeBeats.
	remembered, fade, beforeBeats = 48, 0.05, 2.5
	// These are the bands of quantiles that a job often reaches, and seldom passes.
	oftenFrom, oftenWidth, seldomFrom = 0.12, 0.5, 0.65
)

// sample is what one beat showed of a job's demand.
type sample struct {
	level  float32 // its draw, with a margin
	hunger float32 // how surely it would have drawn more, from 0 to 1
}

// demand is what a job's readings have shown. A hungry job's readings show only that it needs more, so all those count as high.
type demand struct {
	samples  []sample // the oldest first
	before   float32  // what was expected of it before those
	high     float32  // its need while it is hungry: a guess, until it has had enough
	known    float32  // how far that is no guess, from 0 to 1
	hungryAt float32  // its draw when it last was hungry; 0 if that is over longestDip ago
	sated    int      // the beats since
	former   float32  // the highest level that two samples in a row have had, which fades. No guess is lower, as after a long dip
	drift    drift
}

// note takes in a beat. A guess is up to a step above the job's bound.
func (d *demand) note(v *view, margin, step float32) {
	s := sample{v.draw + margin, ramp(v.held, toward(unknownFrom, knownFrom, d.known), toward(unknownWidth, knownWidth, d.known))}
	if v.straggles() && len(d.samples) < lastingFall { // a new job's free readings were of nodes that waited
		d.known = 0
	}
	all := ramp(v.held, wholly, 1-wholly)
	step *= 1 - knownDoubt*d.known*(1-all)
	d.former = max(d.former-formerFade, min(s.level, d.newest().level))
	step = max(step, (d.former-v.bound)*toward(1, all, d.known))
	s.level += d.drift.ahead(v) * is(s.hunger < 0.5)
	guess, dips := max(s.level, toward(s.level, v.bound+step, s.hunger)), d.isDip(v)
	switch {
	case v.straggles(): // the others may only be waiting for that node
		s.hunger, d.high = 1, max(d.high, s.level, (v.bound+step)*(1-d.known))
	case guess > d.high:
		d.high = toward(d.high, guess, highRise)
	case !dips:
		fall := toward(highFall, highRise, ramp(v.bound-v.draw, clearly*3/4, clearly)*is(v.held < unknownFrom))
		d.high = toward(d.high, guess, fall*(1-ramp(s.hunger, 0, toward(0.3, 1, d.known))))
	}
	d.noteHunger(v, s.hunger > 0.5)
	d.known = toward(d.known, 0, knownFade+knownDrop*all)
	if s.hunger == 0 && !dips {
		d.known = toward(d.known, 1, knownRise*(1-v.hunger()))
	}
	d.add(s)
}

func (d *demand) isDip(v *view) bool { return v.draw < d.hungryAt-dipDepth }

// noteHunger keeps what it takes to know a dip.
func (d *demand) noteHunger(v *view, hungry bool) {
	switch d.sated++; {
	case hungry && v.straggles():
		d.hungryAt, d.sated = v.lowest, 0
	case hungry:
		d.hungryAt, d.sated = v.draw, 0
	case d.sated > longestDip:
		d.hungryAt = 0
	}
}

// show takes in a beat in which the job's stages have shown its need.
func (d *demand) show(need float32) {
	d.high, d.known = need, 1
	d.add(sample{level: need})
}

// newest returns the last sample, which is zero if there is none.
func (d *demand) newest() sample {
	if len(d.samples) == 0 {
		return sample{}
	}
	return d.samples[len(d.samples)-1]
}

func (d *demand) add(s sample) {
	if len(d.samples) == remembered {
		d.samples = slices.Delete(d.samples, 0, 1)
	}
	d.samples = append(d.samples, s)
}

func (d *demand) need(s sample) float32 { return toward(s.level, max(s.level, d.high), s.hunger) }

// aim returns what the job should have. Where its need varies, it aims as near to an equal share as the middle of its
// needs allows: a dip's watts cannot be lent, and a rare peak is not worth another job's. Only a lasting rise or fall overrides that.
// The samples of a node with no announced job may be of several, so those count as varying without a fall.
func (d *demand) aim(equal, has float32, announced bool) float32 {
	risen, _ := d.lately(lastingRise, d.before)
	_, fallen := d.lately(lastingFall, min(d.before, has))
	if _, longer := d.lately(lastingDeep, 0); announced && len(d.samples) > lastingDeep && longer > fallen+deepFall {
		fallen = longer
	}
	often, seldom := d.quantiles()
	varied := seldom - often
	if announced {
		varied = min(varied, d.deepestFall())
	}
	risen -= risenShort * ramp(varied, varies, 2*varies)
	return min(max(clamp(equal, often, seldom), risen), fallen)
}

// deepestFall returns the most by which a sample has been under an earlier one.
func (d *demand) deepestFall() (fall float32) {
	var highest float32
	for _, s := range d.samples {
		highest = max(highest, s.level)
		fall = max(fall, highest-s.level)
	}
	return fall
}

// lately returns the lowest and the highest need in the last beats. Those before the first sample count as given.
func (d *demand) lately(beats int, given float32) (low, high float32) {
	if low = 1; beats > len(d.samples) {
		low, high = given, given
	}
	for _, s := range d.samples[max(len(d.samples)-beats, 0):] {
		low, high = min(low, d.need(s)), max(high, d.need(s))
	}
	return low, high
}

// quantiles returns a need that the job often reaches, and one that it seldom passes. Each is a mean over a band of
// quantiles, so that it does not jump between a job's two levels. Older samples count less.
func (d *demand) quantiles() (often, seldom float32) {
	type weighed struct{ need, weight float32 }
	var room [remembered + 1]weighed
	all, weight, total := room[:0], float32(1), float32(0)
	for _, s := range slices.Backward(d.samples) {
		all, total, weight = append(all, weighed{d.need(s), weight}), total+weight, weight*(1-fade)
	}
	if len(d.samples) < remembered {
		all, total = append(all, weighed{d.before, beforeBeats * weight}), total+beforeBeats*weight
	}
	slices.SortFunc(all, func(x, y weighed) int { return cmp.Compare(x.need, y.need) })
	var below float32
	for _, w := range all {
		above := below + w.weight/total
		often += w.need * (ramp(above, oftenFrom, oftenWidth) - ramp(below, oftenFrom, oftenWidth))
		seldom += w.need * (ramp(above, seldomFrom, 1-seldomFrom) - ramp(below, seldomFrom, 1-seldomFrom))
		below = above
	}
	return often, seldom
}
