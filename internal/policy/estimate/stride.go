package estimate

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// A job that rises gets a try, which is room that the promise of reuse can about afford to waste. A leap is far more,
// so it takes the marks that motion.go lists. It is taken back as soon as it has landed and is not drawn.

// strides says how much room is given. Powers are parts of a node's range, and times are in laps.
type strides struct {
	least, tried     float32 // to every job, and more to one that rises
	shortLeap, leap  float32
	blur, scatter    float32 // how much of a sensor's error, and of a job's scatter, stays in a node's highest reading as room
	bold             float32 // a job whose forecasts ask for this much above its draws needs no help
	followed, tight  float32 // a leap takes this rise in about a lap, and a node with no more than this to spare
	landing          float32 // by then a try has landed, and so has what the forecasts asked for at its start
	tryLaps          float32 // a shorter try may end in one enclave before it has begun in another
	leapLaps, unused float32 // a leap ends after the first, or once it has lain unused for the second
}

var (
	quickStrides = strides{
		least: 0.006, tried: 0.045, shortLeap: 0.135, leap: 0.25, blur: 0.007, scatter: 0.018, bold: 0.1,
		followed: 0.028, tight: 0.04, landing: 0.5, tryLaps: 1.8, leapLaps: 1.6, unused: 0.7,
	}
	slowStrides = strides{
		least: 0.015, tried: 0.036, shortLeap: 0.12, leap: 0.5, blur: 0.008, scatter: 0.004, bold: 0.35,
		followed: 0.028, tight: 0.02, landing: 1.2, tryLaps: 1.8, leapLaps: 1.2, unused: 0.3,
	}
)

const (
	// A job rises if its draws gain leastRise in about a lap. On slow devices its try is up to roomPerRise times as much.
	leastRise, roomPerRise = 0.007, 5
	// A job has waited if leastLate of its rise came late, and on slow devices latePart of the whole besides.
	leastLate, latePart = 0.008, 0.15
	// A slow one leaps without that if all its nodes are pinned after steepRise, or its try has lasted longTry laps.
	steepRise, longTry = 0.12, 1.7
	// A demand that climbs by itself can follow a try. So a slow job's first leap is short, unless it has gained briskRise in about a lap.
	// pressedRise will do while up to pressedPinned of its nodes are pinned, and its scatter is under pressedScatter.
	briskRise, pressedRise, pressedPinned, pressedScatter = 0.07, 0.05, 0.7, 0.006
	// A slow job's try ends once every node has looseTry to spare.
	looseTry = 0.035
	// Noise pins up to fewPinned of its nodes. With no more than that, and looseGap unused on average, a small rise earns no try.
	fewPinned, looseGap = 0.1, 0.03
	// When a raise lands, all of a waiting job's nodes read free for up to satedLaps. Those in one of its enclaves do for up to freeLaps before their draws rise.
	satedLaps, freeLaps = 0.4, 0.6
	// A job's nodes in one enclave may together have fewSpare more to spare, which matters only if they are few.
	// A sliver has that much more room at all times, and a hinted job in its tries, since one node may hold back all the rest.
	fewSpare = 0.15
	// A job leaps again once it has used leapUsed of a leap, but not within leapGap laps. One that uses under leastUsed of a short one has leapt in vain.
	leapUsed, leapGap, leastUsed = 0.8, 0.6, 2.0 / 3
	// A whole job of a few slow nodes leaps if it is still held after heldLaps of a try, and has gained heldRise in about a lap.
	heldLaps, heldRise = 0.9, 0.04
	// A sliver of a slow job keeps its leap for sliverLaps, since the rest of the job may leap later.
	sliverLaps = 3
	// After a leap in vain, a slow job takes no short one for waryFor.
	waryFor = 20 * time.Second
	// A job's first readings rise because its first watts land, for startLaps.
	startLaps = 1.3
	// An enclave is crowded if its jobs have under crowdedBy nodes on average. The smallest then take no stride unless hinted, since their readings often rise by chance.
	crowdedBy = 6
)

