package manager

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A device is in quarantine if the roots or its agent say so. Its manager keeps its whole range from other nodes, and holds
// it at a setting that tests it. Operators may ask for that test on any device.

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
	passed := (n.passed || r.Passed) && !onTrial && (n.OnTrial || n.Testing)
	if n.onTrial != onTrial || n.passed != passed {
		n.onTrial, n.passed = onTrial, passed
		n.wake()
	}
}

func (n *member) quarantined() bool { return n.OnTrial && !n.passed || n.onTrial && !n.Cleared }

// underTest reports whether the node is to have testHeadroom. An operator's test waits for a job with a higher minimum to end.
func (n *member) underTest() bool {
	return n.quarantined() || n.Testing && !n.passed && n.JobRange.Min <= n.Floor+n.testHeadroom()
}

func (n *member) testHeadroom() power.Watts { return min(lease.Trial(n.Range.Span()), n.most()) }

func (n *member) tellOfQuarantine(g *wire.Grant) {
	g.OnTrial, g.Cleared, g.Test = n.tried.replaced, n.Cleared, n.underTest() && g.Headroom <= n.testHeadroom()
}
