package datasheet

import (
	"fmt"
	"time"
)

// MaxWatchdog is the longest timeout of a watchdog that a guard may enforce behind.
const MaxWatchdog = 2 * time.Second

// Guard describes the process that stands between a real node's agent and its hardware.
// It is zero for a simulated device, which falls to its floor by itself.
type Guard struct {
	// Watchdog is for how long a hung guard or kernel may keep a setting past its
	// deadline, in true time. Then the node goes down.
	Watchdog time.Duration `cbor:",omitempty"`
	// Shadow says that the guard only reads, so that no setting limits the node's draw.
	Shadow bool `cbor:",omitempty"`
}

// Guarded reports whether the machine is a real one.
func (g Guard) Guarded() bool { return g != Guard{} }

// Check returns why a machine with this guard cannot be served, or nil.
func (g Guard) Check() error {
	if g.Watchdog < 0 || g.Watchdog > MaxWatchdog {
		return fmt.Errorf("a watchdog's timeout must be at most %v, not %v", MaxWatchdog, g.Watchdog)
	}
	return nil
}

// BeforeGuards returns the hardware as it is shown to roots that know nothing of guards. They would not wait for
// its watchdog, so a real node has only its highest setting: they reserve that much, refuse to serve it, and warn of it.
func (h Hardware) BeforeGuards() Hardware {
	if h.Guarded() {
		h.Min, h.Guard = h.Max, Guard{}
	}
	return h
}
