package root

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// paceGap spaces the leader's looks at the paces of jobs in lockstep. Less follows a circuit sooner, and costs more CPU and writes.
const paceGap = 200 * time.Millisecond

// pacerMemory is for how long the leader knows which circuit held a job back. Answers about bills can be that late.
const pacerMemory = 10 * time.Minute

// pacer is the circuit that last set a job's pace.
type pacer struct {
	circuit string
	at      clock.Time
}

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
			all = append(all, e.freshPaces(now)...)
		}
		l.paces = paces{all.Lowest(), now}
		l.notePacers(now)
	}
	return l.paces.list
}

func (e *enclave) freshPaces(now clock.Time) wire.Paces {
	if found := e.tenure.pacesFound; now.Sub(found.at) < wire.PaceLife {
		return found.list
	}
	return nil
}

// notePacers finds the circuits behind the lowest paces.
func (l *leader) notePacers(now clock.Time) {
	maps.DeleteFunc(l.pacers, func(_ uint32, p pacer) bool { return now.Sub(p.at) > pacerMemory })
	for _, e := range l.enclaves {
		for _, found := range e.freshPaces(now) {
			if part := e.PartByID(found.Part); part != nil && found == l.paces.list.Of(found.Job) {
				if l.pacers == nil {
					l.pacers = map[uint32]pacer{}
				}
				l.pacers[wire.PacedAs(found.Job)] = pacer{part.Circuit.Name, now}
			}
		}
	}
}

// circuitOfHold names the circuit of a wire.PartHold from an enclave, or returns "".
func (l *leader) circuitOfHold(enclave string, part uint32) string {
	return cmp.Or(l.state.CircuitOfPart(enclave, part), l.pacers[part].circuit)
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
			own = append(own, wire.Pace{Job: pace.Job, Depth: pace.Depth})
		}
	}
	if own = own.Lowest().Fitting(); len(own)+len(t.pacesSent.list) > 0 {
		l.root.out.Send(t.addr, &wire.PacesToKeep{PacesFound: wire.PacesFound{Tenure: t.Tenure, Paces: own}})
	}
	t.pacesSent = paces{own, l.paces.at}
}
