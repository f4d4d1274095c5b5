// Package mock is a hall of BMCs over real HTTPS, whose nodes obey late and whose faults can be chosen. It shares no
// code with the driver, and keeps what each node was allowed to draw, so that a run can be judged from its side.
package mock

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/power"
)

// Fault is what is wrong with a node or its BMC.
type Fault string

// The faults.
const (
	Sound    Fault = "none"
	Silent   Fault = "silent"    // no request is answered
	Ignore   Fault = "ignore"    // writes read back, and the node keeps to its earlier limit
	Drop     Fault = "drop"      // writes are answered with a success, and forgotten
	Lose     Fault = "lose"      // writes get no answer, and never land
	Delay    Fault = "delay"     // the next write gets no answer and lands after Config.Late, so that later ones pass it
	Blind    Fault = "blind"     // the sensor gives null
	Off      Fault = "off"       // the node is switched off
	PowerOff Fault = "power-off" // the limit's exception is HardPowerOff
	Reboot   Fault = "reboot"    // the BMC is silent for a while, and comes back with no limit and no session
)

// Faults lists them all.
var Faults = []Fault{Sound, Silent, Ignore, Drop, Lose, Delay, Blind, Off, PowerOff, Reboot}

// node is under its BMC's lock.
type node struct {
	name   string
	config *Config
	demand power.Watts
	fault  Fault
	limits []limit
	writes int
	uncaps int // writes that left no limit
}

type limit struct {
	setPoint power.Watts // 0 for null
	disabled bool
	changes  int
	obeyed   power.Watts // what the node keeps to; 0 for no limit
	settling []settling
}

// settling is a higher limit that the node may still draw.
type settling struct {
	watts power.Watts
	until time.Time
}

// shown returns the limit that reads back, or 0.
func (l *limit) shown() power.Watts {
	if l.disabled {
		return 0
	}
	return l.setPoint
}

func (n *node) rest() power.Watts {
	if n.config.Style == GPUs {
		return Rest
	}
	return 0
}

// part returns one limit's part of the whole node's watts.
func (n *node) part(whole power.Watts) power.Watts {
	return max(whole-n.rest(), 0) / power.Watts(len(n.limits))
}

// obey has the node follow the limits that read back: a raise at once, and a cut late.
func (n *node) obey(now time.Time) {
	for i := range n.limits {
		if l := &n.limits[i]; n.fault != Ignore && l.obeyed != l.shown() {
			l.settling = slices.DeleteFunc(l.settling, func(s settling) bool { return now.After(s.until) })
			l.settling = append(l.settling, settling{cmp.Or(l.obeyed, n.part(n.config.Max)), now.Add(n.config.Settle)})
			l.obeyed = l.shown()
		}
	}
}

func (n *node) bound(l *limit, now time.Time) power.Watts {
	most := cmp.Or(l.obeyed, n.part(n.config.Max))
	for _, s := range l.settling {
		if now.Before(s.until) {
			most = max(most, s.watts)
		}
	}
	return most
}

func (n *node) draw(l *limit, now time.Time) power.Watts {
	if n.fault == Off {
		return 0
	}
	return min(n.part(n.demand), n.bound(l, now))
}

// State is a node as its BMC knows it.
type State struct {
	Node   string      `json:"node"`
	Limit  power.Watts `json:"limit_w"` // that reads back; 0 for none
	Bound  power.Watts `json:"bound_w"` // the most that it can draw now
	Demand power.Watts `json:"demand_w"`
	Draw   power.Watts `json:"draw_w"`
	Fault  Fault       `json:"fault"`
	Writes int         `json:"writes"`
	Uncaps int         `json:"uncaps"` // writes of 0, null or Disabled

	// These are its BMC's.
	Logins      int `json:"logins"`
	Refusals    int `json:"refused_logins"`
	Connections int `json:"most_connections"`
}

func (n *node) state(now time.Time) State {
	s := State{Node: n.name, Limit: n.rest(), Demand: n.demand, Fault: n.fault, Writes: n.writes, Uncaps: n.uncaps}
	limited := false
	for i := range n.limits {
		l := &n.limits[i]
		limited = limited || l.shown() != 0
		s.Limit, s.Bound, s.Draw = s.Limit+cmp.Or(l.shown(), n.part(n.config.Max)), s.Bound+n.bound(l, now), s.Draw+n.draw(l, now)
	}
	if s.Bound, s.Draw = s.Bound+n.rest(), s.Draw+n.rest(); n.fault == Off {
		s.Bound, s.Draw = 0, 0
	}
	if !limited {
		s.Limit = 0
	}
	return s
}
