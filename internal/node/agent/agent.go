// Package agent is a node's side of the lease protocol, as a state machine that
// does no I/O but through its device. It keeps nothing on disk.
package agent

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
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
	Unmoved bool   // as in wire.Announce
	Untold  bool   // as in datasheet.Sheet
	Roots   []netip.AddrPort
	Memory  lease.Memory
	Legacy  []byte // of the node's last agent, if that was stopped in good order

	Quarantined bool // the node's last agent knew its device to be in quarantine
	// KeepQuarantine, if set, is told each time that the next agent's Quarantined changes. It must not block.
	KeepQuarantine func(bool)

	// Failed, if set, is told of the device's errors. An agent can do nothing else about them, since a write may land despite one.
	Failed func(error)
}

// Agent is one run of one node's agent.
type Agent struct {
	sensing
	writes writes

	config      Config
	out         wire.Outbox
	remote      device.Remote // the device, if it is one
	hardware    datasheet.Hardware
	hardwareKey uint32 // its short name in reports

	manager  netip.AddrPort
	fence    lease.Fence
	job      uint32     // as in the last grant
	jobBegan clock.Time // from when its readings are of that job
	joined   uint64     // as in the last call
	doubt    doubt
	called   clock.Time // when a call was last answered
	ackOwed  bool
	counted  power.Watts // about what its manager takes the node to hold
	missed   bool        // the grant before the newest

	sensorAwaited bool        // the manager waits to hear that the sensor has shown a cut
	formerFloor   power.Watts // as in wire.Report

	announcer announcer
	lapses    lapses

	reported  clock.Time  // when a report last asked for a grant
	renewedAt power.Watts // the Landed of that report
	fell      clock.Time  // when a report last told of a fall that was new to its manager
	dip       dip         // the last
	told      clock.Time  // when a report last had news
}

// sensing is the part of an agent that every sample needs, besides the setting in force.
type sensing struct {
	lull       lull
	looked     clock.Time // when the device was last read
	stepped    clock.Time // when Step last read it. Only then is it sure to have had its turn
	grant      grant      // the newest; its Seq is 0 if it came under an earlier fence
	pace       time.Duration
	report     said       // by the last one sent
	crossed    bool       // the last grant was sent before a renewal arrived, so its age shows no queue
	unanswered int        // reports that have asked for a grant since the newest
	lossy      clock.Time // until then, news is repeated until a grant echoes it
	meter      meter
	tallies    tallies
}

// grant is what an agent goes on using of a wire.Grant.
type grant struct {
	Writes                 wire.Writes
	Seq, FloorVersion      uint64
	Floor, Headroom, Want  power.Watts
	Until, Anchor          clock.Time
	Handle                 wire.Handle
	Cause                  wire.Cause
	Witness, Ramped, AtMax bool
	OnTrial                bool
}

// New returns an agent that has no manager yet. It leaves the device as it is, so
// a quick restart costs the node nothing.
func New(config Config, dev device.Device, out wire.Outbox) *Agent {
	hardware, writes := dev.Describe(), newWrites(dev, config.Failed)
	hardware.Untold = config.Untold
	now := dev.Now()
	tallies := newTallies(now)
	tallies.legacy, config.Legacy = decodeLegacy(config.Legacy), nil
	a := &Agent{
		config: config, out: out, hardware: hardware, hardwareKey: hardware.Key(),
		writes: writes, sensing: sensing{looked: now, stepped: now, meter: newMeter(now, dev), tallies: tallies},
	}
	if config.Quarantined {
		a.meter.conduct.resumeTrial(0)
	}
	if remote, isRemote := dev.(device.Remote); isRemote {
		a.beginRemote(remote)
	}
	return a
}

