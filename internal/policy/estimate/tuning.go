package estimate

import "time"

// These shape the evidence, so the networks must be trained again after a change. Powers are parts of a node's range.
const (
	// The networks see differences of about fine clearly. A change of step starts a new level, and a fall of dipDepth a dip.
	fine, step, dipDepth = 0.015, 0.05, 0.12
	// rounding covers readings and settings being whole watts.
	rounding = 0.001
	// A level is averaged over enough readings to bring the sensor's error down to about precision.
	precision = 0.006
	// Recent means reach back over memory, and counts of rare events over longMemory. gainMemory is for a sensor's gain.
	memory, longMemory, gainMemory = 4 * time.Second, 30 * time.Second, 5 * time.Minute
	// controlDelay is about how long it takes to cut one node and raise another, apart from their devices.
	controlDelay = 5 * time.Millisecond
	// A round of the search for hidden peaks lasts at least shortestRound, which is time for a few renewals.
	shortestRound = 1400 * time.Millisecond
	// A swing whose peaks are worth their watts leaves no more than deepestSwing unused.
	deepestSwing = 0.35
	// One node in lookoutEvery of a job is marked, so that a network can have those few watch for all.
	lookoutEvery = 4
)

// These trade misplaced watts against messages and CPU.
const (
	// A reading is news if it is leastNews further from the last that was told than the sensor's error explains.
	leastNews = 0.005
	// News goes once in newsGap on average, and up to newsBurst ahead of that.
	newsGap, newsBurst = 170 * time.Millisecond, 1300 * time.Millisecond
	// All of a job's nodes get a decision when the mean of their aims has moved by stirring.
	stirring = 0.04
	// A node that is steady, or held under its want, gets a decision once in quietGap unless its job stirs.
	quietGap = 1400 * time.Millisecond
	// Turns are not timed in a period under shortestPeriod.
	shortestPeriod = 250 * time.Millisecond
	// A node's Peak moves by one in peakSteps of its range or more, and its Extra by extraStep or more.
	peakSteps, extraStep = 16, 0.004
)

// These are for jobs whose nodes wait for each other.
const (
	// A job is taken for such once the networks' mean chance of that passes sureOfLockstep, and until it is lockstepHysteresis lower.
	sureOfLockstep, lockstepHysteresis = 0.8, 0.3
	// mostExtra bounds a node's Extra.
	mostExtra = 0.25
)

// These are the limits that keep the promise of reuse. Tighter ones cost more where a network is right.
const (
	// All steady nodes rest once in cyclePeriod, for restSpare longer than their watts take to move. That gives a
	// rise time to be found by one cycle's probes, and the next rest to follow, within the 10 s of the promise.
	cyclePeriod, restSpare = 4 * time.Second, 160 * time.Millisecond
	// A node is steady once its level has stood for steadyAfter. It rests within restSlack of what it is sure to use.
	steadyAfter, restSlack = 1500 * time.Millisecond, 0.001
	// A level is known well enough once it is within about mostDoubt.
	mostDoubt = 0.008
	// slowSettle is the promise's own mark of a slow device.
	slowSettle = 500 * time.Millisecond
	// After longestExcess a node is held to a ceiling, whose height above its level is about half of what the promise
	// allows: a fraction looseCeiling of its draw, and looseCeilingPerSecond more for each second of its device's delays.
	longestExcess, looseCeiling, looseCeilingPerSecond = 4 * time.Second, 0.003, 0.005
	// provenClipped is the evidence of hidden peaks above which a node is not steady, however its readings look.
	provenClipped = 0.3
	// A slow device probes after longestBlind with no free reading. On a tight machine, an idle one waits tightTurns times as long or more.
	longestBlind, tightTurns = 2 * time.Second, 12
	// A network has longestSearch, or one try, to find a demand. Then a node tries searchGrowth times as far again as it has risen.
	longestSearch, searchGrowth = time.Second, 2.5
	// A job may be like the one before it, if that lasted less than shortJob.
	shortJob = time.Minute
)
