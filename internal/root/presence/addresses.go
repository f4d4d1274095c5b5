package presence

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// The state counts one machine for each ID under a name, but a whole copy of a machine has its original's ID.
// So an ID that turns up at another address than the one on record is not believed at once, be it a node's or a
// stray's. The leader probes the address on record, directly and through managers, and decides:
//
//	the newcomer itself answers there       one machine on two networks    the record moves
//	another run has echoed the newcomer     a copy (see sightings.go)      it is told to take its own ID
//	silence, under a name with twins        perhaps one of those           it is told to take its own ID
//	silence, and a new run at a new IP      perhaps a paused one's copy    it is told to take its own ID
//	or at a new port that it did not pick   perhaps one behind its NAT     it is told to take its own ID
//	any other silence                       a new port or address          the record moves
//
// With its own ID a copy is a second machine like any other, with its own floor and its own record of overdraws.

const (
	// moveProbes, ProbeGap apart, go to a machine's address before it counts as having moved. Its lease must outlast them.
	moveProbes = 4
	// maxMoves bounds the newcomers that are checked at once under one name. It must be less than MaxSightings.
	maxMoves = MaxSightings - 2
	// slowProbeGap spaces any further ones.
	slowProbeGap = 400 * time.Millisecond
	// strangerWait is how long a new run at a new IP address has to answer at the old one too. More leaves a copy's floor
	// unreserved for longer, and with less a slow machine on two networks would have a second floor reserved.
	strangerWait = 2 * time.Second
	// deafCopyWait is how long a copy may go on announcing its original's ID before it is counted all the same.
	// With less, the late datagrams of an agent that has restarted would reserve a second floor.
	deafCopyWait = 8 * time.Second
)

// moves are the IDs that have been announced from another address than the one on record.
type moves struct {
	queue      []*move // the next to be probed first
	byNewcomer map[*sighting]*move
	probed     clock.Time
}

// move is one announcement that waits for the probes of the address on record.
type move struct {
	announcement state.Announcement
	newcomer     *sighting
	relayed      bool // its address is the one that a manager sees
	former       netip.AddrPort
	// stranger says that the newcomer has never had a grant, and cannot account for its new address. Nothing can tell its machine from a copy.
	stranger bool

	probes    int
	nextProbe clock.Time // on the hearing's listening clock
	// probeUntil is 0 if moveProbes are enough. It is on the managers' listening clock, since silence shows little while none can relay.
	probeUntil clock.Time
}

// recordedAddress returns where the machine with an announcement's ID is known to be, if anywhere.
func (h *Listener) recordedAddress(a *state.Announcement) netip.AddrPort {
	if addr := h.state.AddressOf(a); addr.IsValid() {
		return addr
	}
	for _, s := range h.sightings.withID(a.Node, a.Hardware.ID) { // its first announcement may not have been applied yet
		if s.home.IsValid() {
			return s.home
		}
	}
	return netip.AddrPort{}
}

// RenameCopy gives an announcement the ID that its run has been told to take, if it is a late one from
// before that, or if the run seems to hear nothing. A machine that can only send draws its floor too.
func (h *Listener) RenameCopy(from netip.AddrPort, m *wire.Announce) {
	for _, s := range h.sightings[m.Node] {
		lasted := m.Clock == 0 || m.Clock.Sub(s.first) > deafCopyWait // or this announcement is only late
		deaf := s.told != 0 && h.Since(s.told) > deafCopyWait && lasted
		if s.run == m.Run && m.Hardware.ID != m.Run && (s.hasOwnID() || deaf) {
			m.Hardware.ID = m.Run
			h.probe(from, wire.Probe{Node: m.Node, Serial: m.Serial, Copy: true, Echo: m.Run})
		}
	}
}

// checkAddress reports whether this root leads, and is to take an announcement in now. Otherwise that comes again, or is taken in
// by ProbeMoves. If a manager has only heard a known machine on another network, the address on record is put in.
func (h *Listener) checkAddress(a *state.Announcement, m *wire.Announce, came Way) bool {
	all, leads, relayed := h.sightings, h.office != nil, came == ThroughManager
	seen := all.see(m, h.isChecking)
	seen.heard, seen.served = h.Time, seen.served || m.Served
	if !relayed {
		seen.addr = a.Addr
	}
	answersMove := m.Echo != 0 && m.Echo == m.Run
	if m.Echo != 0 && !answersMove && h.state.IsFromBeforeRecovery(a) {
		return false // it only answers a probe, as it would one from a rehearsal
	}
	h.askForEcho(a, seen, came)
	if answersMove && h.isChecking(seen) {
		all.settle(a.Node, seen, h.moves.byNewcomer[seen].former)
	}
	switch recorded := h.recordedAddress(a); {
	case !recorded.IsValid() || recorded == a.Addr:
		all.settle(a.Node, seen, a.Addr)
	case seen.home == recorded && (relayed || answersMove):
		a.Addr = recorded
	default:
		if leads && !answersMove {
			h.beginMove(&move{announcement: *a, newcomer: seen, relayed: relayed, former: recorded}, m)
		}
		return false
	}
	return leads && !h.correctsAddress(a)
}

