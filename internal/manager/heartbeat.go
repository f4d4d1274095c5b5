package manager

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// heartbeat spaces Hellos. Only a timer sends them, so a manager whose clock has
// stopped falls silent and is replaced. Longer costs the leader less, and delays takeovers.
const heartbeat = 40 * time.Millisecond

// leadersWork allows for a leader having more to do before it answers than a follower has.
const leadersWork = 5 * time.Millisecond

// lengthTest is how long a test of long heartbeats outlasts the leader's call for it. It bridges the takeovers, in which nothing is overdue.
const lengthTest = 2 * time.Second

// contact is what a manager knows of the roots.
type contact struct {
	root        netip.AddrPort // the leader
	welcome     wire.Welcome   // its newest
	welcomed    clock.Time
	nextHello   clock.Time
	testsUntil  clock.Time // every other heartbeat is long until then, so a link that drops long datagrams shows as lossy
	beats       uint64     // counts the heartbeats
	retiresFrom uint64     // the first that said so; 0 unless it retires
	leaderOnly  uint64     // the last that went to no other root
	links       []link     // as Config.Roots
}

// hello sends a heartbeat to the leader. If the leader is silent, or so slow that another root
// could do clearly better, all roots get one, and each is told whether it is among the best.
func (m *Manager) hello(now clock.Time) {
	if m.root.IsValid() {
		late := now.Sub(m.nextHello)
		m.lateness.beat(late)
		m.pacer.beat(max(late, min(now.Sub(m.caughtUp), heartbeat)))
	}
	m.nextHello = now.Add(heartbeat)
	m.beats++
	leader := int(m.welcome.Root)
	answers := m.leaderAnswers(now) && leader < len(m.links)
	leaderSuffices := answers && !lease.ClearlySlower(m.links[leader].lag(now, 0), 0)
	if leaderSuffices {
		m.leaderOnly = m.beats
	}
	// Roots are compared on the heartbeats that all were sent. What this manager's own socket
	// lost before those would otherwise count against the leader alone.
	lags := make([]time.Duration, len(m.links))
	for i := range m.links {
		lags[i] = m.links[i].lag(now, m.leaderOnly)
	}
	followed := cmp.Or(m.welcome.Leader, lease.Fence{Epoch: m.config.Memory.Epoch})
	for i, root := range m.config.Roots {
		if leaderSuffices && i != leader {
			m.links[i].skip(m.beats)
			continue
		}
		m.links[i].send(now, m.beats)
		m.out.Send(root, &wire.Hello{
			Session: m.config.Session, Leader: followed, Stamp: m.welcome.Stamp, Saved: m.welcome.Saved, Millis: m.leaderTime.earliest(now),
			Beat: wire.Beat{Root: uint8(i), Number: m.beats, Long: now < m.testsUntil && m.beats%2 == 0},
			Lag:  m.links[i].lag(now, 0), Pace: m.pacer.pace(), Retires: m.retiresFrom != 0,
			Favoured: lags[i] < unanswered && !lease.ClearlySlower(lags[i], slices.Min(lags)+leadersWork), Rules: wire.NewestRules,
		})
	}
}

// leaderAnswers reports whether the leader has answered the last heartbeat, or may be about to.
func (m *Manager) leaderAnswers(now clock.Time) bool {
	return m.root.IsValid() && now.Sub(m.welcomed) < heartbeat*3/2
}

func (m *Manager) receiveWelcome(now clock.Time, from netip.AddrPort, w *wire.Welcome) {
	if w.Session != m.config.Session {
		return
	}
	if int(w.Root) < len(m.links) {
		m.links[w.Root].answer(now, w.Number, m.lateness.inSocket())
	}
	wall := w.WallFor(m.welcome.Leader.Epoch)
	if now.Sub(m.welcomed) <= lease.RootTerm {
		wall = 0 // a leader that still answers is not left for being misdated
	}
	if !w.Follower && m.config.Memory.GivesWay(m.welcome.Leader, w.Leader, wall) {
		m.startAgain()
		return
	}
	if w.Follower || w.Leader.Less(m.welcome.Leader) || m.config.Memory.Replaced(w.Leader, w.WallFor(m.config.Memory.Epoch)) {
		return
	}
	if w.Leader != m.welcome.Leader {
		m.config.Memory.Follow(w.Leader)
		m.nextHello = now
		for _, e := range m.enclaves {
			e.urgent = true
		}
	} else if w.Stamp < m.welcome.Stamp {
		return
	}
	if w.TestLength {
		m.testsUntil = now.Add(lengthTest)
	}
	m.root, m.welcome, m.welcomed = from, *w, now
}

// startAgain begins a new run, as a restart would. It is for a recovery whose epoch is lower than that of
// the cluster which it replaces, as when the roots' clocks were ahead then, and for the live cluster after a rehearsal.
// This run's fences would shut those out.
func (m *Manager) startAgain() {
	config := m.config
	config.Session.Run++
	*m = *New(config, m.out)
}

// listedLeader returns the leader's address as the cluster file has it. Its answers may come from another.
func (m *Manager) listedLeader() netip.AddrPort {
	if leader := int(m.welcome.Root); leader < len(m.config.Roots) {
		return m.config.Roots[leader]
	}
	return netip.AddrPort{}
}

// ping does a manager's part in a survey.
func (m *Manager) ping(s *wire.Survey) {
	if s.Session != m.config.Session {
		return
	}
	for _, t := range s.Targets {
		ping := &wire.Ping{Node: t.Node, Serial: t.Serial, Survey: s.Number}
		if s.Padded {
			ping.Pad()
		}
		m.out.Send(t.Addr, ping)
	}
}

func (m *Manager) receivePong(now clock.Time, p *wire.Pong) {
	switch n := m.members[p.Node]; {
	case p.Survey != 0:
		p.Padding = 0
		m.out.Send(m.root, &wire.Reached{Session: m.config.Session, Pong: *p})
	case n == nil || p.Serial != n.Serial:
	default:
		n.enclave.congestion.link.answer(now, p.Beat, m.lateness.inSocket())
	}
}
