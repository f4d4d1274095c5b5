package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// paceGap spaces the leader's looks at the paces of jobs in lockstep. Less follows a circuit sooner, and costs more CPU and writes.
const paceGap = 200 * time.Millisecond

// paces is a list of paces, and when it was heard, gathered or sent.
type paces struct {
	list wire.Paces
	at   clock.Time
}

func (p *paces) hear(now clock.Time, m *wire.PacesFound) { *p = paces{slices.Clone(m.Paces), now} }

// lowestPaces returns the lowest pace that any manager has told of, for each job in lockstep that a circuit holds back.
func (l *leader) lowestPaces(now clock.Time) wire.Paces {
	if now.Sub(l.paces.at) >= paceGap {
		var all wire.Paces
		for _, e := range l.enclaves {
			if found := e.tenure.pacesFound; now.Sub(found.at) < wire.PaceLife {
				all = append(all, found.list...)
			}
		}
		l.paces = paces{all.Lowest(), now}
	}
	return l.paces.list
}

// sendPaces tells the manager the paces of the enclave's jobs while there are any, and once more when none is left.
func (e *enclave) sendPaces(now clock.Time) {
	l, t := e.leader, &e.tenure
	all := l.lowestPaces(now)
	if len(all)+len(t.pacesSent.list) == 0 || t.pacesSent.at == l.paces.at {
		return
	}
	var own wire.Paces
	for i, n := range e.Members {
		if n.Job() == nil || !n.Job().Range.Lockstep || i > 0 && n.Job() == e.Members[i-1].Job() {
			continue
		}
		if pace := all.Of(wire.JobTag(n.Job().Key())); pace.Depth < wire.FullDepth {
			own = append(own, pace)
		}
	}
	if own = own.Lowest().Fitting(); len(own)+len(t.pacesSent.list) > 0 {
		l.root.out.Send(t.addr, &wire.PacesToKeep{PacesFound: wire.PacesFound{Tenure: t.Tenure, Paces: own}})
	}
	t.pacesSent = paces{own, l.paces.at}
}
