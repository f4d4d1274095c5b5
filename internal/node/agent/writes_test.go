package agent

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestACutIsAcknowledgedOnlyOnceItHasLanded(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 1, 1500)
	b.slow = true
	b.grant(7, 5, 2, 800)
	for range 10 {
		b.tick()
	}
	if r := b.last(); r.Acked != 1 || r.Holding != 1500 {
		t.Fatalf("before landing: acked %d, holding %d", r.Acked, r.Holding)
	}
	b.land()
	if b.tick(); b.last().Acked != 2 || b.last().Holding != 800 {
		t.Fatalf("after landing: %+v", b.last())
	}
}

func TestAClaimIncludesAWriteThatMayStillLand(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 1, 100)
	b.slow = true
	b.grant(7, 5, 2, 900)
	if b.call(6); b.last().Holding != 900 || b.last().Acked != 0 {
		t.Fatalf("claim: %+v", b.last())
	}
	b.land()
	if b.call(6); b.last().Acked != 0 {
		t.Fatal("the predecessor's grant was acknowledged to the successor")
	}
}

func TestACutIsAcknowledgedOnlyOnceItHasSettled(t *testing.T) {
	b := benchOf(settling)
	b.grant(7, 5, 1, 1500)
	b.wait(1100 * time.Millisecond)
	b.grant(7, 5, 2, 800)
	b.wait(time.Second) // on a fast clock, that is less than a second
	if b.call(5); b.last().Acked != 1 || b.last().Holding != 1500 || b.last().Landed != 800 {
		t.Fatalf("before settling: %+v", b.last())
	}
	if b.tick(); b.last().Acked != 2 || b.last().Holding != 800 {
		t.Fatalf("after settling: %+v", b.last())
	}
}

func TestALeaseThatRanOutIsHeldUntilItHasSettled(t *testing.T) {
	b := benchOf(settling)
	b.grant(7, 5, 1, 1500)
	b.wait(lease.NodeTerm + time.Second)
	if b.call(6); b.last().Holding != 1500 || b.last().Landed != 0 {
		t.Fatalf("before settling: %+v", b.last())
	}
	b.tick()
	if b.call(6); b.last().Holding != 0 {
		t.Fatalf("after settling: %+v", b.last())
	}
}

func TestARestartedAgentIsUnsureUntilItsPredecessorsCutHasSettled(t *testing.T) {
	b := benchOf(settling)
	b.grant(7, 5, 1, 1500)
	b.grant(7, 5, 2, 100)
	b.restart()
	b.wait(time.Second)
	if b.call(6); !b.last().Unsure {
		t.Fatalf("claimed too little: %+v", b.last())
	}
	b.tick()
	if b.call(6); b.last().Unsure || b.last().Holding != 100 {
		t.Fatalf("claim: %+v", b.last())
	}
}

func TestRenewalsDoNotQueueBehindASlowWrite(t *testing.T) {
	b := benchOf(settling)
	b.slow = true
	for seq := range uint64(5) {
		b.grant(7, 5, seq+1, 800)
		b.tick()
	}
	until := b.Agent.grant.Until
	b.land()
	if b.wait(1100 * time.Millisecond); len(b.writes) != 2 || b.writes[1].Until != until || b.last().Acked != 5 {
		t.Fatalf("writes %+v, and report %+v", b.writes[1:], b.last())
	}
}

func TestASettingAboveTheNewestGrantIsNotExtended(t *testing.T) {
	b := benchOf(settling)
	b.grant(7, 5, 1, 1500)
	until := b.writes[1].Until
	b.slow = true
	b.tick()
	if b.grant(7, 5, 2, 800); b.writes[1].Until != until {
		t.Fatal("the cut's deadline went to the setting that it has yet to replace")
	}
	if b.grant(7, 5, 3, 1600); b.writes[1].Until == until {
		t.Fatal("a setting within the newest grant was left to run out")
	}
}

func TestAWriteThatLandsAfterItsDeadlineStillHasAFloorToSettle(t *testing.T) {
	b := benchOf(settling)
	grantFloor := func(seq uint64, floor power.Watts) {
		b.Receive(somewhere, &wire.Grant{
			Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: seq, Floor: floor, Anchor: b.now, Until: b.now.Add(lease.NodeTerm), Ack: true,
		})
		b.Step()
	}
	b.slow = true
	grantFloor(1, 2000)
	b.wait(5 * time.Second)
	b.land()
	b.wait(2 * time.Second)
	b.slow = false
	grantFloor(2, 1200)
	if b.wait(time.Second); b.last().Acked == 2 {
		t.Fatal("the lower floor was acknowledged while the higher one settles")
	}
	if b.tick(); b.last().Acked != 2 {
		t.Fatalf("once it has settled: %+v", b.last())
	}
}

