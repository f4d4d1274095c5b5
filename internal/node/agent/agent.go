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

const (
	// Reports that get no answer back off from firstGap, so as not to add to an overload.
	firstGap = 25 * time.Millisecond
	// They are retry apart from lastChance before a write would come too late to save the lease.
	retry, lastChance = 40 * time.Millisecond, 290 * time.Millisecond
	// A slow device is renewed sooner by its write time, up to earliest. After a takeover its lease
	// has to last until cuts have landed.
	earliest = 100 * time.Millisecond
	// brisk is the longest round trip that shows no queue on the way.
	brisk = 30 * time.Millisecond
	// News is told once and needs no answer, since the next renewal repeats it. It asks for that
	// renewal itself if the grant is stale. For lossMemory after a grant has gone missing,
	// it always does, and is retried like one.
	stale      = lease.NodeRenewal * 7 / 10
	lossMemory = 10 * time.Second
	// leeway is how early or late a report may go, to share a wake-up with a sample.
	leeway = 25 * time.Millisecond
)

// Config describes one run of one node's agent.
type Config struct {
	Node    string
	Serial  uint64 // of its key
	Version string // of its program
	Run     uint64 // random, and not 0
	Roots   []netip.AddrPort
}

// Agent is one run of one node's agent.
type Agent struct {
	config   Config
	out      wire.Outbox
	hardware datasheet.Hardware
	key      uint32 // of hardware

	manager netip.AddrPort
	fence   lease.Fence
	grant   wire.Grant // the newest; its Seq is 0 if it came under an earlier fence
	pace    time.Duration
	ackOwed bool

	writes    writes
	meter     meter
	announcer announcer
	tallies   tallies

	report     wire.Report // the last one sent
	reported   clock.Time  // when a report last asked for a grant
	unanswered int         // such reports since the newest grant
	lossy      clock.Time  // until then, news is repeated until a grant echoes it
}

// New returns an agent that has no manager yet. It leaves the device as it is, so
// a quick restart costs the node nothing.
func New(config Config, dev device.Device, out wire.Outbox) *Agent {
	hardware, writes := dev.Describe(), newWrites(dev)
	now := dev.Now()
	return &Agent{
		config: config, out: out, hardware: hardware, key: hardware.Key(),
		writes: writes, meter: newMeter(now, dev), tallies: tallies{nextID: uint32(config.Run)},
	}
}

// Step does what is due. It must be called after each new sample, each write that
// lands and each batch of messages, and when the device's clock reads the time returned.
func (a *Agent) Step() clock.Time {
	now := a.look()
	next := a.announce(now)
	if !a.manager.IsValid() {
		return next
	}
	renew := now >= a.nextRenewal(now).Add(-leeway)
	mayTell := a.unanswered == 0 && now.Sub(a.report.Clock) >= a.pace // or news would undo the back-off
	tell := mayTell && (a.hasNews(a.report.Belief.Want) || a.fellUnderRamp(now))
	switch {
	case (renew || tell) && a.giveBack(now):
		return now.Add(firstGap) // or sooner, when the write lands
	case renew || tell:
		a.send(now, renew || now.Sub(a.grant.Anchor) > stale)
	case a.ackOwed && a.writes.acked.seq != a.report.Acked, mayTell && a.landingAwaited(now):
		a.send(now, false)
	}
	if a.ackOwed {
		next = min(next, a.writes.nextSettled(now))
	}
	if hurry := a.hurry(); hurry >= now {
		next = min(next, hurry.Add(leeway))
	}
	return min(next, a.nextRenewal(now).Add(leeway))
}

// giveBack lowers the setting of a node that has exactly what it wanted and now wants less, and
// reports whether it did. The report of its new want then frees the watts, with no cut to
// acknowledge. That takes a device which obeys at once.
func (a *Agent) giveBack(now clock.Time) bool {
	w, instant := &a.writes, a.hardware.Write+a.hardware.Settle == 0
	satisfied := w.obeying(now) && w.landed == w.granted && w.granted.Cap == a.grant.Want
	lower := w.granted
	lower.Cap = max(a.meter.gauge.Belief().Want, lower.Floor)
	suits := instant && a.unanswered == 0 // a node that gets no answers could not get the watts back
	if !suits || !satisfied || lower.Cap >= w.granted.Cap {
		return false
	}
	w.take(lower, receipt{a.grant.Seq, a.grant.FloorVersion}, a.grant.Anchor)
	return true
}