// isChecking reports whether this root leads, and is probing for a run's sake.
func (h *Listener) isChecking(s *sighting) bool {
	return h.office != nil && h.moves.byNewcomer[s] != nil
}

// askForEcho has a run echo the number of another with its ID. That one may only be paused, and return after this one has ended.
func (h *Listener) askForEcho(a *state.Announcement, seen *sighting, came Way) {
	other := h.sightings.unechoed(a.Node, seen)
	if other == 0 {
		return
	}
	if p := (wire.Probe{Node: a.Node, Serial: a.Serial, Echo: mention(other)}); came == ThroughManager {
		h.leader.Relay(a.Addr, p)
	} else {
		h.out.Send(a.Addr, &p)
	}
}

// correctsAddress is for a new ID from where this root has seen the node's only machine, while the state has the address
// that an earlier leader saw. Unless that is corrected first, the reboot is taken for a second machine.
func (h *Listener) correctsAddress(a *state.Announcement) bool {
	n := h.state.Node(a.Node)
	if n == nil || n.Hardware == nil || n.Hardware.ID == a.Hardware.ID || n.Addr == a.Addr || n.Unheard() {
		return false
	}
	before := h.sightings.withID(n.Name, n.Hardware.ID)
	elsewhere := func(s *sighting) bool { return s.addr != a.Addr }
	noCopy := func(s *sighting) bool { return s.served || s.home.IsValid() }
	if !slices.ContainsFunc(before, noCopy) || slices.ContainsFunc(before, elsewhere) || len(h.state.StraysOf(n.Name)) > 0 {
		return false
	}
	h.leader.Record(state.Announcement{Node: n.Name, Addr: a.Addr, Hardware: *n.Hardware, Floor: n.Published, Serial: a.Serial, Version: n.Version, OwnID: n.OwnID})
	return true
}

// beginMove begins to probe, unless that is under way for this newcomer, or for too many others.
func (h *Listener) beginMove(m *move, heard *wire.Announce) {
	a, ms := &m.announcement, &h.moves
	checked := 0
	for _, s := range h.sightings[a.Node] {
		if h.isChecking(s) {
			checked++
		}
	}
	if h.isChecking(m.newcomer) || checked == maxMoves {
		return
	}
	m.stranger = !heard.Served && (heard.Unmoved || a.Addr.Addr() != m.former.Addr())
	if m.stranger {
		m.probeUntil = h.leader.ManagersTime().Add(strangerWait)
	}
	if ms.byNewcomer == nil {
		ms.byNewcomer = map[*sighting]*move{}
	}
	ms.byNewcomer[m.newcomer], ms.queue = m, append(ms.queue, m)
}

// ProbeMoves sends the probes that are due, and ends each move that can be decided.
func (h *Listener) ProbeMoves(now clock.Time) {
	ms := &h.moves
	if len(ms.queue) == 0 || now.Sub(ms.probed) < sweep {
		return
	}
	ms.probed = now
	allowance := ProbesPerSweep
	ms.queue = slices.DeleteFunc(ms.queue, func(m *move) bool {
		if allowance == 0 || h.Time < m.nextProbe {
			return false
		}
		allowance--
		a := &m.announcement
		if h.decideMove(now, m) {
			delete(ms.byNewcomer, m.newcomer)
			return true
		}
		h.probe(m.former, wire.Probe{Node: a.Node, Serial: a.Serial, Echo: m.newcomer.run})
		m.probes, m.nextProbe = m.probes+1, h.Time.Add(ProbeGap)
		if m.probes > moveProbes {
			m.nextProbe = h.Time.Add(slowProbeGap)
		}
		return false
	})
}

// decideMove follows the table at the top of this file, and reports whether the move is over.
func (h *Listener) decideMove(now clock.Time, m *move) (over bool) {
	a, silent := &m.announcement, m.probes >= moveProbes && h.leader.ManagersTime() >= m.probeUntil
	mayBeAnother := m.stranger || h.state.MayBeAnotherTwin(a)
	sameMachine := m.newcomer.home == m.former || m.newcomer.hasOwnID()
	switch {
	case h.recordedAddress(a) != m.former, !slices.Contains(h.sightings[a.Node], m.newcomer):
		// The record has moved meanwhile, or the newcomer has taken its own ID.
	case m.newcomer.home == m.former && m.relayed:
		// The address on record still works, and is the one by which the roots know a reboot.
	case !sameMachine && (m.newcomer.echoedBy != 0 || m.newcomer.told != 0 || silent && mayBeAnother):
		h.probe(a.Addr, wire.Probe{Node: a.Node, Serial: a.Serial, Copy: true, Echo: m.newcomer.run})
		m.newcomer.told = cmp.Or(m.newcomer.told, h.Time)
	case sameMachine || silent:
		h.sightings.settle(a.Node, m.newcomer, a.Addr)
		h.leader.Take(now, *a)
	default:
		return false
	}
	return true
}
