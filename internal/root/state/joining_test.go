package state

import (
	"strings"
	"testing"

	"wattlease/internal/protocol/wire"
)

func joinWith(key byte, usedBy uint32) Request {
	return Request{Kind: JoinSite, Ticket: &Ticket{HallID: wire.HallID{Hall: "a", Serial: 2}, Roots: []string{"s"}, Key: [32]byte{key}, UsedBy: usedBy}}
}

// newJoiner returns a cluster of two nodes with floors of 1 kW, which asked at that Unix millisecond to join a site.
func newJoiner(t *testing.T, at int64) *level {
	l, r := &level{State: New(), t: t}, joinWith(1, 0)
	l.apply(Command{Genesis: &Genesis{Cap: 6000, Nodes: "n[1-2]", Limits: Limits{Min: 1000, Max: 3000, MinEnclave: 1}}})
	r.At = at
	l.ask(r, "")
	return l
}

func TestAHallRefusesAnotherSitesTicketOfTheSameNameAndSerial(t *testing.T) {
	l := newMember(t)
	holder := l.Tie.Holder
	l.ask(joinWith(2, 0), Conflict)
	l.ask(joinWith(2, holder+1), Conflict)
	l.ask(joinWith(1, 0), "")
	l.ask(joinWith(2, holder), "")
	l.is("new keys keep its place", l.Tie.Holder == holder && l.Tie.Settled)
	l.ask(Request{Kind: LeaveSite, Force: true}, "")
	l.ask(joinWith(3, holder), "")
	l.is("they do so after a leaving too", l.Tie.Holder == holder && l.Tie.Joining)
}

func TestJoiningAgainWaitsForTheSite(t *testing.T) {
	l := newMember(t)
	earlier := l.Tie.Declared
	again := l.ask(joinWith(1, 0), "")
	l.tell(TieUpdate{Heard: earlier})
	l.is("an earlier answer counts for nothing", !l.Enforced(again))
	l.tell(TieUpdate{Heard: l.Terms().Declared})
	l.is("the site has answered", l.Enforced(again))
}

func TestALaterJoiningOrRestoreOutranksAHallsEarlierLeaders(t *testing.T) {
	const noon = 1_800_000_000_000
	rank := func(l *level) uint64 { return l.Revision + l.RankLead }
	old := newJoiner(t, noon)
	old.index += 1000
	old.tell(TieUpdate{})
	old.is("a cluster that is built anew is later", rank(newJoiner(t, noon+1000)) > rank(old))
	old.is("so is a restore under clocks that were set back", rank(restoredLevel(t, old.Snapshot(), 6000)) > rank(old))
}

func TestAJoiningWaitsUntilTheFloorsFitTheBase(t *testing.T) {
	l := newJoiner(t, 0)
	l.tell(TieUpdate{Base: baseAt(1999, 9), Fit: new(l.SpareOf(1999))})
	l.is("it waits", l.Tie.Settled && !l.Enforced(l.Tie.Joined))
	l.tell(TieUpdate{Base: baseAt(2000, 10), Fit: new(l.SpareOf(2000))})
	l.is("it has joined", l.Enforced(l.Tie.Joined))
}

func TestAHallWithANewSecretKeepsItsPlaceByItsFirstTicket(t *testing.T) {
	l, first, rewrapped := newMember(t), joinWith(1, 0), joinWith(2, 0)
	first.Ticket.Digest, rewrapped.Ticket.Digest = 77, 77
	l.ask(first, "")
	holder := l.Tie.Holder
	l.ask(Request{Kind: LeaveSite, Force: true}, "")
	l.ask(joinWith(3, 0), "")
	l.ask(Request{Kind: LeaveSite, Force: true}, "")
	l.ask(rewrapped, "")
	l.is("it is the same cluster to its site, even after a wrong ticket", l.Tie.Holder == holder)
}

func TestARepeatedJoiningOrLeavingReplacesNothing(t *testing.T) {
	l := newJoiner(t, 0)
	wrong := l.Tie.Joined
	join := l.ask(joinWith(2, 0), "")
	l.ask(joinWith(2, 0), "")
	l.tell(TieUpdate{Base: baseAt(3000, 9), Fit: new(l.SpareOf(3000)), Heard: l.Tie.Declared})
	l.is("only another ticket replaces a joining", l.Enforced(join) && l.Outcome(wrong).ReplacedBy == join)
	leave := l.ask(Request{Kind: LeaveSite}, "")
	l.ask(Request{Kind: LeaveSite}, "")
	l.tell(TieUpdate{Left: true})
	l.is("the first leaving is enforced", l.Enforced(leave))
}

// ticketOf returns a ticket of a site with some secret, as a hall with another wraps it. A spare of 0 is none.
func ticketOf(site, hall byte, usedBy uint32, serial, spare byte) Request {
	r := joinWith(0, usedBy)
	r.Ticket.Serial, r.Ticket.Key, r.Ticket.Digest = uint64(serial), [32]byte{site, hall, serial}, uint32(site)<<8|uint32(serial)
	if spare != 0 {
		r.Ticket.Spare = SpareKey{uint64(spare), [32]byte{site, hall, spare}, uint32(site)<<8 | uint32(spare)}
	}
	return r
}

func TestAHallWithNewKeysTakesItsTicketsSpareAndNoEarlierKey(t *testing.T) {
	l := newMember(t)
	holder, same := l.Tie.Holder, joinWith(1, l.Tie.Holder)
	same.Ticket.Spare = SpareKey{Serial: 20}
	l.ask(same, "")
	l.is("with its old secret it keeps its key", l.Tie.Serial == 2 && l.Tie.Spare == SpareKey{})
	for range 2 {
		l.ask(ticketOf(1, 2, holder, 2, 30), "")
		l.is("with a new one it takes the spare", l.Tie.Serial == 30 && l.Tie.Key[2] == 30 && l.Tie.Holder == holder && l.Tie.Settled)
	}
	l.ask(ticketOf(1, 2, holder, 2, 20), Conflict)
	l.ask(ticketOf(1, 2, 0, 2, 0), Conflict)
	l.ask(Request{Kind: LeaveSite, Force: true}, "")
	for spare := byte(40); spare < 42; spare++ {
		l.ask(ticketOf(1, 2, holder, 30, spare), "")
		l.is("it keeps its place and its key through a leaving, and so its backups", l.Tie.Serial == 30 && l.Tie.Holder == holder)
	}
	l.ask(Request{Kind: LeaveSite, Force: true}, "")
	l.ask(ticketOf(1, 3, holder, 30, 50), "")
	l.ask(ticketOf(1, 3, holder, 50, 60), "")
	l.is("keys that were changed after a leaving take one spare", l.Tie.Serial == 50 && l.Tie.Holder == holder)
}

func TestALowerSerialAloneEndsNoTicket(t *testing.T) {
	l := newMember(t)
	holder, another := l.Tie.Holder, ticketOf(3, 2, 0, 2, 0)
	l.ask(ticketOf(1, 2, holder, 2, 30), "")
	_, refusal := l.planJoin(&another)
	l.is("another site's asks for a leaving", refusal != nil && strings.Contains(refusal.Message, "site leave"))
	l.ask(ticketOf(2, 2, holder, 2, 0), "")
	l.is("a site with new keys and an old backup has its hall again", l.Tie.Serial == 2 && l.Tie.Holder == holder)
}