func stridesOf(t datasheet.Timing) *strides {
	if isSlow(t) {
		return &slowStrides
	}
	return &quickStrides
}

// stride is a job's try or leap.
type stride struct {
	size  float32 // 0 between strides
	leaps bool
	brisk bool // the job has risen by briskRise in this try
	began clock.Time
	from  float32    // the job's level then
	drawn clock.Time // when some node last had under half of it to spare

	used       clock.Time // when a leap last ended that was not in vain
	enough     float32    // the level at which the last leap ended
	shut, wary clock.Time // until then there is no try, and no short leap
}

// wasUsed reports whether the job has lately drawn a leap.
func (s *stride) wasUsed(now clock.Time) bool { return s.used != 0 && now.Sub(s.used) < lastRise }

// followStride takes in the job's newest motion.
func (j *job) followStride(now clock.Time, t datasheet.Timing) {
	s, m := &j.stride, &j.motion
	if !j.mayTry(now, t) {
		m.draws.forgetRise(now)
	}
	if s.size == 0 || laps(now.Sub(s.began), t) < stridesOf(t).landing*2/5 { // no try can have caused that
		m.late.forgetRise(now)
	}
	if s.leaps {
		j.followLeap(now, t)
	} else {
		j.followTry(now, t)
	}
}

// mayTry reports whether a rise of the job's draws is now a reason for more room.
func (j *job) mayTry(now clock.Time, t datasheet.Timing) bool {
	small := j.nodes < fewestOnPlateau && j.isCrowded() && !j.together.hinted
	helped := j.age(now, t) < startLaps || j.motion.asked > stridesOf(t).bold && !j.together.hinted || j.stride.leaps
	return !small && !helped && now >= j.stride.shut && !j.isRestless(now, t)
}

func (j *job) isCrowded() bool {
	return len(j.enclave.jobs)*crowdedBy > j.enclave.size
}

func (j *job) followTry(now clock.Time, t datasheet.Timing) {
	s, m, sizes := &j.stride, &j.motion, stridesOf(t)
	rise, spare, age := m.draws.rise()-max(m.chance-leastRise, 0), is(!j.isSliver())*m.spare-fewSpare/j.nodes, laps(now.Sub(s.began), t)
	s.brisk = s.size > 0 && (s.brisk || j.isBrisk(rise))
	switch landed := s.size > 0 && age > sizes.landing; {
	case s.size > 0 && j.isHeldByOne(t, age) && now >= s.wary:
		j.leap(now, t, true)
	case j.isSated(now, t) && (j.nodes >= fewestOnPlateau || !isSlow(t)): // fewer slow nodes often read free at once
		m.draws.forgetRise(now)
		s.size = 0
	case s.size == 0 && j.isLoose(t) && rise < sizes.followed: // its highest draws creep up with their noise
	case landed && j.isTight(t, spare) && j.hasEarnedLeap(now, t, rise):
		j.leap(now, t, j.isSure(now, t))
	case landed && spare > looseTry && isSlow(t):
		m.draws.forgetRise(now)
		j.endStride(now, t)
	case s.size > 0 && (rise <= leastRise || !isSlow(t)):
		if age > j.tryLaps(t) {
			j.endStride(now, t)
		}
	case rise > leastRise+j.creep():
		if s.size == 0 {
			s.began, s.from = now, m.draws.level
		}
		s.size = j.trySize(t, rise)
	}
}

// hasEarnedLeap takes the rise of a job that has used up a try.
func (j *job) hasEarnedLeap(now clock.Time, t datasheet.Timing, rise float32) bool {
	s := &j.stride
	followed := max(rise, is(j.together.hinted)*(j.motion.draws.level-s.from)) > stridesOf(t).followed // a job that is known to wait may take its time
	return followed && j.isPressing(now, t) && (j.isSure(now, t) || now >= s.wary) && j.needsLeap(t, laps(now.Sub(s.began), t))
}

// isSure reports whether the job's next leap is a full one.
func (j *job) isSure(now clock.Time, t datasheet.Timing) bool {
	return isSlow(t) && (j.stride.brisk || j.leapsInFull()) || j.stride.wasUsed(now)
}