// landingAwaited reports whether the manager has yet to hear of a cut that has landed, and may be
// waiting for that before it gives a full term. A successor does.
func (a *Agent) landingAwaited(now clock.Time) bool {
	w := &a.writes
	short := a.grant.Until < a.grant.Anchor.Add(lease.NodeTerm)
	untold := !a.report.Obeying || w.landed.Cap-w.landed.Floor < a.report.Landed
	return short && untold && w.obeying(now)
}

// look reads the device, and returns its clock.
func (a *Agent) look() clock.Time {
	now := a.writes.follow()
	a.meter.read(now, a.writes.landed)
	if a.meter.sampled > a.tallies.counted {
		a.countReading(now)
	}
	return now
}

// hasNews reports whether a manager that knows of that want should be told the new one.
func (a *Agent) hasNews(known power.Watts) bool {
	return a.meter.gauge.News(known, a.grant.Floor+a.grant.Headroom)
}

// fellUnderRamp reports a fall of the draw since the last report that a ramp must hear of, even if the want stays up.
func (a *Agent) fellUnderRamp(now clock.Time) bool {
	if !a.grant.Ramped {
		return false
	}
	fall, noise := a.report.Draw-a.meter.present(now), 2*a.hardware.Error*float64(a.report.Draw)
	return wire.Fell(fall, a.hardware.Span()) && float64(fall) > noise
}

// hurry returns when the lease in the device is about to end.
func (a *Agent) hurry() clock.Time { return a.writes.landed.Until.Add(-lastChance - a.hardware.Write) }

// nextRenewal returns when the next report that asks for a grant is due.
func (a *Agent) nextRenewal(now clock.Time) clock.Time {
	gap := max(min(firstGap<<min(a.unanswered, 8), lease.NodeRenewal), a.pace)
	if a.hurry() <= now && now < a.writes.landed.Until {
		gap = retry + a.pace/4
	}
	if now < a.lossy && a.hasNews(a.grant.Want) {
		return a.reported.Add(gap)
	}
	return max(a.reported.Add(gap), a.grant.Anchor.Add(lease.NodeRenewal-min(a.hardware.Write, earliest)))
}

// Receive takes in an authenticated message. Call Step after a batch of them.
func (a *Agent) Receive(from netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.Probe:
		if m.Node == a.config.Node {
			a.out.Send(from, a.announcement(false))
		}
	case *wire.Call:
		if m.Node == a.config.Node && !m.Fence.Less(a.fence) {
			a.answerCall(from, m.Fence)
		}
	case *wire.Ping:
		if m.Node == a.config.Node {
			a.out.Send(from, (*wire.Pong)(m))
		}
	case *wire.Grant:
		// A grant for an earlier run may come from a manager that has been deposed
		// since, under a fence that this run never learned to refuse.
		if m.Node == a.config.Node && m.Run == a.config.Run && m.Fence == a.fence && m.Seq > a.grant.Seq {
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
	a.grant, a.ackOwed = *g, g.Ack
	a.pace = min(g.Pace, lease.NodeTerm/2)
	if a.unanswered > 0 || a.reported > g.Anchor {
		// An answer that is slow has been in a queue, which news would only lengthen.
		a.pace = max(a.pace, min(4*(now.Sub(g.Anchor)-brisk), lease.NodeRenewal))
	}
	a.unanswered = 0
	a.announcer.noteGrant(now)
	a.meter.gauge.SetJob(now, g.Job)
	a.tallies.setJob(now, a.hardware.Sample, g.Job)
	setting := device.Setting{Cap: g.Floor + g.Headroom, Floor: g.Floor, Until: g.Until, Enclave: g.Enclave, Manager: g.Manager}
	a.writes.take(setting, receipt{g.Seq, g.FloorVersion}, g.Anchor)
}

func (a *Agent) send(now clock.Time, renew bool) {
	w := &a.writes
	a.report = wire.Report{
		Node: a.config.Node, Serial: a.config.Serial, Run: a.config.Run, Hardware: a.key, Fence: a.fence, Clock: now,
		Acked: w.acked.seq, FloorVersion: w.acked.floorVersion, Holding: w.holding(now), Landed: w.landed.At(now) - w.landed.Floor, Until: w.landed.Until,
		Draw: a.meter.present(now), Belief: a.meter.gauge.Belief(), Departing: w.failing(now) || a.meter.overdrawn(now), Renew: renew,
		Obeying: w.obeying(now), Unsure: now < w.sure, Within: a.meter.within, Fell: a.fellUnderRamp(now),
	}
	if a.unanswered == 0 { // or they would be spent on a manager that may be dead
		a.report.Tallies = a.tallies.report(now)
	}
	a.ackOwed = a.ackOwed && a.report.Acked != a.grant.Seq
	if renew {
		a.reported = now
		a.unanswered++
	}
	a.out.Send(a.manager, &a.report)
}
