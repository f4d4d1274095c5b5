package estimate

import "time"

// What is assumed of a job until it has been measured.
const (
	// usualNoise is a fraction of the level. More wastes watts on margins, and less takes
	// noise for changes of phase.
	usualNoise = 0.02
	// usualDip decides whether a first dip is worth a margin.
	usualDip = 2 * time.Second
	// usualPhase is the time between rises that nothing foretells. Less keeps more nodes
	// watching for them, with a margin.
	usualPhase = time.Minute
)

// These trade quick learning against steady estimates.
const (
	memory   = 4 * time.Second
	averaged = 6 // dips, falls or readings
	// wander is how far a level is taken to stray in a second, as a fraction of it.
	wander = 0.001
	// Readings that are driftStep standard deviations to one side for driftTime shorten the level's memory.
	driftStep, driftTime = 1.8, 1500 * time.Millisecond
	// So do slideReadings in a row, over driftTime, that are clearly under the level. They shorten it to slideMemory.
	slideReadings, slideMemory = 4, 300 * time.Millisecond
	// A sensor's gain is known after gainReadings of a throttled node. It may be gainDoubt amplitudes
	// of the noise more than they show, divided by their number.
	gainReadings, gainDoubt = 3, 4
	// Between probes a node is held heldUnder of its sensor's error below its level, since some of that error
	// passes for noise in the demand. Less leaves watts unused on calm nodes, and more throttles them.
	// On a poor sensor that takes raisingReadings to show, so a newer level is held less far under.
	heldUnder, raisingReadings = 0.07, 60
	// gainTrusted is for how long readings may be free only by that gain, before it is checked.
	gainTrusted = 30 * time.Second
)

// These are in amplitudes of a node's noise.
const (
	// A reading that is phaseStep from the level starts a new one. Less raises false
	// alarms, and more leaves small changes to the slow average.
	phaseStep = 2
	// A margin is spareMargin more than the noise. Less may not survive the sharing's steps,
	// and more wastes watts.
	spareMargin = 0.5
	// A third of the readings are clearlyOff above the level, and a third that far under it. A run of such is seldom chance.
	clearlyOff = 1.0 / 3
	// A want must move by worthTelling to be worth a report and a write.
	worthTelling = 0.125
	// holdingLoss is about what a node misses, or wastes, when it is held at its mean.
	holdingLoss = 0.2
)

const (
	// leastNoise, a fraction of the level, and leastStep, one of the range, keep a demand
	// that has been perfectly steady from making every watt a change of phase.
	leastNoise, leastStep = 0.001, 0.03
	// A node with wide noise that is pinned first asks for this part of the way to its highest setting.
	// More wastes watts for a sample, and less needs a second try more often.
	firstTry = 2.0 / 3
	// rounding covers readings and wants being whole watts.
	rounding = 2
	// A node that is held at its level, and could want its whole range more, probes after being
	// pinned for shortestProbeGap. Sooner wastes watts, and later finds a rise later.
	shortestProbeGap = 2 * time.Second
	// leastProbe is the smallest margin of a probe, as a fraction of the range.
	leastProbe = 0.015
	// mostYielded is the part of its level that a node with a poor sensor gives up, to be sure that it uses the rest.
	mostYielded = 0.003
	// A dip's margin allows for wander only for longestWander, since such margins can exceed what the promise of reuse lets last.
	longestWander = 5 * time.Second
	// riseServed is the 10 s of the promise of reuse, less some for slow clocks and slower neighbours.
	riseServed = 8500 * time.Millisecond
	// A node that is not in a dip watches for a rise only in the lowest idlePart of its range, where a job may start unannounced.
	idlePart = 0.2
	// After longestWatch with a margin and no end to its dip, a node only probes: the margins of many are more than
	// the promise of reuse lets stay unused for longer. It allows more on a device that takes slowSettle to settle.
	longestWatch, slowSettle = 10 * time.Second, 500 * time.Millisecond
	// A poor sensor's margins last for longestWideWatch, since seeing the fall and cutting them takes much of the promise's 10 s.
	longestWideWatch = 4 * time.Second
	// A probe's deadline that is under roomyDeadline takes up to deadlineSlack of what riseServed has to spare.
	roomyDeadline, deadlineSlack = 4500 * time.Millisecond, 1500 * time.Millisecond
	// A node keeps its watts through a dip for longestRide at most. On the slowest devices, seeing the
	// fall and moving the watts take the rest of the time that the promise of reuse allows.
	longestRide = 2500 * time.Millisecond
	// A job has turned once quorum of its nodes have, and one in quorumPart. Fewer are often false alarms.
	quorum, quorumPart = 3, 10
	// Until a job has once risen together, its nodes follow a rise only when one in convincingPart has made it.
	// Fewer would now and then raise the whole job for nothing, and more would raise it later.
	convincingPart = 4
	// One node in lookoutPart keeps its margin in a dip. More waste watts, and fewer see its end later.
	lookoutPart = 4
	// Once mostlyVain of a job's rises come to nothing, a node first gets only doubtedPart of its rise.
	// That wastes less on a false one, and delays a true one.
	mostlyVain, doubtedPart = 0.7, 0.15
	// In a dip, a margin grows by wanderPerSecond of the depth for each second of a round trip.
	// More wastes watts, and less takes a small rise for the dip's end.
	wanderPerSecond = 0.01
	// controlDelay is about how long it takes to cut one node and raise another, apart from their devices.
	controlDelay = 10 * time.Millisecond
	// Watts are waited for only on a device whose handOver is this long. On a quicker one a
	// wait saves little, and delays the reuse of every watt.
	slowHandOver = time.Second
	// depthStep rounds the depth of a dip, which trades writes against unused watts.
	depthStep = 0.05
)

