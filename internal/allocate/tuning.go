package allocate

import (
	"time"

	"wattlease/internal/power"
)

// The policy trades unused watts against messages.
var (
	// NodeStep is the size of the steps in which a node's share follows the level.
	NodeStep = 24.0
	// SpareStep is the same for watts beyond a node's want.
	SpareStep = 192.0
	// NodeSlack is the watts for each node that a manager may leave unused.
	NodeSlack = 1.5
	// EnclaveStep is the watts for each node in a step of an enclave's share.
	EnclaveStep = 1.0
	// RootSlack is the watts for each node that the root may leave unused.
	RootSlack = 0.25
	// Band is how far a manager's level may stray from the root's while the root keeps up.
	Band = 8.0
	// FirstProbe is the first raise of the want of a node that turns out to be throttled.
	FirstProbe  = 120.0
	ProbeNoises = 2.3
	LeastProbe  = 30.0
	RiseNoises  = 1.0
	FallNoises  = 0.2
	Joules      = 1.0
	// Swing is a change of draw that is too large to be noise.
	Swing = 200.0
	// RiseWitnesses is how many nodes of a job must be throttled together to show that all will be.
	RiseWitnesses = 3.0
	// FallWitnesses is how many must draw less together to show that all will.
	FallWitnesses = 2.0
)

// Slack returns the watts that the manager of that many nodes may leave unused.
func Slack(nodes int) power.Watts { return power.Watts(float64(nodes) * NodeSlack) }

// Worth returns how long after the last log entry another is worth its cost, if it
// would move that many watts in a machine of that many nodes.
func Worth(watts power.Watts, nodes int) time.Duration {
	return time.Duration(Joules * 0.005 * float64(nodes) / max(float64(watts), 1) * float64(time.Second))
}
