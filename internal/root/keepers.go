package root

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// A setting that a stray keeps is reserved as its floor. That ends once the same run has later said that it keeps less, since
// any other such word may be a late one. Every root follows these words, so that an election between the two loses nothing.

// keepers are the strays that have been heard to keep a setting.
type keepers map[machine]*keeper

type machine struct {
	node string
	id   uint64
}

type keeper struct {
	run     uint64      // that last said so
	at      clock.Time  // of that run's newest word, on its device's clock
	highest power.Watts // that it has said that it keeps
}

// hear returns the stray's record if this is the newest word of the run in it, and otherwise nil.
func (all keepers) hear(m *wire.Announce, stray bool) *keeper {
	from := machine{m.Node, m.Hardware.ID}
	if !stray {
		delete(all, from)
		return nil
	}
	if all[from] == nil && m.Kept != 0 {
		if len(all) >= maxQueued { // forgetting one only keeps its watts reserved
			clear(all)
		}
		all[from] = new(keeper)
	}
	k := all[from]
	if k == nil || k.run == m.Run && m.Clock <= k.at || k.run != m.Run && m.Kept == 0 {
		return nil
	}
	*k = keeper{m.Run, m.Clock, max(k.highest, m.Kept)}
	return k
}

// freeFallen lowers what is reserved for a setting that a stray no longer keeps. Its next word mends an entry that came too soon.
func (l *leader) freeFallen(k *keeper, m *wire.Announce) {
	if k == nil || l.state.Format() < state.Format5 {
		return
	}
	u, floor := &l.next.update, max(m.Floor, m.Kept, m.Hardware.Min)
	for _, stray := range l.state.StraysOf(m.Node) {
		same := stray.Hardware != nil && stray.Hardware.ID == m.Hardware.ID
		if same && !stray.Assumed && floor < stray.Floor && stray.Floor <= k.highest {
			u.Fallen, l.news = append(u.Fallen, state.FallenStray{Node: m.Node, ID: m.Hardware.ID, Kept: stray.Floor, Floor: floor}), true
		}
	}
}
