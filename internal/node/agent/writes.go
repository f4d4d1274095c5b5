package agent

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const (
	// maxWrites bounds what is remembered for a device that takes no writes.
	maxWrites = 256
	// stalledAfter is how overdue a write may be before operators are told. Less would
	// report a device that only hiccups.
	stalledAfter = time.Second
	// watchGap spaces the looks at a device whose write is overdue. With more, a few turns of a starved agent would add up to stalledAfter.
	watchGap = 50 * time.Millisecond
)

// writes tracks grants on their way into the device, and the settings that the node
// may still be drawing after they were replaced.
type writes struct {
	landed device.Setting // as last read back
	serial uint64         // of landed

	device device.Device
	failed func(error) // as in Config
	timing datasheet.Timing
	began  clock.Time

	// recent are the writes that may yet land, the one in force, and those that have
	// not settled, oldest first.
	recent []write
	// granted is the newest grant under the agent's fence. Its Until is 0 if there is none.
	granted  device.Setting
	reprieve wire.Reprieve // that came with granted
	acked    receipt
	behind   clock.Time // since when the device has owed the oldest grant that it lacks; Never if it has the newest
	overdue  overdue

	provenFloor power.Watts // the last that a report could acknowledge; 0 for none
}

// receipt names a grant. Its seq is 0 for none.
type receipt struct{ seq, floorVersion uint64 }

type write struct {
	device.Setting // with the latest deadline that it may have been given
	receipt
	serial   uint64
	asked    clock.Time
	owed     clock.Time // asked, but later by the agent's pauses since
	replaced clock.Time // when a later write was seen to have landed; Never until then
}

func newWrites(dev device.Device, failed func(error)) writes {
	w := writes{device: dev, failed: failed, timing: dev.Describe().Timing, behind: clock.Never}
	w.landed, w.serial = dev.Read()
	w.began = dev.Now()
	w.recent = []write{{Setting: w.landed, serial: w.serial, replaced: clock.Never}}
	return w
}

// sure returns when all that an earlier agent replaced has settled. Until then this one cannot
// say what the node holds, so it acknowledges nothing. It does ask for renewals.
func (w *writes) sure() clock.Time { return w.began.Add(lease.Settling(w.timing.Settle)) }

// take starts to put a grant into the device. Its anchor is the reading that it answers.
func (w *writes) take(s device.Setting, r receipt, anchor clock.Time) {
	now := w.readBack()
	w.granted = s
	if last := len(w.recent) - 1; last >= 0 && w.serves(now, &w.recent[last]) {
		// A renewal must not queue behind the slow write that it repeats.
		w.recent[last].receipt = r
	} else if !w.comesTooLate(now, anchor) && w.makeRoom() {
		w.begin(now, s, r)
	}
}

func (w *writes) begin(now clock.Time, s device.Setting, r receipt) {
	// An error changes nothing here: the write may land all the same.
	serial, err := w.device.Write(s)
	w.tell(err)
	w.recent = append(w.recent, write{s, r, serial, now, now, clock.Never})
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
	if !w.timing.HasTimer() { // its settings have no deadline, and a write may take longer than a whole lease
		return false
	}
	if w.granted.Floor != w.landed.Floor || now >= w.landed.Until {
		return false
	}
	end := w.granted.Until
	if w.granted.Cap <= w.landed.Cap {
		// A cut is too late only if it was held up. A successor gives no more time until its cuts land.
		end = anchor.Add(lease.NodeTerm)
	}
	return end.Sub(now) < lease.Landing(w.timing)
}

// serves reports whether a write gives the node its newest grant, or soon will.
func (w *writes) serves(now clock.Time, o *write) bool {
	if o.Kept() != w.granted.Kept() {
		return false
	}
	if o.serial == w.serial {
		return sameWatts(&w.landed, &w.granted) && now < w.landed.Until
	}
	// A write cannot be extended before it lands, nor afterwards if a cut has come. So one whose own
	// deadline may not last until that cut has landed too is made again, with the later deadline.
	brief := o.Until.Sub(o.asked) < lease.Landing(w.timing)*3/2
	if brief && w.granted.Until > o.Until {
		return false
	}
	return sameWatts(&o.Setting, &w.granted) && now.Sub(o.asked) < lease.Landing(w.timing)
}

func sameWatts(a, b *device.Setting) bool { return a.Cap == b.Cap && a.Floor == b.Floor }

// inForce returns the place in recent of the write that has landed last, or -1.
func (w *writes) inForce() int {
	for i := range w.recent {
		if w.recent[i].serial == w.serial {
			return i
		}
	}
	return -1
}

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
	settle := lease.Settling(w.timing.Settle)
	kept := 0
	for i := range w.recent {
		o, newest := &w.recent[i], &w.recent[len(w.recent)-1]
		// A write that lands after its deadline still sets its floor. If it were forgotten, the next
		// lowering of the floor would be acknowledged at once, with the old one still settling.
		covered := o.serial < newest.serial && o.Floor <= newest.Floor
		tooLate := o.serial > w.serial && now.Sub(o.Until) >= settle
		if tooLate && covered {
			w.overdue = overdue{max(w.overdue.headroom, o.Cap-o.Floor), max(w.overdue.serial, o.serial)}
		}
		if tooLate && covered || o.replaced <= now.Add(-settle) {
			continue
		}
		if kept++; kept <= i {
			w.recent[kept-1] = *o
		}
	}
	w.recent = w.recent[:kept]
	// A grant is acknowledged only when it or a later one has landed, and all before it have settled.
	// Any sooner, and a lowered floor would be freed while the node still draws the old one.
	if now >= w.sure() && len(w.recent) > 0 && w.recent[0].serial <= w.serial {
		w.acked = w.recent[0].receipt
		if w.recent[0].serial > w.overdue.serial {
			w.overdue = overdue{}
		}
	}
	w.noteLag(now)
	return now
}

