package state

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func baseAt(watts power.Watts, revision uint64) wire.Base {
	return wire.Base{Watts: watts, Version: lease.Fence{Epoch: 1, Revision: revision}}
}

// restoredLevel returns what a restore makes of a backup. A cap of 0 is none.
func restoredLevel(t *testing.T, backup []byte, limit power.Watts) *level {
	l := &level{State: New(), t: t}
	l.apply(Command{Genesis: &Genesis{Epoch: 2, Backup: backup, Cap: limit}})
	return l
}

func TestALeavingHallsCapFollowsItsBase(t *testing.T) {
	for name, l := range map[string]*level{"is lowered": newMember(t), "is first named": newJoiner(t, 0)} {
		l.ask(Request{Kind: LeaveSite}, "")
		l.tell(TieUpdate{Base: baseAt(2500, 20), Left: true})
		l.is("the cap follows a base that "+name, l.Cap == 2500)
		l.is("it stays until its leases fit", l.Tie != nil && !l.MayPart())
		l.ask(Request{Kind: SetCap, Watts: 2501}, Conflict)
		l.tell(TieUpdate{Fit: new(l.Spare()), Left: true})
		l.is("it has left", l.Tie == nil && l.Cap == 2500)
	}
}

func TestALoadDoesNotRaiseTheCapOfAHallThatLeaves(t *testing.T) {
	l := newMember(t)
	l.ask(Request{Kind: SetLoad, Name: "cooling", Watts: 1500}, "")
	l.ask(Request{Kind: LeaveSite}, UnderFloors)
	l.ask(Request{Kind: LeaveSite, Force: true}, "")
	l.is("the cap is the base", l.Cap == 3000)
}

func TestLeavingLowersTheCapThatARecoveryOffers(t *testing.T) {
	l := restoredLevel(t, newMember(t).Snapshot(), 0)
	l.tell(TieUpdate{Base: baseAt(2500, 20)})
	l.ask(Request{Kind: LeaveSite}, Conflict)
	l.ask(Request{Kind: LeaveSite, Force: true}, "")
	l.is("the last known cap is the base", l.FormerCap == 2500)
}

func TestAHallDoesNotPartWhileADeviceDisobeys(t *testing.T) {
	l := newMember(t)
	l.apply(Command{Update: &Update{Overdraws: []Overdraw{{Node: "n1", Draw: 3000}}}})
	l.ask(Request{Kind: LeaveSite}, "")
	l.is("it stays", !l.MayPart())
	l.apply(Command{Update: &Update{Overdraws: []Overdraw{{Node: "n1"}}}})
	l.is("it may go", l.MayPart())
}

func TestASiteLowersNoBaseOfAHallThatHasLeft(t *testing.T) {
	l := newSite(t)
	left := l.obeying("a")
	left.Terms.Left = true
	lowering := l.ask(Request{Kind: SetBase, Name: "a", Watts: 2000}, "")
	l.hear(left)
	l.is("the lowering that it missed is undone", l.Outcome(lowering).ReplacedBy != 0 && l.Enclave("a").Hall.Base == 3000)
	l.ask(Request{Kind: SetBase, Name: "a", Watts: 2000}, Conflict)
	l.is("a raise needs only room", l.Enforced(l.ask(Request{Kind: SetBase, Name: "a", Watts: 4000}, "")))
}

func TestASiteTakesBackARaiseThatAHallWhichHasLeftNeverHeard(t *testing.T) {
	l := newSite(t)
	left := l.obeying("a")
	left.Terms.Left = true
	l.hear(left)
	l.ask(Request{Kind: SetBase, Name: "a", Watts: 9000}, "")
	l.ask(Request{Kind: SetBase, Name: "a", Watts: 2999}, Conflict)
	l.is("the raise is undone", l.Enforced(l.ask(Request{Kind: SetBase, Name: "a", Watts: 3000}, "")) && l.Floors() == 3000)
	l.ask(Request{Kind: SetBase, Name: "a", Watts: 5000}, "")
	left = l.obeying("a")
	l.hear(left)
	left.Terms.Left = true
	l.hear(left)
	l.ask(Request{Kind: SetBase, Name: "a", Watts: 3000}, Conflict)
}

func TestAForcedLeavingBeforeAnyBaseGoesByTheTicket(t *testing.T) {
	for usedBy, want := range map[uint32]power.Watts{0: 2500, 99: 6000} {
		l, join := newJoiner(t, 0), joinWith(1, usedBy)
		join.Ticket.Reserved = 2500
		l.ask(join, "")
		l.ask(Request{Kind: LeaveSite, Force: true}, "")
		l.is("the cap is the base, unless the ticket is another cluster's", l.Cap == want)
	}
}

func TestAClusterThatStillTellsOfWatchedNodesHasLeft(t *testing.T) {
	for _, next := range []Request{{Kind: SetCap, Watts: 5000}, joinWith(1, 0)} {
		l := newMember(t)
		l.ask(Request{Kind: LeaveSite}, "")
		l.tell(TieUpdate{Parted: true})
		l.is("the leaving is over", len(l.Pending) == 0 && l.HasParted())
		l.floors.overdrawn++
		l.is("it tells of an overdrawn node as a watched one", l.Terms().Overdrawn == 0 && l.Terms().Watched == 1)
		l.floors.overdrawn--
		l.ask(next, "")
		l.is("its old base holds it no more", !l.Bound())
	}
}

func TestACapsRampGoesOnFromTheBaseOfAHallThatLeaves(t *testing.T) {
	l := newMember(t)
	ramp := l.ask(Request{Kind: SetCap, Watts: 2100, Ramp: 60, Now: secondsIn(0)}, "")
	l.ask(Request{Kind: LeaveSite, Now: secondsIn(1)}, "")
	l.is("only the base is due at once", l.Ceiling() == 3000 && l.CapGoal() == 2100)
	l.tell(TieUpdate{Base: baseAt(2500, 20)})
	l.is("so it is with a lower base", l.Ceiling() == 2500 && l.CapGoal() == 2100 && !l.Enforced(ramp))
	l.apply(Command{Update: &Update{Now: secondsIn(7200)}})
	l.is("the ramp arrives", l.Cap == 2100 && l.Enforced(ramp))
}
