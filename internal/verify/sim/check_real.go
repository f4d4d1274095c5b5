package sim

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/state"
)

const (
	// watchdogLimit is how much longer the promises let a node keep a setting if its guard or kernel hangs, or a part fails.
	watchdogLimit = 2 * time.Second
	// harmMemory is how long a fault may show: a feed that it has delayed, and then a watchdog's timeout.
	harmMemory = 2*watchdogLimit + 500*time.Millisecond
)

// watchedGuard is what the checker knows of a real node since its last reset.
type watchedGuard struct {
	harmed   clock.Time // when a fault last struck its guard or parts; 0 for never
	reverted clock.Time // until then a part may have a limit that no guard wrote
	enclave  string     // of the last lease that its guard was given
}

func (r *realNode) harm() { r.harmed = r.w.now }

func (r *realNode) harmedLately() bool { return r.harmed != 0 && r.w.now.Sub(r.harmed) <= harmMemory }

// sound reports whether the guard has been running and its parts obeying, so that no promise has the watchdog's time added.
func (r *realNode) sound() bool {
	return r.ready && r.hangs == 0 && !r.harmedLately()
}

// counts reports whether the parts' limits are the guard's doing. One that was reverted or is held from outside is an overdraw.
func (r *realNode) counts() bool { return !r.booting && r.held == 0 && r.w.now >= r.reverted }

// limits returns the setting that the parts truly have.
func (r *realNode) limits() power.Watts { return r.sum((*part).limit) }

// judge demands that the parts keep to a setting that has landed or is on its way, for no longer than the promises allow.
func (r *realNode) judge() {
	r.storm.changed = true
	then := r.clock.Reading(r.w.now.Add(-watchdogLimit))
	if r.sound() {
		then = r.now().Add(lease.NodeTerm - longestLease)
	}
	allowed := r.setting.At(then)
	for i := range r.late {
		allowed = max(allowed, r.late[i].At(then))
	}
	if r.counts() && r.limits() > allowed {
		r.w.fail("floor_on_cutoff", "the parts of %s are limited to %d W, but it has no setting above %d W", r, r.limits(), allowed)
	}
}

// judgeWatchdog is called as it fires.
func (r *realNode) judgeWatchdog() {
	r.judge()
	if r.hangs == 0 && !r.harmedLately() {
		r.w.fail("guard", "the watchdog of %s fired, with no fault of its guard or its parts", r)
	}
}

// addParts adds to a node's potentials what its parts may really draw, and what it would if it rebooted now.
// Their watts above what is reserved for it must be in the ledger of the enclave that granted them.
func (r *realNode) addParts(set, most *potential, reserved power.Watts) {
	most.boot, most.setting = r.bootDraw, max(most.setting, r.bootDraw)
	if !r.counts() {
		return
	}
	if r.sound() {
		set.setting = max(set.setting, r.limits())
	}
	bound := r.sum(func(p *part) power.Watts { return p.Bound(r.w.now) })
	if bound <= most.setting {
		return
	}
	most.setting = bound
	if above := bound - max(most.floor, most.boot, reserved); above > 0 {
		most.headroom = max(most.headroom, above)
		most.draws(r.enclave)
	}
}

// delivered returns the node's bound as its jobs see it. If a part is held back, that is what the parts draw.
func (n *node) delivered() power.Watts {
	if r := n.real; r != nil && r.held == 0 {
		drawn := r.sum(func(p *part) power.Watts { return min(p.Demand(r.w.now), p.Bound(r.w.now)) })
		if drawn < r.sum(func(p *part) power.Watts { return p.Demand(r.w.now) }) {
			return drawn
		}
	}
	return n.bound()
}

// bootFloor returns the floor that a real node has on account of its boot, which a lower highest setting cannot undo.
func (n *node) bootFloor(own *state.Node) power.Watts {
	if n.real != nil && own.Sheet.Boot == 0 {
		return n.sheet.Max
	}
	return 0
}
