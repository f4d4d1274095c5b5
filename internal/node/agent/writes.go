package agent

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
)

const (
	// maxWrites bounds what is remembered for a device that takes no writes.
	maxWrites = 256
	// stalled is how overdue a write may be before operators are told. Less would
	// report a device that only hiccups.
	stalled = time.Second
)

// writes tracks grants on their way into the device, and the settings that the node
// may still be drawing after they were replaced.
type writes struct {
	device device.Device
	failed func(error) // may be nil
	timing datasheet.Timing
	// linger is how long the node may go on drawing a setting that has run out, on the device's clock. The agent
	// cannot tell whether a real node's guard has written the floor or hangs, so it waits for the watchdog too.
	linger time.Duration
	// sure is when all that an earlier agent replaced has settled. Until then this one cannot
	// say what the node holds, so it acknowledges nothing. It does ask for renewals.
	sure clock.Time

	landed device.Setting // as last read back
	serial uint64         // of landed
	// recent are the writes that may yet land, the one in force, and those that have
	// not settled, oldest first.
	recent []write
	// granted is the newest grant under the agent's fence. Its Until is 0 if there is none.
	granted device.Setting
	acked   receipt
	behind  clock.Time // since when the device has not had the newest grant; Never if it has
}

// receipt names a grant. Its seq is 0 for none.
type receipt struct{ seq, floorVersion uint64 }

type write struct {
	Cap, Floor power.Watts
	Until      clock.Time // the latest deadline that it may have been given
	receipt
	serial   uint64
	asked    clock.Time
	replaced clock.Time // when a later write was seen to have landed; Never until then
}

func newWrites(dev device.Device, failed func(error)) writes {
	h := dev.Describe()
	w := writes{device: dev, failed: failed, timing: h.Timing, linger: lease.Settling(h.Watchdog + h.Settle), behind: clock.Never}
	w.landed, w.serial = dev.Read()
	w.sure = dev.Now().Add(lease.Settling(w.timing.Settle))
	w.recent = []write{{Cap: w.landed.Cap, Floor: w.landed.Floor, Until: w.landed.Until, serial: w.serial, replaced: clock.Never}}
	return w
}

// take starts to put a grant into the device. Its anchor is the reading that it answers.
func (w *writes) take(s device.Setting, r receipt, anchor clock.Time) {
	now := w.readBack()
	w.granted = s
	if last := len(w.recent) - 1; last >= 0 && w.serves(now, &w.recent[last]) {
		// A renewal must not queue behind the slow write that it repeats.
		w.recent[last].receipt = r
	} else if len(w.recent) < maxWrites && !w.comesTooLate(now, anchor) {
		// An error changes nothing here: the write may land all the same.
		serial, err := w.device.Write(s)
		w.tell(err)
		w.recent = append(w.recent, write{s.Cap, s.Floor, s.Until, r, serial, now, clock.Never})
	}
}

func (w *writes) tell(err error) {
	if err != nil && w.failed != nil {
		w.failed(err)
	}
}

// comesTooLate reports whether the newest grant has too little time left to be worth a write. If a
// cut came next, it could not be extended, and on a slow device it would run out before that cut
// had landed. So the node keeps its setting until a fresh grant, as if this one had been lost.
func (w *writes) comesTooLate(now, anchor clock.Time) bool {
	if now >= w.landed.Until {
		return false
	}
	left, needed, coming := w.granted.Until.Sub(now), lease.Landing(w.timing), w.landed.Cap
	if last := len(w.recent) - 1; last >= 0 && w.recent[last].serial > w.serial {
		needed, coming = needed*3/2, min(coming, w.recent[last].Cap) // it has to wait for that write first
	}
	if w.granted.Cap <= coming || w.granted.Floor != w.landed.Floor {
		// A cut or a new floor is too late only if it was held up. A successor gives no more time until its cuts land.
		return anchor.Add(lease.NodeTerm).Sub(now) < lease.Landing(w.timing)
	}
	return left < needed
}

// serves reports whether a write gives the node its newest grant, or soon will.
func (w *writes) serves(now clock.Time, o *write) bool {
	if o.serial == w.serial {
		return sameWatts(&w.landed, &w.granted) && now < w.landed.Until
	}
	// A write cannot be extended before it lands, nor afterwards if a cut has come. So one whose own
	// deadline may not last until that cut has landed too is made again, with the later deadline.
	brief := o.Until.Sub(o.asked) < lease.Landing(w.timing)*3/2
	if brief && w.granted.Until > o.Until {
		return false
	}
	return o.Cap == w.granted.Cap && o.Floor == w.granted.Floor && now.Sub(o.asked) < lease.Landing(w.timing)
}

