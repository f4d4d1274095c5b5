package baseline

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// headStart is how many writes a rival may make before it has earned them. It also knows when the run ends, and stops in time. No real controller could.
const headStart = 2

func hasBudgets(m *scenario.Machine) bool {
	return m.Device.WritesPerMin > 0 || slices.ContainsFunc(m.Types, func(t scenario.Type) bool { return t.WritesPerMin > 0 })
}

// cut lowers a node to its target, if its budget of writes allows that.
func (p *play) cut(now clock.Time, n *node) {
	if n.target < n.asked && (p.lowered || p.spend(now, n, n.asked-n.target)) {
		n.write(now, n.target)
	}
}

// raise lifts a node to some watts. Under a budget of writes, it waits until they take the node at least halfway to its target.
func (p *play) raise(now clock.Time, n *node, watts power.Watts) {
	crumb := n.sheet.WritesPerMin > 0 && watts < (n.asked+n.target)/2
	if watts > n.asked && !crumb && p.spend(now, n, watts-n.asked) {
		n.write(now, watts)
	}
}

// spend takes one write from a node's budget, and reports whether it had one and the change is worth it.
func (p *play) spend(now clock.Time, n *node, change power.Watts) bool {
	budget, spent := n.sheet.WritesPerMin, len(n.changes)
	if budget == 0 {
		return true
	}
	earnedIn := func(d time.Duration) int { return int(d * time.Duration(budget) / time.Minute) }
	switch {
	case float64(change) < p.Band*float64(n.sheet.Span()) && n.asked >= n.floor && p.Poll > 0:
	case spent >= min(earnedIn(time.Duration(now))+headStart, earnedIn(p.Scenario.Duration)):
	case spent >= 2*budget && now.Sub(n.changes[spent-2*budget]) < time.Minute+n.sheet.Write:
	default:
		n.changes = append(n.changes, now)
	}
	return len(n.changes) > spent
}
