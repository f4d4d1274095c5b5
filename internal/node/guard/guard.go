// Package guard makes a device that falls to its floor by itself out of parts whose limits never expire.
// It is a state machine that does no I/O, which guardd runs on a real node.
//
// Nothing stands behind it. If the guard or the kernel hangs, the parts keep their limits,
// so the node's parent must keep its last grant reserved for as long as it is silent.
package guard

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
)

// Hardware is what a guard acts on. No call blocks or calls the guard back. Each is answered once, later,
// or never if it hangs. A part has one call under way at a time.
type Hardware interface {
	// SetLimit writes a part's limit and reads it back. Limited answers it.
	SetLimit(part int, limit power.Watts)
	// ReadLimit reads a part's limit. Limited answers it.
	ReadLimit(part int)
}

// State is where a guard stands.
//
//	Starting ──▶ Guarding ◀──▶ Failing
//	    └────────────┴─────┬──────┘
//	                   Stopping ──▶ Stopped
type State string

// The states of a guard.
const (
	Starting State = "starting" // the floor has yet to read back and settle
	Guarding State = "guarding" // the parts read back within the lease or at the floor
	Failing  State = "failing"  // some part does not obey, and the others cannot make up for it
	Stopping State = "stopping" // Stop has been called, and the floor has yet to read back
	Stopped  State = "stopped"  // it has, and no call is under way
)

// Guard holds one node within its lease. Call Step after each of its other methods.
type Guard struct {
	config   Config
	sheet    datasheet.Sheet
	lead     time.Duration // as Config.lead returns it
	hardware Hardware
	state    State

	// landed is the last write that every part has been seen to obey, and newest the last that was asked
	// for. They are the same once it has landed. Until then the node's parent counts both.
	landed, newest write
	// replaced is the highest of the writes in between, which the parent counts too. The parts may have begun to take it.
	replaced device.Setting

	parts       []part
	budget      power.Watts // the setting that the parts' shares were made for, less the rest of the node
	demandIsNew bool        // there has been a reading since they were made

	sensors  []sensor // the parts', and then the meter's
	reading  device.Reading
	unbilled float64 // joules that the readings' rounding has left over

	awaitedNewer bool    // the next reading has waited for newer samples already
	pastWithheld history // of its readings
	pastSensed   history // of leastToMeter
	stillness    stillness
	pastMetered  history // of its meter's samples

	lostCaughtPart bool // an earlier guard caught a part that this one has not found, and so cannot test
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
	g := &Guard{config: config, sheet: sheet, lead: config.lead(), hardware: hardware, state: Starting}
	floor := config.Floor
	if floor < sheet.Min || floor > sheet.Max {
		floor = sheet.Min
	}
	g.landed.Setting = device.Setting{Cap: floor, Floor: floor}
	g.newest = g.landed
	shortestWindow := sheet.Window
	for _, p := range config.Parts {
		shortestWindow = min(shortestWindow, p.Window)
	}
	for _, p := range config.Parts {
		handover := lease.Settling(p.Settle + p.Sample + p.Window - shortestWindow)
		g.parts = append(g.parts, part{Rating: p, demand: unknownDemand(p.Max), handover: handover, limit: unknown})
		g.sensors = append(g.sensors, sensor{Timing: p.Timing, failure: errSilent})
	}
	if config.Meter != nil {
		g.sensors = append(g.sensors, sensor{Timing: config.Meter.Timing, failure: errSilent})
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
// It does not wait for a part that is stuck, once the reading shows that, since only an agent can tell the cluster.
// Read then shows what the parts may hold as a setting that has run out, which the node's parent counts until a write replaces it.
func (g *Guard) Admit(now clock.Time) bool {
	if !g.serving() {
		return false
	}
	if g.landed.Until == 0 { // the parts may have had any limits until just now, and readings still show those
		g.landed.Until = now
	}
	g.replaced = device.Setting{}
	g.newest = g.landed
	if g.fits(now, now.Add(g.lead)) {
		return true
	}
	if !g.onlyStuckPartsExceed(now) || g.reading.Draw < g.held(now) {
		return false
	}
	g.landed.Cap, g.landed.Until = max(g.landed.Cap, min(g.held(now), g.sheet.Max)), min(g.landed.Until, now)
	g.newest = g.landed
	return true
}

// onlyStuckPartsExceed reports whether the guard is failing though each part that obeys is within its share of the floor.
func (g *Guard) onlyStuckPartsExceed(now clock.Time) bool {
	falling := func(p part) bool { return p.fault(now) == nil && p.held(now) > p.target }
	return g.state == Failing && g.budget == g.landed.Floor-g.config.Rest && !slices.ContainsFunc(g.parts, falling)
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
	if !s.Kept() {
		s.Until = withinTerm(now, s.Until)
	}
	if g.newest.serial != g.landed.serial && g.newest.At(now) >= g.replaced.At(now) {
		g.replaced = g.newest.Setting
	}
	g.newest = write{s, serial}
	return nil
}

// Extend gives the write with that serial the deadline, enclave and manager of s, if it is in force and has
// not run out. A fall to the floor that has begun ahead of the deadline is undone.
func (g *Guard) Extend(now clock.Time, serial uint64, s device.Setting) {
	if serial != g.landed.serial || now >= g.landed.Until || !g.serving() {
		return
	}
	s.Cap, s.Floor, s.Until = g.landed.Cap, g.landed.Floor, withinTerm(now, s.Until)
	g.landed.Setting = s
	if g.newest.serial == serial {
		g.newest = g.landed
	}
}

// withinTerm keeps the fall to the floor from depending on the agent's being right. No true deadline is later.
func withinTerm(now, until clock.Time) clock.Time { return min(until, now.Add(lease.NodeTerm)) }

// Stop begins the last fall to the floor. It is split evenly, since nothing will follow the parts' demand.
func (g *Guard) Stop() {
	if g.state == Stopped {
		return
	}
	g.state, g.newest, g.budget = Stopping, g.landed, 0
	g.newest.Until = 0
	for i := range g.parts {
		g.parts[i].demand = unknownDemand(g.parts[i].Max)
		g.parts[i].doubt() // A limit that was reverted since it was last read would stay so.
	}
}

// Step does what is due, and returns when to call it next.
func (g *Guard) Step(now clock.Time) (next clock.Time) {
	if g.state == Stopped {
		return clock.Never
	}
	// The floor's write starts ahead of the deadline, so that it has landed by then.
	setting := g.newest.At(now.Add(g.lead))
	g.plan(setting - g.config.Rest)
	g.setTargets(now)
	next = g.driveParts(now)
	if g.newest.serial != g.landed.serial && g.obeyed(now) {
		g.landed, g.replaced = g.newest, device.Setting{}
	}
	if g.state = g.nextState(now); g.state == Stopped {
		return clock.Never
	}
	if fall := g.newest.Until.Add(-g.lead); fall > now {
		next = min(next, fall)
	}
	return min(next, g.failSilentSensors(now))
}

func (g *Guard) nextState(now clock.Time) State {
	switch {
	case g.state == Stopping && g.held(now) <= g.landed.Floor && g.finished():
		return Stopped
	case g.state == Stopping, g.state == Starting && (!g.obeyed(now) || g.bound(now) > g.landed.Floor):
		return g.state
	case g.fits(now, now):
		return Guarding
	}
	return Failing
}

// fits reports whether all that the parts may hold now is within what the node is allowed at some time.
func (g *Guard) fits(now, at clock.Time) bool {
	return g.held(now) <= max(g.landed.At(at), g.replaced.At(at), g.newest.At(at))
}
