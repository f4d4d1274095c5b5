package root

import (
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

func (d *desk) tellTime() {
	d.config.Time = func() (consensus.Time, bool) {
		now := time.Unix(calendar.First, int64(d.now))
		return consensus.Time{Earliest: now, Latest: now}, true
	}
}

// newRampDesk has a ramp of 1 W a second, and a cap with 8 kW of headroom. The enclave holds its 2 kW, and cannot move them.
func newRampDesk() *desk {
	d := newDesk(datasheet.Ideal)
	d.tellTime()
	d.save(state.Request{Kind: state.SetRamp, Ramp: 60})
	d.save(state.Request{Kind: state.SetFeed, Watts: 10_400})
	d.save(state.Request{Kind: state.SetCap, Watts: 10_400})
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 1}, Uses: stuck(2000)})
	d.wait(2 * sweep)
	return d
}

// The leader raises offers between rebalances too, as far as its ledger's limit goes.
func TestAMetersReadingDoesNotLiftTheRampUntilTheNextRebalance(t *testing.T) {
	d := newRampDesk()
	d.save(state.Request{Kind: state.SetLoad, Name: "cooling", Watts: 1})
	if limit := d.leader.cap.RaiseLimit(); limit > 2010 {
		t.Errorf("offers may rise to %v", limit)
	}
}

// The 2 kW stay held, but only 500 W are drawn. A raise that a cut elsewhere paid for would be drawn on top of those until the cut had settled.
func TestWattsThatAreHeldAfterALapseMakeNoRoomForRaises(t *testing.T) {
	d := newRampDesk()
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 2}, Uses: stuck(500), Fallen: 1500})
	d.wait(2 * sweep)
	if ledger := d.leader.cap; ledger.Held() != 2000 || ledger.RaiseLimit() > 510 {
		t.Errorf("with %v held, offers may rise to %v", ledger.Held(), ledger.RaiseLimit())
	}
}

// The managers that had the newest allowance may have died with the leader.
func TestANewLeaderTakesTheNewerOfTheLogsAllowanceAndAManagers(t *testing.T) {
	for seq, want := range map[uint64]power.Watts{4: 2000, 6: 800} {
		d := newRampDesk()
		logged := wire.Allowance{Leader: d.leader.fence.Revision, Seq: 5, Headroom: 2000}
		if d.wait(time.Second); d.state.Allowance.Leader != logged.Leader {
			t.Fatalf("the log has the allowance %+v", d.state.Allowance)
		}
		d.leadership.propose(state.Command{Update: &state.Update{Allowance: logged}}, nil)
		d.commit()
		d.elect()
		told := wire.Allowance{Leader: logged.Leader, Seq: seq, Headroom: 800}
		d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 2}, Uses: stuck(2000), Allowance: told})
		if d.wait(2 * sweep); d.leader.allowance(0).Headroom != want {
			t.Errorf("after a manager's %+v, it goes on from %+v", told, d.leader.allowance(0))
		}
	}
}

// The manager says only later that the floor has replaced those watts, and they would come off the ramp twice.
func TestANewLeaderCountsTheWattsThatWereCutForAWaitingFloor(t *testing.T) {
	d := newRampDesk()
	d.save(state.Request{Kind: state.SetCap, Watts: 4400})
	d.wait(time.Second)
	d.save(state.Request{Kind: state.SetFloor, Nodes: "n1", Watts: 1700})
	d.elect()
	if d.wait(2 * sweep); d.state.Enclaves[0].Offer != 1500 || d.leader.allowance(0).Headroom != 2000 {
		t.Errorf("with an offer of %v, it goes on from %+v", d.state.Enclaves[0].Offer, d.leader.allowance(0))
	}
}

func TestANewLeaderKeepsTheLogsWattsInTransitOnlyAfterAShortOutage(t *testing.T) {
	for outage, want := range map[time.Duration]power.Watts{time.Second: 3000, 4 * time.Second: 2000} {
		d := newRampDesk()
		d.wait(time.Second)
		d.leadership.propose(state.Command{Update: &state.Update{Allowance: wire.Allowance{Headroom: 3000, InTransit: 1000}}}, nil)
		d.commit()
		d.now = d.now.Add(outage)
		if d.elect(); d.leader.allowance(0).Headroom != want {
			t.Errorf("after %v, it goes on from %+v", outage, d.leader.allowance(0))
		}
	}
}

// The manager and the root may each tell of the same fall, and the root then frees what has lapsed.
func TestWhatNodesKeepStaysOnTheRampThroughAnOutage(t *testing.T) {
	for _, fallen := range []power.Watts{0, 1000} {
		d := newRampDesk()
		d.announce("n1")
		d.wait(time.Second)
		d.save(state.Request{Kind: state.SetHardware, Nodes: "n1", Hold: datasheet.KeepSetting.Spec()})
		d.wait(time.Second)
		d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 2}, Roster: d.state.Revision, Uses: stuck(2000), Drawn: 1900, Fallen: fallen})
		for range 15 * time.Second / sweep {
			if d.wait(sweep); d.leader.allowance(0).Headroom < 1900 {
				t.Fatalf("after a fall of %v, the ramp allows %v", fallen, d.leader.allowance(0).Headroom)
			}
		}
	}
}

func TestAMovingNodesWattsStayInTransitForAsLongAsItIsLeaving(t *testing.T) {
	d := newRampDesk()
	for number := range uint64(100) {
		d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 2 + number}, Uses: stuck(2000), Leaving: 500})
		d.wait(100 * time.Millisecond)
	}
	if got := d.leader.allowance(0); got.InTransit != 500 {
		t.Errorf("after 10 s, the allowance is %+v", got)
	}
}
