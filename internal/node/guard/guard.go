// Package guard makes a device that falls to its floor by itself out of limits that never expire and a
// watchdog. It is a state machine that does no I/O: guardd runs it on a real node, and the simulator on a model.
package guard

import (
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
)

// Hardware is what a guard acts on. No call blocks or calls the guard back. Each is answered once, later,
// or never if it hangs. A part has one call under way at a time, and so has the watchdog.
type Hardware interface {
	// SetLimit writes a part's limit and reads it back. Limited answers it.
	SetLimit(part int, limit power.Watts)
	// ReadLimit reads a part's limit. Limited answers it.
	ReadLimit(part int)
	// Feed starts the watchdog's time afresh, and arms it if it is not armed. Fed answers it.
	Feed(timeout time.Duration)
}

// State is where a guard stands.
//
//	Starting ──▶ Guarding ◀──▶ Failing
//	    └────────────┴─────┬──────┘
//	                   Stopping ──▶ Stopped
type State string

// The states of a guard.
const (
	Starting State = "starting" // the floor has yet to read back and settle, or the watchdog to be armed
	Guarding State = "guarding" // the parts read back within the lease or at the floor
	Failing  State = "failing"  // they do not, so the watchdog is not being fed; or it takes no feeds
	Stopping State = "stopping" // Stop has been called, and the floor has yet to read back
	Stopped  State = "stopped"  // it has, and no call is under way, so the watchdog may be disarmed
)

// Guard holds one node within its lease. Call Step after each of its other methods.
type Guard struct {
	config   Config
	sheet    datasheet.Sheet
	hardware Hardware
	state    State

	// landed is the last write that every part has been seen to obey, and newest the last that was asked
	// for. They are the same once it has landed. Until then the node's parent counts both.
	landed, newest write
	// replaced is the highest of the writes in between, which the parent counts too. The parts may have begun to take it.
	replaced device.Setting

	parts    []part
	budget   power.Watts // what the parts' targets add up to
	watchdog watchdog
	sensing  sensing
}

type write struct {
	device.Setting
	serial uint64
}

// New returns a guard that will put the floor in force.
func New(config Config, hardware Hardware) (*Guard, error) {
	sheet, err := config.Sheet()
	if err != nil {
		return nil, err
	}
	g := &Guard{config: config, sheet: sheet, hardware: hardware, state: Starting}
	floor := config.Floor
	if floor < sheet.Min || floor > sheet.Max {
		floor = sheet.Min
	}
	g.landed.Setting = device.Setting{Cap: floor, Floor: floor}
	g.newest = g.landed
	for _, p := range config.Parts {
		g.parts = append(g.parts, part{Sheet: p, steady: p.Max, want: p.Max, limit: unknown})
	}
	g.sensing.sensors = make([]sensor, len(g.parts))
	if config.Meter != nil {
		g.sensing.sensors = append(g.sensing.sensors, sensor{})
	}
	return g, nil
}

// State returns where the guard stood after its last Step.
func (g *Guard) State() State { return g.state }

func (g *Guard) serving() bool { return g.state == Guarding || g.state == Failing }

// Read returns the last write that has landed, as last extended.
func (g *Guard) Read() (device.Setting, uint64) { return g.landed.Setting, g.landed.serial }

// Admit drops an earlier agent's write that has not landed, and reports whether a new agent may begin.
// That agent will count only what Read shows, so it must wait while a part may hold more. It also waits if
// the floor's write is due and has not landed: the write that is dropped may have put that off until too late.
func (g *Guard) Admit(now clock.Time) bool {
	if !g.serving() {
		return false
	}
	g.replaced = device.Setting{}
	g.newest = g.landed
	return g.fits(now, now.Add(g.sheet.Write))
}

// Write asks for a setting, in place of any that has yet to land.
func (g *Guard) Write(now clock.Time, serial uint64, s device.Setting) error {
	switch {
	case !g.serving():
		return fmt.Errorf("the guard is %s", g.state)
	case serial <= g.newest.serial:
		return errors.New("a later write has been asked for already")
	case s.Floor < g.sheet.Min || s.Cap < s.Floor || s.Cap > g.sheet.Max:
		return fmt.Errorf("a cap of %v with a floor of %v does not fit the node's range, %v to %v", s.Cap, s.Floor, g.sheet.Min, g.sheet.Max)
	}
	s.Until = withinTerm(now, s.Until)
	if g.newest.serial != g.landed.serial && g.newest.At(now) >= g.replaced.At(now) {
		g.replaced = g.newest.Setting
	}
	g.newest = write{s, serial}
	return nil
}

// Extend gives the write with that serial the deadline, enclave and manager of s, if it is in force and has
// not run out. A fall to the floor that has begun ahead of the deadline is undone. No deadline is brought
// forward, since the watchdog may have been fed on the strength of it.
func (g *Guard) Extend(now clock.Time, serial uint64, s device.Setting) {
	if serial != g.landed.serial || now >= g.landed.Until || !g.serving() {
		return
	}
	s.Cap, s.Floor, s.Until = g.landed.Cap, g.landed.Floor, max(withinTerm(now, s.Until), g.landed.Until)
	g.landed.Setting = s
	if g.newest.serial == serial {
		g.newest = g.landed
	}
}

// withinTerm keeps the fall to the floor from depending on the agent's being right. No true grant is longer.
func withinTerm(now, until clock.Time) clock.Time { return min(until, now.Add(lease.NodeTerm)) }

// Stop begins the last fall to the floor. It is split evenly, since nothing will follow the parts' demand.
func (g *Guard) Stop() {
	if g.state == Stopped {
		return
	}
	g.state, g.newest, g.budget = Stopping, g.landed, 0
	g.newest.Until = 0
	for i := range g.parts {
		g.parts[i].steady, g.parts[i].want = g.parts[i].Max, g.parts[i].Max
		g.parts[i].doubt() // a limit that was reverted since it was last read would stay so, with no watchdog
	}
}

// Step does what is due, and returns when to call it next.
func (g *Guard) Step(now clock.Time) (next clock.Time) {
	if g.state == Stopped {
		return clock.Never
	}
	// The floor's write starts ahead of the deadline, so that it has landed by then.
	setting := g.newest.At(now.Add(g.sheet.Write))
	if g.watchdog.broken(now) {
		setting = g.newest.Floor
	}
	g.plan(setting - g.config.Rest)
	next = g.driveParts(now)
	if g.newest.serial != g.landed.serial && g.watchdog.covers(now, g.newest.Setting) && g.obeyed(now) {
		g.landed, g.replaced = g.newest, device.Setting{}
	}
	if g.state = g.nextState(now); g.state == Stopped {
		return clock.Never
	}
	for _, at := range [...]clock.Time{g.feed(now), g.newest.Until.Add(-g.sheet.Write)} {
		if at > now {
			next = min(next, at)
		}
	}
	return next
}

func (g *Guard) nextState(now clock.Time) State {
	switch {
	case g.state == Stopping && g.held(now) <= g.landed.Floor && g.finished() && g.watchdog.armed && !g.watchdog.busy:
		return Stopped
	case g.state == Stopping, g.state == Starting && (!g.watchdog.armed || g.bound(now) > g.landed.Floor):
		return g.state
	case g.fits(now, now) && !g.watchdog.broken(now):
		return Guarding
	}
	return Failing
}

// fits reports whether all that the parts may hold now is within what the node is allowed at some time.
func (g *Guard) fits(now, at clock.Time) bool {
	return g.held(now) <= max(g.landed.At(at), g.replaced.At(at), g.newest.At(at))
}
