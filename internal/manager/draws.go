package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// The roots get the draws this often.
const drawsGap = time.Second

// summing is how far an enclave's seconds have been told to the roots.
type summing struct {
	second int64 // the next
	told   int   // the members before this place have told of it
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
	present := (t.millis + now.Sub(t.answered).Milliseconds()) / 1000
	if s.second < present-remembered || s.second > present+1 {
		*s = summing{second: present - remembered}
	}
	for s.told < len(e.members) && e.members[s.told].tallies.seconds.End > s.second {
		s.told++
	}
	if s.second == present-remembered || s.told >= len(e.members) && s.second < present {
		e.tellOfSecond(now, s.second)
		*s = summing{second: s.second + 1}
	}
}

func (e *enclave) tellOfSecond(now clock.Time, second int64) {
	m, parts := e.manager, make([]wire.PartSum, len(e.limits))
	for i, l := range e.limits {
		parts[i].Part = l.Part()
		for _, n := range l.members {
			parts[i].Floors += n.Floor
			if draw := n.tallies.seconds.In(second); draw > 0 {
				parts[i].Measured += draw
			} else {
				parts[i].Unmeasured += n.reading(now).Setting
			}
		}
	}
	for _, page := range wire.Pages(parts) {
		for _, root := range m.config.Roots {
			m.out.Send(root, &wire.Drawn{Session: m.config.Session, Enclave: e.tenure.Enclave, Second: second, Parts: page})
		}
	}
}
