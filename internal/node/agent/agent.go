// Package agent is a node's side of the lease protocol, as a state machine that
// does no I/O but through its device. It keeps nothing on disk.
package agent

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const (
	// retry spaces reports that get no answer in the lastChance before the lease ends.
	// At other times they back off, so as not to add to an overload.
	retry, lastChance = 100 * time.Millisecond, 500 * time.Millisecond
	// orphaned is the silence after which a witness tells the roots where it is, and
	// forgotten that after which any node does.
	orphaned, forgotten = time.Second, 6 * time.Second
	// brisk is the longest round trip that shows no queue on the way.
	brisk = 30 * time.Millisecond
	// maxAnnounceGap bounds the back-off that spares the roots when many nodes are orphaned.
	maxAnnounceGap = 4 * time.Second
	// early lets a timer fire at the refresh that is due at about its time.
	early = device.SensorPeriod / 2
	// A change of draw is worth a report if it is over one part in precision.
	precision = 400
)

// Config describes one run of one node's agent.
type Config struct {
	Node  string
	Run   uint64 // random, and not 0
	Roots []netip.AddrPort
}

// Agent is one run of one node's agent.
type Agent struct {
	config Config
	device device.Device
	out    wire.Outbox

	hardware uint32
	manager  netip.AddrPort
	fence    lease.Fence
	seq      uint64        // of the newest grant under fence
	anchor   clock.Time    // of that grant
	want     power.Watts   // of that grant
	pace     time.Duration // of that grant
	witness  bool          // by that grant
	writes   writes
	ackOwed  bool

	sampled     clock.Time
	granted     clock.Time // when the newest grant arrived, or the run began
	reported    clock.Time
	unanswered  int // reports since the newest grant
	announced   clock.Time
	announceGap time.Duration

	report wire.Report
}

// New returns an agent that has no manager yet. It leaves the device as it is, so
// a quick restart costs the node nothing.
func New(config Config, dev device.Device, out wire.Outbox) *Agent {
	return &Agent{config: config, device: dev, out: out, hardware: dev.Describe().Key(), granted: dev.Now()}
}

// Step does what is due. It must be called after each new sample, each write that
// lands and each batch of messages, and when the device's clock reads the time returned.
func (a *Agent) Step() clock.Time {
	if at := a.device.Sense().At; at != a.sampled {
		a.sampled = at
		a.Tick()
	}
	return clock.Never
}

// Tick takes in a new sample.
func (a *Agent) Tick() {
	now := a.device.Now()
	a.announce(now)
	if !a.manager.IsValid() {
		return
	}
	setting := a.writes.settle(a.device)
	due := now.Sub(a.anchor) > lease.NodeRenewal-early || a.news(a.device.Sense(), setting.At(now))
	renew := due && now.Sub(a.reported) > a.gap(setting.Until.Sub(now))-early
	if renew || a.ackOwed && a.writes.acked.seq == a.seq {
		a.send(true, renew)
	}
}

// gap returns the least time between reports, with that long left of the lease.
func (a *Agent) gap(left time.Duration) time.Duration {
	if left > 0 && left < lastChance {
		return retry + a.pace/4
	}
	return max(min(device.SensorPeriod<<min(a.unanswered, 8)/2, lease.NodeRenewal), a.pace)
}

// news reports whether a sample contradicts the manager's estimate. The more
// spare watts the node has, the less a change of draw matters.
func (a *Agent) news(r device.Reading, limit power.Watts) bool {
	if r.Throttled {
		return r.Draw >= a.want
	}
	return max(r.Draw-a.want, a.want-r.Draw) > max(a.want/precision, (limit-a.want)/4)
}

func (a *Agent) announce(now clock.Time) {
	attached := a.manager.IsValid()
	silence, gap := orphaned+2*a.pace, max(a.announceGap*3/2, orphaned/2)
	if attached && !a.witness {
		silence, gap = forgotten, maxAnnounceGap
	}
	if attached && now.Sub(a.granted) < silence || a.announceGap > 0 && now.Sub(a.announced) < a.announceGap {
		return
	}
	a.announced, a.announceGap = now, min(gap, maxAnnounceGap)
	for _, root := range a.config.Roots {
		a.out.Send(root, &wire.Announce{Node: a.config.Node, Orphaned: a.witness, Hardware: a.device.Describe(), Floor: a.writes.settle(a.device).Floor})
	}
}

// Receive takes in an authenticated message.
func (a *Agent) Receive(from netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.Call:
		if m.Node == a.config.Node && !m.Fence.Less(a.fence) {
			a.answerCall(from, m.Fence)
		}
	case *wire.Grant:
		// A grant for an earlier run may come from a manager that has been deposed
		// since, under a fence that this run never learned to refuse.
		if m.Node == a.config.Node && m.Run == a.config.Run && m.Fence == a.fence && m.Seq > a.seq {
			a.take(m)
		}
	}
}

// answerCall adopts the fence before it reports, so the report covers all that
// earlier managers can ever have granted.
func (a *Agent) answerCall(from netip.AddrPort, fence lease.Fence) {
	if fence != a.fence {
		a.fence, a.seq, a.ackOwed, a.unanswered = fence, 0, false, 0
		a.writes.disown()
	}
	a.manager = from
	a.send(false, true)
}

func (a *Agent) take(g *wire.Grant) {
	now := a.device.Now()
	if g.Until <= now {
		return
	}
	a.seq, a.anchor, a.want, a.ackOwed = g.Seq, g.Anchor, g.Want, g.Ack
	a.pace = min(g.Pace, lease.NodeTerm/2)
	if a.unanswered > 0 || a.reported > g.Anchor {
		// An answer that is slow has been in a queue, which news would only lengthen.
		a.pace = max(a.pace, min(4*(now.Sub(g.Anchor)-brisk), lease.NodeRenewal))
	}
	a.granted, a.unanswered, a.announceGap, a.witness = now, 0, 0, g.Witness
	a.writes.start(a.device, now, g)
	if a.ackOwed {
		if a.writes.settle(a.device); a.writes.acked.seq == a.seq {
			a.send(false, false)
		}
	}
}

func (a *Agent) send(fresh, renew bool) {
	setting := a.writes.settle(a.device)
	now, reading := a.device.Now(), a.device.Sense()
	a.report = wire.Report{
		Node: a.config.Node, Run: a.config.Run, Hardware: a.hardware, Fence: a.fence, Clock: now,
		Acked: a.writes.acked.seq, FloorVersion: a.writes.acked.floorVersion,
		Holding: a.writes.holding(setting, now), Until: setting.Until,
		Draw: min(max(reading.Draw, 0), power.Max), Throttled: reading.Throttled, Fresh: fresh, Want: a.want, Renew: renew,
	}
	a.ackOwed = a.ackOwed && a.report.Acked != a.seq
	if renew {
		a.reported = now
		a.unanswered++
	}
	a.out.Send(a.manager, &a.report)
}
