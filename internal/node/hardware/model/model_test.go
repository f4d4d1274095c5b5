package model

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
)

const floor = 100

func ms(n int) clock.Time { return clock.Time(time.Duration(n) * time.Millisecond) }

func newDevice(sheet datasheet.Device, seed uint64, demand Demand) Device {
	return New(Config{Device: sheet, Dial: Exact{}, Demand: demand, Seed: seed}, Write{Setting: device.Setting{Cap: floor, Floor: floor}})
}

func write(serial uint64, limit power.Watts, until int) Write {
	return Write{device.Setting{Cap: limit, Floor: floor, Until: ms(until)}, serial}
}

// The plain version keeps the setting and the draw of every millisecond.
func TestBoundsAndReadingsMatchAPlainVersion(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		settle, window, late := rng.IntN(3)*rng.IntN(30), 1+rng.IntN(20), rng.IntN(10)
		timing := datasheet.Timing{
			Write: time.Duration(ms(rng.IntN(8))), Settle: time.Duration(ms(settle)), Sample: time.Duration(ms(late)), Window: time.Duration(ms(window)),
		}
		demand := func(at clock.Time) (power.Watts, clock.Time) {
			slot := at / ms(7)
			return power.Watts(50 + slot*389%900), (slot + 1) * ms(7)
		}
		d := newDevice(datasheet.Device{Timing: timing}, seed, demand)
		var settings, draws []power.Watts
		for now := range 500 {
			// One write at most lands in a millisecond, since the plain version would miss a second.
			if !d.Land(ms(now)) && rng.IntN(6) == 0 {
				d.Write(ms(now), write(uint64(now), power.Watts(floor+rng.IntN(4)*300), now+rng.IntN(40)))
				d.Land(ms(now))
			}
			landed := d.Landed()
			settings = append(settings, landed.At(ms(now)))
			var bound power.Watts
			for _, setting := range settings[max(now-settle, 0):] {
				bound = max(bound, setting)
			}
			wanted, _ := demand(ms(now))
			draws = append(draws, min(bound, wanted))
			if got := d.Bound(ms(now)); got != bound {
				t.Fatalf("seed %d at %d ms: bound %v, want %v", seed, now, got, bound)
			}
			if end := now - late; end >= window {
				var sum float64
				for _, draw := range draws[end-window : end] {
					sum += float64(draw)
				}
				if got := d.Sample(ms(end)).Draw; math.Abs(float64(got)-sum/float64(window)) > 0.5 {
					t.Fatalf("seed %d at %d ms: read %v, want %.1f", seed, end, got, sum/float64(window))
				}
			}
		}
	}
}

func TestWritesGoOneAtATimeAndANewerReplacesOneThatWaits(t *testing.T) {
	d := newDevice(datasheet.Device{Timing: datasheet.Timing{Write: 20 * time.Millisecond}}, 0, Steady(0))
	for serial, limit := range []power.Watts{200, 300, 400} {
		d.Write(ms(serial), write(uint64(serial+1), limit, 1000))
	}
	for _, want := range []struct {
		at    int
		limit power.Watts
	}{{20, 200}, {40, 400}} {
		if due := d.Due(); due != ms(want.at) || d.Land(due-1) || !d.Land(due) || d.Setting(due) != want.limit {
			t.Fatalf("due at %v with %+v, want %+v", due, d.Landed(), want)
		}
	}
	if d.Write(ms(50), write(4, 400, 2000)); !d.Land(ms(50)) {
		t.Error("a write that only moves the deadline waits")
	}
	if d.Write(ms(2000), write(5, 400, 3000)); d.Extend(ms(2000), 4, write(4, 400, 3000).Setting) || d.Land(ms(2019)) {
		t.Error("a setting that had lapsed was revived at once")
	}
}

func TestErrorIsFreshAndBiasIsFixed(t *testing.T) {
	const draw, readings = 100_000, 2000
	sensor := datasheet.Sensor{Error: 0.01, Bias: 0.02}
	lowestBias, highestBias := 1.0, -1.0
	for seed := range uint64(100) {
		d := newDevice(datasheet.Device{Sensor: sensor}, seed, Steady(draw))
		d.Put(0, write(1, 2*draw, 2*readings))
		low, high := 1.0, -1.0
		for at := range readings {
			off := float64(d.Sample(ms(at)).Draw)/draw - 1
			low, high = min(low, off), max(high, off)
		}
		if math.Abs((high-low)/2-sensor.Error) > sensor.Error/50 {
			t.Fatalf("seed %d: readings are off by %.4f to %.4f", seed, low, high)
		}
		lowestBias, highestBias = min(lowestBias, (low+high)/2), max(highestBias, (low+high)/2)
	}
	if math.Abs(lowestBias+sensor.Bias) > sensor.Bias/10 || math.Abs(highestBias-sensor.Bias) > sensor.Bias/10 {
		t.Errorf("biases run from %.4f to %.4f", lowestBias, highestBias)
	}
}
