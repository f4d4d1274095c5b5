package root

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// changedHallLoads returns what a site's next entry should say of its halls' own loads.
func (l *leader) changedHallLoads(now clock.Time) (changed []state.HallLoads) {
	if !l.state.IsSite || l.state.Format() < state.Format6 {
		return nil
	}
	sc := &l.state.Schedule
	for _, load := range sc.Loads {
		if hall, isSum := load.Hall(); isSum && l.byName[hall] == nil {
			changed = append(changed, state.HallLoads{Hall: hall})
		}
	}
	for _, e := range l.enclaves {
		saved := sc.LoadsOf(e.Name)
		if loads := e.loads(now, saved); loads != saved {
			changed = append(changed, state.HallLoads{Hall: e.Name, Loads: loads})
		}
	}
	return changed
}

// loads returns what a hall's loads must count for.
func (e *enclave) loads(now clock.Time, saved wire.Loads) wire.Loads {
	if e.Hall.Outside() { // its own cap holds its nodes and its loads within its base
		return wire.Loads{}
	}
	loads := saved
	if e.tenure.ping.Serial != 0 {
		loads = e.tenure.ping.Loads
	}
	// A hall applies a fallback 10 s ahead, which leaves time for this wait and for a lowering.
	if now.Sub(max(e.tenure.pinged, e.tenure.offered, e.leader.elected)) > offers.GiveUpAfter {
		loads.Counted = loads.WhenSilent
	}
	return loads
}