// noteLag keeps track of how late the device is. Under a stream of new grants a sound device
// never has the newest, so each write that lands leaves it owing only those that were asked later.
// It owes no grant that came too late to be written.
func (w *writes) noteLag(now clock.Time) {
	if w.granted.Until <= now || sameWatts(&w.landed, &w.granted) {
		w.behind = clock.Never
		return
	}
	w.behind = min(w.behind, now)
	switch i := w.inForce(); {
	case i < 0 || !sameWatts(&w.recent[i].Setting, &w.landed):
	case i == len(w.recent)-1:
		w.behind = clock.Never
	case w.behind <= w.recent[i].owed:
		w.behind = w.recent[i+1].owed
	}
}

// extend gives the setting in force the newest grant's deadline, and reports whether
// it asked the device to.
func (w *writes) extend(now clock.Time) bool {
	extended := w.granted
	extended.Until = w.mayLastUntil()
	if extended.Kept() { // only a write ends a deadline, since an extension is never acknowledged
		return false
	}
	i := w.inForce()
	if i < 0 || w.landed.Until <= now || extended.Until <= w.recent[i].Until {
		return false
	}
	w.recent[i].Until = extended.Until
	w.tell(w.device.Extend(w.serial, extended)) // the next renewal tries again
	return true
}

// mayLastUntil returns the deadline that the newest grant allows the setting in force, or 0. One that is above
// that grant gets no more than a reprieve. If the cut never landed, renewals would otherwise keep the old watts alive for good.
func (w *writes) mayLastUntil() clock.Time {
	switch {
	case w.landed.Cap <= w.granted.Cap && w.landed.Floor == w.granted.Floor:
		return w.granted.Until
	case w.landed.Cap-w.landed.Floor <= w.reprieve.Headroom:
		return w.reprieve.Until
	}
	return 0
}

// holding returns the most above its floor that the node may draw from now on.
func (w *writes) holding(now clock.Time) power.Watts {
	most := w.landed.At(now) - w.landed.Floor
	for i := range w.recent {
		o := &w.recent[i]
		if now.Sub(min(o.Until, o.replaced)) < lease.Settling(w.timing.Settle) {
			most = max(most, o.Cap-o.Floor)
		}
	}
	return most
}

// obeying reports whether the setting in force is that of a grant under the agent's fence.
// No write from before that grant can land any more.
func (w *writes) obeying(now clock.Time) bool {
	i := w.inForce()
	return now < w.landed.Until && i >= 0 && w.recent[i].seq != 0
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
	if now < w.sure() {
		return w.sure()
	}
	if len(w.recent) == 0 || w.recent[0].replaced == clock.Never {
		return clock.Never
	}
	return w.recent[0].replaced.Add(lease.Settling(w.timing.Settle))
}

// steadyUntil returns until when the account stays as it is, unless a grant comes or the device changes.
func (w *writes) steadyUntil(now clock.Time) clock.Time {
	if w.behind != clock.Never {
		return now
	}
	for i := range w.recent {
		if o := &w.recent[i]; o.serial > w.serial || o.serial < w.serial && o.Until < o.replaced {
			return now // it has yet to land, or had run out and so settles out of turn
		}
	}
	return min(w.landed.Until, w.nextSettled(now))
}

// failing reports whether the device has long owed a grant.
func (w *writes) failing(now clock.Time) bool {
	return w.behind < now.Add(-lease.Landing(w.timing)-stalledAfter)
}

// nextLook returns when the next step must come, if the time until then is to count against the device.
func (w *writes) nextLook(stepped clock.Time) clock.Time {
	if w.behind == clock.Never {
		return clock.Never
	}
	return max(w.behind.Add(lease.Landing(w.timing)), stepped).Add(watchGap)
}

// excuse takes a pause of the agent off the time for which the device has owed a grant.
func (w *writes) excuse(now clock.Time, pause time.Duration) {
	if w.behind != clock.Never {
		w.behind = min(w.behind.Add(pause), now)
	}
	for i := range w.recent {
		w.recent[i].owed = min(w.recent[i].owed.Add(pause), now)
	}
}

// disown keeps an earlier manager's grants from being acknowledged to its successor,
// or extended after the successor has been told what the node holds.
func (w *writes) disown() {
	w.acked, w.granted, w.reprieve = receipt{}, device.Setting{}, wire.Reprieve{}
	for i := range w.recent {
		w.recent[i].receipt = receipt{}
	}
}
