package sim

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/wire"
)

// landing is a setting that was in force from a true time until the next landing.
type landing struct {
	device.Setting
	at, falls clock.Time // in a hang, it falls after its deadline
}

// withSettling adds to a potential the earlier settings that the node may still be drawing.
// They count in full, under their own floors and enclaves, just as if they were in force.
func (n *watchedNode) withSettling(p potential) potential {
	horizon := n.w.now.Add(-n.sheet.Settle)
	for len(n.landings) > 1 && n.landings[1].at <= horizon {
		n.landings = slices.Delete(n.landings, 0, 1)
	}
	lowestFloor := p.lowestFloor
	for i := range n.landings {
		l := &n.landings[i]
		since := max(horizon, l.at)
		then := n.clock.Reading(since)
		if since < l.falls {
			then = min(then, l.Until-1)
		}
		if l.At(then) > n.limit() {
			p.add(&l.Setting, then)
		}
	}
	p.lowestFloor = lowestFloor // an old floor that is settling is no longer the node's floor
	if p.setting < n.bound() && !n.disobeys {
		n.w.fail("model", "%s has a bound of %d W, which none of its settings explains", n, n.bound())
	}
	return p
}

// handled notes the newest grant that an agent has taken.
func (c *checker) handled(to *process, m wire.Message) {
	g, isGrant := m.(*wire.Grant)
	if !isGrant {
		return
	}
	n := c.watched(to)
	meant := g.Run == n.run && n.run == n.reportedRun && g.Fence == n.reportedFence
	newer := g.Run != n.newest.run || g.Fence != n.newest.fence || g.Seq > n.newest.seq
	if meant && newer && g.Until > n.now() {
		n.newest = grantOf(g)
	}
}

// extending demands that a setting above the agent's newest grant is left to run out, once that grant's reprieve is over.
// Were it renewed, a cut that the device never takes would never take effect.
func (c *checker) extending(p *node, serial uint64, s device.Setting) {
	n := c.watched(p.self())
	if serial != n.serial || s.Until <= max(n.setting.Until, n.now()) {
		return
	}
	reprieved := n.setting.Cap-n.setting.Floor <= n.newest.reprieve.Headroom && s.Until <= n.newest.reprieve.Until
	if n.newest.run != n.run || n.setting.Cap > n.newest.Cap && !reprieved {
		c.fail("extension", "%s extended a setting of %d W after a grant of %d W", n, n.setting.Cap, n.newest.Cap)
	}
}