func sameWatts(a, b *device.Setting) bool { return a.Cap == b.Cap && a.Floor == b.Floor }

// follow brings the account up to date with the device, and the device's deadline
// with the newest grant. It reads the clock last, so that no landing is dated too early.
func (w *writes) follow() (now clock.Time) {
	now = w.readBack()
	if w.extend(now) {
		now = w.readBack()
	}
	return now
}

func (w *writes) readBack() (now clock.Time) {
	w.landed, w.serial = w.device.Read()
	now = w.device.Now()
	for i := range w.recent {
		if o := &w.recent[i]; o.serial < w.serial {
			o.replaced = min(o.replaced, now)
		}
	}
	w.forget(now)
	// A grant is acknowledged only when it or a later one has landed, and all before it have settled.
	// Any sooner, and a lowered floor would be freed while the node still draws the old one.
	if now >= w.sure && len(w.recent) > 0 && w.recent[0].serial <= w.serial {
		w.acked = w.recent[0].receipt
	}
	if w.granted.Until <= now || sameWatts(&w.landed, &w.granted) {
		w.behind = clock.Never
	} else {
		w.behind = min(w.behind, now)
	}
	return now
}

// forget drops the writes that the node can no longer draw.
func (w *writes) forget(now clock.Time) {
	if len(w.recent) == 0 {
		return
	}
	settle, newest, kept := lease.Settling(w.timing.Settle), &w.recent[len(w.recent)-1], 0
	for i := range w.recent {
		o := &w.recent[i]
		// A write that lands after its deadline still sets its floor. If it were forgotten, the next
		// lowering of the floor would be acknowledged at once, with the old one still settling.
		covered := o.serial < newest.serial && o.Floor <= newest.Floor
		tooLate := o.serial > w.serial && now.Sub(o.Until) >= w.linger
		if tooLate && covered || o.replaced <= now.Add(-settle) {
			continue
		}
		if kept < i {
			w.recent[kept] = *o
		}
		kept++
	}
	w.recent = w.recent[:kept]
}

// extend gives the setting in force the newest grant's deadline, and reports whether
// it asked the device to.
func (w *writes) extend(now clock.Time) bool {
	// A setting above the newest grant must run out on its old deadline. If the cut
	// never landed, renewals would otherwise keep the old watts alive for good.
	within := w.landed.Cap <= w.granted.Cap && w.landed.Floor == w.granted.Floor
	o := w.inForce()
	if !within || o == nil {
		return false
	}
	if w.landed.Until <= now || w.granted.Until <= o.Until {
		return false
	}
	o.Until = w.granted.Until
	w.tell(w.device.Extend(w.serial, w.granted)) // the next renewal tries again
	return true
}

// inForce returns the write that was last read back, or nil if it is not remembered.
func (w *writes) inForce() *write {
	for i := range w.recent {
		if o := &w.recent[i]; o.serial == w.serial {
			return o
		}
	}
	return nil
}

// holding returns the most above its floor that the node may draw from now on.
func (w *writes) holding(now clock.Time) power.Watts {
	most := w.landed.At(now) - w.landed.Floor
	for i := range w.recent {
		o := &w.recent[i]
		if now.Sub(o.Until) < w.linger && now.Sub(o.replaced) < lease.Settling(w.timing.Settle) {
			most = max(most, o.Cap-o.Floor)
		}
	}
	return most
}

// obeying reports whether the setting in force is that of a grant under the agent's fence.
// No write from before that grant can land any more.
func (w *writes) obeying(now clock.Time) bool {
	o := w.inForce()
	return now < w.landed.Until && o != nil && o.seq != 0
}

// highestFloor returns the highest floor that the node may draw from now on.
func (w *writes) highestFloor() power.Watts {
	highest := w.landed.Floor
	for i := range w.recent {
		o := &w.recent[i]
		highest = max(highest, o.Floor)
	}
	return highest
}

// nextSettled returns when the oldest replaced setting will have settled.
func (w *writes) nextSettled(now clock.Time) clock.Time {
	if now < w.sure {
		return w.sure
	}
	if len(w.recent) == 0 || w.recent[0].replaced == clock.Never {
		return clock.Never
	}
	return w.recent[0].replaced.Add(lease.Settling(w.timing.Settle))
}

// failing reports whether the device has long been without the newest grant.
func (w *writes) failing(now clock.Time) bool {
	return w.behind < now.Add(-lease.Landing(w.timing)-stalled)
}

// disown keeps an earlier manager's grants from being acknowledged to its successor,
// or extended after the successor has been told what the node holds.
func (w *writes) disown() {
	w.acked, w.granted = receipt{}, device.Setting{}
	for i := range w.recent {
		w.recent[i].receipt = receipt{}
	}
}
