package manager

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestARaiseThatFindsRoomInPiecesIsOneGrant(t *testing.T) {
	for name, last := range map[string]power.Watts{"the rest comes": 1900, "it does not": 700} {
		d := newServingDesk(0)
		d.lower(500)
		d.reportThat(wire.Report{Acked: d.granted().Seq, Holding: 500})
		d.wait(2 * roomWait)
		sent := len(d.grants)
		d.offer.Share = 5000
		for _, d.offer.Headroom = range []power.Watts{600, last} {
			d.confirm()
			d.step()
		}
		if d.step(); len(d.grants) != sent+1 || d.granted().Headroom != last {
			t.Errorf("%s: granted %+v", name, d.grants[sent:])
		}
	}
}

func TestASilentNodeIsListedAboveTheFloorThatItsLeaseHas(t *testing.T) {
	d := newInheritingDesk(0)
	d.list(2, wire.Member{Floor: 2400})
	d.report()
	d.wait(silence + sweep)
	d.list(3, wire.Member{Floor: 1200, FloorVersion: 3, FloorPending: true})
	d.offer.Inspect = true
	if d.wait(sweep); d.reading.Answering || d.reading.Setting != 3100 {
		t.Errorf("it was granted %+v, and is listed as %+v", d.granted(), d.reading)
	}
}

// The manager's clock runs 5% fast, and the node's 5% slow.
func TestACutThatSettlesOnASlowClockIsNotStuck(t *testing.T) {
	const settle = 2 * time.Second
	d := newServingDesk(settle)
	d.lower(1000)
	for cut := d.members["n1"].awaited; d.now.Sub(cut) < lease.Aftermath(settle); d.wait(tick) {
		if d.reportThat(wire.Report{Awaits: d.granted().Seq + 1}); d.summary.Uses[0].Stuck != 0 {
			t.Fatalf("%v is stuck %v after the cut", d.summary.Uses[0].Stuck, d.now.Sub(cut))
		}
	}
	if d.wait(overdue); d.summary.Uses[0].Stuck == 0 {
		t.Error("a cut that is overdue on any clock is not stuck")
	}
}

// The node owes a floor, and is cut long after. Its time for the cut must not count from the floor's grant.
func TestACutBehindAFloorHasItsOwnTimeToSettle(t *testing.T) {
	const settle = 2 * time.Second
	d := newServingDesk(settle)
	answerFor := func(length time.Duration, r wire.Report) {
		for range length / tick {
			r.Awaits = d.granted().Seq + 1
			d.reportThat(r)
			d.wait(tick)
		}
	}
	d.list(3, wire.Member{Floor: 1200, FloorVersion: 3, FloorPending: true, Timing: datasheet.Timing{Settle: settle}})
	answerFor(settle*3/4, wire.Report{})
	floorTaken := wire.Report{Acked: d.granted().Seq, FloorVersion: 3, Holding: 1900}
	d.lower(1000)
	if answerFor(settle*3/4, floorTaken); d.summary.Uses[0].Stuck != 0 {
		t.Errorf("%v is stuck", d.summary.Uses[0].Stuck)
	}
}
