// Package agent is a node's side of the lease protocol, as a state machine that
// does no I/O but through its device. It keeps nothing on disk.
package agent

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/base/warm"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// Config describes one run of one node's agent.
type Config struct {
	Node    string
	Serial  uint64 // of its key
	Version string // of its program
	Run     uint64 // random, and not 0
	Roots   []netip.AddrPort
	// Failed, if set, hears of the device's errors. An agent can do nothing else about them, since a write may land despite one.
	Failed func(error)
}

// Agent is one run of one node's agent.
type Agent struct {
	config      Config
	out         wire.Outbox
	hardware    datasheet.Hardware
	hardwareKey uint32 // its short name in reports

	manager netip.AddrPort
	fence   lease.Fence
	grant   terms // the newest; its Seq is 0 if it came under an earlier fence
	pace    time.Duration
	ackOwed bool

	writes    writes
	meter     meter
	announcer announcer
	tallies   tallies
	readings  readings

	report     statement  // the last one sent
	reported   clock.Time // when a report last asked for a grant
	unanswered int        // such reports since the newest grant
	told       clock.Time // when a report last had news
	lossy      clock.Time // until then, news is repeated until a grant shows that it was heard
}

// terms is what an agent keeps of a wire.Grant, beside the setting. With thousands of
// agents on one machine, every byte that a step loads takes time.
type terms struct {
	Seq             uint64
	Anchor, Until   clock.Time
	Want            power.Watts
	Throttling      wire.Throttling
	Job             uint32
	Cause           wire.Cause
	Witness, Ramped bool
}

// New returns an agent that has no manager yet. It leaves the device as it is, so
// a quick restart costs the node nothing.
func New(config Config, dev device.Device, out wire.Outbox) *Agent {
	a := &Agent{config: config, out: out, hardware: dev.Describe(), writes: newWrites(dev, config.Failed)}
	now, hardware := dev.Now(), &a.hardware
	a.hardwareKey, a.meter = hardware.Key(), newMeter(now, dev, hardware)
	a.tallies = tallies{id: uint32(config.Run), past: newPast(now, hardware.Timing)}
	a.readings = readings{sheet: &hardware.Sheet, settings: device.HistoryOf(now, hardware.Max)}
	return a
}

// Step does what is due. It must be called after each new sample, each write that
// lands and each batch of messages, and when the device's clock reads the time returned.
func (a *Agent) Step() clock.Time {
	now := a.look()
	next := a.announce(now)
	if !a.manager.IsValid() {
		return next
	}
	return min(next, a.reportIfDue(now))
}

// Warm loads what the next Step or Receive is likely to use. It is for processes with many agents.
func (a *Agent) Warm(depth warm.Depth) {
	if depth == warm.Own {
		warm.Up(a)
		return
	}
	stretches := a.tallies.past.stretches
	warm.Keep(warm.Ends(stretches[max(len(stretches)-2, 0):]) + warm.Ends(a.writes.recent) +
		warm.Ends(a.meter.settings) + warm.Ends(a.meter.ceilings) + warm.Ends(a.readings.settings))
}

// look reads the device, and returns its clock.
func (a *Agent) look() clock.Time {
	now := a.writes.follow()
	a.meter.read(now, a.writes.landed.At(now), a.writes.highestFloor()+a.writes.holding(now), a.grant.Want > a.writes.granted.Cap)
	a.countReading(now)
	return now
}

// Receive takes in an authenticated message. Call Step after a batch of them.
func (a *Agent) Receive(from netip.AddrPort, m wire.Message) {
	if m.Route().Node != a.config.Node {
		return
	}
	switch m := m.(type) {
	case *wire.Probe:
		a.out.Send(from, a.announcement(false))
	case *wire.Call:
		if !m.Fence.Less(a.fence) {
			a.answerCall(from, m.Fence)
		}
	case *wire.Ping:
		a.out.Send(from, (*wire.Pong)(m))
	case *wire.Grant:
		// A grant for an earlier run may come from a manager that has been deposed
		// since, under a fence that this run never learned to refuse.
		if m.Run == a.config.Run && m.Fence == a.fence && m.Seq > a.grant.Seq {
			a.take(m)
		}
	}
}

// answerCall adopts the fence before it reports, so the report covers all that
// earlier managers can ever have granted.
func (a *Agent) answerCall(from netip.AddrPort, fence lease.Fence) {
	now := a.look()
	if fence != a.fence {
		a.fence, a.grant.Seq, a.ackOwed, a.unanswered = fence, 0, false, 0
		a.writes.disown()
	}
	a.manager = from
	a.send(now, true)
}

func (a *Agent) take(g *wire.Grant) {
	now := a.look()
	if g.Until <= now {
		return
	}
	if a.grant.Seq > 0 && g.Seq > a.grant.Seq+1 {
		a.lossy = now.Add(lossMemory)
	}
	a.grant = terms{
		Seq: g.Seq, Anchor: g.Anchor, Until: g.Until, Want: g.Want, Throttling: g.Throttling,
		Job: g.Job, Cause: g.Cause, Witness: g.Witness, Ramped: g.Ramped,
	}
	a.ackOwed = g.Ack
	a.pace = min(g.Pace, lease.NodeTerm/2)
	if a.unanswered > 0 || a.reported > g.Anchor {
		// An answer that is slow has been in a queue, which news would only lengthen.
		a.pace = max(a.pace, min(4*(now.Sub(g.Anchor)-unqueuedTrip), lease.NodeRenewal))
	}
	a.unanswered = 0
	a.announcer.noteGrant(now)
	a.tallies.hear(now, g)
	setting := device.Setting{Cap: g.Floor + g.Headroom, Floor: g.Floor, Until: g.Until, Enclave: g.Enclave, Manager: g.Manager}
	a.writes.take(setting, receipt{g.Seq, g.FloorVersion}, g.Anchor)
}
