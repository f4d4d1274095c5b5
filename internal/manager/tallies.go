package manager

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// The roots get the jobs' draws this often.
const drawsGap = time.Second

// maxUntold is for how long the present draw may stand. With no leader for longer, nodes have fallen to their floors.
const maxUntold = 5 * time.Second

// receiveTallies keeps a report's for the roots, and tells the agent of those that the leader has already.
func (m *Manager) receiveTallies(now clock.Time, from netip.AddrPort, n *member, report *wire.Report) {
	if n.soFar.Run != wire.TallyRun(report.Run) {
		m.passOnSoFar(n)
	}
	if len(report.Tallies) == 0 {
		return
	}
	if report.SoFar {
		n.soFar = heardTally{report.Tallies[0], now}
		return
	}
	n.soFar = heardTally{}
	if taken := m.relay.keep(now, report.Tallies); len(taken) > 0 {
		m.out.Send(from, &wire.Receipt{Node: report.Node, Serial: report.Serial, List: taken})
	}
}

// passOnSoFar is for a node whose agent has been replaced, or is silent. An agent has no disk, so one that was killed will never send that count.
func (m *Manager) passOnSoFar(n *member) {
	if n.soFar.Job != 0 {
		m.relay.keep(n.soFar.at, []wire.Tally{n.soFar.Tally})
		n.soFar = heardTally{}
	}
}

// tellRoots is called with each heartbeat. Every root keeps its own records of jobs, so all are told.
func (m *Manager) tellRoots(now clock.Time) {
	r, nodes := &m.relay, 0
	for _, e := range m.enclaves {
		nodes += len(e.members)
	}
	if tallies := r.take(now, nodes); len(tallies) > 0 {
		for _, page := range wire.Pages(tallies) {
			m.sendToAll(&wire.Tallies{Session: m.config.Session, List: page})
		}
	}
	if now < r.drawsDue {
		return
	}
	r.untold = min(r.untold+drawsGap+min(now.Sub(r.drawsDue), drawsGap), maxUntold)
	var span time.Duration
	if now.Sub(m.welcomed) < heartbeat*3/2 { // or the leader may be dead, and the next one is told
		span, r.untold = r.untold, 0
	}
	r.drawsDue = now.Add(drawsGap)
	for _, e := range m.enclaves {
		for _, n := range e.members {
			if !n.heardLately(now) {
				m.passOnSoFar(n)
			}
		}
		if len(e.limits) > 1 {
			e.tellOfParts(now, span)
		}
	}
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
	return n.job != nil && n.heardLately(now) && n.lease.Heard().Sub(n.jobStarted) > n.Timing.Window+n.Timing.Sample
}

// tellOfParts gives the leader the energy of the enclave's parts over some time, and all roots the jobs that they hold back.
func (e *enclave) tellOfParts(now clock.Time, span time.Duration) {
	m := e.manager
	var energy []wire.PartEnergy
	var holds []wire.PartHold
	for _, l := range e.limits[1:] {
		var draw power.Watts
		for _, n := range l.members {
			if n.heardLately(now) {
				draw += n.draw
			}
		}
		energy = append(energy, wire.PartEnergy{Part: l.Part(), Joules: uint64(float64(draw) * span.Seconds())})
		holds = append(holds, l.holds(now)...)
	}
	for _, page := range wire.Pages(energy) {
		m.out.Send(m.root, &wire.PartDraws{Session: m.config.Session, Enclave: e.tenure.Enclave, Energy: page})
	}
	if len(holds) == 0 {
		return
	}
	for _, page := range wire.Pages(holds) {
		m.sendToAll(&wire.PartDraws{Session: m.config.Session, Enclave: e.tenure.Enclave, Holds: page})
	}
}

// holds counts, job by job, the nodes that a part's limit throttles.
func (l *limit) holds(now clock.Time) (holds []wire.PartHold) {
	if l.pool.Binds() >= water.TierPeak {
		return nil
	}
	for _, n := range l.members {
		if n.Job == 0 || n.binder() != l || !n.reading(now).Throttled {
			continue
		}
		if len(holds) == 0 || holds[len(holds)-1].Job != n.jobTag() { // a job's nodes are mostly neighbours
			holds = append(holds, wire.PartHold{Part: l.Part(), Job: n.jobTag()})
		}
		holds[len(holds)-1].Nodes++
	}
	return holds
}

// met returns the level at which the node has its want.
func (n *member) met() water.Level { return water.Level(water.TierOf(n.Priority) + 1) }

// binder returns the part that holds the node lowest, if that is under its want and under the machine's level.
func (n *member) binder() (binder *limit) {
	level := min(n.met(), n.enclave.level)
	for _, l := range n.limits[1:] {
		if l.pool.Binds() < level {
			binder, level = l, l.pool.Binds()
		}
	}
	return binder
}

// cause returns what would keep the node from getting more.
func (n *member) cause() wire.Cause {
	e := n.enclave
	switch {
	case n.binder() != nil:
		return wire.ByCircuit
	case e.level < n.met() && !e.ramp.binds:
		return wire.ByCap
	case e.ramped() && e.level < water.TierSpare: // see underRamp
		return wire.ByRamp
	}
	return wire.CatchingUp
}
