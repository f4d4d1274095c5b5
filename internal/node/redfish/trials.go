package redfish

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/proof"
	"wattlease/internal/protocol/lease"
)

// One sound part can make a whole node follow its setting. So each limit is tried, as under a guard.

// trials has what the readings have shown of each limit, by its path.
type trials map[string]*trial

type trial struct {
	proof    proof.Proof
	untested bool // as in device.Reading

	limit power.Watts // as last read
	read  clock.Time
	// The draw may show a limit of up to former until then.
	former      power.Watts
	formerUntil clock.Time
}

// follow completes the reading of a view with where the parts stand.
func (all trials) follow(r *device.Reading, s *shape, v view, sheet datasheet.Sheet) {
	// A BMC answers with the last value that it has, which may be a sample old.
	reach := lease.Settling(sheet.Settle+sheet.Window) + 2*sheet.Sample
	for i, l := range s.Limits {
		t := all[l.Path]
		if t == nil {
			t = new(trial)
			all[l.Path] = t
		}
		limit := allows(l, v[i])
		switch highest := t.highest(r.At, limit, reach); {
		case v[i].Draw == 0 || v[i].Watts == 0:
			t.proof.Interrupt()
		case proof.Exceeds(sheet.Sensor, v[i].Draw, highest):
			t.proof, t.untested = proof.Proof{}, true
		default:
			rating := proof.Rating{Sensor: sheet.Sensor, Span: l.Range.Span(), Window: sheet.Window, Reach: lease.Landing(sheet.Timing) + reach}
			t.proof.Observe(rating, proof.Sample{At: r.At, Draw: v[i].Draw, Limit: limit, Setting: limit})
			t.untested = t.untested && !t.proof.Complete()
		}
		t.proof.Tell(&r.Parts, i)
	}
	for _, t := range all { // with any that the BMC no longer lists
		r.Untested = r.Untested || t.untested
	}
}

// highest takes in a limit that was read, and returns the highest that can show in the reading beside it.
func (t *trial) highest(at clock.Time, limit power.Watts, reach time.Duration) power.Watts {
	if at >= t.formerUntil {
		t.former = 0
	}
	if t.read == 0 || at.Sub(t.read) > reach { // it may have had any limit meanwhile
		t.limit = power.Max
	}
	if limit < t.limit {
		t.former, t.formerUntil = max(t.former, t.limit), at.Add(reach)
	}
	t.limit, t.read = limit, at
	return max(limit, t.former)
}
