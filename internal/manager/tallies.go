package manager

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

const (
	// The roots get the jobs' draws this often.
	drawsGap = time.Second
	// This many stays may wait for each node's grants. The leader repeats them.
	staysPerNode = 4 * wire.MostStays
)

// receiveStays leaves each for its node's next grant, so that it costs no datagram.
func (m *Manager) receiveStays(stays *wire.Stays) {
	for _, s := range stays.List {
		if n := m.members[s.Node]; n != nil {
			n.stays = slices.DeleteFunc(n.stays, func(old wire.Stay) bool { return old.Job == s.Job })
			n.stays = append(n.stays[max(0, len(n.stays)+1-staysPerNode):], s.Stay)
		}
	}
}

func (n *member) takeStays() (taken []wire.Stay) {
	count := min(len(n.stays), wire.MostStays)
	taken, n.stays = n.stays[:count], n.stays[count:]
	return taken
}

// dating bounds the leader's wall clock, which was read between a heartbeat and its answer.
func (c *contact) dating(now clock.Time) wire.Dating {
	w, since := &c.welcome, now.Sub(c.welcomed)
	if w.Wall == 0 || since > lately || int(w.Root) >= len(c.links) {
		return wire.Dating{}
	}
	asked := c.links[w.Root].beats[w.Number%remembered]
	if asked.number != w.Number {
		return wire.Dating{}
	}
	least, most := 2*since-lease.Stretch(since), lease.Stretch(now.Sub(asked.sent))
	return wire.Dating{Earliest: w.Wall + least.Milliseconds(), Latest: w.Wall + most.Milliseconds() + 2} // each was rounded down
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
	span := drawsGap + min(now.Sub(r.drawsDue), drawsGap)
	r.drawsDue = now.Add(drawsGap)
	for _, e := range m.enclaves {
		if len(e.limits) > 1 {
			e.tellOfParts(now, span)
		}
	}
	// Once begun, these go even with no enclave, since a root takes each word on idle nodes for all the time since the one before.
	if r.hasServed = r.hasServed || nodes > 0; r.hasServed {
		for _, page := range wire.Pages(m.jobDraws(now)) {
			m.sendToAll(&wire.Draws{Session: m.config.Session, Jobs: page})
		}
	}
}

func (m *Manager) sendToAll(message wire.Message) {
	for _, root := range m.config.Roots {
		m.out.Send(root, message)
	}
}

// jobDraws begins with the nodes that have no job. It leaves out an enclave that the root has not confirmed
// lately, since another manager may count that by now, and its nodes may have been given jobs.
func (m *Manager) jobDraws(now clock.Time) []wire.JobDraw {
	draws, places := []wire.JobDraw{{}}, map[uint64]int{0: 0}
	for _, e := range m.enclaves {
		if now.Sub(e.books.Confirmed().Sent) > drawsGap {
			continue
		}
		for _, n := range e.members {
			if !n.readsForJob(now) {
				if n.Job == 0 {
					draws[0].Unread++
				}
				continue
			}
			place, seen := places[n.Job]
			if !seen {
				place, places[n.Job] = len(draws), len(draws)
				draws = append(draws, wire.JobDraw{Job: n.jobTag()})
			}
			draws[place].Nodes++
			draws[place].Draw += n.measured
			if n.reading(now).Throttled {
				draws[place].Throttled++
			}
		}
	}
	return draws
}

// readsForJob reports whether the node's draw is known, and cannot be that of the job before.
func (n *member) readsForJob(now clock.Time) bool {
	return n.heardLately(now) && n.readSinceJobChanged()
}

func (n *member) readSinceJobChanged() bool {
	return n.Heard().Sub(n.jobStarted) > n.Timing.Window+n.Timing.Sample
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
				draw += n.measured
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
	if l.pool.Binds() >= water.TierSpare {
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

// jobTag returns the short form of the job's key that grants carry.
func (n *member) jobTag() uint32 { return wire.JobTag(n.Job) }
