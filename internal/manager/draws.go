package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// The roots get the draws this often.
const drawsGap = time.Second

// tellRoots is called with each heartbeat.
func (m *Manager) tellRoots(now clock.Time) {
	for _, e := range m.enclaves {
		e.answerQuestions(now)
	}
	if now < m.drawsDue {
		return
	}
	m.drawsDue = now.Add(drawsGap)
	draws := wire.Draws{Session: m.config.Session}
	for _, e := range m.enclaves {
		e.addDraws(now, &draws)
		if len(e.limits) > 1 {
			e.tellOfParts(now)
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

// tellOfParts gives every root the draws of the enclave's parts.
func (e *enclave) tellOfParts(now clock.Time) {
	m := e.manager
	var parts []wire.PartDraw
	for _, l := range e.limits[1:] {
		var sum wire.Totals
		for _, n := range l.members {
			r := n.reading(now)
			sum.Add(r)
			sum.Excess += r.Withheld
		}
		parts = append(parts, wire.PartDraw{Part: l.Part(), Draw: sum.Draw, Unmeasured: sum.Unmeasured, Bound: sum.Setting + sum.Excess})
	}
	for _, page := range wire.Pages(parts) {
		for _, root := range m.config.Roots {
			m.out.Send(root, &wire.PartDraws{Session: m.config.Session, Enclave: e.tenure.Enclave, Parts: page})
		}
	}
}
