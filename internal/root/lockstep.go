package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// paceGap spaces the leader's looks at the paces of jobs in lockstep. Less follows a circuit sooner, and costs more CPU and writes.
const paceGap = 200 * time.Millisecond

// paces is the lowest pace that any manager has told of, for each job in lockstep that a circuit holds back.
type paces struct {
	byJob    map[uint32]uint8
	gathered clock.Time
}

// pacesFor returns the paces of an enclave's jobs.
func (l *leader) pacesFor(now clock.Time, e *enclave) (own wire.Paces) {
	if now.Sub(l.paces.gathered) >= paceGap {
		l.gatherPaces(now)
	}
	if len(l.paces.byJob) == 0 {
		return own
	}
	for i, n := range e.Members {
		if n.Job == nil || !n.Job.Range.Lockstep || i > 0 && n.Job == e.Members[i-1].Job {
			continue
		}
		job := wire.JobTag(n.Job.Key())
		if depth, held := l.paces.byJob[job]; held {
			own.Add(wire.Pace{Job: job, Depth: depth})
		}
	}
	return own
}

func (l *leader) gatherPaces(now clock.Time) {
	l.paces = paces{map[uint32]uint8{}, now}
	for _, e := range l.enclaves {
		for _, p := range e.tenure.summary.Paces {
			if lowest, known := l.paces.byJob[p.Job]; p.Job != 0 && e.heardLately(now) && (!known || p.Depth < lowest) {
				l.paces.byJob[p.Job] = p.Depth
			}
		}
	}
}
