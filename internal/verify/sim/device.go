package sim

import (
	"errors"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
)

// A node is its agent's device.Device. It adds a fault's flaws to the model of sound hardware.

var errDevice = errors.New("the device refused the write")

// flaws are the ways in which a device does worse than its sheet. The zero value is a
// sound device.
type flaws struct {
	fail, ignore, late float64       // chances for each write; a failed one may land all the same
	lateBy             time.Duration // at most
	takesNoWrite       bool          // though it takes extensions
	absurd             *device.Reading
	stuck              bool // the sensor takes no new samples
}

// Now implements device.Device.
func (n *node) Now() clock.Time {
	n.effect()
	return n.now()
}

// Sense implements device.Device.
func (n *node) Sense() *device.Reading { return &n.reading }

// Describe implements device.Device.
func (n *node) Describe() datasheet.Hardware {
	described := n.sheet.Described(n.id)
	described.Mode, described.Ungated = n.mode, n.ungated
	if n.hidesSettle {
		described.Settle = 0
	}
	return described
}

// Read implements device.Device.
func (n *node) Read() (device.Setting, uint64) {
	n.effect()
	return n.setting, n.serial
}

// Write implements device.Device.
func (n *node) Write(s device.Setting) (serial uint64, err error) {
	n.effect()
	n.writes++
	asked := model.Write{Setting: s, Serial: n.writes}
	lost, delay, err := n.mishap()
	switch {
	case lost, n.flaws.takesNoWrite:
	case delay > 0:
		n.late = append(n.late, asked)
		n.afterDelay(delay, func() {
			if slices.Contains(n.late, asked) {
				n.accept(asked)
			}
		})
	default:
		n.accept(asked)
	}
	return asked.Serial, err
}

// Extend implements device.Device.
func (n *node) Extend(serial uint64, s device.Setting) error {
	n.effect()
	for _, o := range n.w.observers {
		o.extending(n, serial, s)
	}
	n.extensions++
	lost, delay, err := n.mishap()
	switch {
	case lost:
	case delay > 0:
		life, number := n.life, n.extensions
		n.afterDelay(delay, func() {
			if n.life == life && n.extended < number {
				n.extend(number, serial, s)
			}
		})
	default:
		n.extend(n.extensions, serial, s)
	}
	return err
}

// mishap draws what the device's flaws do to one write.
func (n *node) mishap() (lost bool, delay time.Duration, err error) {
	w := n.w
	if w.chance(n.flaws.fail) {
		err = errDevice
	}
	lost = w.chance(n.flaws.ignore) || err != nil && w.chance(0.7)
	if !lost && w.chance(n.flaws.late) {
		delay = w.span(0, n.flaws.lateBy)
	}
	return lost, delay, err
}

// afterDelay has the device do something by itself, and wakes the agent if a write lands.
func (n *node) afterDelay(d time.Duration, f func()) {
	n.w.after(d, func() {
		f()
		if n.unseen {
			n.wake()
		}
	})
}

func (n *node) extend(number, serial uint64, s device.Setting) {
	n.extended = number
	if n.guard != nil {
		n.guard.do(func() { n.guard.Extend(n.now(), serial, s) })
	} else if n.device.Extend(n.w.now, serial, s) {
		n.landed()
	}
}

// accept hands a write to the device. No earlier one can follow it.
func (n *node) accept(asked model.Write) {
	for len(n.late) > 0 && n.late[0].Serial <= asked.Serial {
		n.late = n.late[1:]
	}
	if n.guard != nil {
		n.guard.write(asked)
		return
	}
	n.device.Write(n.w.now, asked)
	n.land()
}

// queued returns the writes that the device has taken, and that have yet to land.
func (n *node) queued() []model.Write {
	if n.guard != nil {
		return n.guard.asked
	}
	return n.device.Queued()
}

// land lands the writes that are due, and comes back for the next.
func (n *node) land() {
	for n.device.Land(n.w.now) {
		n.landed()
	}
	if due := n.device.Due(); due != clock.Never && due != n.landing {
		n.landing = due
		n.afterDelay(due.Sub(n.w.now), n.land)
	}
}

func (n *node) landed() {
	w, old, s := n.w, n.setting, n.device.Landed()
	changed := func() bool { return old.At(n.now()) != n.limit() || old.Floor != s.Floor }
	if w.trace != nil && (w.verbose || changed()) {
		w.note("%s is set to %d W for %v, then %d W, by manager:%d of %s", n, s.Cap, s.Until.Sub(n.now()), s.Floor, s.Manager, s.Enclave)
	}
	n.setting, n.serial, n.unseen = s.Setting, s.Serial, true
	for _, o := range w.observers {
		o.landed(n)
	}
}
