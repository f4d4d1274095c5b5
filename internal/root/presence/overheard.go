package presence

import (
	"maps"
	"time"

	"wattlease/internal/base/clock"
)

// An agent of another version, or one whose key has ended, gets no lease and answers no probe. Nothing
// that it says is believed. But its datagrams are authentic, so they show that its machine runs and draws a floor.

const (
	// OverheardFor is how long such a datagram shows that. It covers three announcements, since
	// no probe can make up for lost ones.
	OverheardFor = 13 * time.Second
	// FirstOverheard covers the wait for an agent's first announcement, and two more.
	FirstOverheard = FirstAnnouncement + 8*time.Second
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
	if now.Sub(o.pruned) > OverheardFor {
		maps.DeleteFunc(o.last, func(_ outsider, at clock.Time) bool { return now.Sub(at) >= OverheardFor })
		o.pruned = now
	}
	o.last[who] = now
}

func (o *overhearing) recently(now clock.Time, who outsider) bool {
	at, heard := o.last[who]
	return heard && now.Sub(at) < OverheardFor
}

// Overhear takes in such a datagram.
func (h *Listener) Overhear(node string, endedKey bool) {
	h.overheard.note(h.Time, outsider{node, endedKey})
}

// overheardUnder reports whether such an agent runs under a name. An ended key does not count against
// `node off --spare`, or its thief could keep all the floors that it had claimed for second machines.
func (h *Listener) overheardUnder(node string, spare bool) bool {
	return h.overheard.recently(h.Time, outsider{node, false}) || !spare && h.overheard.recently(h.Time, outsider{node, true})
}

// MayYetBeOverheard reports whether the node may have such an agent, which has not had time to be heard.
func (h *Listener) MayYetBeOverheard(name string) bool {
	return h.state.KeyIsUnused(name) && h.Since(h.overheard.keyEnded) < FirstOverheard
}
