package agent

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestOnlyNewGrantsForThisRunAndFenceAreWritten(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 2, 800)
	b.grant(7, 5, 1, 900)
	b.grant(6, 5, 3, 900)
	b.call(4)
	b.grant(7, 4, 3, 900)
	if len(b.writes) != 2 || b.writes[1].Cap != 2000 {
		t.Fatalf("writes: %v", b.writes[1:])
	}
}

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

func TestAQuietNodeReportsOnlyNewsAndRenewals(t *testing.T) {
	b := newBench()
	b.tick()
	b.call(5)
	b.grant(7, 5, 1, 800)
	sent := len(b.reports)
	for range lease.NodeRenewal/period - 1 {
		b.tick()
	}
	if len(b.reports) != sent {
		t.Fatalf("reported without news: %+v", b.last())
	}
	if b.tick(); len(b.reports) != sent+1 || !b.last().Renew {
		t.Fatal("did not renew")
	}
	b.grant(7, 5, 2, 800)
	b.reading.Throttled = true
	if b.tick(); b.last().Belief.Want <= 2000 {
		t.Fatal("did not report being throttled")
	}
}

func TestANodeBacksOffButHurriesBeforeItsLeaseEnds(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 1, 800)
	sent, until := len(b.reports), b.writes[1].Until
	for b.now < until {
		b.tick()
	}
	late := 0
	for _, r := range b.reports[sent:] {
		if until.Sub(r.Clock) < lastChance {
			late++
		}
	}
	if all := len(b.reports) - sent; all > 13 || late < 4 {
		t.Fatalf("%d reports, %d of them in the last chance", all, late)
	}
}

func TestSlowAnswersKeepNewsBack(t *testing.T) {
	b := newBench()
	b.reading.Throttled = true
	sent := len(b.reports)
	for seq := range uint64(40) {
		b.Receive(somewhere, &wire.Grant{
			Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: seq + 1, Want: 2000,
			Anchor: b.now.Add(-time.Second), Until: b.now.Add(time.Second),
		})
		b.tick()
	}
	if reports := len(b.reports) - sent; reports != int(2*time.Second/lease.NodeRenewal) {
		t.Fatalf("%d reports in 2 s, want one for each renewal", reports)
	}
}

func TestAProbeIsAnsweredAtOnce(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 1, 100)
	before := b.announces
	b.Receive(somewhere, &wire.Probe{Node: "n1"})
	if b.announces != before+1 || b.announced.Orphaned {
		t.Fatalf("%d answers, the last %+v", b.announces-before, b.announced)
	}
}

// The roots believe that a machine with no known address is off if they have not heard it for 5 s.
func TestARunWithNoGrantIsHeardThriceInFiveSeconds(t *testing.T) {
	b := newBench()
	for range 10 {
		b.announces = 0
		if b.wait(5 * time.Second); b.announces < 3 || b.announces > 7 {
			t.Fatalf("%d announcements", b.announces)
		}
	}
}

