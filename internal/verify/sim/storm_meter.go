package sim

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/scenario"
)

// FirstMeterSeed and the billion after it play a job that swings behind a meter, while the other loads climb as fast as they may.
const FirstMeterSeed = 180_000_000_000

func isMeterSeed(seed uint64) bool { return seed-FirstMeterSeed < 1_000_000_000 }

// runMetered leaves out `reuse`, which other seeds have for their subject.
func runMetered(seed uint64, trace Trace) *Failure {
	random, prepare := rand.New(rand.NewPCG(seed, 0)), func(*playback) {}
	var text string
	if seed < FirstPlantSeed {
		text = drawMetered(random)
	} else {
		plant := drawPlant(random)
		text, prepare = plant.text(), plant.install
	}
	if trace.To != nil {
		fmt.Fprintln(trace.To, text)
	}
	report, err := judgeText(text, seed, trace, prepare)
	if failure, ok := errors.AsType[*Failure](err); ok {
		return failure
	}
	if err != nil {
		return &Failure{Check: "scenario", Detail: err.Error()}
	}
	for _, key := range report.Keys() {
		if p := report.Promises[key]; !p.OK && key != audit.Reuse {
			v := p.Violations[0]
			return &Failure{time.Duration(v.Seconds * float64(time.Second)), string(key), fmt.Sprintf("%s: %s; the feed peaked at %.1f%%", v.Where, v.What, report.Scores.PeakPct)}
		}
	}
	return nil
}

func judgeText(text string, seed uint64, trace Trace, prepare func(*playback)) (*audit.Report, error) {
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		return nil, err
	}
	p := newPlayback(s, seed, trace.To)
	prepare(p)
	record, _, err := p.play()
	if err != nil {
		return nil, err
	}
	return audit.Judge(record)
}

const meteredText = `duration: 90s
machine:
  nodes: 128
  cap: %dkW
  enclave_size: 64
  nodes_per_process: %s
  device: %s
  %s
  meter: {sample: %s, late: %v, error: %s, other_most: 140kW, other_rise: %dkW, other: [%s]}
jobs:
  - {id: swings, nodes: "n[0001-%04[10]d]", start: %v, end: %v, power: [[0s, 3.1kW], [%v, %s]], period: %v}
  - {id: after, nodes: "n[0001-%04[10]d]", start: %[12]v, power: 3.1kW}
  - {id: steady, nodes: "n[%04[16]d-0128]", power: 3.1kW}
events: [%s]
`

func drawMetered(r *rand.Rand) string {
	oneOf := func(texts ...string) string { return texts[r.IntN(len(texts))] }
	between := func(least, most float64) time.Duration {
		return time.Duration(1000*(least+(most-least)*r.Float64())) * time.Millisecond
	}
	period := time.Duration(500*math.Pow(40, r.Float64())) * time.Millisecond
	if r.IntN(2) == 0 { // in step with the sensors or the meter
		period = time.Duration(2+r.IntN(8)) * time.Second / 2
	}
	rise, steps := 2+4*r.IntN(2), []string{"[0s, 80kW]"}
	for at, i := between(1, 70), 1; at < 90*time.Second; at, i = at+scenario.RiseWithin, i+1 {
		steps = append(steps, fmt.Sprintf("[%v, %dkW]", at, 80+i*rise))
	}
	device := oneOf("inband", "bmc", "bmc", "gpu", "redfish", "redfish", "{write: 5s, settle: 8s, sample: 2s, window: 2s, error: 0.005}")
	halls := oneOf("", "", "", `halls: [{name: a, nodes: "n[0001-0064]", base: 80kW, limit: 200kW}, {name: b, nodes: "n[0065-0128]", base: 80kW, limit: 200kW}]`)
	if r.IntN(3) == 0 { // half of the nodes are slow, or half of the rest are quick
		device += fmt.Sprintf("\n  types: [{name: half, nodes: %q, device: %s}]", oneOf("n[0001-0064]", "n[0065-0128]"), oneOf("redfish", "gpu"))
	}
	fault := fmt.Sprintf("{at: %v, for: %v, do: %s}", between(20, 80), between(1, 30),
		oneOf("kill, target: reader", "pause, target: reader", "meter_fault, fault: "+oneOf("silent", "frozen", "zero", "garbage")))
	swinging := []int{32, 64, 120}[r.IntN(3)]
	return fmt.Sprintf(meteredText,
		360+r.IntN(80), oneOf("8", "32", "64"), device, halls,
		oneOf("200ms", "500ms", "1s", "1s", "1s", "2s", "5s"), between(0, 8), oneOf("0.001", "0.01"), rise, strings.Join(steps, ", "),
		swinging, between(0, 30), between(50, 85), (period * time.Duration(1+r.IntN(9)) / 10).Round(time.Millisecond), oneOf("1.2kW", "1.4kW", "2.6kW"), period,
		swinging+1, oneOf("", fault))
}
