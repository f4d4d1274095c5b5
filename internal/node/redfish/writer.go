package redfish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/redfish/bmc"
)

// A setting that does not hold is written again at doubling gaps, up to longestRetry, since each write may wear the BMC's flash.
// They start afresh once it has held for twice that.
const longestRetry = 30 * time.Second

// writer is the part of a driver that changes limits.
type writer struct {
	doubts        doubts
	sent          power.Watts // the highest since a setting last landed. It may be in force, although a newer one is wanted
	retry         retry
	keptOriginals bool
	retired       bool
}

type retry struct {
	setting    power.Watts // of the last write
	tries      int
	last, next clock.Time
}

// target returns the setting that the limits should have.
func (d *driver) target() power.Watts {
	switch {
	case d.off: // It may be switched off in the cluster too, and so boot with only its floor reserved.
		return d.shape.Min
	case d.orders.wanted.serial > d.found.landed.serial:
		return d.orders.wanted.At(now())
	}
	return d.found.landed.At(now())
}

// confirm lets the newest setting land, if the limits show it and no write that may yet land is higher.
func (d *driver) confirm() {
	wanted := d.orders.wanted
	if wanted.serial <= d.found.landed.serial {
		return
	}
	if d.watches() || d.view != nil && !d.off && d.shape.shows(d.view, d.target()) && d.doubts.highest() <= wanted.Cap {
		d.found.landed, d.unfounded, d.sent = wanted, false, 0
	}
}

// mayWrite reports whether the agent is known to be the node's, and for a raise whether the cluster counts it.
func (d *driver) mayWrite(setting power.Watts) bool {
	o, at := d.remote.orders(d.found.life), now()
	for i, l := range d.shape.Limits {
		if allows(l, d.view[i]) < d.shape.share(l, setting) {
			return at < o.raiseUntil && setting <= o.granted && !o.disowned
		}
	}
	return !o.disowned && (at < o.cutUntil || d.record.Owned && d.unchallenged(at))
}

// unchallenged reports whether the roots have had time to say that the agent is a copy. They hear nothing of a node that is off.
func (d *driver) unchallenged(at clock.Time) bool {
	return d.remote.rack.unchallenged(at) && (d.off || at.Sub(d.heard) > verdictWait)
}

// write moves the limits to their target, and reports whether it has sent anything.
func (d *driver) write(ctx context.Context) (sent bool) {
	switch {
	case ctx.Err() != nil:
		return false
	case d.watches():
		return d.retire(ctx)
	case d.view == nil:
		return false
	case d.view.unfit() != nil:
		d.tell(&d.writing, d.view.unfit())
		return false
	case !d.off && (d.found.life == 0 || d.unfounded && d.orders.wanted.serial == 0): // No setting has been asked for.
		return false
	}
	setting := d.target()
	if d.shape.shows(d.view, setting) {
		d.tell(&d.writing, nil)
		return false
	}
	if !d.mayWrite(setting) || !d.mayRetry(setting) {
		return false
	}
	d.publish() // The call may take long.
	err := d.keepOriginals()
	if err == nil {
		err = d.send(ctx, setting)
	}
	if err == nil { // It has its time to show from its answer on.
		d.retry.next = d.retry.next.Add(now().Sub(d.retry.last))
	}
	if err == nil && d.retry.tries > 2 {
		err = errors.New("writes are accepted, but do not read back")
	}
	if (err != nil || d.retry.tries > 1) && !d.off { // Its range may have changed, or it may have rebooted.
		d.doubtShape()
	}
	if err != nil && !d.off {
		d.tell(&d.writing, err)
	}
	return true
}

func (d *driver) mayRetry(setting power.Watts) bool {
	r, at := &d.retry, now()
	if setting != r.setting || at.Sub(r.last) > 2*longestRetry {
		*r = retry{setting: setting}
	}
	if at < r.next {
		return false
	}
	r.tries, r.last, r.next = r.tries+1, at, at.Add(min(max(d.Sheet.Write, time.Second)<<min(r.tries, 8), longestRetry))
	return true
}

func (d *driver) keepOriginals() error {
	if d.keptOriginals {
		return nil
	}
	own := originals{}
	for i, l := range d.shape.Limits {
		own[l.Path] = d.view[i].Value
	}
	if err := own.keep(d.remote.rack.config.State, d.Name); err != nil && !HasWritten(d.remote.rack.config.State, d.Name) {
		return fmt.Errorf("the original limits cannot be saved: %w", err)
	}
	d.keptOriginals = true // A file that is damaged must not stop cuts; `device restore` tells of it.
	return nil
}

// send counts a write, also on disk, before it goes. A stopping agent waits for its answer.
func (d *driver) send(ctx context.Context, setting power.Watts) (err error) {
	d.doubts, d.sent = append(d.doubts, doubt{setting: setting, until: clock.Never}), max(d.sent, setting)
	worst := bmc.Void
	defer func() {
		last := len(d.doubts) - 1
		if d.doubts[last] = (doubt{setting, now().Add(d.Late), worst == bmc.Accepted}); worst == bmc.Void {
			d.doubts = d.doubts[:last]
		}
	}()
	if err := d.saveRecord(); err != nil && setting > d.found.landed.Cap {
		return fmt.Errorf("a raise cannot be recorded: %w", err)
	}
	for i, l := range d.shape.Limits {
		if share := d.shape.share(l, setting); !holds(d.view[i], share) && d.mayWrite(setting) {
			call, cancel := context.WithTimeout(context.WithoutCancel(ctx), d.timeout())
			fate, failure := l.Set(call, share)
			cancel()
			worst, err = max(worst, fate), cmp.Or(err, failure)
		}
	}
	return err
}

// retire gives the node its own limits once the cluster has room, and no earlier write can undo that.
func (d *driver) retire(ctx context.Context) (sent bool) {
	config := &d.remote.rack.config
	if config.Retired != nil && !d.retired && d.off { // No agent speaks for it, so the cluster would never answer.
		d.retired = true
		config.Retired(d.Name, errors.New("it is off, so the cluster cannot be told; power it, or say `wattlease node off` and then give --no-notice"))
	}
	if config.Retired == nil || d.retired || d.view == nil || !d.found.landed.Counted || now() < d.record.Quiet {
		return false
	}
	d.retired = true
	config.Retired(d.Name, restore(ctx, config.State, d.Target, d.client))
	return true
}
