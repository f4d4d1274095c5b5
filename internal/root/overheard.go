package root

import (
	"hash/crc64"
	"net/netip"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// An agent of another version, or one whose key has ended, gets no lease. But its machine draws a floor; see presence/overheard.go.

// HeardOtherVersion takes in that a node has sent an authentic datagram which this version cannot read.
func (r *Root) HeardOtherVersion(node string, serial uint64) {
	if !r.behind() { // otherwise the hearing's clock stands still, so the agent's next datagram is in time
		r.overhear(node, r.state.HasEndedKey(&state.Announcement{Node: node, Serial: serial}))
	}
}

// unservableID is the ID under which the machine of an agent that is too old goes on record. No device reports it, so no
// manager serves that machine. It follows from the address, so a copy of the machine has a floor of its own.
func unservableID(agent netip.AddrPort) uint64 {
	return crc64.Checksum([]byte(agent.String()), crc64.MakeTable(crc64.ECMA))
}

// hearRunning keeps `node off` from freeing the machine's watts, or reserves them again. The message does not say which
// machine of that name it is from, so like one under an ended key, it does not count against `node off --spare`.
func (r *Root) hearRunning(m *wire.Running) { r.overhear(m.Node, true) }

// overhear has a floor reserved for the machine, if there is none under its name. An ended key can do
// that only for a registered node, so that an admin can always be rid of its thief by removing the node.
func (r *Root) overhear(node string, endedKey bool) {
	r.agents.Overhear(node, endedKey)
	mayReserve := !endedKey || r.state.OffNode(node) != nil
	if r.leader == nil || r.state.HasFloor(node) || !mayReserve {
		return
	}
	if u := &r.leader.next.update; len(u.Overheard) < maxAnnouncements { // whoever is left out sends again
		u.Overheard, r.leader.news = append(u.Overheard, node), true
	}
}

// watchEndedKey has operators told of a node that is silent because its agent has gone back to an ended key,
// as after a reinstallation. A thief's announcements say nothing of a node that answers.
func (l *leader) watchEndedKey(now clock.Time, name string) {
	n, u := l.state.Node(name), &l.next.update
	if n == nil || l.state.KeyIsUnused(name) || len(u.KeysUnused) >= maxAnnouncements {
		return
	}
	e := l.byName[n.Enclave]
	e.wantReadings(now)
	if !l.agents.HearsOwn(name) && e.showsSilent(now, name) {
		u.KeysUnused, l.news = append(u.KeysUnused, name), true
	}
}
