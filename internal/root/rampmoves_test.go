package root

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// One enclave's 4 kW have just left, as another's 700 W begin to.
func TestOneMoveHidesNoOtherFromARamp(t *testing.T) {
	const now = 1e12
	l := &leader{state: state.New()}
	l.state.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 100, Max: 300, EnclaveSize: 64}, Cap: 30_000, Nodes: "n[1-128]"}})
	l.books = offers.Open(now, l.state, l.fence, nil)
	l.cap.Limit = l.books.Cap()
	l.ramp.transits.neededFloors = l.neededFloors()
	for _, e := range l.state.Enclaves {
		lease := l.books.Enclave(e.Name)
		l.enclaves = append(l.enclaves, &enclave{Enclave: e, leader: l, lease: lease, lines: []*line{{Line: lease.Whole()}}})
	}
	for _, turn := range [][]wire.Summary{{{Leaving: 4000}, {}}, {{}, {Leaving: 700}}} {
		for i, summary := range turn {
			summary.Totals.Answering = 64
			l.enclaves[i].followRamp(now, &summary)
			l.enclaves[i].tenure.summary = summary
		}
		l.followTransits(now)
	}
	if l.ramp.transits.sum() != 4700 {
		t.Errorf("%v are in transit", l.ramp.transits.sum())
	}
}

// The nodes of a parallel job wait for each other, so they draw less than they need. Each cut to their draw would lower that again.
func TestARampKeepsWantedWattsThatAreNotDrawnUnlessSomeAreInTransit(t *testing.T) {
	for leaving, keeps := range map[power.Watts]bool{0: true, 1: false} {
		d := newRampDesk()
		for number := uint64(2); number < 150; number++ {
			totals := wire.Totals{Floors: 2400, Setting: 4400, Answering: 2}
			d.summarize(wire.Summary{Renewal: wire.Renewal{Number: number}, Uses: stuck(2000), Totals: totals, Drawn: 500, Leaving: leaving})
			d.wait(100 * time.Millisecond)
		}
		if allowed := d.leader.allowance(0).Headroom; allowed >= 2000 != keeps {
			t.Errorf("with %v in transit, the ramp allows %v", leaving, allowed)
		}
	}
}

func TestAMovesWattsLeaveTransitSoonAfterAllNodesAreHeard(t *testing.T) {
	d, number := newRampDesk(), uint64(1)
	inTransitAfter := func(length time.Duration, leaving power.Watts) power.Watts {
		for range length / (100 * time.Millisecond) {
			number++
			d.summarize(wire.Summary{
				Renewal: wire.Renewal{Number: number}, Roster: d.state.Revision, Leader: d.leader.fence, Seen: d.offer.Seq,
				Uses: stuck(2000), Totals: wire.Totals{Answering: 2}, Leaving: leaving,
			})
			d.wait(100 * time.Millisecond)
		}
		return d.leader.allowance(0).InTransit
	}
	inTransitAfter(10*time.Second, 500)
	if left, arrived := inTransitAfter(arrivalTime/2, 0), inTransitAfter(2*arrivalTime, 0); left != 500 || arrived != 0 {
		t.Errorf("%v were in transit as the node left, and %v once it had arrived", left, arrived)
	}
}
