package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"wattlease/internal/verify/feed"
	"wattlease/internal/verify/scenario"
)

// FirstPlantSeed and the meter's seeds after it have meters and supplies that are built in other ways than a scenario can say. They also check each load.
const FirstPlantSeed = FirstMeterSeed + 500_000_000

// plant is a drawn building. Its reader's file is true.
type plant struct {
	device            string
	sample, late      time.Duration
	scraped, steady   bool
	build             feed.Build
	overhead          float64
	period, dip, from time.Duration // of the job's swing
	other             []string      // the steps of the other loads
	rise              int           // in kW
	raisedAt          time.Duration

	faultAt time.Duration
	fault   func(m *metering, server *feed.Server)
	event   string // a fault that a scenario can say
}

const plantText = `duration: 150s
machine:
  nodes: 64
  cap: 200kW
  enclave_size: 64
  device: %s
  meter: {sample: %v, late: %v, error: 0.01, other_most: 45kW, other_rise: %dkW, other: [%s]}
jobs:
  - {id: before, nodes: "n[0001-0056]", end: %[6]v, power: 3.1kW}
  - {id: swings, nodes: "n[0001-0056]", start: %[6]v, power: [[0s, 1.3kW], [%v, 3.1kW]], period: %v}
  - {id: steady, nodes: "n[0057-0064]", power: 3.1kW}
events: [{at: %v, do: set_cap, cap: 140kW}, {at: %v, do: set_cap, cap: 200kW}, %s]
`

func (p *plant) text() string {
	return fmt.Sprintf(plantText, p.device, p.sample, p.late, p.rise, strings.Join(p.other, ", "), p.from, p.dip, p.period, p.raisedAt-15*time.Second, p.raisedAt, p.event) +
		fmt.Sprintf("# scraped: %v, steady: %v, overhead: %v, build: %+v, a fault at %v", p.scraped, p.steady, p.overhead, p.build, p.faultAt)
}

func drawPlant(r *rand.Rand) *plant {
	oneOf := func(seconds ...float64) time.Duration {
		return time.Duration(1000*seconds[r.IntN(len(seconds))]) * time.Millisecond
	}
	between := func(least, most int) time.Duration {
		return time.Duration(1000*least+r.IntN(1000*(most-least))) * time.Millisecond
	}
	p := &plant{
		device: []string{"ideal", "inband", "bmc", "gpu", "redfish"}[r.IntN(5)], sample: oneOf(1, 1, 2, 5, 15), late: between(0, 4),
		scraped: r.IntN(3) == 0, steady: r.IntN(3) == 0, overhead: []float64{0, 0, 0.04, 0.1}[r.IntN(4)],
		rise: 1 + 2*r.IntN(2), from: between(1, 140), raisedAt: between(20, 140), faultAt: between(50, 90), fault: func(*metering, *feed.Server) {},
	}
	p.period = max(p.sample, 3*time.Second)*time.Duration(1+r.IntN(2)) + oneOf(0, 0, -0.03, 0.05, 1.3, 20)
	p.dip = min(oneOf(0.3, 1, 2.5, 10), p.period/2)
	switch {
	case p.scraped:
		p.build.Mean = min(oneOf(0.2, 0.5, 1, 15), p.sample)
	case r.IntN(3) == 0:
		p.build.PerMean = 5
	}
	if p.steady {
		p.build.Resolution = []float64{10, 1000}[r.IntN(2)]
	}
	climbs := p.drawFault(r, between)
	p.other = []string{"[0s, 20kW]"}
	for at, kW := between(1, 40), 20+p.rise; climbs && at < 150*time.Second; at, kW = at+scenario.RiseWithin, kW+p.rise {
		p.other = append(p.other, fmt.Sprintf("[%v, %dkW]", at, kW))
	}
	return p
}

// drawFault reports whether the other loads may climb meanwhile. It draws only what a reader can tell from a sound meter.
func (p *plant) drawFault(r *rand.Rand, between func(least, most int) time.Duration) (climbs bool) {
	length := between(2, 50)
	switch kind := r.IntN(6); {
	case kind == 0 && !p.steady:
		p.fault = func(m *metering, _ *feed.Server) {
			wake, mend := m.feed.Hang()
			m.after(length, wake)
			m.after(length+30*time.Second, mend)
		}
	case kind == 1: // it first reads under its nodes, which later dip until it does not
		gain := 0.5 + 0.28*r.Float64()
		p.from = max(p.from, p.faultAt+10*time.Second+3*p.sample)
		p.fault = func(m *metering, _ *feed.Server) { m.feed.Gain = gain }
		return p.faultAt < 70*time.Second && gain < 0.6 // the other loads must not lift it above its nodes before it is caught
	case kind <= 3 && p.scraped:
		step := length * time.Duration([]int{-1, -1, 1}[r.IntN(3)])
		p.fault = func(_ *metering, server *feed.Server) { server.Ahead += step }
	case kind == 4:
		p.event = fmt.Sprintf("{at: %v, for: %v, do: %s, target: reader}", p.faultAt, length, []string{"kill", "pause"}[r.IntN(2)])
	}
	return true
}

// install comes before the playback starts.
func (p *plant) install(played *playback) {
	m := played.metering
	server := &feed.Server{Meter: m.feed, Ahead: time.Hour}
	m.feed.Build, m.terms.Steady, m.terms.Overhead = p.build, p.steady, p.overhead
	if p.scraped { // a scrape finds a reading that is up to one mean old, and the file does not say so
		m.poll = server.Poll
		m.every(p.sample, func() { server.Scrape(m.now) })
	}
	m.once(func() bool { return m.zero != 0 }, func() {
		m.after(p.faultAt, func() { p.fault(m, server) })
		m.every(coverEvery, m.newCoverCheck())
	})
}
