package root

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/presence"
	"wattlease/internal/root/state"
)

const (
	// An entry takes at most maxAnnouncements, from at most maxEnclavesHeard, so that neither
	// applying it nor sending its rosters holds up renewals. Such entries are announcementGap apart.
	maxAnnouncements, maxEnclavesHeard = 4096, 32
	announcementGap                    = 10 * time.Millisecond

	// maxQueued is enough for every node of the largest cluster to start at once.
	maxQueued = 2 * state.MaxNodes
)

// announcements are what agents have told the leader, on its way to the log.
type announcements struct {
	// News that no entry has yet, by enclave. An entry takes whole enclaves where it can,
	// since each one that it touches has its whole roster sent again.
	queues   map[string][]state.Announcement
	enclaves []string // that have a queue, the oldest first
	queued   map[source]bool
	drained  clock.Time
}

// source is one agent's socket.
type source struct {
	node string
	addr netip.AddrPort
}

func (r *Root) hearAgent(now clock.Time, from netip.AddrPort, m *wire.Announce, came presence.Way) {
	if wire.IsTooOld(m) {
		m.Hardware.ID = unservableID(from)
	}
	r.agents.RenameCopy(from, m)
	m.Hardware.Untold = m.Hardware.Untold && r.state.Format() >= state.Format6 // or it would be news for ever
	if r.state.Format() < state.Format7 {                                      // likewise
		m.Retiring = m.Retiring && m.Hardware.Boost == 0 // no room can be made for that yet
		m.Hardware.Boost, m.Hardware.Ungated = 0, false
	}
	a := state.Announcement{Node: m.Node, Addr: from, Hardware: m.Hardware, Floor: m.Floor, Serial: m.Serial, Version: m.Version}
	a.OwnID = m.Hardware.ID == m.Run && r.state.Format() >= state.Format6
	if r.state.HasEndedKey(&a) {
		r.overhear(a.Node, true)
		if r.leader != nil {
			r.leader.watchEndedKey(now, a.Node)
		}
		return
	}
	if m.Doubted != 0 && m.Doubted == r.state.Epoch {
		r.out.Send(from, &wire.Probe{Node: m.Node, Serial: m.Serial, Epoch: m.Doubted})
	}
	if m.Kept != 0 && !r.state.HasLease(&a) {
		a.Floor = max(a.Floor, m.Kept)
		toldAlready := m.Echo == m.Run                                                                        // an agent that is too old does not fall, and answers each probe
		if r.leader != nil && m.Kept > m.Floor && !toldAlready && r.state.Speaker(&a) == state.StrayMachine { // no manager will ever cut it
			r.out.Send(from, &wire.Probe{Node: m.Node, Serial: m.Serial, Echo: m.Run, Fall: true})
		}
	}
	keeper := r.keepers.hear(m, r.state.Speaker(&a) == state.StrayMachine)
	if r.agents.Hear(&a, m, came) {
		r.leader.takeAnnouncement(now, a, m.Orphaned)
		r.leader.noteAnnouncedOverdraw(from, m)
		r.leader.answerRetiring(from, m)
		r.leader.answerGuard(from, m)
		r.leader.freeFallen(keeper, m)
	}
}

// answerRetiring tells a machine that its limits may be lifted, once the other nodes have been cut for it.
func (l *leader) answerRetiring(from netip.AddrPort, m *wire.Announce) {
	if m.Retiring && l.state.MayGoUncapped(m.Node, m.Hardware) && (l.borrower == nil || l.borrower.loan.Fits()) {
		l.root.out.Send(from, &wire.Probe{Node: m.Node, Serial: m.Serial, Echo: m.Run, Counted: true})
	}
}

func (l *leader) takeAnnouncement(now clock.Time, a state.Announcement, orphaned bool) {
	n, stray := l.state.Node(a.Node), l.state.Speaker(&a) == state.StrayMachine
	switch {
	case l.state.IsNews(&a):
		l.record(a)
	case !stray && orphaned && n.Leaving == 0:
		l.byName[n.Enclave].placed.HearOrphan(now, n.Name)
	}
	if stray && n != nil {
		l.agents.WatchTwin(n.Name)
	}
}

func (l *leader) record(a state.Announcement) {
	enclave := ""
	if n := l.state.Node(a.Node); n != nil {
		enclave = n.Enclave
	}
	l.heard.enqueue(enclave, a)
	l.news = true
}

// listeningLeader implements presence.Leader.
type listeningLeader struct{ *leader }

func (l listeningLeader) Relay(to netip.AddrPort, p wire.Probe) { l.relayProbe(to, p) }

func (l listeningLeader) ManagersTime() clock.Time { return l.placer.Managers.Time }

func (l listeningLeader) Take(now clock.Time, a state.Announcement) {
	l.takeAnnouncement(now, a, false)
}

func (l listeningLeader) Record(a state.Announcement) { l.record(a) }

func (l listeningLeader) ShowsSilent(now clock.Time, n *state.Node) bool {
	e := l.byName[n.Enclave]
	e.wantReadings(now)
	return e.showsSilent(now, n.Name)
}

// enqueue may drop an announcement, since its agent sends it again.
func (as *announcements) enqueue(enclave string, a state.Announcement) {
	from := source{a.Node, a.Addr}
	if as.queued[from] || len(as.queued) >= maxQueued {
		return
	}
	if as.queued == nil {
		as.queued, as.queues = map[source]bool{}, map[string][]state.Announcement{}
	}
	if as.queues[enclave] == nil {
		as.enclaves = append(as.enclaves, enclave)
	}
	as.queued[from], as.queues[enclave] = true, append(as.queues[enclave], a)
}

// due returns when the next entry should take announcements.
func (as *announcements) due() clock.Time {
	if len(as.enclaves) == 0 {
		return clock.Never
	}
	return as.drained.Add(announcementGap)
}

// drain returns those for the next entry.
func (as *announcements) drain(now clock.Time) []state.Announcements {
	if now < as.due() {
		return nil
	}
	var taken []state.Announcement
	for touched := 0; len(as.enclaves) > 0 && len(taken) < maxAnnouncements && touched < maxEnclavesHeard; touched++ {
		taken = append(taken, as.take(maxAnnouncements-len(taken))...)
	}
	for _, a := range taken {
		delete(as.queued, source{a.Node, a.Addr})
	}
	if len(as.enclaves) == 0 {
		as.queues, as.queued = nil, nil // which frees what a whole machine's start took
	}
	as.drained = now
	return state.Group(taken)
}

// take returns at most that many from the oldest queue. What is left of it goes to the back.
func (as *announcements) take(most int) []state.Announcement {
	enclave := as.enclaves[0]
	queue := as.queues[enclave]
	as.enclaves = as.enclaves[1:]
	if len(queue) <= most {
		delete(as.queues, enclave)
		return queue
	}
	as.queues[enclave], as.enclaves = queue[most:], append(as.enclaves, enclave)
	return queue[:most]
}
