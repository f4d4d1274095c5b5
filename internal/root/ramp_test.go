package root

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// newRampedDesk returns a desk with a ramp of 10 W a second, whose enclave uses all that it holds.
func newRampedDesk(t *testing.T) *desk {
	d := newDesk(datasheet.Ideal)
	d.config.Time = func() (consensus.Time, bool) {
		wall := time.Unix(1_800_000_000, int64(d.now))
		return consensus.Time{Earliest: wall, Latest: wall}, true
	}
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 1}, Uses: busy(2000)})
	d.Submit(state.Request{ID: "r1", Kind: state.SetRamp, Ramp: 600}, func(state.Result, error) {})
	if d.wait(5 * maxDivisionGap); d.state.Schedule.Ramp != 600 || d.offer.Headroom != 2000 {
		t.Fatalf("offered %v under a ramp of %v", d.offer.Headroom, d.state.Schedule.Ramp)
	}
	return d
}

// busy describes an enclave that holds some watts, and wants them all.
func busy(w power.Watts) []wire.Use {
	wants := new(water.Curve)
	for i := 1; i < len(wants); i++ {
		wants[i] = int64(w)
	}
	return []wire.Use{{Holding: w, Wants: wants}}
}

// Silent nodes fall to their floors while their watts are still held. If those stayed
// in the offer, the manager would grant them all again as soon as the nodes answered.
func TestStuckWattsAreNotOfferedBeyondARamp(t *testing.T) {
	d := newRampedDesk(t)
	uses := stuck(2000)
	uses[0].Holding = 2000
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 2}, Uses: uses, Fallen: 1500})
	if d.wait(5 * maxDivisionGap); d.offer.Headroom < 500 || d.offer.Headroom > 510 {
		t.Fatalf("offered %v after 1.5 of the 2 kW had fallen", d.offer.Headroom)
	}
}

// The log still has the old offer, but in a long outage the nodes have fallen to their floors.
func TestARampStartsAgainAfterAnOutageOfTheRoots(t *testing.T) {
	for outage, want := range map[time.Duration]power.Watts{time.Second: 2000, 10 * time.Second: 0} {
		d := newRampedDesk(t)
		d.Follow()
		d.now = d.now.Add(outage)
		d.index++
		d.Lead(d.index)
		d.step()
		d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 2}, Uses: busy(2000)})
		if d.wait(5 * maxDivisionGap); d.offer.Leader != d.leader.fence || d.offer.Confirmed.Number != 2 || d.offer.Headroom != want {
			t.Errorf("after an outage of %v, offered %+v, want %v", outage, d.offer, want)
		}
	}
}
