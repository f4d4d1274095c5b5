package agent

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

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
	if b.tick(); !b.last().Sensed.AtBound {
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
		if until.Sub(r.Clock) < lastTries {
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

// satisfy grants the node a little more than it draws, for some seconds.
func (b *bench) satisfy() {
	for range 100 {
		b.tick()
		b.call(5)
		b.grant(7, 5, b.Agent.grant.Seq+1, 810)
	}
}

func TestNewsAsksForAnAnswerOnlyAfterLosses(t *testing.T) {
	for lost, wantAnswer := range map[uint64]bool{0: false, 1: true} {
		b := newBench()
		b.satisfy()
		b.grant(7, 5, b.Agent.grant.Seq+1+lost, 800)
		sent := len(b.reports)
		b.reading.Draw = 1500
		b.wait(renewWithNewsAfter)
		news := b.reports[sent:]
		if len(news) == 0 || news[0].Renew != wantAnswer || news[0].Sensed.Draw != 1500 {
			t.Fatalf("with %d grants lost: %+v", lost, news)
		}
		if b.wait(lease.NodeRenewal); !b.last().Renew {
			t.Errorf("with %d grants lost, no renewal repeats the news", lost)
		}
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

func TestALargeChangeOfDrawWaitsForOnlyPartOfAPace(t *testing.T) {
	for draw, told := range map[power.Watts]bool{1500: true, 1950: false} {
		b := newBench()
		b.satisfy()
		b.call(5)
		b.Receive(somewhere, &wire.Grant{
			Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: b.Agent.grant.Seq + 1, Floor: 1200, Headroom: 810,
			Anchor: b.now, Until: b.now.Add(lease.NodeTerm), Pace: 400 * time.Millisecond,
		})
		sent := len(b.reports)
		b.reading.Draw = draw
		if b.wait(200 * time.Millisecond); len(b.reports) > sent != told {
			t.Errorf("after a fall to %v it sent %+v", draw, b.reports[sent:])
		}
	}
}

// Only a renewal carries the node's energy, which the roots can sum for two seconds.
func TestANodeWhoseNewsKeepsItsLeaseFreshStillRenews(t *testing.T) {
	b := newBench()
	last := b.now
	for seq := range uint64(60) {
		b.grant(7, 5, seq+1, 800)
		b.reading.Draw = 1300 + power.Watts(seq%2)*700
		if b.tick(); b.last().Renew {
			last = b.last().Clock
		}
		if gap := b.now.Sub(last); gap > time.Second {
			t.Fatalf("no renewal for %v", gap)
		}
	}
}

func TestANewManagerIsToldWhatTheLastTookTheNodeToWant(t *testing.T) {
	b := newBench()
	b.Receive(somewhere, &wire.Grant{Node: "n1", Run: 7, Fence: b.fence, Seq: 1, Floor: 1200, Want: 2500, Until: b.now.Add(time.Second)})
	if b.call(6); b.last().Want != 2500 {
		t.Errorf("%+v", b.last())
	}
}
