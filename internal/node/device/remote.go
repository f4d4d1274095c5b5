package device

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// Remote is a Device that is driven over a network, from another machine than its node. No lock can keep a second agent
// from it, so the roots do: its ID is the same on every machine, and they tell an agent that is not the one on record that it is a copy.
type Remote interface {
	Device

	Standing() Standing

	// Granted follows each grant, so that only an agent that has grants raises the device.
	Granted(setting power.Watts, until clock.Time)

	// Disown says that the node is another agent's. The device is then absent, and is written to no more.
	Disown()
}

// Standing is what a Remote knows of its node and of earlier agents. The rack tells of each change.
type Standing struct {
	// Life rises when the device needs a new agent, since Describe or Read has changed by itself. It is 0 until they mean anything.
	Life int
	// Absent says that the node is off or out of reach. Its agent then falls silent, as one on the node would.
	Absent bool
	// Quiet is the time after which no write of an earlier agent can land.
	Quiet clock.Time
	// Foreign says that this machine was not the last to serve the node, and Adopted that an operator has given it the node.
	Foreign, Adopted bool
}
