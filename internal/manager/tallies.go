package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// The roots get the agents' tallies this often, and the jobs' draws that often.
const talliesGap, drawsGap = 200 * time.Millisecond, time.Second

// relay holds what is on its way to the roots' records of jobs. Every root keeps its own, so all are told.
type relay struct {
	tallies              []wire.Tally
	heard                []clock.Time // of each tally
	talliesDue, drawsDue clock.Time
}

func (r *relay) keep(now clock.Time, tallies []wire.Tally) {
	for _, t := range tallies {
		r.tallies, r.heard = append(r.tallies, t), append(r.heard, now)
	}
}

// tellRoots is called with each heartbeat.
func (m *Manager) tellRoots(now clock.Time) {
	r := &m.relay
	if now >= r.talliesDue && len(r.tallies) > 0 {
		for i, heard := range r.heard {
			r.tallies[i].Age += uint64(now.Sub(heard).Milliseconds())
		}
		for _, page := range wire.Pages(r.tallies) {
			m.sendToAll(&wire.Tallies{Session: m.config.Session, List: page})
		}
		r.tallies, r.heard, r.talliesDue = r.tallies[:0], r.heard[:0], now.Add(talliesGap)
	}
	if now < r.drawsDue {
		return
	}
	r.drawsDue = now.Add(drawsGap)
	if draws := m.jobDraws(now); len(draws) > 0 {
		for _, page := range wire.Pages(draws) {
			m.sendToAll(&wire.Draws{Session: m.config.Session, Jobs: page})
		}
	}
}

func (m *Manager) sendToAll(message wire.Message) {
	for _, root := range m.config.Roots {
		m.out.Send(root, message)
	}
}

func (m *Manager) jobDraws(now clock.Time) (draws []wire.JobDraw) {
	places := map[uint64]int{}
	for _, e := range m.enclaves {
		for _, n := range e.members {
			if !n.readsForJob(now) {
				continue
			}
			place, seen := places[n.Job]
			if !seen {
				place, places[n.Job] = len(draws), len(draws)
				draws = append(draws, wire.JobDraw{Job: n.jobTag()})
			}
			draws[place].Nodes++
			draws[place].Draw += n.draw
			if n.reading(now).Throttled {
				draws[place].Throttled++
			}
		}
	}
	return draws
}

// readsForJob reports whether the node's draw is known, and cannot be that of the job before.
func (n *member) readsForJob(now clock.Time) bool {
	return n.job != nil && n.heardLately(now) && n.heard.Sub(n.jobStarted) > n.Timing.Window+n.Timing.Sample
}

// cause returns what would keep the node from getting more.
func (n *member) cause() wire.Cause {
	met := water.Level(water.TierOf(n.Priority) + 1) // the level at which it has its want
	for _, l := range n.limits[1:] {
		if l.pool.Binds() < min(met, n.enclave.level) {
			return wire.ByCircuit
		}
	}
	switch e := n.enclave; {
	case e.level < met && !e.ramp.binds:
		return wire.ByCap
	case e.level < met, e.ramped() && e.level < water.TierSpare: // see underRamp
		return wire.ByRamp
	}
	return wire.CatchingUp
}
