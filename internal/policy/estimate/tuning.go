package estimate

import "time"

// These shape the evidence, so the networks must be trained again after a change. Powers are parts of a node's range.
const (
	// The networks see differences of about fine clearly. A change of step starts a new level, and a fall of dipDepth a dip.
	fine, step, dipDepth = 0.015, 0.05, 0.12
	// memory is how far back recent means reach, and gainMemory what is known of a sensor's gain.
	memory, gainMemory = 4 * time.Second, 5 * time.Minute
	// controlDelay is about how long it takes to cut one node and raise another, apart from their devices.
	controlDelay = 5 * time.Millisecond
)

// These trade misplaced watts against messages and CPU.
const (
	// A reading is news if it is leastNews further from the last that was told than the sensor's error explains.
	leastNews = 0.005
	// News goes once in newsGap on average, and up to newsBurst ahead of that.
	newsGap, newsBurst = 170 * time.Millisecond, 1300 * time.Millisecond
	// A want changes only if that is expected to misplace writeCost less.
	writeCost = 0.0025
	// A job's forecasts are all renewed when their mean has moved by stirring.
	stirring = 0.04
	// A node that is steady, or held under its want, gets a forecast once in quietGap, unless its job stirs.
	quietGap = 2 * time.Second
	// Turns are not timed in a period under shortestPeriod.
	shortestPeriod = 250 * time.Millisecond
)

// These trade watts left unused against how soon a rise is seen.
const (
	// A node that has long been pinned is set at a quantile up to hope above the median.
	hope = 0.2
	// One node in lookoutEvery of a job watches for all. The others count only othersRisk of their risk.
	lookoutEvery, othersRisk = 4, 0.3
	// A job may start unannounced on any idle node, so up to idleLookouts of the slow ones in an enclave always have cushions.
	idleLookouts = 12
	// Cushions and climbs are rarer where a node's even part of the headroom is under cushionsAfforded of them.
	cushionsAfforded = 2.5
	// Peaks between readings are taken to last leastDuty of the time, so those that last less stay cut off.
	leastDuty = 0.55
	// leastCushion keeps a node whose demand is known exactly from being throttled by a watt.
	leastCushion = 0.001
	// A node that has all that it wants, and is pinned, climbs within longestBlind. It is then set above its bound by climbGrowth times as much as it has climbed.
	longestBlind, climbGrowth = 5 * time.Second, 2.5
)

// These are the limits that keep the promise of reuse. Tighter ones cost more where a network is right.
const (
	// rounding covers readings and settings being whole watts.
	rounding = 0.001
	// A level is averaged over enough readings to bring the sensor's error down to about precision.
	precision = 0.006
	// A leap that found nothing is remembered for longMemory.
	longMemory = 30 * time.Second
	// All steady nodes rest once in cyclePeriod, for restSpare longer than their watts take to move. That gives a
	// rise time to be found by one cycle's probes, and the next rest to follow, within the 10 s of the promise.
	cyclePeriod, restSpare = 4 * time.Second, 160 * time.Millisecond
	// A node is steady once its level has stood for steadyAfter. It rests within restSlack of what it is sure to use.
	steadyAfter, restSlack = 1500 * time.Millisecond, 0.001
	// A level is known well enough once it is within about mostDoubt.
	mostDoubt = 0.008
	// A job that is pinned in under seldomPinned of its reports has no use for more than it draws.
	seldomPinned = 0.15
	// One whose nodes are pinned by more than mostlyPinned may have risen as a whole.
	mostlyPinned = 0.9
	// slowSettle is the promise's own mark of a slow device.
	slowSettle = 500 * time.Millisecond
	// After longestExcess a node is held to a ceiling, whose height above its level is about half of what the promise
	// allows: a fraction looseCeiling of its draw, and looseCeilingPerSecond more for each second of its device's delays.
	longestExcess, looseCeiling, looseCeilingPerSecond = 4 * time.Second, 0.003, 0.005
	// Where watts are scarce, a slow device probes after a few times probeGap with no free reading.
	probeGap = 2 * time.Second
	// On a tight machine, an idle one probes in one probeGap of tightTurns, or once another has risen. Neighbours are turnsApart, so that one of a job's nodes comes soon.
	tightTurns, turnsApart = 24, 7
	// A job may be like the one before it, if that lasted less than shortJob.
	shortJob = time.Minute
)
