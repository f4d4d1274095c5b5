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
	averaged = 6 // dips, or falls
)

// These are in amplitudes of a node's noise.
const (
	// A reading that is phaseStep from the level starts a new one. Less raises false
	// alarms, and more leaves small changes to the slow average.
	phaseStep = 2
	// A node that is pinned watchMargin above its level has risen. Less raises false
	// alarms, and more wastes watts.
	watchMargin = 1.5
	// A node is held holdUnder below its level. Less leaves watts unused for good, and more
	// leaves the node short.
	holdUnder = 0.25
	// A want must move by worthTelling to be worth a report and a write.
	worthTelling = 0.125
	// holdingLoss is about what a node misses, or wastes, when it is held at its mean.
	holdingLoss = 0.2
)

const (
	// leastNoise, a fraction of the level, and leastStep, one of the range, keep a demand
	// that has been perfectly steady from making every watt a change of phase.
	leastNoise, leastStep = 0.001, 0.03
	// A node that is held at its level, and could want its whole range more, tries a margin
	// after being pinned for probeAfter. Sooner wastes watts, and later finds a rise later.
	probeAfter = 2 * time.Second
	// The gap doubles after each try, but a rise must be served within the 10 s of the promise of reuse.
	longestProbeGap = 7 * time.Second
	// After longestWatch with a margin and no rise, a node only tries one now and then. The margins of
	// many idle nodes are more than the promise of reuse lets stay unused for longer.
	longestWatch = 10 * time.Second
	// A job's other nodes follow once this many have turned. Fewer follow false alarms.
	quorum = 3
	// Watts are waited for only on a device whose handOver is this long. On a quicker one a
	// wait saves little, and delays the reuse of every watt.
	slowHandOver = time.Second
	// depthStep rounds the depth of a dip, which trades writes against unused watts.
	depthStep = 0.05
)
