package redfish

import (
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/node/device"
)

// A life is the time for which one agent speaks for a node. It begins with a read of the limits, and ends when the node is off or
// out of reach, or has another range. So no setting or reading from before a repair is ever told as the present one.

// firstLanding is how long a node may take to come down to its grant, if the cluster may not count what it has.
const firstLanding = 10 * time.Second

// followLife begins a life if one is due. Until then the node is silent: the cluster counts what it was last granted, or
// its highest setting if it has shown no limit since it was added or switched on.
func (d *driver) followLife() {
	f := &d.found
	switch {
	case d.off:
		return
	case d.view != nil && (f.life == 0 || d.gone || f.hardware.Range != d.shape.Range):
		if f.hardware.Range = d.shape.Range; d.gone && !d.search.running {
			d.dropShape()
		}
	case f.life > 0 || !d.record.Ungoverned:
		return
	}
	claim := device.Setting{Cap: f.hardware.Max, Floor: f.hardware.Min, Until: clock.Never}
	switch {
	case d.watches():
		claim.Cap, claim.Until, d.unfounded = claim.Floor, 0, false
	case d.record.Setting != nil: // If the limits allow more, the life's first reading says that the node is ungoverned.
		claim = *d.record.Setting
		claim.Floor, claim.Cap = max(claim.Floor, f.hardware.Min), max(claim.Cap, f.hardware.Min)
	default:
		if d.unfounded = true; d.view != nil {
			claim.Cap = max(d.shape.allowed(d.view), claim.Floor)
		}
		d.lookForEarlierAgent()
	}
	if d.record.Ungoverned && d.view == nil {
		d.ungovernedUntil = now().Add(2 * d.timeout())
	}
	f.landed.Setting, f.standing = claim, device.Standing{Foreign: !d.record.Owned, Adopted: d.record.Adopted}
	if !d.watches() {
		f.standing.Quiet = d.record.Quiet
	}
	f.life, d.firstGrant, d.orders, d.gone = f.life+1, 0, asked{}, false
}

// lookForEarlierAgent ends the wait for the writes of an unknown agent, if the limits show that there was none. GPUs always show their highest.
func (d *driver) lookForEarlierAgent() {
	switch {
	case d.record.Owned || d.record.Adopted || d.view == nil || d.record.Quiet <= now():
	case d.view[0].Watts == 0 || d.shape.allowed(d.view) >= d.shape.Max:
		d.record.Quiet = 0
	default:
		cause := fmt.Errorf("they have limits, so an earlier agent's writes may land until `late`, which is %v", d.Late)
		d.remote.rack.notices.add(d.Name, "nodes wait before they are served", cause)
	}
}

// followGrants notes that the roots have taken this machine for the node's.
func (d *driver) followGrants() {
	if d.orders.raiseUntil == 0 {
		return
	}
	if d.firstGrant == 0 {
		d.firstGrant = now()
	}
	d.record.Owned, d.record.Adopted, d.found.standing.Foreign, d.found.standing.Adopted = true, false, false, false
	d.unfounded = d.unfounded && d.orders.granted < d.found.landed.Cap
}

// ungoverned returns why the node may draw more than the cluster counts for it, or nil.
func (d *driver) ungoverned(at clock.Time) error {
	overdue := d.unfounded && d.firstGrant != 0 && at.Sub(d.firstGrant) > firstLanding+d.timeout()
	switch {
	case d.view == nil && (overdue || at < d.ungovernedUntil):
		return errors.New("their limits were last seen above their settings")
	case d.view == nil:
		return nil
	}
	allowed, counted := d.shape.allowed(d.view), max(d.found.landed.Cap, d.sent, d.doubts.highest())
	if overdue {
		counted = d.orders.granted
	}
	switch {
	case allowed <= counted:
		return nil
	case d.view[0].Watts == 0:
		return errors.New("no limit is in force, as after a reboot")
	}
	return errors.New("a limit is above its setting, as if someone else had changed it")
}