// Step does what is due. It must be called after each new sample, each write that
// lands and each batch of messages, and when the device's clock reads the time returned.
func (a *Agent) Step() clock.Time {
	if a.lull.until != 0 {
		if next, enough := a.Glance(); enough {
			return next
		}
	}
	now := a.look()
	a.stepped = now
	a.keepQuarantine()
	next := a.announce(now)
	if !a.manager.IsValid() {
		return next
	}
	a.lull.next = min(next, a.reportIfDue(now), a.writes.nextLook(now))
	a.lull.until = a.lullEnds(now)
	return a.lull.next
}

// look reads the device, and returns its clock.
func (a *Agent) look() clock.Time {
	now := a.writes.follow()
	// What holds up an agent holds up its device's writes and samples too, so the time by which a step is late counts against neither.
	if due := max(a.looked, a.writes.nextLook(a.stepped)); due < now {
		a.writes.excuse(now, now.Sub(due))
	}
	if due := max(a.looked, a.stepped.Add(lease.NodeRenewal)); due < now {
		a.meter.awaited = a.meter.awaited.Add(now.Sub(due))
	}
	a.looked = now
	a.lapses.follow(now, a.writes.serial, a.writes.landed.Until)
	a.lull = lull{ceiling: a.writes.highestFloor() + a.writes.holding(now)}
	a.sense(now)
	return now
}

// sense takes in the sensor's sample, if it is new.
func (a *Agent) sense(now clock.Time) {
	a.meter.read(now, &a.writes.landed, a.lull.ceiling, a.short())
	a.countReading(now)
}

// short is as in Gauge.Observe.
func (a *Agent) short() bool { return a.grant.Want > a.grant.Floor+a.grant.Headroom }

