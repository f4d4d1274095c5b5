package agent

import (
	"cmp"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/proof"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A manager grants a node that is under test a little headroom. Once a load is held at that setting, the agent takes the device
// down to its floor and back. It may always use less than its grant, and the watts stay the node's meanwhile, so no step waits for room.

// longestRest bounds the time between two steps down. The rests grow, so that a test which a load cannot decide costs few writes.
const longestRest = 30 * time.Second

// retryFor is for how long after the first step down a busy part may get another, before it is taken for idle. One stall of its
// load can spoil a step. With more, a slow device's test would outlast the time for which its manager holds a job.
const retryFor = 20 * time.Second

// trial is one test of the device.
type trial struct {
	floor     power.Watts
	lowers    bool        // the next grant is to be used only for its floor
	asked     power.Watts // of the device
	askedAt   clock.Time
	tries     int        // how often it has stepped down
	tried     clock.Time // when it last did
	began     clock.Time // and first
	averaging bool       // some part needs more readings, by the last

	whole      proof.Proof // of a device that has no parts
	held       uint64      // the parts that were at their limits in the last reading
	busy       uint64      // and in any under the test's upper setting
	disturbed  clock.Time  // when one last left its limit
	rose, fell uint64      // the parts that have followed a step, as in device.Parts
}

// setting returns what to put into the device for a grant.
func (t *trial) setting(now clock.Time, g *wire.Grant) power.Watts {
	setting := g.Floor + g.Headroom
	if t.floor = g.Floor; t.lowers && (!g.Rests || t.asked == t.floor) {
		setting = t.floor
	}
	if setting != t.asked {
		if t.asked, t.askedAt = setting, now; t.lowers && setting == t.floor {
			t.tries, t.tried, t.began = t.tries+1, now, cmp.Or(t.began, now)
		}
	}
	return setting
}

// measure returns where a device that tells of no parts stands, as if it were its only part.
func (t *trial) measure(r proof.Rating, at clock.Time, draw power.Watts, throttled bool) (parts device.Parts) {
	t.whole.Observe(r, proof.Sample{At: at, Draw: draw, Throttled: throttled, Limit: t.asked, Setting: t.asked})
	t.whole.Tell(&parts, 0)
	return parts
}

// observe takes in a reading, and chooses the next setting. It waits for every part, unless some are too late to be following.
func (t *trial) observe(r proof.Rating, at clock.Time, parts device.Parts) (stepIsOver bool) {
	if t.tries > 0 { // A manager's step may come just as a job starts or ends.
		t.rose, t.fell = t.rose|parts.Rose&t.fell, t.fell|parts.Fell
	}
	allHeld := parts.Held != 0 && parts.Held == parts.Limited
	if t.held&^parts.Held != 0 { // A guard may share the setting out anew, and the parts then need their time again.
		t.disturbed = at
	}
	if t.held, t.averaging = parts.Held, parts.Averaging != 0; t.asked > t.floor {
		t.busy |= parts.Held
	}
	wait := r.Reach + proof.Dwell
	if t.averaging || !allHeld && at.Sub(max(t.askedAt, t.disturbed)) <= wait && at.Sub(t.askedAt) <= 3*wait {
		return false
	}
	rested := t.tries == 0 || at.Sub(t.tried) >= min(r.Reach<<min(t.tries-1, 16), longestRest)
	t.lowers = parts.Held != 0 && t.asked-t.floor >= lease.Trial(r.Span)/2 && rested
	return true
}

// followed returns the parts that have followed a step each way.
func (t *trial) followed() uint64 { return t.rose & t.fell }

// awaitsBusyPart reports whether a part that has missed a step is to get another.
func (t *trial) awaitsBusyPart(at clock.Time) bool {
	return t.busy&^t.followed() != 0 && at.Sub(t.began) < retryFor
}
