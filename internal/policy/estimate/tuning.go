package estimate

import "time"

// These shape the evidence, so the networks must be trained again after a change. Powers are parts of a node's range.
const (
	// The networks see differences of about fine clearly. A change of step starts a new level, and a fall of dipDepth a dip.
	fine, step, dipDepth = 0.015, 0.05, 0.12
	// memory is how far back recent means reach, and gainMemory what is known of a sensor's gain.
	memory, gainMemory = 4 * time.Second, time.Minute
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
	// A node that is held under its want gets a forecast once in heldGap, unless its job stirs.
	heldGap = 2 * time.Second
	// Turns are not timed in a period under shortestPeriod.
	shortestPeriod = 250 * time.Millisecond
)

// These trade watts left unused against how soon a rise is seen.
const (
	// A node that has long been pinned is set at a quantile up to hope above the median.
	hope = 0.2
	// One node in lookoutEvery of a job watches for all. The others count only othersRisk of their risk.
	lookoutEvery, othersRisk = 4, 0.3
	// A job may start unannounced on any idle node, so up to idleLookouts of them in an enclave always have cushions.
	idleLookouts = 12
	// Cushions and climbs are rarer where a node's even part of the headroom is under cushionsAfforded of them.
	cushionsAfforded = 2.5
	// leastCushion keeps a node whose demand is known exactly from being throttled by a watt.
	leastCushion = 0.001
	// A node that has all that it wants, and is pinned, climbs within longestBlind. It is then set above its bound by climbGrowth times as much as it has climbed.
	longestBlind, climbGrowth = 5 * time.Second, 2.5
)
