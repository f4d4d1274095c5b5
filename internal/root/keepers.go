package root

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// keeper is a stray's last word that it keeps a setting, which is reserved as its floor.
type keeper struct {
	run  uint64
	at   clock.Time // on its device's clock
	kept power.Watts
}

// followKeeper frees that reserve once the same run has later said that it keeps nothing. Any other such word may be a late one.
func (l *leader) followKeeper(a *state.Announcement, m *wire.Announce) {
	from := source{a.Node, a.Addr}
	last, known := l.keepers[from]
	switch sameRun := known && last.run == m.Run; {
	case l.state.Speaker(a) != state.StrayMachine:
		delete(l.keepers, from)
	case sameRun && m.Clock <= last.at:
	case m.Kept != 0:
		if l.keepers == nil || len(l.keepers) >= maxQueued { // forgetting one only keeps its watts reserved
			l.keepers = map[source]keeper{}
		}
		l.keepers[from] = keeper{m.Run, m.Clock, m.Kept}
	case sameRun && l.state.Format() >= state.Format5:
		u := &l.next.update
		u.Fallen, l.news = append(u.Fallen, state.FallenStray{Node: m.Node, ID: m.Hardware.ID, Kept: last.kept, Floor: m.Floor}), true
		delete(l.keepers, from)
	}
}
