// Package cause names what keeps watts from a node. `why`, jobs' records, `job check` and the page all take their names from Of.
//
// Of has two halves, since no one process knows a past second whole. A node's manager works out its Kind for each grant, and the
// agent counts throttled time by kind. The roots know which Bounds held at that time, and name the kind by them.
package cause

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// The codes, as the API and the records have them.
const (
	Cap          = "cap"
	Limit        = "limit"
	Site         = "site"
	Circuit      = "circuit"
	Ramp         = "ramp"
	HoldOff      = "hold_off"
	JobMax       = "job_max"
	UnderMinimum = "under_minimum"
	CatchingUp   = "catching_up"
	NoLease      = "no_lease"
	Departing    = "departing"
)

// Cause is one thing that holds nodes back.
type Cause struct {
	Code    string
	Limit   string `cbor:",omitempty"` // the named limit, be it on the machine, the circuit or the site
	Circuit string `cbor:",omitempty"`
}

// Node is how the sharing stands for one node.
type Node struct {
	Priority     power.Priority
	Level        water.Level // the machine's
	Departing    bool        // its device has not followed its grants
	UnderMinimum bool        // its job's minimum has given way
	InCircuit    bool        // a circuit holds it under its want and under Level, or holds the nodes that it keeps in lockstep with
	Ramped       bool        // the machine has a ramp
	Ramping      bool        // which sets Level
}

// Bounds says what stands in the place of the cap, and of one circuit's own limit, at some time.
type Bounds struct {
	Recovering bool   // a recovery keeps all nodes at their floors
	Limit      string // the named limit that is under the cap and all others

	Site      bool   // the site leaves this hall less than its own ceiling
	SiteLimit string // as Limit, at the site

	Circuit      string // the one that holds the node, if that is known
	CircuitLimit string // as Limit, on that circuit
}

// Of returns what keeps a node from getting more.
func Of(n Node, b Bounds) Cause { return b.Name(n.Kind()) }

// Met returns the level at which a node of some priority has its want.
func Met(p power.Priority) water.Level { return water.Level(water.TierOf(p) + 1) }

// Kind is the first half of Of.
func (n Node) Kind() wire.Cause {
	switch {
	case n.Departing:
		return wire.Departing
	case n.UnderMinimum:
		return wire.UnderMinimum
	case n.InCircuit:
		return wire.ByCircuit
	case n.Level < Met(n.Priority) && !n.Ramping:
		return wire.ByCap
	case n.Ramped && n.Level < water.TierSpare: // or it is held where it dipped to
		return wire.ByRamp
	}
	return wire.CatchingUp
}

// Name is the second half of Of.
func (b Bounds) Name(kind wire.Cause) Cause {
	switch {
	case kind == wire.Departing:
		return Cause{Code: Departing}
	case b.Recovering: // a lease would not free the node either
		return Cause{Code: HoldOff}
	case kind == wire.NoLease:
		return Cause{Code: NoLease}
	case kind == wire.UnderMinimum:
		return Cause{Code: UnderMinimum}
	case kind == wire.ByCircuit:
		return Cause{Code: Circuit, Circuit: b.Circuit, Limit: b.CircuitLimit}
	case kind == wire.ByRamp:
		return Cause{Code: Ramp}
	case kind != wire.ByCap:
		return Cause{Code: CatchingUp}
	case b.Site:
		return Cause{Code: Site, Limit: b.SiteLimit}
	case b.Limit != "":
		return Cause{Code: Limit, Limit: b.Limit}
	}
	return Cause{Code: Cap}
}
