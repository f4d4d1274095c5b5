package root

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// newRamp watches for the moment at which a ramp that an operator has set bounds what the nodes hold.
type newRamp struct {
	revision uint64      // that set it; 0 if none waits
	offer    uint64      // the later ones have told the managers of it
	told     clock.Time  // when all had answered those, with wants that leave out spare watts; Never until then
	allowed  power.Watts // the most that any rebalance since has allowed; the newest may be a cut that is still settling
}

// watchNewRamp has the next entry say so once the committed ledger fits the ramp.
func (l *leader) watchNewRamp(now clock.Time) {
	w := &l.newRamp
	// A later ramp does not restart the watch, or a script that repeats one would never see any enforced.
	if oldest, newest := l.state.AwaitedRamps(); oldest == 0 || oldest > w.revision {
		*w = newRamp{revision: newest, offer: l.books.Seq(), told: clock.Never}
	}
	if w.revision == 0 {
		return
	}
	untold := func(e *enclave) bool {
		return e.Held > 0 && (e.tenure.summary.Leader != l.fence || e.tenure.summary.Seen <= w.offer)
	}
	if !slices.ContainsFunc(l.enclaves, untold) {
		w.told = min(w.told, now)
	}
	if l.passed <= w.told || l.books.Proposing() {
		return
	}
	if w.allowed = max(w.allowed, power.Watts(l.ramp.allowed)); l.state.Held() <= w.allowed {
		l.next.update.Ramped, l.news = w.revision, true
	}
}