// Receive takes in an authenticated message. Call Step after a batch of them.
func (a *Agent) Receive(from netip.AddrPort, m wire.Message) {
	if m.Route().Node != a.config.Node {
		return
	}
	a.lull.until = 0
	switch m := m.(type) {
	case *wire.Probe:
		if m.TellRoots {
			a.tellRoots(a.look(), false)
			return
		}
		if m.Recorded {
			if m.Echo == a.config.Run {
				a.announcer.recorded = new(a.fence.Epoch)
			}
			return
		}
		if m.Counted {
			a.tellGuardCounted(m.Echo)
			return
		}
		if m.OnTrial {
			if m.Echo == a.config.Run && !a.meter.conduct.proven {
				a.meter.conduct.resumeTrial(a.meter.covers)
			}
			return
		}
		if m.Fall {
			a.dropKeptSetting(m.Echo)
			return
		}
		if m.Copy && m.Echo == a.config.Run && a.remote != nil { // There is only one node, so no second floor is drawn.
			a.remote.Disown()
			return
		}
		if m.Copy && m.Echo == a.config.Run {
			a.takeOwnID()
		}
		a.doubt.hear(m)
		answer := a.announcement(false)
		answer.Echo = m.Echo
		a.out.Send(from, answer)
	case *wire.Call:
		if (!m.Fence.Less(a.fence) || a.epochIsOver(m)) && a.checkEpoch(m) {
			a.setTiming(a.writes.timing.Slower(m.Timing)) // calls come in any order, so none makes it quicker
			a.followMove(m)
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

// setTiming has the agent wait for the slower of its device's own timings and the registered ones. An
// operator may know that a device takes longer than it says, and it is the agent that frees a cut's watts.
func (a *Agent) setTiming(registered datasheet.Timing) {
	timing := a.hardware.Slower(registered)
	a.writes.timing, a.meter.sheet.Timing, a.meter.untoldSettle = timing, timing, 0
}

// followMove forgets the seconds that another enclave was told of, or both might count them.
// After a takeover they are told again, since the last manager may not have passed them on.
func (a *Agent) followMove(m *wire.Call) {
	stays := m.Joined != 0 && m.Joined == a.joined && m.Fence.Epoch == a.fence.Epoch
	if a.joined = m.Joined; m.Fence != a.fence && !stays {
		a.tallies.seconds.Draws = wire.Seconds{}.Draws
	}
}

// dipMemory is for how long after a fall under a ramp a new manager is told of it.
const dipMemory = 5 * time.Minute

// dip is a fall of the draw under a ramp.
type dip struct {
	at clock.Time
	to power.Watts
}

// heldForDip reports whether a recent dip of the node's job may explain its setting. One under the dip is the work of a cap or a priority.
func (a *Agent) heldForDip(now clock.Time) bool {
	cutFurther := wire.Fell(a.dip.to-a.writes.landed.At(now), a.hardware.Span())
	return a.dip.at > a.jobBegan && now.Sub(a.dip.at) < dipMemory && !cutFurther
}

// answerCall adopts the fence before it reports, so the report covers all that
// earlier managers can ever have granted.
func (a *Agent) answerCall(from netip.AddrPort, fence lease.Fence) {
	now := a.look()
	if fence != a.fence {
		a.config.Memory.Follow(fence)
		a.fence, a.grant.Seq, a.ackOwed, a.unanswered = fence, 0, false, 0
		a.writes.disown()
		if a.heldForDip(now) {
			a.fell = now // so the new manager hears of it too
		}
	}
	a.manager, a.called = from, now
	a.sensorAwaited = a.grant.Seq != 0 // a manager that already serves the node calls for its sensor
	a.send(now, true)
}

// overlooksLapse reports whether, under a ramp, the lease has run out since the report that the grant answers. Such a grant would
// take the node from its floor to its old setting in one jump. It is dropped, and the next report tells the manager of the fall.
func (a *Agent) overlooksLapse(g *wire.Grant) bool {
	if !g.Ramped {
		return false
	}
	now := a.writes.readBack()
	return g.Anchor < a.writes.landed.Until && a.writes.landed.Until <= now
}

func (a *Agent) take(g *wire.Grant) {
	a.setTiming(g.Timing)
	now := a.writes.device.Now()
	if g.Until <= now {
		return
	}
	if a.overlooksLapse(g) {
		a.unanswered = 0 // the manager is there, so the next report need not back off
		return
	}
	a.missed = a.grant.Seq > 0 && g.Seq > a.grant.Seq+1
	if a.missed {
		a.lossy = now.Add(lossMemory)
	}
	if g.FloorVersion != a.grant.FloorVersion {
		a.formerFloor = a.grant.Floor
	}
	if a.job != g.Job {
		a.job, a.jobBegan = g.Job, now.Add(a.meter.sheet.Window+2*a.meter.sheet.Sample)
	}
	a.crossed = g.Anchor == a.grant.Anchor && g.Pace == 0 && now.Sub(a.reported) < unqueuedTrip
	a.ackOwed, a.counted = g.Ack, max(a.counted, g.Headroom)
	a.grant = grant{
		Seq: g.Seq, FloorVersion: g.FloorVersion, Floor: g.Floor, Headroom: g.Headroom, Want: g.Want, Until: g.Until, Anchor: g.Anchor,
		Handle: g.Handle, Cause: g.Cause, Witness: g.Witness, Ramped: g.Ramped, AtMax: g.AtMax, OnTrial: g.OnTrial, Writes: g.Writes,
	}
	limit := a.meter.conduct.hear(now, g, a.meter.covers)
	a.pace = min(g.Pace, lease.NodeTerm/2)
	if a.unanswered > 0 || a.reported > g.Anchor {
		// An answer that is slow has been in a queue, which news would only lengthen.
		a.pace = max(a.pace, min(4*(now.Sub(g.Anchor)-unqueuedTrip), lease.NodeRenewal))
	}
	a.unanswered = 0
	a.announcer.noteGrant(now, g.Moved)
	a.tallies.hear(now, g, a.sensorLag())
	setting := device.Setting{Cap: limit, Floor: g.Floor, Until: g.Until, Enclave: g.Enclave, Manager: g.Manager}
	if g.Keep {
		setting.Until = clock.Never
	}
	if a.remote != nil {
		a.remote.Granted(setting.Cap, g.Until)
	}
	a.writes.reprieve = g.Reprieve
	a.writes.take(setting, receipt{g.Seq, g.FloorVersion}, g.Anchor)
}
