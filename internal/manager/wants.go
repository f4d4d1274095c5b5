package manager

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/policy/thrift"
	"wattlease/internal/protocol/wire"
)

// This file is all that a manager knows of package estimate.

const (
	// A forecast takes as long as looksPerForecast looks at a node.
	looksPerForecast = 10
	// Under a pace, a forecast stands through small changes for restsPerPace times as long.
	restsPerPace = 4
	// While grants wait, it stands for at least swingRest. More leaves watts unused once they have gone.
	swingRest = 100 * time.Millisecond
)

// outlook is what a manager knows of one node's want.
type outlook struct {
	estimate   estimate.Node
	jobStarted clock.Time
}

// groupByJob must follow each change of the roster.
func (e *enclave) groupByJob(now clock.Time) {
	e.findSpanningJobs()
	e.wants.Regroup(now, func(yield func(*estimate.Node, *wire.Member) bool) {
		for _, n := range e.members {
			if !yield(&n.estimate, &n.Member) {
				return
			}
		}
	})
	e.thrift.Regroup(now, func(yield func(*thrift.Node, *wire.Member) bool) {
		for _, n := range e.whole().budgeted {
			if n.thrift.Setting = n.Floor + n.sent.headroom; !yield(&n.thrift, &n.Member) {
				return
			}
		}
	})
}

// updateWants has this pass look at the nodes whose wants have changed.
func (e *enclave) updateWants(now clock.Time) {
	before := e.wants.Forecasts
	e.due = min(e.due, e.wants.Update(now, func(place int) { e.members[place].list() }))
	e.manager.looks += looksPerForecast * (e.wants.Forecasts - before)
}

// leaveJob must be called before the node's job changes.
func (n *member) leaveJob(now clock.Time) {
	n.trough.beginJob(now)
	n.jobStarted = now
}

// observe reports whether a report may change what the node wants.
func (n *member) observe(now clock.Time, r *wire.Report) bool {
	m := n.enclave.manager
	supply := estimate.Supply{Scarce: slices.ContainsFunc(n.limits, (*limit).isScarce), Tight: n.enclave.tight, Quick: n.enclave.quick, Pace: n.enclave.pace(), Ahead: m.leaderAhead()}
	supply.Rest = restsPerPace * n.enclave.pace()
	if m.backlog.behind { // a swing is over before it sets a pace
		supply.Rest = max(supply.Rest, swingRest)
	}
	if n.isBudgeted() {
		n.thrift.Hear(now, r)
	}
	news := n.estimate.Hear(now, r, supply)
	if news {
		n.wake()
	}
	return news
}

// leaderAhead returns the root leader's clock, less this manager's.
func (m *Manager) leaderAhead() time.Duration { return m.welcome.Stamp.Sub(m.welcomed) }

func (n *member) want() power.Watts {
	if n.trough.moves {
		return n.trough.brought
	}
	if n.isBudgeted() {
		return max(n.thrift.Want, n.trough.brought)
	}
	return max(n.estimate.Want, n.trough.brought)
}

// shownWant returns the want that grants carry, which the node takes to its next manager.
func (n *member) shownWant() power.Watts {
	if n.trough.moves {
		return n.trough.brought
	}
	return n.estimate.Shown()
}

// jobTag returns the short form of the job's key that grants carry.
func (n *member) jobTag() uint32 { return wire.JobTag(n.Job) }

// need returns the node's part in the sharing.
func (n *member) need(most power.Watts) allocate.Need {
	need := allocate.Need{Priority: n.Priority, Span: max(n.Range.Span(), 1), Want: n.want() - n.Floor, Most: n.usableAtPace(most)}
	need.Extra, need.Peak = n.estimate.Extra, n.estimate.Peak-n.Floor
	if n.isBudgeted() {
		need.Extra, need.Keeps, need.Peak = n.thrift.Extra, n.thrift.Keeps, n.thrift.Peak-n.Floor
	}
	return need
}
