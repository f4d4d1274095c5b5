package meter_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/meter"
)

// swing is a drawn case: nodes that swing, their sensors, and a meter whose readings are all as low as its error allows.
type swing struct {
	Period, Dip, Phase, Begins float64 // in seconds, as all times here are
	Depth                      float64 // in watts
	Sample, Window             float64 // of the sensors
	SensorPhases               []float64
	Misdated                   float64
	MeterSample, Late          float64
	WrongLate                  float64 // by this, as the terms allow
	Lowering, ClimbsAt         float64
	Lost                       float64 // the share of the feed that the meter does not see

	wasUnder bool // a reading was under the nodes' true draw
	pardoned bool // it was caught since, and then taken for mended
}

func drawSwing(seed uint64) swing {
	r := rand.New(rand.NewPCG(seed, 0))
	oneOf := func(values ...float64) float64 { return values[r.IntN(len(values))] }
	s := swing{Period: 0.3 * math.Pow(200, r.Float64()), Depth: oneOf(0.02, 0.1, 0.3, swingDeepest) * swingTop, Misdated: oneOf(-0.1, 0, 0.1)}
	if r.IntN(3) == 0 { // in step with the sensors or the meter, or nearly
		s.Period = oneOf(0.5, 1, 1.5, 2, 3, 4, 5) * oneOf(1, 1, 0.97, 1.03, 1.1)
	}
	s.Dip, s.Phase = s.Period*oneOf(0.1, 0.3, 0.5, 0.5, 0.7, 0.9), s.Period*r.Float64()
	device := [][3]float64{{0.1, 0.1, 5.1}, {1, 1, 6}, {0.2, 1, 6}, {2, 2, 11}, {2, 2, 11}, {5, 5, 15}, {1, 10, 15}}[r.IntN(7)]
	s.Sample, s.Window, s.Lowering = device[0], device[1], device[2]
	for range int(oneOf(1, 1, 2, 8)) {
		s.SensorPhases = append(s.SensorPhases, s.Sample*r.Float64())
	}
	s.MeterSample, s.Late = oneOf(0.2, 0.5, 1, 1, 1, 2, 5, 15), oneOf(0, 1, 3, 10, 30)+r.Float64()
	s.Begins, s.ClimbsAt = oneOf(0, 100+40*r.Float64()), 100+20*r.Float64()
	return s
}

const swingTop, swingOther, swingRise, swingMost, swingDeepest = 240e3, 80e3, 6e3, 200e3, 0.6

// energy returns what the nodes have drawn up to a time.
func (s *swing) energy(t float64) float64 {
	dipped := func(t float64) float64 {
		periods := math.Floor((t + s.Phase) / s.Period)
		return periods*s.Dip + min(t+s.Phase-periods*s.Period, s.Dip)
	}
	return swingTop*t - s.Depth*(dipped(max(t, s.Begins))-dipped(s.Begins))
}

// unused returns the least that a swing which has begun by some time leaves of the nodes' settings in any second. Few leave any.
func (s *swing) unused(t float64) float64 {
	if t < s.Begins {
		return 0
	}
	periods := math.Floor(1 / s.Period)
	return s.Depth * (periods*s.Dip + max(1-periods*s.Period-(s.Period-s.Dip), 0))
}

// told returns the nodes' mean in the second from a time, as the agents make it of their sensors' readings.
func (s *swing) told(from float64) (watts float64) {
	from += s.Misdated
	for _, phase := range s.SensorPhases {
		for at := phase + s.Sample*math.Floor((from-phase)/s.Sample); at < from+1; at += s.Sample {
			middle := at + s.Sample/2
			watts += (min(at+s.Sample, from+1) - max(at, from)) * (s.energy(middle+s.Window/2) - s.energy(middle-s.Window/2)) / s.Window
		}
	}
	return watts / float64(len(s.SensorPhases))
}

// unseen returns by how much one sensor can be off because its window is shorter than its sample. Each sensor has a node of its own.
func (s *swing) unseen() float64 {
	return swingDeepest * swingTop / float64(len(s.SensorPhases)) * max(1-s.Window/s.Sample, 0)
}

