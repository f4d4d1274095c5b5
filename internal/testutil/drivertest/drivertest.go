// Package drivertest holds the tests that every device.Driver must pass. They run on virtual time.
package drivertest

import (
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
)

// Clock is virtual time, which the machine under test must run on.
type Clock struct{}

// Now implements clock.Clock.
func (Clock) Now() clock.Time { return clock.Time(time.Now().UnixNano()) }

// Machine is a node that has just booted, and always wants its highest setting. Its writes take some time.
type Machine struct {
	// Open starts an agent's use of the device, and the function that it returns ends that.
	Open func() (device.Driver, func(), error)
	// Limit returns the setting in force, without asking the driver.
	Limit func() power.Watts
}

const term = 2 * time.Second

// Run runs each test on a new machine.
func Run(t *testing.T, boot func(*testing.T) Machine) {
	for name, test := range map[string]func(*agent){
		"it starts at its lowest setting":              startsLowest,
		"the floor takes over with no agent":           fallsAlone,
		"one agent at a time, and the next inherits":   passesOn,
		"a setting outside the range is rejected":      keepsItsRange,
		"an extension moves only its write's deadline": extends,
		"an extension does not wait for a write":       extendsDuringAWrite,
		"an extension revives nothing":                 revivesNothing,
		"readings are fresh, and follow the setting":   senses,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := &agent{T: t, Machine: boot(t)}
				a.open()
				test(a)
			})
		})
	}
}

// agent uses a driver as a node's agent does.
type agent struct {
	*testing.T
	Machine
	driver   device.Driver
	release  func()
	hardware datasheet.Hardware
	serial   uint64
}

func (a *agent) must(err error) {
	a.Helper()
	if err != nil {
		a.Fatal(err)
	}
}

func (a *agent) open() {
	var err error
	a.driver, a.release, err = a.Open()
	a.must(err)
	a.Cleanup(a.release)
	a.hardware = a.driver.Describe()
	_, a.serial, err = a.driver.Read(a.Context())
	a.must(err)
}

// offer returns a setting with a floor and a cap that are well within the range.
func (a *agent) offer() device.Setting {
	third := a.hardware.Span() / 3
	return device.Setting{Floor: a.hardware.Min + third, Cap: a.hardware.Max - third, Until: Clock{}.Now().Add(term), Enclave: "e001", Manager: 7}
}

func (a *agent) lease() device.Setting {
	s, start := a.offer(), time.Now()
	a.serial++
	a.must(a.driver.Write(a.Context(), a.serial, s))
	if took := time.Since(start).Round(time.Millisecond); took > a.hardware.Write {
		a.Errorf("a write took %v", took)
	}
	a.expect(s, s.Cap)
	return s
}

func (a *agent) expect(held device.Setting, limit power.Watts) {
	a.Helper()
	s, serial, err := a.driver.Read(a.Context())
	if a.must(err); s != held || serial != a.serial || a.Limit() != limit {
		a.Fatalf("it holds %+v under serial %d, and %v is in force; want %+v, %d and %v", s, serial, a.Limit(), held, a.serial, limit)
	}
}

func sleepUntil(at clock.Time) { time.Sleep(at.Sub(Clock{}.Now())) }

func startsLowest(a *agent) {
	if a.must(a.hardware.Check()); a.hardware.ID == 0 || a.Limit() != a.hardware.Min {
		a.Errorf("%+v is at %v", a.hardware, a.Limit())
	}
}

func fallsAlone(a *agent) {
	s := a.lease()
	a.release()
	if sleepUntil(s.Until.Add(-a.hardware.Write)); a.Limit() != s.Cap {
		a.Errorf("it fell early, to %v", a.Limit())
	}
	if sleepUntil(s.Until); a.Limit() != s.Floor {
		a.Errorf("at the deadline it has %v", a.Limit())
	}
}

func passesOn(a *agent) {
	s := a.lease()
	serial, hardware := a.serial, a.hardware
	if _, _, err := a.Open(); err == nil {
		a.Fatal("a second agent was let in")
	}
	a.release()
	time.Sleep(term / 10)
	if a.open(); a.hardware != hardware || a.serial != serial {
		a.Errorf("the next agent finds %+v at serial %d", a.hardware, a.serial)
	}
	a.expect(s, s.Cap)
}

func keepsItsRange(a *agent) {
	s := a.lease()
	low, high, crossed := s, s, s
	low.Floor, high.Cap, crossed.Cap = a.hardware.Min-1, a.hardware.Max+1, s.Floor-1
	for i, bad := range []device.Setting{low, high, crossed} {
		if a.driver.Write(a.Context(), a.serial+1+uint64(i), bad) == nil {
			a.Errorf("it took %+v", bad)
		}
	}
	time.Sleep(a.hardware.Write)
	a.expect(s, s.Cap)
}

func extends(a *agent) {
	s := a.lease()
	time.Sleep(term / 2)
	renewal := device.Setting{Cap: a.hardware.Max, Floor: a.hardware.Max, Until: a.offer().Until, Enclave: "e002", Manager: 8}
	a.must(a.driver.Extend(a.Context(), a.serial+1, renewal))
	a.expect(s, s.Cap)
	a.must(a.driver.Extend(a.Context(), a.serial, renewal))
	renewal.Cap, renewal.Floor = s.Cap, s.Floor
	sleepUntil(s.Until)
	a.expect(renewal, s.Cap)
	sleepUntil(renewal.Until)
	a.expect(renewal, s.Floor)
}

func extendsDuringAWrite(a *agent) {
	s, raise := a.lease(), a.offer()
	raise.Cap = a.hardware.Max
	written := make(chan error)
	go func() { written <- a.driver.Write(a.Context(), a.serial+1, raise) }()
	synctest.Wait()
	s.Until = raise.Until
	a.must(a.driver.Extend(a.Context(), a.serial, s))
	a.expect(s, s.Cap)
	a.must(<-written)
}

func revivesNothing(a *agent) {
	s := a.lease()
	sleepUntil(s.Until)
	a.must(a.driver.Extend(a.Context(), a.serial, a.offer()))
	time.Sleep(term / 2)
	a.expect(s, s.Floor)
}

func senses(a *agent) {
	s, h := a.lease(), a.hardware
	shows := Clock{}.Now().Add(h.Settle + h.Window + h.Sample)
	var last clock.Time
	for last < s.Until.Add(-term/4) {
		r, err := a.driver.Sample(a.Context())
		if a.must(err); r.At <= last || (Clock{}).Now().Sub(r.At) > h.Sample || r.At > shows && r.Draw != s.Cap {
			a.Fatalf("at %d, after a sample of %d, it reads %+v", Clock{}.Now(), last, r)
		}
		last = r.At
	}
}