func TestARestartedAgentAcknowledgesNothingUntilItsPredecessorsCutHasSettled(t *testing.T) {
	b := benchOf(settling)
	b.grant(7, 5, 1, 1500)
	b.grant(7, 5, 2, 100)
	b.restart()
	b.call(5)
	b.grant(7, 5, 3, 100)
	b.wait(time.Second - period)
	if b.call(5); b.last().Acked != 0 {
		t.Fatalf("before settling: %+v", b.last())
	}
	if b.wait(2 * period); b.last().Acked != 3 {
		t.Fatalf("after settling: %+v", b.last())
	}
}

func TestCutsAreAcknowledgedAsTheySettleWhileMoreKeepComing(t *testing.T) {
	b := benchOf(settling)
	for seq := range uint64(30) {
		b.grant(7, 5, seq+1, 1500-10*power.Watts(seq))
		b.tick()
	}
	// The last 1.05 s hold 21 of the 30 grants.
	if r := b.last(); r.Acked < 8 || r.Acked > 10 || r.Holding != 1510-10*power.Watts(r.Acked) {
		t.Fatalf("%+v", r)
	}
}

func TestARaiseThatWasHeldUpDoesNotOccupyASlowDevice(t *testing.T) {
	b := benchOf(settling)
	b.grant(7, 5, 1, 800)
	b.wait(time.Second)
	b.Receive(somewhere, &wire.Grant{
		Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: 2, Floor: 1200, Headroom: 900, Until: b.now.Add(900 * time.Millisecond),
	})
	if b.grant(7, 5, 3, 950); len(b.writes) != 3 || b.writes[2].Cap != 2150 {
		t.Fatalf("writes: %+v", b.writes[1:])
	}
}

func TestADeviceThatIsAlwaysOneGrantBehindIsNotDeparting(t *testing.T) {
	for lag, departs := range map[uint64]bool{1: false, 6: true} {
		b := benchOf(settling)
		b.reading.Draw, b.slow = 1200, true
		named := false
		for seq := uint64(1); seq < 20; seq++ {
			b.grant(7, 5, seq, 1900-50*power.Watts(seq))
			b.landed = seq - min(lag, seq)
			b.wait(settling.Write)
			named = named || b.last().Departing
		}
		if named != departs {
			t.Errorf("each write lands after %v, and departing is %v", time.Duration(lag)*settling.Write, named)
		}
	}
}

// Each grant has too little time left to be written, but keeps the lower setting alive.
func TestADeviceIsNotBlamedForGrantsThatItWasNeverGiven(t *testing.T) {
	b := benchOf(settling)
	b.grant(7, 5, 1, 800)
	for seq := uint64(2); seq < 12; seq++ {
		b.wait(settling.Write)
		b.Receive(somewhere, &wire.Grant{
			Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: seq, Floor: 1200, Headroom: 900, Until: b.now.Add(900 * time.Millisecond),
		})
	}
	if slices.ContainsFunc(b.reports, func(r wire.Report) bool { return r.Departing }) {
		t.Fatalf("it is reported as departing, and took all its writes: %+v", b.writes[1:])
	}
}

// The agent reads a message every 300 ms, and gets to a step only after five of them. Its device acts only before a step, as a rack's does.
func TestAStarvedAgentBlamesOnlyADeviceThatLetsItsTurnsPass(t *testing.T) {
	for _, sound := range []bool{true, false} {
		b := newBench()
		b.reading.Draw, b.slow = 1200, true
		for seq := uint64(1); seq < 150; seq++ {
			b.now = b.now.Add(300 * time.Millisecond)
			b.Receive(somewhere, &wire.Grant{
				Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: seq, Floor: 1200, Headroom: power.Watts(seq), Anchor: b.now, Until: b.now.Add(lease.NodeTerm),
			})
			if b.call(5); seq%5 != 0 {
				continue
			}
			if sound {
				b.land()
			}
			b.tick()
		}
		if named := slices.ContainsFunc(b.reports, func(r wire.Report) bool { return r.Departing }); named == sound {
			t.Errorf("the device is sound: %v, and reported as departing: %v", sound, named)
		}
	}
}

func TestADeviceThatNeitherWritesNorSamplesIsNamedInTime(t *testing.T) {
	b := newBench()
	b.slow = true
	b.grant(7, 5, 1, 400)
	for end := b.now.Add(stalledAfter + watchGap); b.now < end; {
		b.now = b.Step()
	}
	if b.call(5); !b.last().Departing {
		t.Errorf("%+v", b.last())
	}
}