// other climbs in whole steps, as fast as it may.
func (s *swing) other(t float64) float64 {
	return swingOther + swingRise*max(math.Ceil((t-s.ClimbsAt)/meter.RiseWithin.Seconds()), 0)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// play returns the most by which a load was less than the other loads reached before the next could have settled.
func (s *swing) play() (short float64) {
	const shortestTTL, meterError, step = 12, 0.01, 0.05
	terms := meter.Terms{
		Name: "m", IncludesNodes: true, Sample: seconds(s.MeterSample), Late: seconds(s.Late + s.WrongLate), LateError: seconds(s.WrongLate).Abs(),
		Error: meterError, OtherMost: swingMost, OtherRise: swingRise,
	}
	var cluster meter.Cluster
	m, saved := meter.New(0, terms, &cluster), api.LoadTerms{Name: "m"}
	short = math.Inf(-1)
	for i := range int(220 / step) {
		t := float64(i) * step
		now := clock.Time(seconds(t))
		if n := math.Floor((t - s.Late) / s.MeterSample); i%int(math.Round(s.MeterSample/4/step)) == 0 {
			end, feed := n*s.MeterSample, 0.0
			for part := range 20 {
				feed += s.other(end-s.MeterSample*(float64(part)+0.5)/20) / 20
			}
			nodes := (s.energy(end) - s.energy(end-s.MeterSample)) / s.MeterSample
			feed += nodes + math.Mod(n, 2) + 1
			s.wasUnder = s.wasUnder || n > 0 && feed*(1-s.Lost) < nodes
			m.Read(now, now, []meter.Value{{Watts: feed * (1 - meterError) * (1 - s.Lost)}})
		}
		if i%5 != 0 {
			continue
		}
		from := math.Floor(t-1.5-max(s.Sample, s.Window)) + s.ClimbsAt - math.Ceil(s.ClimbsAt)
		cluster.Hear(now, api.Draw{
			FeedW: 2 * swingTop, LoweringMS: int64(1000 * s.Lowering), SensorMS: int64(1000 * max(s.Sample, s.Window)), UnseenW: int64(s.unseen()),
			MisdatedMS: 100, ShortestTTLS: shortestTTL,
			Seconds: []api.DrawnSecond{{AgeMS: int64(1000 * (t - from)), MeasuredW: int64(s.told(from))}}, Loads: []api.LoadTerms{saved},
		})
		_, wasCaught := m.Caught()
		load, due := m.Next(now)
		if _, caught := m.Caught(); s.wasUnder && wasCaught && !caught {
			s.pardoned = true
		}
		if due {
			saved.LoadW, saved.TTLS, saved.FallbackW = load.LoadW, *load.TTLS, *load.FallbackW
			until := t + float64(saved.TTLS-shortestTTL+2) + s.Lowering
			short = max(short, s.other(until)-float64(load.LoadW)-s.unused(t))
		}
	}
	return short
}

// checkSwings plays the cases that change makes of drawn ones.
func checkSwings(t *testing.T, change func(seed int, s *swing)) {
	const parts = 16
	for part := range parts {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSwing + part; seed < *firstSwing+*swings; seed += parts {
				s := drawSwing(uint64(seed))
				change(seed, &s)
				if short := s.play(); short > 10 {
					t.Errorf("seed %d: the load is %.0f W short; %.3v", seed, short, s)
				}
			}
		})
	}
}

func TestTheLoadCoversTheOtherLoadsInAnySwing(t *testing.T) {
	checkSwings(t, func(seed int, s *swing) {
		if seed%3 == 2 && s.Late > 0.5 {
			s.WrongLate = float64(seed%2) - 0.5
		}
	})
}

// A BMC gives a mean of 1 s every 2 s. A swing in step with that biases each node's draw for good, and on a rack the biases do not cancel.
func TestTheLoadCoversWhatSensorsLeaveOutOfTheirSamples(t *testing.T) {
	checkSwings(t, func(seed int, s *swing) {
		r := rand.New(rand.NewPCG(uint64(seed), 1))
		s.Sample, s.Window, s.Lowering = 2, 1, 11
		if seed%2 == 0 {
			period := []float64{2, 2, 4, 6, 1, 2.0 / 3}[r.IntN(6)] * []float64{1, 1, 0.99, 1.02}[r.IntN(4)]
			s.Dip, s.Period = s.Dip/s.Period*period, period
		}
		s.SensorPhases = make([]float64, []int{4, 16, 16, 64}[r.IntN(4)])
		for i := range s.SensorPhases {
			s.SensorPhases[i] = s.Sample * r.Float64()
		}
	})
}

var (
	swings     = flag.Int("swings", 600, "how many swings to draw")
	firstSwing = flag.Int("first-swing", 0, "the seed of the first")
)
