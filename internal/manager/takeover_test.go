package manager

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// newSuccessor inherits 1.9 kW under an offer of 1 kW. Its exchange has the node report a few
// times that it may hold all of that, and returns the newest grant.
func newSuccessor() (exchange func(wire.Report) wire.Grant) {
	d := newDeskUnder(1000, 1900)
	return func(r wire.Report) wire.Grant {
		for range 3 {
			d.confirm()
			d.list(2, wire.Member{Floor: 1200})
			r.Holding = 1900
			d.reportThat(r)
			d.step()
		}
		return d.granted()
	}
}

const claimed, later = clock.Time(2 * time.Second), clock.Time(3 * time.Second)

func TestASuccessorRenewsOnceItsCutHasLandedAndNoSooner(t *testing.T) {
	exchange := newSuccessor()
	if exchange(wire.Report{Landed: 500, Until: claimed}).Until > claimed {
		t.Error("renewed while a predecessor's raise may land")
	}
	if exchange(wire.Report{Landed: 500, Until: claimed, Obeying: true}).Until <= claimed {
		t.Error("not renewed while the old setting settles")
	}
}

func TestAPredecessorsLateWriteLendsItsDeadlineOnlyToLowerGrants(t *testing.T) {
	for landed, want := range map[power.Watts]clock.Time{100: claimed, 800: later} {
		exchange := newSuccessor()
		exchange(wire.Report{Landed: 500, Until: claimed})
		if g := exchange(wire.Report{Landed: landed, Until: later}); g.Headroom != 500 || g.Until != want {
			t.Errorf("after %v landed: %+v", landed, g)
		}
	}
}

func TestASuccessorRevivesNoLeaseWhileCutsSettle(t *testing.T) {
	exchange := newSuccessor()
	const ending = clock.Time(1030 * time.Millisecond) // just after the first exchange
	exchange(wire.Report{Landed: 500, Until: ending})
	exchange(wire.Report{Until: ending})
	if g := exchange(wire.Report{Until: ending, Obeying: true}); g.Headroom > 0 && g.Until > ending {
		t.Errorf("granted %+v while more than the offer is held", g)
	}
}

// The claim says that 200 ms of the lease are left, but it may have taken 500 ms to come.
func TestASuccessorRevivesNoLeaseOnTheWordOfALateClaim(t *testing.T) {
	d := newDeskUnder(1000, 1900)
	d.list(2, wire.Member{Floor: 1200})
	d.wait(500 * time.Millisecond)
	ending := d.now.Add(200 * time.Millisecond)
	for range 3 {
		d.reportThat(wire.Report{Landed: 500, Holding: 1900, Until: ending, Obeying: true})
		d.wait(2 * tick)
	}
	if g := d.granted(); g.Headroom > 0 && g.Until > ending {
		t.Errorf("granted %+v while more than the offer is held", g)
	}
}

// The root's answer to a renewal from before the last claim comes late. The manager may have been
// deposed since, and the claim be that of an agent which restarted and forgot the successor.
func TestASuccessorKeepsItsReserveUntilALaterRenewalIsConfirmed(t *testing.T) {
	d := newInheritingDesk(1900)
	unanswered := func() {
		for range 2 * lease.RootRenewal / tick {
			d.step()
		}
	}
	d.list(2, wire.Member{Floor: 1200})
	unanswered()
	early := d.summary.Renewal
	d.report()
	d.step()
	d.offer.Seq, d.offer.Confirmed = d.offer.Seq+1, early
	d.hear(&d.offer)
	unanswered()
	if kept := d.summary.Uses[0].Stuck; kept != 1900 {
		t.Errorf("%v is still reserved", kept)
	}
	d.confirm()
	unanswered()
	if kept := d.summary.Uses[0].Stuck; kept != 0 {
		t.Errorf("%v is still reserved after a later renewal was confirmed", kept)
	}
}

// Counted twice, the claim would free watts that the other nodes may have.
func TestARestartedAgentDoesNotClaimAgain(t *testing.T) {
	d := newInheritingDesk(3000)
	d.list(2, wire.Member{Floor: 1200})
	for run := range uint64(2) {
		d.reportThat(wire.Report{Run: 1 + run, Holding: 1000, Landed: 1000})
		d.step()
	}
	if kept := d.summary.Uses[0].Stuck; kept != 2000 {
		t.Errorf("%v is still reserved", kept)
	}
}

// Its device may still have a setting from before its maximum was lowered.
func TestAnUnclaimedNodeIsNotListedByARangeThatItHasYetToConfirm(t *testing.T) {
	d := newInheritingDesk(1900)
	narrowed := wire.Member{Node: "n1", Addr: somewhere, Joined: 1, Floor: 1200, FloorVersion: 2, FloorPending: true}
	narrowed.Range.Min, narrowed.Range.Max = 1200, 1600
	d.hear(&wire.Roster{Tenure: d.tenure, Page: wire.Page{Version: 2, Total: 1}, Members: []wire.Member{narrowed}})
	d.offer.Inspect = true
	if d.wait(2 * lease.RootRenewal); d.reading.Setting != 3100 || d.summary.Totals.Setting != 3100 {
		t.Errorf("it is listed at %v, and counts for %v", d.reading.Setting, d.summary.Totals.Setting)
	}
}