// These limit how far a guess may overshoot, and how long it may stay wrong.
const (
	// A stride is strideSpare times the longer of the last two rises, and the next is strideGrowth times that. After
	// mostStrides, or beyond mostOfDip of a dip's depth, a rise goes all the way. More wastes less, and delays a large rise.
	strideSpare, strideGrowth, mostStrides, mostOfDip = 1.2, 3, 2, 0.6
	// A remembered level is given up after mostMisses rises that stayed under it.
	mostMisses = 3
	// The next job starts at the highest setting, unless the last began less than shortJob ago.
	shortJob = time.Minute
	// The promise of reuse counts 10 s in any 20, so a node probes often for waryFor after a rise that it found late.
	waryFor = 20 * time.Second
	// The margin of a new dip lasts through a cycle's rest if the dip is deeper than deepDip of the range.
	deepDip = 0.25
	// A node is held above a level that is in doubt by over mostDoubt of it, for learning at most.
	mostDoubt, learning = 0.006, 4 * time.Second
)

// These are for peaks that a sensor's window hides. Fractions are of the range.
const (
	// A search begins when the draw has followed the setting down by leastRatchet, or by up to mostRatchet if it has moved by
	// itself within about restlessMemory. Less wastes watts on jobs that wander, and more leaves shallow swings clipped.
	leastRatchet, mostRatchet, restlessMemory = 0.05, 0.25, 30 * time.Second
	// After a search that found nothing, the draw is taken to have moved by itself vainGrowth times as far. Less repeats such searches while it falls.
	vainGrowth = 2
	// A swing that is out of step with the window moves one reading by up to readingSlack, and their mean over smoothing by meanSlack.
	readingSlack, meanSlack, smoothing = 0.08, 0.02, 300 * time.Millisecond
	// A search compares means over peakRound under settings that are peakWidth apart. Less of either is lost in the noise.
	peakRound, peakWidth = 800 * time.Millisecond, 0.1
	// usualDuty is the part of the time that peaks are taken to last. Peaks that take under half of it are not worth their watts.
	usualDuty = 0.7
	// Peaks are under the low setting of a comparison if they reach less than noReach of the way to the high one, and may be above
	// that beyond wholeReach. A first comparison must show firstReach. One that is over wildReach from halfway shows a demand that moved.
	noReach, firstReach, wholeReach, wildReach = 0.15, 0.45, 0.75, 0.9
)
