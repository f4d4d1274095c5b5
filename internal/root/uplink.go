package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// Each of a hall's roots pings each of its site's, so that the right level changes its leader when a link fails:
//
//	the hall's leader hears       a follower of the hall hears   who hands over
//	a follower of the site alone  anything                       the site's leader, to that follower
//	none of the site's roots      some                           the hall's leader, to that follower
//	none of the site's roots      none                           nobody

const (
	pingGap = 200 * time.Millisecond
	// lastWordGap takes the place of pingGap once the hall has left.
	lastWordGap = time.Second
	// pongLife is for how long a pong shows that a link works. It is under complainAfter, so a complaint never rests on one from before a cut.
	pongLife = 550 * time.Millisecond
	// steadyAfter is for how long a follower's link must have worked. When a cut ends, the leader has that long to notice.
	steadyAfter = time.Second
	// unlinkedAfter is the silence after which a leader hands over. The hall is down to its base by then, so the election costs no lease.
	unlinkedAfter = 3 * time.Second
)

// uplink is what one of a hall's roots knows of its own links to the site's.
type uplink struct {
	due      clock.Time
	loaded   power.Watts          // the hall's loads at the last ping; a change does not wait for the next
	credit   wire.Credit          // likewise
	declared uint64               // as in the tie at the last ping; the site must have the ping before it commits the new terms
	pongs    map[uint8]clock.Time // the last from each place in the list of the site's roots
	heard    clock.Time           // the last of all
	steady   clock.Time           // since when they have come with no break
}

// pingSite returns when it must be called next.
func (r *Root) pingSite(now clock.Time) clock.Time {
	tie := r.state.Tie
	if tie == nil {
		return r.repeatLastWord(now)
	}
	loaded := r.state.Schedule.Loaded
	hasNews := r.leader != nil && (loaded != r.uplink.loaded || tie.Credit != r.uplink.credit || tie.Declared != r.uplink.declared)
	if now >= r.uplink.due || hasNews {
		r.uplink.due, r.uplink.loaded, r.uplink.credit, r.uplink.declared = now.Add(pingGap), loaded, tie.Credit, tie.Declared
		ping := wire.HallPing{HallID: tie.HallID}
		if r.leader != nil && r.leader.borrower != nil {
			r.leader.borrower.describe(&ping)
			r.leader.borrower.followWord()
		}
		for place, to := range r.config.Site(&tie.Ticket) {
			ping.Place = uint8(place)
			r.out.Send(to, &ping)
		}
	}
	return r.uplink.due
}

// repeatLastWord has the leader of a cluster that has left go on saying so. A recovered site lends nothing until it has heard that.
func (r *Root) repeatLastWord(now clock.Time) clock.Time {
	tie := r.state.FormerTie
	if r.leader == nil || !tie.HasLastWord() {
		return clock.Never
	}
	if now >= r.uplink.due {
		if r.uplink.due = now.Add(lastWordGap); r.state.KeepsLastWord() {
			ping := wire.HallPing{HallID: tie.HallID, Leader: wire.Session{Manager: tie.Holder}, Roots: r.config.Roots(), LastWord: tie.LastWord}
			for _, to := range r.config.Site(&tie.Ticket) {
				r.out.Send(to, &ping)
			}
		}
	}
	return r.uplink.due
}

func (u *uplink) hear(now clock.Time, m *wire.HallPong) {
	if !isFresh(now, u.heard) {
		u.steady, u.pongs = now, map[uint8]clock.Time{}
	}
	u.heard, u.pongs[m.Place] = now, now
}

func isFresh(now, pong clock.Time) bool { return pong != 0 && now.Sub(pong) < pongLife }

// hears reports whether the site's root at that place answers.
func (u *uplink) hears(now clock.Time, place int) bool { return isFresh(now, u.pongs[uint8(place)]) }

// works reports whether some of the site's roots have been answering for a while.
func (u *uplink) works(now clock.Time) bool {
	return isFresh(now, u.heard) && u.heard.Sub(u.steady) >= steadyAfter
}

// isUnlinked reports whether the root leads a hall, and has long heard nothing from any of the site's roots.
func (r *Root) isUnlinked(now clock.Time) bool {
	l := r.leader
	return l != nil && l.borrower != nil && l.borrower.silence(now) > unlinkedAfter && now.Sub(r.uplink.heard) > unlinkedAfter
}
