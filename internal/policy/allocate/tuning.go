package allocate

import (
	"time"

	"wattlease/internal/base/power"
)

// These trade misplaced watts against messages. Each fraction is of a node's range.
const (
	// A node's share follows the level in steps: up to its want, of loneStep if it has an agent
	// to itself, and down to finestStep if it shares one; beyond its want, of spareStep.
	loneStep, finestStep, spareStep = 1.0 / 36, 1.0 / 100, 1.0 / 6
	// fineStep is every step of a pool whose nodes do not follow each change of their shares.
	fineStep = 1.0 / 250
	// A level that has stood for stillAfter has the steps aligned to it, until it is alignedFor steps away.
	// Sooner or nearer costs more writes, since every node gets one.
	stillAfter, alignedFor = time.Second, 4
	// enclaveStep is each node's part in a step of an enclave's share.
	enclaveStep = 0.001
	// nodeSlack and rootSlack are what a manager and the root may leave unused.
	nodeSlack, rootSlack = 0.0008, 0.0003
	// fewAtLevel is the part of a pool under which the others' margins could cost each of its nodes 8% of its range.
	fewAtLevel = 0.1
	// tightPerSecond is a part of a node's floor, for each second of its device's delays. It is about four times what
	// the node's probes take, and less than the promise of reuse allows for it, so no job on a tight machine is owed much.
	tightPerSecond = 0.008
	// patience is how long a manager keeps to the root's level when that does not suit its offer.
	patience = 20 * time.Millisecond
	// inertiaRound is the time in which each node's inertia falls to nothing once.
	inertiaRound = 3 * time.Second
	// inertiaPerSecond is the largest change that a node skips, for each second of an overloaded manager's pace.
	inertiaPerSecond = 0.075
	// Where devices take slowSettle, watts are slow to move anyway. The root then has patiencePerClaim for each enclave, up to mostPatience.
	patiencePerClaim, mostPatience, slowSettle = 120 * time.Microsecond, 12 * time.Millisecond, 100 * time.Millisecond
	// A rebalance or a log entry is taken to cost as much as leaving every node at its floor for leastPrice, and for a part of that patience.
	leastPrice, patiencePerPrice = 2600 * time.Nanosecond, 400
)

func part(w power.Watts, fraction float64) power.Watts { return power.Watts(float64(w) * fraction) }
