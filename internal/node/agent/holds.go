package agent

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
)

// An agent does not know whether its node has a hold. It reports what the node holds both if the device
// has kept its deadlines and if it has not, and the manager chooses.

// overdue stands for the writes that ran out before they were seen to land. A device that has hung may hold one of them.
type overdue struct {
	headroom power.Watts // the highest
	serial   uint64      // the last
}

// unreplaced returns the most above its floor that the node may draw if no deadline has had effect, or 0 if that is no more than holding.
func (w *writes) unreplaced(holding power.Watts) power.Watts {
	most := max(w.landed.Cap-w.landed.Floor, w.overdue.headroom)
	for i := range w.recent {
		most = max(most, w.recent[i].Cap-w.recent[i].Floor)
	}
	if most <= holding {
		return 0
	}
	return most
}

// kept returns the highest setting with no deadline that the node has or may come to have, or 0.
func (w *writes) kept() (highest power.Watts) {
	for i := range w.recent {
		if o := &w.recent[i]; o.Kept() {
			highest = max(highest, o.Cap)
		}
	}
	return highest
}

// dropKeptSetting takes a leader's word that no manager serves that run. A node that still has grants
// ignores it, since the word may be late, or come from a leader that has been deposed.
func (a *Agent) dropKeptSetting(run uint64) {
	now := a.look()
	served := a.announcer.served && now.Sub(a.announcer.granted) < witnessSilence
	if run != a.config.Run || served || a.writes.kept() == 0 {
		return
	}
	setting := a.writes.landed
	setting.Cap, setting.Until = setting.Floor, now.Add(lease.NodeTerm)
	asked := &a.writes.recent[len(a.writes.recent)-1].Setting
	if sameWatts(asked, &setting) && now < asked.Until { // only a grant moves a deadline on
		setting.Until = min(setting.Until, asked.Until)
	}
	a.writes.take(setting, receipt{}, now)
}

// keptFrom returns the enclave that granted headroom with no deadline under an earlier fence, if the node may still draw any.
func (w *writes) keptFrom() string {
	for i := range w.recent {
		if o := &w.recent[i]; o.Kept() && o.Cap > o.Floor && o.seq == 0 {
			return o.Enclave
		}
	}
	return ""
}

// makeRoom merges the last two writes upwards if the list is full, and reports whether another fits. Writes with no deadline never leave it by
// themselves, so a device that had long refused them would get no more. Another write must follow, or the merged one would count for good.
func (w *writes) makeRoom() bool {
	if len(w.recent) < maxWrites || w.kept() == 0 {
		return len(w.recent) < maxWrites
	}
	merged, last := &w.recent[maxWrites-2], w.recent[maxWrites-1]
	headroom := max(merged.Cap-merged.Floor, last.Cap-last.Floor)
	merged.Floor, merged.Until = max(merged.Floor, last.Floor), max(merged.Until, last.Until)
	merged.Cap, merged.serial, merged.replaced, merged.receipt = merged.Floor+headroom, last.serial, last.replaced, receipt{}
	w.recent = w.recent[:maxWrites-1]
	return true
}
