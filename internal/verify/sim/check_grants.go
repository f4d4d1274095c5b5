package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// longestLease is what a device's clock shows of cutoffLimit when it runs slowest.
const longestLease = time.Duration(float64(cutoffLimit) * (1 - maxDrift))

// watchedNode is what the checker knows of one node.
type watchedNode struct {
	*node
	grants   []sentGrant // that its agent might yet take
	backing  []sentGrant // that were sent to it, and whose deadlines have not passed
	newest   sentGrant   // that it has taken
	landings []landing   // that may not have settled, oldest first
	// The latest report of its agent, which refuses anything older from then on.
	reportedRun   uint64
	reportedFence lease.Fence
	reportedSeq   uint64
	heard         []clock.Time // by process: the newest reading of its clock that arrived there

	record watchedDevice

	floor           power.Watts // as last saved
	floorRevision   uint64
	highest         power.Watts // as last saved; 0 for any
	highestRevision uint64
	outdated        clock.Time  // until then its grants may come from before a restore
	toldToKeep      bool        // by some grant
	keptUntil       clock.Time  // when its setting last got a deadline again; 0 if it always had one
	excusedUntil    clock.Time  // see excuseKept
	counted         bool        // the roots have reserved its floor, and must go on doing so
	describedFloor  power.Watts // the most that its floor could be when the roots' record of its hardware was last true
	bootFloor       power.Watts // that it had when it last got power
	announced       power.Watts // the highest floor that it has told the roots since the last restore
	everAnnounced   power.Watts // the highest that it has sent at any time

	uncappedAs string // the name under which the roots have heard that it only watches, while it still does
}

type sentGrant struct {
	device.Setting
	run   uint64
	fence lease.Fence
	seq   uint64

	reprieve wire.Reprieve
}

func grantOf(m *wire.Grant) sentGrant {
	return sentGrant{device.Setting{Cap: m.Floor + m.Headroom, Floor: m.Floor, Until: m.Until, Enclave: m.Enclave}, m.Run, m.Fence, m.Seq, m.Reprieve}
}

// potential is the most that a node has or may come to have, with no new grant.
type potential struct {
	setting, headroom  power.Watts
	floor, lowestFloor power.Watts
	enclave, rival     string // that grant it headroom
}

func (c *checker) watched(p *process) *watchedNode { return &c.nodes[p.program.(*node).number] }

func (c *checker) sent(from, to *process, message wire.Message) {
	switch m := message.(type) {
	case *wire.Report:
		n := c.watched(from)
		n.reportedRun, n.reportedFence, n.reportedSeq = m.Run, m.Fence, m.Acked
	case *wire.Announce:
		n := c.watched(from)
		n.noteAnnounced(m)
		n.everAnnounced = max(n.everAnnounced, m.Floor)
	case *wire.Grant:
		if to == nil {
			return
		}
		n := c.watched(to)
		// A fault between the two stops the reports, or the grants that answer them.
		if lasts := max(m.Until, m.Reprieve.Until).Sub(n.heard[from.index]); max(m.Headroom, m.Reprieve.Headroom) > 0 && lasts > longestLease {
			c.fail("floor_on_cutoff", "%s sent %s a grant that outlasts its last report by %v", from, n, lasts)
		}
		c.checkNoRaise(n, m)
		c.checkKeep(n, m)
		n.grants, c.changed = append(n.grants, grantOf(m)), true
		if c.holding {
			n.backing = append(n.backing, grantOf(m))
		}
	}
}

func (c *checker) received(from, to *process, message wire.Message) {
	switch m := message.(type) {
	case *wire.Report:
		heard := &c.watched(from).heard[to.index]
		*heard = max(*heard, m.Clock)
	case *wire.Announce:
		n := c.watched(from)
		n.announced = max(n.announced, m.Floor)
	case *wire.RelayedAnnounce: // the manager may have heard it before a restore
		for i := range c.nodes {
			if n := &c.nodes[i]; n.addr == m.From {
				n.announced = max(n.announced, min(m.Announce.Floor, n.everAnnounced))
			}
		}
	}
}

func (c *checker) landed(n *node) {
	s, limits, watched := n.setting, n.sheet.Range, c.watched(n.self())
	watched.landings = append(watched.landings, landing{s, c.now, n.device.Expires()})
	if lasts := s.Until.Sub(n.now()); s.Cap > s.Floor && lasts > longestLease && (!s.Kept() || !watched.toldToKeep) {
		c.fail("floor_on_cutoff", "%s was set above its floor for %v", n, lasts)
	}
	if s.Floor < limits.Min || s.Cap < s.Floor || s.Cap > limits.Max {
		c.fail("cap_change", "%s was set to %d W with a floor of %d W", n, s.Cap, s.Floor)
	}
	c.changed = true
}

// mayTake reports whether the agent would still act on a grant.
func (n *watchedNode) mayTake(g sentGrant) bool {
	if !n.up || g.run != n.run || g.Until <= n.now() {
		return false
	}
	if g.run != n.reportedRun {
		return true
	}
	if g.fence == n.reportedFence {
		return g.seq > n.reportedSeq
	}
	return !g.fence.Less(n.reportedFence)
}

// potential also forgets the grants that can no longer take effect.
func (n *watchedNode) potential() potential {
	now := n.now()
	n.grants = slices.DeleteFunc(n.grants, func(g sentGrant) bool { return !n.mayTake(g) })
	p := potential{lowestFloor: n.setting.Floor}
	p.add(&n.setting, now)
	if n.limit() > n.setting.At(now) { // it hangs
		p.add(&n.setting, 0)
	}
	for i := range n.late {
		p.add(&n.late[i].Setting, now)
	}
	for _, queued := range n.queued() {
		p.add(&queued.Setting, now)
	}
	for i := range n.grants {
		p.add(&n.grants[i].Setting, now)
	}
	return p
}

func (p *potential) add(s *device.Setting, now clock.Time) {
	setting := s.At(now)
	p.setting, p.headroom = max(p.setting, setting), max(p.headroom, setting-s.Floor)
	p.floor, p.lowestFloor = max(p.floor, s.Floor), min(p.lowestFloor, s.Floor)
	switch {
	case setting == s.Floor:
	case p.enclave == "":
		p.enclave = s.Enclave
	case p.enclave != s.Enclave:
		p.rival = s.Enclave
	}
}

// potentials lists what each node has, and in brackets what it may draw or come to have.
func (c *checker) potentials() string {
	var list []string
	for i := range c.nodes {
		n := &c.nodes[i]
		most := n.withSettling(n.potential())
		list = append(list, fmt.Sprintf("%s %d (%d+%d %s)", n, n.limit(), most.floor, most.headroom, most.enclave))
		if n.agent != nil && n.agent.OnTrial() {
			list[i] += " on trial"
		}
	}
	return strings.Join(list, ", ")
}
