package sim

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/guard"
	"wattlease/internal/node/hardware/model"
)

// realNode is a node made of parts, whose limits never expire, behind the production guard and a watchdog. It is its
// agent's device.Device. The node's own model holds the setting that the guard says has landed, and the parts hold the truth.
type realNode struct {
	*node
	realLayout
	storm *storm

	parts       []part
	config      guard.Config
	firstToRise int  // as in divide
	frozen      bool // its kernel hangs
	booting     bool // its guard has not been ready since the reset, so no job runs
	boots       int  // counts its resets

	guard    *guard.Guard // nil while none runs
	ready    bool         // that guard has left Starting
	hangs    int          // faults that keep it from running
	deferred []func()     // what waits for their end
	alarm    clock.Time   // true time of its next step
	ambush   func()       // strikes as it is about to write the floor over a lease that is ending

	watchdog watchdog
	watchedGuard
}

// realLayout is what a real node keeps through a change of its hardware.
type realLayout struct {
	partCount int
	bootDraw  power.Watts // the most that it truly draws from a reset until its guard is ready
}

// watchdog is the hardware's. Its times are true times.
type watchdog struct {
	timeout time.Duration
	firesAt clock.Time // 0 while it is not armed
	open    bool       // the guard that runs has opened it
}

// Write implements device.Device. The node's late writes are those that the guard may yet land.
func (r *realNode) Write(s device.Setting) (uint64, error) {
	r.effect()
	r.writes++
	serial := r.writes
	if s.Cap > s.Floor {
		r.enclave = s.Enclave
	}
	r.late = append(r.late, model.Write{Setting: s, Serial: serial})
	r.tell(func() { _ = r.guard.Write(r.now(), serial, s) }) // an agent believes only what it reads back
	return serial, nil
}

// Extend implements device.Device.
func (r *realNode) Extend(serial uint64, s device.Setting) error {
	r.effect()
	for _, o := range r.w.observers {
		o.extending(r.node, serial, s)
	}
	r.tell(func() { r.guard.Extend(r.now(), serial, s) })
	return nil
}

// tell has the guard take in an event and step, once no fault holds it up. If it has died by then, the event is lost.
func (r *realNode) tell(event func()) {
	switch {
	case r.guard == nil:
	case r.hangs > 0:
		r.deferred = append(r.deferred, event)
	default:
		event()
		r.stepGuard()
	}
}

// tellAfter is tell after a while, for the guard that runs now.
func (r *realNode) tellAfter(d time.Duration, event func()) {
	g := r.guard
	r.afterDelay(d, func() {
		if r.guard == g {
			r.tell(event)
		}
	})
}

func (r *realNode) stepGuard() {
	if s, strike := r.setting, r.ambush; strike != nil && s.Cap > s.Floor && r.now().Add(r.sheet.Write) >= s.Until {
		r.ambush = nil
		strike()
	}
	if r.guard == nil || r.hangs > 0 {
		return
	}
	if next := r.clock.When(r.guard.Step(r.now())); next < r.alarm || r.alarm <= r.w.now {
		r.alarm = next
		r.tellAfter(min(next.Sub(r.w.now), forGood), func() {})
	}
	switch state := r.guard.State(); {
	case state == guard.Stopped:
		r.w.note("the guard of %s has stopped", r)
		r.watchdog = watchdog{}
		r.endGuard()
		r.startGuardAfter(r.storm.duration())
	case state != guard.Starting && state != guard.Stopping:
		r.follow()
	}
}

// follow shows the agent and the checker what the guard says has landed, and lets a new agent in when the guard does.
func (r *realNode) follow() {
	s, serial := r.guard.Read()
	if !r.ready {
		r.w.note("the guard of %s is ready", r)
		r.kill() // an agent begins a new run with each guard
		r.late = nil
	}
	if !r.ready || s != r.setting || serial != r.serial {
		r.late = slices.DeleteFunc(r.late, func(w model.Write) bool { return w.Serial <= serial })
		r.ready, r.booting = true, false
		r.device.Put(r.w.now, model.Write{Setting: s, Serial: serial})
		r.landed()
		r.judge()
	}
	if !r.up && r.downs == 0 {
		r.w.after(0, r.startIfWanted)
	}
}

func (r *realNode) startIfWanted() {
	if r.downs == 0 {
		r.start()
	}
}

// admits reports whether an agent may start. The guard then lands no write of an earlier one.
func (r *realNode) admits() bool {
	if !r.ready || r.hangs > 0 || !r.guard.Admit(r.now()) {
		return false
	}
	r.late = nil
	return true
}

// startGuard starts one with the floor that the last one told an agent of.
func (r *realNode) startGuard() {
	if r.guard != nil || r.unpowered {
		return
	}
	config := r.config
	config.Floor = r.setting.Floor
	g, err := guard.New(config, r)
	if err != nil {
		panic(err) // the parts were cut from a sheet that can be served
	}
	r.w.note("the guard of %s starts", r)
	r.guard, r.alarm = g, clock.Never
	r.stepGuard()
}

func (r *realNode) endGuard() {
	r.guard, r.ready, r.hangs, r.deferred, r.watchdog.open = nil, false, 0, nil, false
}

// hang holds up the guard until the result is called.
func (r *realNode) hang() (resume func()) {
	g := r.guard
	r.hangs++
	r.harm()
	return func() {
		if r.guard != g {
			return
		}
		r.w.note("the guard of %s resumes", r)
		r.harm()
		r.hangs--
		for len(r.deferred) > 0 && r.hangs == 0 {
			event := r.deferred[0]
			r.deferred = r.deferred[1:]
			r.tell(event)
		}
		r.tell(func() {})
	}
}

// Feed implements guard.Hardware. A guard that hangs in the middle of a feed finishes it when it resumes.
func (r *realNode) Feed(timeout time.Duration) {
	r.tellAfter(r.w.span(0, time.Millisecond), func() {
		r.watchdog.timeout, r.watchdog.open = timeout, true
		r.feedWatchdog()
		r.guard.Fed(r.now(), nil)
	})
}

// feedWatchdog does nothing unless a guard has it open.
func (r *realNode) feedWatchdog() {
	if !r.watchdog.open {
		return
	}
	firesAt := r.w.now.Add(r.watchdog.timeout)
	r.watchdog.firesAt = firesAt
	r.w.after(r.watchdog.timeout, func() {
		if r.watchdog.firesAt == firesAt {
			r.judgeWatchdog()
			r.storm.reboot(r, "its watchdog fires")
		}
	})
}

// reset leaves the machine with no guard and no lease, and its parts uncapped.
func (r *realNode) reset() {
	r.endGuard()
	r.boots++
	r.watchdog, r.booting, r.frozen, r.ambush, r.watchedGuard = watchdog{}, true, false, nil, watchedGuard{}
	r.bootDraw = min(r.bootDraw, r.sheet.Max)
	r.installParts()
}

// startGuardAfter starts a guard after a while, unless the machine is reset first.
func (r *realNode) startGuardAfter(d time.Duration) {
	boots := r.boots
	start := func() {
		if r.boots == boots {
			r.startGuard()
		}
	}
	if r.storm.healed {
		r.w.after(min(d, time.Second), start)
	} else {
		r.storm.lasting(d, start)
	}
}