// creep returns how far a noisy job's highest draws rise each time that its room opens. The scatter of nodes that may be waiting is no noise.
func (j *job) creep() float32 {
	return is(j.key != 0 && !j.inLockstep()) * j.motion.scatter / 2
}

// isBrisk reports whether a rise is more than a climbing demand explains. A climb that fits in its try pins no node, and one that does not pins all.
func (j *job) isBrisk(rise float32) bool {
	pressed := 0.1 < j.census.pinned && j.census.pinned < pressedPinned && j.motion.scatter < pressedScatter
	return rise > briskRise+scatterPeak*max(j.motion.scatter-slowStrides.scatter, 0) || pressed && rise > pressedRise
}

// isTight reports whether the job has used up its watts, given how much its tightest node has to spare.
// Some node of a noisy job has always just touched its bound, so a slow job must also use its try on average.
func (j *job) isTight(t datasheet.Timing, spare float32) bool {
	roomy := isSlow(t) && !j.leapsInFull() && j.census.gap > slowStrides.tried
	return spare < stridesOf(t).tight && !roomy && (!j.local || j.together.hinted || slices.ContainsFunc(j.members, (*Node).maySetPace))
}

// isPressing reports whether a slow job is now rising against its bounds. One that has reached its demand is tight for a moment too, as is one that the sharing has cut.
func (j *job) isPressing(now clock.Time, t datasheet.Timing) bool {
	pinned := j.census.pinned > fewPinned || j.isSliver()
	return !isSlow(t) || !j.mayBeNoisy() || pinned && now.Sub(j.motion.climbed) < t.Sample && j.motion.spare > -deepestWait/2
}

// isHeldByOne reports whether a few slow nodes are a whole job that has clearly risen, and one of them is still pinned after a try of some laps.
// Their forecasts raise them by turns, so they would never look tight together.
func (j *job) isHeldByOne(t datasheet.Timing, tried float32) bool {
	few := isSlow(t) && j.local && j.nodes <= fewestOnPlateau
	return few && tried > heldLaps && j.motion.draws.rise() > heldRise && slices.ContainsFunc(j.members, (*Node).maySetPace)
}

// isLoose reports whether a slow job has watts to spare, but for its noise.
func (j *job) isLoose(t datasheet.Timing) bool {
	return isSlow(t) && j.census.pinned < fewPinned && j.census.gap > looseGap
}

// isSated reports whether the job surely waits for no node: all are in this enclave, and none has lately been pinned.
func (j *job) isSated(now clock.Time, t datasheet.Timing) bool {
	return j.local && laps(now.Sub(j.census.held), t) > satedLaps
}

// isRefuted reports whether the job needs its leap no longer, whether or not all of it has landed.
func (j *job) isRefuted(now clock.Time, t datasheet.Timing) bool {
	free := laps(now.Sub(max(j.census.held, j.stride.began)), t) > freeLaps
	return j.isSated(now, t) || isSlow(t) && free && j.motion.draws.level-j.stride.from < slowStrides.followed
}

// maySetPace reports whether the node may be its job's slowest, which is always pinned. Noise pins a slow node for one reading at a time.
func (n *Node) maySetPace() bool {
	return n.history.last.pinned && (n.history.before.pinned || !isSlow(n.timing))
}

// leapsInFull reports whether a slow job needs no short leap: it has been seen to wait, or the mean of its nodes here says little.
func (j *job) leapsInFull() bool {
	return !j.mayBeNoisy() || j.motion.waited || j.isSliver()
}

// trySize returns the try that a rise earns. On slow devices it lasts for as long as the job rises, so a slow drift gets less.
func (j *job) trySize(t datasheet.Timing, rise float32) float32 {
	if !isSlow(t) {
		return quickStrides.tried
	}
	return min(float32(int(100*roomPerRise*rise))/100, slowStrides.tried) + is(j.together.hinted)*fewSpare/j.nodes
}

