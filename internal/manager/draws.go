package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// The roots get the draws for their metrics this often.
const drawsGap = time.Second

// maxUntold is for how long the present draw may stand. With no leader for longer, nodes have fallen to their floors.
const maxUntold = 5 * time.Second

// drawReports times those messages.
type drawReports struct {
	due    clock.Time
	untold time.Duration // the time whose energy no leader has been told of
}

// tellRoots is called with each heartbeat.
func (m *Manager) tellRoots(now clock.Time) {
	for _, e := range m.enclaves {
		e.answerQuestions(now)
	}
	r := &m.draws
	if now < r.due {
		return
	}
	r.untold = min(r.untold+drawsGap+min(now.Sub(r.due), drawsGap), maxUntold)
	var span time.Duration
	if now.Sub(m.welcomed) < heartbeat*3/2 { // or the leader may be dead, and the next one is told
		span, r.untold = r.untold, 0
	}
	r.due = now.Add(drawsGap)
	draws := wire.Draws{Session: m.config.Session}
	for _, e := range m.enclaves {
		e.addDraws(now, &draws)
		if len(e.limits) > 1 {
			e.tellOfParts(now, span)
		}
	}
	if draws != (wire.Draws{Session: m.config.Session}) {
		for _, root := range m.config.Roots {
			m.out.Send(root, &draws)
		}
	}
}

func (e *enclave) addDraws(now clock.Time, draws *wire.Draws) {
	for _, n := range e.members {
		if !n.readsForJob(now) || int(n.Priority) >= len(draws.Classes) {
			continue
		}
		class := &draws.Classes[n.Priority]
		class.Nodes++
		class.Draw += n.draw
		if n.reading(now).Throttled {
			class.Throttled++
		}
	}
}

// readsForJob reports whether the node's draw is known, and cannot be that of the job before.
func (n *member) readsForJob(now clock.Time) bool {
	return n.Job != 0 && n.heardLately(now) && n.lease.Heard().Sub(n.jobStarted) > n.Timing.Window+n.Timing.Sample
}

// tellOfParts gives the leader the energy of the enclave's parts over some time.
func (e *enclave) tellOfParts(now clock.Time, span time.Duration) {
	m := e.manager
	var energy []wire.PartEnergy
	for _, l := range e.limits[1:] {
		var draw power.Watts
		for _, n := range l.members {
			if n.heardLately(now) {
				draw += n.draw
			}
		}
		energy = append(energy, wire.PartEnergy{Part: l.Part(), Joules: uint64(float64(draw) * span.Seconds())})
	}
	for _, page := range wire.Pages(energy) {
		m.out.Send(m.root, &wire.PartDraws{Session: m.config.Session, Enclave: e.tenure.Enclave, Energy: page})
	}
}
