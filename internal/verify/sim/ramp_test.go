package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/scenario"
)

// A job on two fifths of the machine dips by 120 kW or more, beside one that would take those watts.
const dayOfDips = `
machine: {nodes: 256, cap: 640kW, enclave_size: 64, managers: 2, nodes_per_process: 4, device: %s}
duration: 40s
jobs:
  - {id: dips, %s, spread: 0.02, noise: 0.01, nodes: "n[0001-0026,0065-0090,0129-0154,0193-0218]"}
  - {id: steady, power: 2900W, spread: 0.03, noise: 0.02, nodes: "n[0027-0064,0091-0128,0155-0192,0219-0256]"}
`

// playUnderRamp returns the machine's draw every 10 ms.
func playUnderRamp(t *testing.T, day *scenario.Scenario, rate power.Rate) []audit.Sample {
	return playUnderBand(t, day, rate, 0).Series
}

func playUnderBand(t *testing.T, day *scenario.Scenario, rate power.Rate, band power.Watts) *audit.Analysis {
	p := newPlayback(day, 1, nil)
	p.once(func() bool { return p.zero != 0 }, func() {
		p.after(2*time.Second, func() { p.ask(state.Request{Kind: state.SetRamp, Ramp: rate, Band: band}) })
	})
	record, _, err := p.play()
	if err != nil {
		t.Fatal(err)
	}
	analysis, err := audit.Score(record)
	if err != nil {
		t.Fatal(err)
	}
	return analysis
}

// The first dips may end before a cut can land, so the first 12 s are not judged.
func TestARampBoundsTheReturnFromAJobsDips(t *testing.T) {
	t.Parallel()
	const rate, second = power.Rate(60_000), int(time.Second / audit.SamplePeriod)
	rhythms := map[string]string{
		"brief": "power: [[0s, 3050W], [2.31s, 1900W]], period: 2.77s",
		"long":  "power: [[0s, 3000W], [7.8s, 1500W]], period: 9.13s",
	}
	for name, rhythm := range rhythms {
		for _, device := range []string{"ideal", "inband", "bmc"} {
			t.Run(name+" on "+device, func(t *testing.T) {
				t.Parallel()
				day, err := scenario.Parse(fmt.Appendf(nil, dayOfDips, device, rhythm))
				if err != nil {
					t.Fatal(err)
				}
				series := playUnderRamp(t, day, rate)[12*second:]
				var steepest power.Watts
				for i, sample := range series {
					for _, earlier := range series[max(i-10*second, 0):i] {
						steepest = max(steepest, sample.Draw-earlier.Draw)
					}
				}
				// A dip may be as deep as the ramp has let the job rise since the one before, and a slow sensor blurs brief ones.
				if steepest > 3*rate.Over(10) {
					t.Errorf("the draw rose by %v in 10 s, and the ramp gives %v", steepest, rate.Over(10))
				}
				if last := series[len(series)-1].Draw; last < 540*power.Kilowatt {
					t.Errorf("the machine ends at %v, so the steady job has paid for the dips", last)
				}
			})
		}
	}
}

func TestARampTakesNoSensorsNoiseForDips(t *testing.T) {
	day, err := scenario.Parse([]byte(`
machine: {nodes: 64, cap: 90kW, max: 1500W, enclave_size: 64, managers: 1, device: {sample: 100ms, error: 0.02, bias: 0.01, flag: false}}
duration: 20s
jobs: [{id: steady, power: 1500W, nodes: "n[0001-0064]"}]
`))
	if err != nil {
		t.Fatal(err)
	}
	series := playUnderRamp(t, day, 6000)
	if last := series[len(series)-1].Draw; last < 89*power.Kilowatt {
		t.Errorf("a steady job has been ramped down to %v", last)
	}
}

// Four jobs end each second, and together shed over twice what the ramp gives. Their successors want all that they can get.
func TestSmallJobsThatComeAndGoDoNotRampTheMachineDown(t *testing.T) {
	t.Parallel()
	text := "machine: {nodes: 256, cap: 640kW, enclave_size: 64, managers: 2, nodes_per_process: 4, device: inband}\nduration: 30s\njobs:\n"
	for node := 1; node <= 256; node++ {
		turn := time.Duration(node) * 250 * time.Millisecond
		text += fmt.Sprintf("  - {id: a%d, nodes: n%04[1]d, power: 3000W, end: %v}\n", node, min(turn, 30*time.Second))
		if turn < 29*time.Second {
			text += fmt.Sprintf("  - {id: b%d, nodes: n%04[1]d, power: 3000W, start: %v}\n", node, turn+500*time.Millisecond)
		}
	}
	day, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	series := playUnderRamp(t, day, 120_000)
	if last := series[len(series)-1].Draw; last < 630*power.Kilowatt {
		t.Errorf("the machine has been ramped down to %v", last)
	}
}

// Managers tell of all that has fallen in their tenures, and the last leader took that off the ramp already.
func TestANewLeaderDoesNotTakeOldFallsOffTheRampAgain(t *testing.T) {
	s := newScript(t, 3, 6000)
	s.save(state.Request{Kind: state.SetRamp, Ramp: 6000})
	s.wait(time.Second)
	s.demandEverywhere(lowest)
	s.wait(2 * time.Second)
	s.demandEverywhere(highest)
	s.wait(70 * time.Second)
	s.demandAbout(6000)
	s.leader().down()
	s.watchUntil(s.seconds()+3, func() { s.demandAbout(6000) })
}

// The first job's draw is steady, though each of its nodes swings. Settings that stayed at their peaks would let the next job rise to them at once.
func TestARampHoldsNodesThatDipInTurn(t *testing.T) {
	t.Parallel()
	day, err := scenario.Parse([]byte(`
machine: {nodes: 256, cap: 793kW, nodes_per_process: 64, device: inband}
duration: 45s
jobs:
  - {id: a, nodes: "n[0001-0256]", end: 40s, power: [[0s, 3000], [1s, 2500]], period: 2s, skew: 2s}
  - {id: b, nodes: "n[0001-0256]", start: 40s, power: 3100}
`))
	if err != nil {
		t.Fatal(err)
	}
	const second = int(time.Second / audit.SamplePeriod)
	series := playUnderRamp(t, day, 60_000)
	if jump := series[42*second].Draw - series[39*second].Draw; jump > 19*power.Kilowatt {
		t.Errorf("the draw rose by %v in 3 s, and the ramp allows 3 kW and a lead of 16", jump)
	}
}
