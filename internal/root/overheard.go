package root

import (
	"maps"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

// An agent of another version, or one whose key has ended, gets no lease and answers no probe. Nothing
// that it says is believed. But its datagrams are authentic, so they show that its machine runs and draws a floor.

const (
	// overheardFor is how long such a datagram shows that. It covers three announcements, since
	// no probe can make up for lost ones.
	overheardFor = 13 * time.Second
	// firstOverheard covers the wait for an agent's first announcement, and two more.
	firstOverheard = firstAnnouncement + 8*time.Second
)

// overhearing records those agents. Its times are on the hearing's listening clock.
type overhearing struct {
	last     map[outsider]clock.Time
	pruned   clock.Time
	keyEnded clock.Time // when a key was last revoked or replaced
}

type outsider struct {
	node     string
	endedKey bool
}

func (o *overhearing) note(now clock.Time, who outsider) {
	if o.last == nil {
		o.last = map[outsider]clock.Time{}
	}
	if now.Sub(o.pruned) > overheardFor {
		maps.DeleteFunc(o.last, func(_ outsider, at clock.Time) bool { return now.Sub(at) >= overheardFor })
		o.pruned = now
	}
	o.last[who] = now
}

func (o *overhearing) recently(now clock.Time, who outsider) bool {
	at, heard := o.last[who]
	return heard && now.Sub(at) < overheardFor
}

// HeardOtherVersion takes in that a node has sent an authentic datagram which this version cannot read.
func (r *Root) HeardOtherVersion(node string, serial uint64) {
	if !r.behind() { // otherwise the hearing's clock stands still, so the agent's next datagram is in time
		r.overhear(outsider{node, r.state.HasEndedKey(&state.Announcement{Node: node, Serial: serial})})
	}
}

// overhear has a floor reserved for the machine, if there is none under its name. An ended key can do
// that only for a registered node, so that an admin can always be rid of its thief by removing the node.
func (r *Root) overhear(who outsider) {
	r.hearing.overheard.note(r.hearing.Time, who)
	mayReserve := !who.endedKey || r.state.OffNode(who.node) != nil
	if r.leader == nil || r.state.HasFloor(who.node) || !mayReserve {
		return
	}
	if u := &r.leader.next.update; len(u.Overheard) < maxAnnouncements { // whoever is left out sends again
		u.Overheard, r.leader.news = append(u.Overheard, who.node), true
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
	if _, announced := l.hearing.recently(speaker{name, false}); !announced && e.showsSilent(now, name) {
		u.KeysUnused, l.news = append(u.KeysUnused, name), true
	}
}

// overheardUnder reports whether such an agent runs under a name. An ended key does not count against
// `node off --spare`, or its thief could keep all the floors that it had claimed for second machines.
func (h *hearing) overheardUnder(node string, spare bool) bool {
	return h.overheard.recently(h.Time, outsider{node, false}) || !spare && h.overheard.recently(h.Time, outsider{node, true})
}

// mayYetBeOverheard reports whether the node may have such an agent, which has not had time to be heard.
func (l *leader) mayYetBeOverheard(name string) bool {
	return l.state.KeyIsUnused(name) && l.hearing.Since(l.hearing.overheard.keyEnded) < firstOverheard
}