// tryLaps returns how long a try lasts if the job does not rise. A slow one is brief where the nodes that pay for it are few, or quick.
func (j *job) tryLaps(t datasheet.Timing) float32 {
	if first := j.members[0]; isSlow(t) && (first.supply.Scarce || !first.amongSlowNodes()) {
		return 1
	}
	return stridesOf(t).tryLaps
}

// needsLeap reports whether the job's nodes wait, or are slow and have further to go than the forecasts would take them in time. Its try has lasted for some laps.
func (j *job) needsLeap(t datasheet.Timing, tried float32) bool {
	risen := j.motion.draws.level - j.stride.from
	steep := risen > steepRise && j.census.pinned > mostlyPinned
	waits := j.motion.late.rise() > leastLate+latePart*risen*is(isSlow(t)) || j.motion.waited || j.nodes < fewestOnPlateau && j.surelyWaits()
	return waits || isSlow(t) && (steep || tried > longTry && j.key != 0) // unannounced jobs that start in turn keep a try going too
}

func (j *job) followLeap(now clock.Time, t datasheet.Timing) {
	s, m, sizes := &j.stride, &j.motion, stridesOf(t)
	if m.spare < s.size/2 {
		s.drawn = now
	}
	switch age, used := laps(now.Sub(s.began), t), (m.draws.level-s.from)/s.size; {
	case age > leapGap && used > leapUsed:
		m.still = now // it has not moved by itself
		j.leap(now, t, true)
	case j.isSliver() && age < sliverLaps:
	case j.mayAwaitLongLeap(t) && age < 2*sizes.leapLaps:
	case isSlow(t) && j.key != 0 && j.census.pinned > 0 && m.spare < sizes.tight && age < 2*sizes.leapLaps: // it has not landed everywhere
	case age > sizes.leapLaps || laps(now.Sub(s.drawn), t) > sizes.unused || j.isRefuted(now, t):
		if s.enough = m.draws.level; used*s.size >= leastUsed*min(s.size, sizes.shortLeap) {
			s.used = now
		} else if isSlow(t) {
			s.wary = now.Add(waryFor)
			if !m.fell { // or a dip has spoilt the leap
				m.still = 0
			}
		}
		j.endStride(now, t)
	}
}

// mayAwaitLongLeap reports whether a slow job has used just so much of a long leap as a short one in another enclave would let it.
func (j *job) mayAwaitLongLeap(t datasheet.Timing) bool {
	short, gained := stridesOf(t).shortLeap, j.motion.draws.level-j.stride.from
	return isSlow(t) && !j.local && j.key != 0 && j.stride.size > 2*short && gained > short*leastUsed && gained < short*3/2
}

// leap takes a job that has dipped only a little above what was enough before.
func (j *job) leap(now clock.Time, t datasheet.Timing, sure bool) {
	s, level, size := &j.stride, j.motion.draws.level, stridesOf(t).shortLeap
	if sure {
		size = stridesOf(t).leap
	}
	if !j.members[0].amongSlowNodes() { // quick nodes are promised the watts back sooner
		size = min(size, quickStrides.leap)
	}
	if lacks := s.enough - level; s.enough != 0 && lacks > -fine {
		size = min(size, max(lacks, 0)+stridesOf(t).tried)
	}
	s.size, s.leaps, s.began, s.drawn, s.from = size, true, now, now, level
	for _, n := range j.members {
		n.footing.leaps, n.footing.leapt = !n.standsApart(stridesOf(t).followed/2), n.footing.top.level
	}
}

// standsApart reports whether the node is unannounced, is at work, and has risen by less than some part of its range. It is then
// in another job than those that rise. A slow device has no rests, so it would keep their room for longer than the promise of reuse allows.
func (n *Node) standsApart(rise float32) bool {
	top := &n.footing.top
	return !n.history.hasJob && isSlow(n.timing) && top.level > step && top.rise() < rise
}

// endStride has quick devices wait for the start of a cycle, at which all enclaves try together.
func (j *job) endStride(now clock.Time, t datasheet.Timing) {
	j.stride.leaps, j.stride.size = false, 0
	if _, into := j.enclave.cycle.position(now); !isSlow(t) {
		j.stride.shut = now.Add(cyclePeriod - into)
	}
}
