package allocate

import (
	"time"

	"wattlease/internal/base/power"
)

// grain scales the watts below, which suit hardware with a span of 1,900 W or more,
// down for smaller nodes.
func grain(span power.Watts) float64 { return min(float64(span)/1900, 1) }

// These trade misplaced watts against messages.
const (
	// A node's share follows the level in steps: nodeStep up to its want, and
	// spareStep beyond it.
	nodeStep, spareStep = 24, 192
	// enclaveStep is the watts for each node in a step of an enclave's share.
	enclaveStep = 2
	// nodeSlack and rootSlack are the watts for each node that a manager and the root
	// may leave unused.
	nodeSlack, rootSlack = 1.5, 0.75
	// band is how far a manager's level may stray from the root's while the root keeps up.
	band = 8
	// Each message in a turn beyond easyTurn adds to the nodes' inertia, in watts,
	// which fades over loadMemory.
	easyTurn, inertiaPerMessage, mostInertia = 400, 0.25, 600
	loadMemory                               = 30 * time.Millisecond
	// inertiaRound is the time in which each node's inertia falls to nothing once.
	inertiaRound = 3 * time.Second
	// inertiaPerSecond is the watts added to it for each second of an overloaded manager's pace.
	inertiaPerSecond = 140
	// entryCost is what a log entry is taken to cost, in joules for each node.
	entryCost = 0.005
)

// These describe how draw is expected to change.
const (
	// A first probe is probeNoises times the node's mean small change, within these
	// bounds. Before any change has been seen it is usualProbe.
	probeNoises                       = 2.3
	leastProbe, usualProbe, mostProbe = 30, 100, 400
	// leastSwing is the smallest change that is not taken for noise.
	leastSwing = 200
	// A job is taken to swing when its witnesses number at least the first figure, plus
	// the second times the reports that its nodes usually send in a sensor period.
	riseWitnesses, riseNoises = 3, 1.0
	fallWitnesses, fallNoises = 2, 0.2
)

// Slack returns the watts that the manager of that many nodes may leave unused.
func Slack(nodes int, span power.Watts) power.Watts {
	return power.Watts(float64(nodes) * nodeSlack * grain(span))
}

// Worth returns how long after the last log entry another is worth its cost, if it
// would move that many watts in a machine of that many nodes.
func Worth(watts power.Watts, nodes int, span power.Watts) time.Duration {
	return time.Duration(entryCost * grain(span) * float64(nodes) / max(float64(watts), 1) * float64(time.Second))
}
