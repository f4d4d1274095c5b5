package agent

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// throttling returns what the node's bound has cost it since the reading before x, as a usage with no draw.
//
// No sensor shows what a throttled node would draw. It is no more than the node's highest setting, and no
// less than it drew earlier under a higher bound, unless its demand has fallen unseen. Those give the range.
func (a *Agent) throttling(now clock.Time, x reading) usage {
	r, span := &a.readings, a.hardware.Span()
	u, estimate := usage{cause: min(a.grant.Cause, wire.NoLease)}, a.grant.Throttling
	if now >= a.writes.landed.Until {
		u.cause, estimate = wire.NoLease, wire.Throttling{}
	}
	bound := r.bound(x.at)
	pinned := r.pinned(x, bound)
	lacks := min(a.grant.Want, a.hardware.Max) - bound
	short, estimated := pinned && wire.Throttled(lacks, span), estimate != wire.Throttling{}
	lowest, _ := r.settings.Between(r.last.at, x.at+1)
	room := max(a.hardware.Max-lowest, 0)
	switch {
	case estimate.Counts(span) && wire.Throttled(room, span):
		u.throttled, u.withheld = min(float32(estimate.Permille)/1000, 1), float32(min(estimate.Lack, room))
	case short && !estimated:
		u.throttled, u.withheld = 1, float32(lacks)
	}

	switch {
	case r.sheet.Flag && !x.flagged: // a raise may have freed it since the reading before
		u.most = float32(max(x.draw-lowest, 0))
	case r.sheet.Flag, short, !estimated:
		u.most = float32(room)
	default:
		u.most = float32(room) * estimate.MostShare()
	}
	if !pinned || r.job != a.grant.Job {
		r.reached, r.job = 0, a.grant.Job
	} else {
		r.reached = max(r.reached, power.Watts(float64(min(x.draw, bound))*(1-r.sheet.Error-r.sheet.Bias)))
	}
	u.least = min(float32(max(r.reached-bound, 0)), u.withheld)
	return u
}