func TestAnOrphanAnnouncesItselfWithBackOff(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 1, 100)
	b.announces = 0
	for range time.Minute / period {
		b.tick()
	}
	if b.announces < 10 || b.announces > 25 {
		t.Fatalf("%d announcements in a minute", b.announces)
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

func TestADeviceThatDepartsFromItsGrantsIsReported(t *testing.T) {
	for name, depart := range map[string]func(*bench){
		"it draws more":      func(b *bench) { b.reading.Draw = 3100 },
		"it takes no writes": func(b *bench) { b.slow = true; b.grant(7, 5, 2, 900) },
	} {
		b := newBench()
		b.grant(7, 5, 1, 800)
		if b.wait(500 * time.Millisecond); b.last().Departing {
			t.Errorf("departing before %s", name)
		}
		depart(b)
		if b.wait(2 * time.Second); !b.last().Departing || b.last().Draw != b.reading.Draw {
			t.Errorf("%s: %+v", name, b.last())
		}
	}
}

func TestAReadingFromBeforeACutIsNotReportedAfterIt(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 1, 800)
	b.wait(200 * time.Millisecond)
	if b.grant(7, 5, 2, 300); b.last().Acked != 2 || b.last().Draw != 1500 {
		t.Fatalf("reported %+v", b.last())
	}
	if b.wait(time.Second); b.last().Draw != 2000 {
		t.Fatalf("reported %v, though the sensor still says 2 kW", b.last().Draw)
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

// It would put back a floor that may no longer be reserved.
func TestAGrantThatHasRunOutIsNotWritten(t *testing.T) {
	b := newBench()
	b.Receive(somewhere, &wire.Grant{Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: 1, Floor: 2000, Until: b.now})
	if b.Step(); len(b.writes) != 1 {
		t.Fatalf("writes: %v", b.writes[1:])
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

func TestAnAnnouncementIncludesAFloorThatMayStillLand(t *testing.T) {
	b := benchOf(settling)
	b.slow = true
	b.Receive(somewhere, &wire.Grant{Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: 1, Floor: 2000, Until: b.now.Add(lease.NodeTerm)})
	if b.wait(2 * forgotten); b.announced.Floor != 2000 {
		t.Fatalf("announced %+v", b.announced)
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

// A restarted agent would otherwise clear the record of a device that is still held from outside.
func TestADrawIsWithinItsSettingsOnlyOnceThoseAreKnown(t *testing.T) {
	b := benchOf(settling)
	b.reading.Draw = 3100
	b.restart()
	b.call(5)
	b.grant(7, 5, 1, 800)
	for range 20 {
		if b.wait(100 * time.Millisecond); b.meter.within {
			t.Fatal("3.1 kW is within a setting of 2 kW")
		}
	}
	b.reading.Draw = 1200
	if b.wait(2 * time.Second); !b.last().Within {
		t.Errorf("%+v", b.last())
	}
}

// satisfy grants the node exactly what it wants, until that stays the same.
func (b *bench) satisfy() {
	for range 100 {
		b.tick()
		b.call(5)
		b.grant(7, 5, b.Agent.grant.Seq+1, b.last().Belief.Want-1200)
	}
}

func TestWattsAreGivenBackUnaskedOnlyIfThatSavesAnAcknowledgement(t *testing.T) {
	for name, c := range map[string]struct {
		device  datasheet.Device
		prepare func(*bench)
		gives   bool
	}{
		"satisfied":        {datasheet.Ideal, func(*bench) {}, true},
		"with spare watts": {datasheet.Ideal, func(b *bench) { b.grant(7, 5, 1000, 1900) }, false},
		"with no answers":  {datasheet.Ideal, func(b *bench) { b.wait(time.Second) }, false},
		"on a slow device": {settling, func(*bench) {}, false},
	} {
		b := benchOf(c.device)
		b.satisfy()
		c.prepare(b)
		before, _ := b.Read()
		sent := len(b.reports)
		for b.reading.Draw = 1500; len(b.reports) == sent || b.last().Belief.Want > 1600; b.Step() {
			b.tick()
		}
		after, _ := b.Read()
		r := b.last()
		if gave := after.Cap != before.Cap; gave != c.gives || after.Until != before.Until {
			t.Errorf("%s: %+v became %+v", name, before, after)
		}
		if c.gives && (r.Holding != r.Belief.Want-1200 || r.Acked != b.Agent.grant.Seq) {
			t.Errorf("%s: reported %+v", name, r)
		}
	}
}

func TestNewsAsksForAnAnswerOnlyAfterLosses(t *testing.T) {
	for lost, wantAnswer := range map[uint64]bool{0: false, 1: true} {
		b := newBench()
		b.satisfy()
		b.grant(7, 5, b.Agent.grant.Seq+1+lost, 800)
		sent := len(b.reports)
		b.reading.Draw = 1500
		b.wait(stale)
		news := b.reports[sent:]
		if len(news) == 0 || news[0].Renew != wantAnswer || news[0].Belief.Want == b.Agent.grant.Want {
			t.Fatalf("with %d grants lost: %+v", lost, news)
		}
		if b.wait(lease.NodeRenewal); !b.last().Renew {
			t.Errorf("with %d grants lost, no renewal repeats the news", lost)
		}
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

func TestNewsDoesNotUndoTheBackOff(t *testing.T) {
	b := newBench()
	b.satisfy()
	b.wait(time.Second)
	sent := len(b.reports)
	for b.reading.Draw = 1900; b.reading.Draw > 1400; b.reading.Draw -= 25 {
		b.tick()
	}
	if reports := len(b.reports) - sent; reports > 2 {
		t.Fatalf("%d reports in a second without answers", reports)
	}
}
