package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A device is in quarantine if the roots or its agent say so. Its manager keeps its whole range from other nodes, and holds
// it at a setting that tests it. Operators may ask for that test on any device.

// reserveWait is the time of a lowering. If a limit has room for a new quarantine's reserve, other nodes have made that by then.
const reserveWait = 5 * time.Second

// triedRun is the run of a node's agent that last said that its device is in quarantine.
type triedRun struct {
	run      uint64 // 0 if only the roster has
	replaced bool   // another has been heard since, and is told of it
}

// hearOfTrial takes in a report. Only a run that knew of a quarantine can end it.
func (n *member) hearOfTrial(r *wire.Report) {
	if r.OnTrial {
		n.tried.run = r.Run
	}
	n.tried.replaced = n.onTrial && r.Run != n.tried.run && !n.Cleared
	onTrial := r.OnTrial || n.tried.replaced
	n.mayPass = n.mayPass || !r.Passed
	passed := (n.passed || r.Passed && n.mayPass) && !onTrial && (n.OnTrial || n.Testing)
	answers := r.Rules >= wire.Format6Rules
	if n.onTrial != onTrial || n.passed != passed || n.Testing && n.answersTests != answers {
		n.wake()
	}
	n.onTrial, n.passed, n.partly, n.answersTests = onTrial, passed, r.Partly, answers
}

func (n *member) quarantined() bool { return n.OnTrial && !n.passed || n.onTrial && !n.Cleared }

// dateQuarantine follows each review of the node.
func (n *member) dateQuarantine(now clock.Time) {
	if !n.quarantined() {
		n.caught = 0
	} else if n.caught == 0 {
		n.caught = now
	}
}

// rise raises the node's lease. A new quarantine's test waits for room of its own, and borrows another's reserve only if none comes.
func (n *member) rise(now clock.Time, target power.Watts) {
	if n.caught != 0 && now.Sub(n.caught) < reserveWait+n.settling() {
		target = n.lease.BesideReserves(target)
	}
	n.lease.Raise(target)
}

// followReserve comes before new terms. If a quarantine's reserve leaves the enclave, as after a move or another
// overdraw, its offer still has those watts. So no node rises until the roots have heard that it is gone.
func (n *member) followReserve(now clock.Time, m *wire.Member) {
	if n.quarantined() && m.Range.Max < n.Range.Max {
		n.enclave.reserveReturned = now
	}
}

// returnsReserve reports whether that wait lasts. It covers one more renewal, since the roots may confirm one before they act on it.
func (e *enclave) returnsReserve() bool {
	return e.reserveReturned != 0 && e.confirmed < e.reserveReturned.Add(lease.RootRenewal)
}

// testing reports whether an operator's test holds the node down. The test waits for as long as the node could
// not pass it, since the job would be slowed for nothing, or a job's minimum forbids its step to the floor.
func (n *member) testing() bool {
	return n.Testing && !n.passed && !n.quarantined() && n.answersTests && !n.sensorFailed && n.JobRange.Min <= n.Floor && n.steps.resumes == 0
}

// testHeadroom goes by the hardware's own range, as the agent does.
func (n *member) testHeadroom() power.Watts {
	return min(lease.Trial(max(n.Range.Span(), n.Whole.Span())), n.most())
}

// tellOfQuarantine calls no lower setting a test. That may just follow the draw, at which a stuck device reads its setting too.
func (n *member) tellOfQuarantine(now clock.Time, g *wire.Grant) {
	g.OnTrial, g.Cleared = n.tried.replaced, n.Cleared
	g.Test = n.mayPass && (n.quarantined() && g.Headroom <= n.testHeadroom() || n.testing() && g.Headroom == n.testHeadroom())
	g.Rests = g.Test && (n.isBudgeted() && !n.thrift.Budget.Affords(now, 1) || n.enclave.ramped() && !n.quarantined() && !n.hasTurn(now))
	n.steps.tested, n.steps.rests = g.Test && g.Headroom > 0, g.Rests
}
