package allocate

import (
	"time"

	"wattlease/internal/base/power"
)

// grain scales the watts below, which suit hardware with a span of 1,900 W or more,
// down for smaller nodes.
func grain(span power.Watts) float64 { return min(float64(span)/1900, 1) }

// These trade misplaced watts against messages. Each fraction is of a node's range.
const (
	// A node's share follows the level in steps: nodeStep up to its want, and
	// spareStep beyond it.
	nodeStep, spareStep = 1.0 / 80, 1.0 / 10
	// enclaveStep is each node's part in a step of an enclave's share.
	enclaveStep = 0.001
	// nodeSlack and rootSlack are what a manager and the root may leave unused.
	nodeSlack, rootSlack = 0.0008, 0.0004
	// band is how far a manager's level may stray from the root's while the root keeps up.
	band = 0.004
	// Each message in a turn beyond easyTurn adds to the nodes' inertia, which fades over loadMemory.
	easyTurn, inertiaPerMessage, mostInertia = 400, 0.00013, 0.3
	loadMemory                               = 30 * time.Millisecond
	// inertiaRound is the time in which each node's inertia falls to nothing once.
	inertiaRound = 3 * time.Second
	// inertiaPerSecond is added to it for each second of an overloaded manager's pace.
	inertiaPerSecond = 0.075
	// A log entry is taken to cost as much as leaving every node at its floor for entryCost.
	entryCost = 2600 * time.Nanosecond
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

func part(w power.Watts, fraction float64) power.Watts { return power.Watts(float64(w) * fraction) }
