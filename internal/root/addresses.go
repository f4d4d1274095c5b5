package root

import (
	"cmp"
	"hash/crc32"
	"maps"
	"net/netip"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// The state tells machines apart by their IDs and addresses. This file covers the two cases in which those mislead.
//
// One machine may have an address for each root, on different networks. Each root therefore remembers the one that it sees.
//
// Two machines may have one ID, if one is a copy of the other. A node's ID is therefore believed at another
// address, or another port, only once the first has been probed. If another agent answers there, the newcomer is told to take
// another ID, and is from then on a second machine like any other. A machine that the
// roots cannot reach fails that probe. Its manager then finds it: see manager/copies.go.

// moveProbes, probeGap apart, go to a node's address before it counts as having moved. Its lease must outlast them.
const moveProbes = 4

// lastSeen is where this root last heard each node's own machine.
type lastSeen map[string]seenMachine

type seenMachine struct {
	id   uint64
	addr netip.AddrPort
}

// move is a node's ID that has been announced from another address than its own.
type move struct {
	announcement state.Announcement
	run          uint64 // 0 for an agent of 0.2.0
	process      wire.Process
	former       netip.AddrPort
	probes       int
	nextProbe    clock.Time // on the hearing's listeningClock

	// answered says that another run at the former address has echoed this one's number, and so was alive after
	// this one began. Any other announcement from there may be a late one of the run that this one follows.
	answered bool

	oldFormer, oldNewcomer oldAnswers
}

// oldAnswers are those of an agent of 0.2.0. It has no run and echoes nothing, so it shows
// that it is alive by answering twice, with at least a probeGap in between.
type oldAnswers struct {
	first int // the number of the first probe that was followed by one; 0 for none
	alive bool
}

func (o *oldAnswers) hear(probes int) {
	o.first = cmp.Or(o.first, probes)
	o.alive = o.alive || probes > o.first+1
}

// echo is the number that names the newcomer in probes.
func (m *move) echo() uint64 { return cmp.Or(m.run, uint64(m.process)) }

// hear takes an announcement of the same ID.
func (m *move) hear(from netip.AddrPort, a *wire.Announce) {
	switch {
	case a.Run == m.run && a.Process == m.process: // the newcomer, on any of its networks
		m.oldNewcomer.hear(m.probes)
	case from != m.former:
	case a.Run != 0:
		m.answered = m.answered || a.Echo == m.echo()
	default:
		m.oldFormer.hear(m.probes)
		m.answered = m.answered || m.oldFormer.alive
	}
}

// mayCount reports whether countCopy would do no harm if the announcement was a dead run's, come late.
// Such a run takes no other ID. But an agent of 0.2.0 is recorded unasked, so it must have answered too.
func (m *move) mayCount() bool { return m.run != 0 || m.oldNewcomer.alive }

// checkAddress reports whether an announcement is to be taken in now. One that is not comes again, or is taken in by probeMoves.
func (r *Root) checkAddress(a *state.Announcement, m *wire.Announce) bool {
	n := r.state.Node(a.Node)
	if n == nil {
		return true
	}
	r.noteCopy(n, a)
	own := r.state.Speaker(a) == state.OwnMachine
	if l := r.leader; l != nil && (own && l.holdsMove(n, a, m) || !own && l.correctsAddress(n, a)) {
		return false
	}
	if own {
		r.hearing.seeOwn(a)
	}
	return true
}

func (h *hearing) seeOwn(a *state.Announcement) {
	if h.lastSeen == nil {
		h.lastSeen = lastSeen{}
	}
	h.lastSeen[a.Node] = seenMachine{a.Hardware.ID, a.Addr}
}

// correctsAddress is for a new ID from where this root has seen the node's own machine, while the state has the address
// that an earlier leader saw. Unless that is corrected first, the reboot is taken for a second machine.
func (l *leader) correctsAddress(n *state.Node, a *state.Announcement) bool {
	if n.Hardware == nil || n.Addr == a.Addr || n.Unheard() || l.hearing.lastSeen[n.Name] != (seenMachine{n.Hardware.ID, a.Addr}) {
		return false
	}
	l.heard.enqueue(n.Enclave, state.Announcement{Node: n.Name, Addr: a.Addr, Hardware: *n.Hardware, Floor: n.Published, Serial: a.Serial, Version: n.Version})
	l.news = true
	return true
}

// holdsMove reports whether an announcement of the node's own ID must wait for the probes of its former address.
func (l *leader) holdsMove(n *state.Node, a *state.Announcement, heard *wire.Announce) bool {
	m, former := l.moves[n.Name], l.addressOf(n, a.Hardware.ID)
	if m != nil {
		m.hear(a.Addr, heard)
	}
	if !former.IsValid() || former == a.Addr {
		return false
	}
	if m == nil {
		if l.moves == nil {
			l.moves = map[string]*move{}
		}
		l.moves[n.Name] = &move{announcement: *a, run: heard.Run, process: heard.Process, former: former}
	}
	return true
}

// addressOf returns where the machine with that ID is known to be. Its first announcement may not have been applied yet.
func (l *leader) addressOf(n *state.Node, id uint64) netip.AddrPort {
	if n.Hardware != nil && l.state.MayCall(n.FoundIn) {
		return n.Addr
	}
	if seen := l.hearing.lastSeen[n.Name]; seen.id == id {
		return seen.addr
	}
	return netip.AddrPort{}
}

// probeMoves sends the probes that are due, and decides each move that has had them all.
func (l *leader) probeMoves(now clock.Time) {
	if len(l.moves) == 0 || now.Sub(l.movesProbed) < sweep {
		return
	}
	l.movesProbed = now
	allowance := probesPerSweep
	for _, name := range slices.Sorted(maps.Keys(l.moves)) {
		m := l.moves[name]
		a := &m.announcement
		switch {
		case l.hearing.time < m.nextProbe:
			continue
		case m.answered && m.mayCount():
			l.countCopy(now, m)
			delete(l.moves, name)
		case m.answered && m.probes == moveProbes:
			delete(l.moves, name)
		case m.probes == moveProbes:
			l.hearing.seeOwn(a)
			l.takeAnnouncement(now, *a, l.state.Speaker(a) == state.StrayMachine, false)
			delete(l.moves, name)
		default:
			l.root.out.Send(m.former, &wire.Probe{Node: name, Serial: a.Serial, Echo: m.echo()})
			if m.run == 0 {
				l.root.out.Send(a.Addr, &wire.Probe{Node: name, Serial: a.Serial})
			}
			m.probes, m.nextProbe = m.probes+1, l.hearing.time.Add(probeGap)
		}
		if allowance--; allowance == 0 {
			return
		}
	}
}

// countCopy has the newcomer take another ID. An agent of 0.2.0 cannot, so it is recorded under one that
// follows from its address. Its floor is then reserved, and its manager prefers the other machine.
func (l *leader) countCopy(now clock.Time, m *move) {
	a := m.announcement
	if m.run != 0 {
		l.root.out.Send(a.Addr, &wire.Probe{Node: a.Node, Serial: a.Serial, Copy: true, Echo: m.run})
		return
	}
	a.Hardware.ID = madeUpID(&a)
	l.takeAnnouncement(now, a, true, false)
}

// receiveCopied records a machine that only a manager may hear, as countCopy does one that cannot take another ID.
func (l *leader) receiveCopied(now clock.Time, m *wire.Copied) {
	n := l.state.Node(m.Node)
	if l.served(m.Tenure) == nil || n == nil || n.Hardware == nil {
		return
	}
	if n.Hardware.Key() != m.Hardware || n.Addr != m.Listed || l.state.KeySerial(m.Node) != m.Serial { // its roster was old
		return
	}
	a := state.Announcement{Node: m.Node, Addr: m.Addr, Hardware: *n.Hardware, Floor: m.Floor, Serial: m.Serial, Version: n.Version}
	a.Hardware.ID = madeUpID(&a)
	l.hearing.note(speaker{m.Node, true}, a.Hardware.ID)
	l.takeAnnouncement(now, a, true, false)
}

func madeUpID(a *state.Announcement) uint64 {
	return a.Hardware.ID ^ (uint64(crc32.ChecksumIEEE([]byte(a.Addr.String())))<<1 | 2)
}

// noteCopy takes an announcement for a sign of life of any machine that countCopy has recorded at its address.
func (r *Root) noteCopy(n *state.Node, a *state.Announcement) {
	for _, stray := range r.state.StraysOf(a.Node) {
		if a.Addr != n.Addr && stray.Hardware != nil && stray.Hardware.ID == madeUpID(a) {
			r.hearing.note(speaker{a.Node, true}, stray.Hardware.ID)
		}
	}
}
