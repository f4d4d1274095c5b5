package state

import (
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// A real node is uncapped from a reset until its guard has run, and may reset at any moment, with a lease or without.
// Only a floor is reserved at every moment, so the floor must cover that draw.

// GuardFormat is the first format that has guards, and what nodes draw as they boot.
const GuardFormat = 3

// LeastFormat returns the oldest format that can hold the entry, or 0 for any. All roots are created from one
// cluster file, and an older root refuses a file that has a boot, so such a cluster need not wait to hear from each.
func (c *Command) LeastFormat() int {
	if c.Genesis != nil && slices.ContainsFunc(c.Genesis.Types, func(t NodeType) bool { return t.Boot != 0 }) {
		return GuardFormat
	}
	return 0
}

// bootDraw returns what is reserved for a machine's reboots, where its type declares that much or 0. h is nil until its agent is heard.
func bootDraw(declared power.Watts, h *datasheet.Hardware) power.Watts {
	switch {
	case h == nil:
		return declared
	case declared == 0 && h.Watchdog > 0:
		return h.Max
	}
	return min(declared, h.Max)
}

func (n *Node) boot() power.Watts { return bootDraw(n.Sheet.Boot, n.Hardware) }

// BootUnknown reports whether the node's floor is its highest setting, because its type does not say what it draws as it boots.
func (n *Node) BootUnknown() bool { return n.Sheet.Boot == 0 && n.boot() > 0 }

// Unguarded reports whether the node is a real one, since its type has a boot, while its agent drives a simulated device.
func (n *Node) Unguarded() bool { return unguarded(n.Sheet, n.Hardware) }

func unguarded(sheet *datasheet.Sheet, h *datasheet.Hardware) bool {
	return sheet.Boot != 0 && h != nil && !h.Guarded()
}

// underBoot reports whether the node's grants carry a floor that must still rise to its boot. That waits
// for room even if the watts are reserved already: unlike a floor that was found, they are seldom being drawn.
func (n *Node) underBoot() bool { return !n.Unheard() && n.Published < n.boot() }

// unleasedDraw returns the most that a machine may draw with no lease, its reboots included.
func (s *State) unleasedDraw(a *Announcement) power.Watts {
	var declared power.Watts
	if n := s.registered(a.Node); n != nil {
		declared = n.Sheet.Boot
	}
	return max(a.leastDraw(), bootDraw(declared, &a.Hardware))
}

func (n *Node) refuseUnderBoot(floor power.Watts) *Refusal {
	if floor >= n.boot() {
		return nil
	}
	return refuse(Invalid, "%s draws up to %v while it boots, so its floor cannot be %v; if it draws less, say `wattlease node set --boot`", n.Name, n.boot(), floor)
}
