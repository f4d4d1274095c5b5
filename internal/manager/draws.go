package manager

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// The roots get the draws this often.
const drawsGap = time.Second

// slowGrace is how many milliseconds longer a second waits for slow sensors. One that reads every 2 s tells of every
// other second more than 3 s after that began, and a quick node forgets it only after 4 s.
const slowGrace = 800

// summing is how far an enclave's seconds have been told to the roots.
type summing struct {
	second int64 // the next
	told   int   // the members before this place have told of it
	noted  int64 // the last second whose beginning has been noted
	slow   bool  // some member's sensor reads less often than each second
}

// nodeInSecond says whom a node's draw counts for in one second, and how high it can have been.
type nodeInSecond struct {
	second   uint32
	runs     bool
	priority power.Priority
	highest  power.Watts // setting; 0 if this manager did not have the node when the second began
}

// tellRoots is called with each heartbeat.
func (m *Manager) tellRoots(now clock.Time) {
	for _, e := range m.enclaves {
		e.answerQuestions(now)
		e.sumSeconds(now)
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
	return n.Job != 0 && n.heardLately(now) && (n.draw != 0 || !n.sensorFailed) && n.lease.Heard().Sub(n.jobStarted) > n.Timing.Window+n.Timing.Sample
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
		parts = append(parts, wire.PartDraw{Part: l.Part(), Draw: sum.Draw, Bound: sum.Setting + sum.Excess})
	}
	for _, page := range wire.Pages(parts) {
		for _, root := range m.config.Roots {
			m.out.Send(root, &wire.PartDraws{Session: m.config.Session, Enclave: e.tenure.Enclave, Parts: page})
		}
	}
}

// sumSeconds sends each second once all members have told of it, or else before the first could forget it.
func (e *enclave) sumSeconds(now clock.Time) {
	const remembered = int64(len(wire.Seconds{}.Draws))
	t, s := e.manager.leaderTime, &e.summing
	if t.millis == 0 || !e.grants.Wired() {
		return
	}
	millis := t.millis + now.Sub(t.answered).Milliseconds()
	present := millis / 1000
	if s.second < present-remembered || s.second > present+1 {
		s.second, s.told = present-remembered, 0
	}
	if s.noted != present {
		s.noted, s.slow = present, false
		for _, n := range e.members {
			n.in(present).highest = n.mayDraw()
			s.slow = s.slow || n.Timing.Sample > time.Second
		}
	}
	for s.told < len(e.members) && e.members[s.told].tallies.seconds.End > s.second {
		s.told++
	}
	if overdue := s.second == present-remembered && (!s.slow || millis%1000 >= slowGrace); overdue || s.told >= len(e.members) && s.second < present {
		e.tellOfSecond(s.second)
		s.second, s.told = s.second+1, 0
	}
}

// in returns the node as it was when it was first asked about a second. By the time that the second is summed, its job may have ended and its lease run out.
func (n *member) in(second int64) *nodeInSecond {
	then := &n.tallies.past[uint64(second)%uint64(len(n.tallies.past))]
	if then.second != uint32(second) {
		*then = nodeInSecond{second: uint32(second), runs: n.Job != 0, priority: n.Priority}
	}
	return then
}

// mayDraw counts a cut only once it is acknowledged.
func (n *member) mayDraw() power.Watts {
	if n.quarantined() {
		return n.Range.Max
	}
	return n.heldSetting() + max(n.formerFloor-n.Floor, 0)
}

// noteSetting keeps a raise within the present second.
func (n *member) noteSetting(setting power.Watts) {
	if then := n.in(n.enclave.summing.noted); then.highest != 0 {
		then.highest = max(then.highest, setting)
	}
}

// keepLastSeconds holds on to the members that a new roster has dismissed, since a node tells no other enclave of the same seconds.
func (e *enclave) keepLastSeconds() {
	e.summing.told = 0
	for _, l := range e.limits {
		for _, n := range l.members {
			if n.tallies.dismissed && n.tallies.seconds.End > e.summing.second {
				l.left = append(l.left, n)
			}
		}
	}
}

func (e *enclave) tellOfSecond(second int64) {
	m, parts := e.manager, make([]wire.PartSum, len(e.limits))
	var byPriority [3]power.Watts
	for i, l := range e.limits {
		parts[i].Part = l.Part()
		l.left = slices.DeleteFunc(l.left, func(n *member) bool { return n.tallies.seconds.End <= second })
		for _, members := range [...][]*member{l.members, l.left} {
			for _, n := range members {
				draw := n.addSecond(second, &parts[i])
				if job := n.in(second); l == e.whole() && job.runs && int(job.priority) < len(byPriority) {
					byPriority[job.priority] += draw
				}
			}
		}
	}
	for _, page := range wire.Pages(parts) {
		for _, root := range m.config.Roots {
			m.out.Send(root, &wire.Drawn{Session: m.config.Session, Enclave: e.tenure.Enclave, Fence: e.tenure.Fence.Revision, Second: second, Parts: page, ByPriority: byPriority})
		}
	}
}

// addSecond counts the node in a sum, and returns what was measured. A node that has left without telling of the second tells its next enclave.
func (n *member) addSecond(second int64, sum *wire.PartSum) power.Watts {
	draw := n.tallies.seconds.In(second)
	switch {
	case draw > 0:
		sum.Measured, sum.Floors = sum.Measured+draw, sum.Floors+n.Floor
	case !n.tallies.dismissed:
		sum.Unmeasured, sum.Floors = sum.Unmeasured+cmp.Or(n.in(second).highest, n.Range.Max), sum.Floors+n.Floor
	}
	return draw
}
