package hardware

import (
	"math/rand/v2"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
)

func TestASampleThatIsSaidToRepeatIsTheModels(t *testing.T) {
	rng, hand := rand.New(rand.NewPCG(1, 2)), &handClock{clock.Time(time.Hour)}
	config := testConfig(t.TempDir(), "a")
	config.Clock, config.Nodes[0].Demand = hand, Trace{{0, 3000}, {730 * time.Millisecond, 1500}, {740 * time.Millisecond, 3000}, {time.Second, 2000}}.From(0)
	r, d := open(t, config)
	expected, repeats := *d.Sense(), 0
	changed := func(_ int, what device.Change) {
		switch what {
		case device.Repeated:
			expected.Repeat(config.Nodes[0].Sheet.Sample)
			repeats++
		case device.Sampled:
			expected = *d.Sense()
		default:
			return
		}
		fresh := d.model
		if fresh.Hold(d.registers.heldAt()); fresh.Sample(expected.At) != expected || hand.Sub(expected.At) > 51*time.Millisecond {
			t.Fatalf("at %d the sample is %+v, and the model's %+v", hand.Time, expected, fresh.Sample(expected.At))
		}
	}
	for range 5000 {
		switch watts := power.Watts(lowest + rng.IntN(highest-lowest)); rng.IntN(60) {
		case 0, 1, 2:
			if _, err := d.Write(device.Setting{Cap: watts, Floor: lowest, Until: hand.Add(time.Duration(rng.IntN(1e9)))}); err != nil {
				t.Fatal(err)
			}
		case 3:
			d.registers.hold().Store(uint64(watts) * rng.Uint64N(2))
		case 4:
			hand.Time = hand.Add(120 * time.Millisecond)
		}
		hand.Time = hand.Add(time.Duration(rng.IntN(40e6)))
		r.Now()
		if _, err := r.Advance(changed); err != nil || rng.IntN(10) == 0 && *d.Sense() != expected {
			t.Fatalf("it senses %+v, not %+v; %v", *d.Sense(), expected, err)
		}
	}
	if repeats < 1000 {
		t.Errorf("only %d samples repeated the last", repeats)
	}
}
