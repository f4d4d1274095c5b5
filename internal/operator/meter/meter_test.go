package meter_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/meter"
	"wattlease/internal/verify/feed"
	"wattlease/internal/verify/scenario"
)

const (
	kW       = power.Kilowatt
	limit    = 300 * kW
	most     = 60 * kW
	rise     = 6 * kW
	lowering = 6 * time.Second
	tick     = 50 * time.Millisecond
)

// building is the worst that the promises allow: its nodes take a raise at once, and a cut as late as they may.
type building struct {
	t       *testing.T
	now     clock.Time
	sheet   scenario.Meter
	meter   *feed.Meter
	server  *feed.Server // nil if the readers poll the meter itself
	readers []*reader
	demand  func(at time.Duration) power.Watts
	losses  float64     // of the nodes' supplies
	silent  power.Watts // what silent nodes draw
	dark    power.Watts // and how much more they may

	load     api.LoadTerms
	catches  keptCatches
	setAt    clock.Time
	setters  []int // the reader of each load that was set
	ceilings []power.Watts
	draws    []power.Watts
	feeds    []power.Watts
}

type reader struct {
	*meter.Meter
	cluster     meter.Cluster
	dead, blind bool
}

func newBuilding(t *testing.T, change ...func(*meter.Terms)) *building {
	b := &building{t: t, demand: func(time.Duration) power.Watts { return limit }}
	b.sheet = scenario.Meter{Sample: time.Second, Late: 3 * time.Second, Error: 0.01, Other: []scenario.Step{{Power: 30 * kW}}}
	b.meter = feed.New(&b.sheet, 1, 0)
	b.addReader(change...)
	return b
}

func (b *building) addReader(change ...func(*meter.Terms)) *reader {
	terms := meter.Terms{Name: "m", IncludesNodes: true, Sample: time.Second, Late: 3 * time.Second, Error: 0.01, OtherMost: most, OtherRise: rise}
	for _, f := range change {
		f(&terms)
	}
	r := &reader{}
	r.Meter = meter.New(b.now, terms, &r.cluster)
	b.readers = append(b.readers, r)
	return r
}

// taken is the load as the roots count it.
func (b *building) taken() power.Watts {
	const shortestTTL = 12
	if b.load.TTLS == 0 {
		return most
	}
	if b.now.Sub(b.setAt) > time.Duration(b.load.TTLS-shortestTTL+2)*time.Second {
		return power.Watts(max(b.load.LoadW, b.load.FallbackW))
	}
	return power.Watts(b.load.LoadW)
}

func mean(values []power.Watts) (sum power.Watts) {
	for _, w := range values {
		sum += w
	}
	return sum / power.Watts(len(values))
}

// run returns the lowest and the highest load in that time, and the highest mean of one second at the meter.
func (b *building) run(length time.Duration) (lowest, highest, peak power.Watts) {
	const perSecond = int(time.Second / tick)
	lowest = power.Max
	for range length / tick {
		b.now = b.now.Add(tick)
		at := time.Duration(b.now)
		lowest, highest = min(lowest, b.taken()), max(highest, b.taken())
		b.ceilings = append(b.ceilings, limit-b.taken())
		var bound power.Watts
		for _, ceiling := range b.ceilings[max(len(b.ceilings)-int(lowering/tick), 0):] {
			bound = max(bound, ceiling)
		}
		draw := min(bound, b.demand(at))
		metered := power.Watts(float64(draw) * (1 + b.losses))
		b.draws, b.feeds = append(b.draws, draw), append(b.feeds, metered+b.sheet.OtherAt(at))
		peak = max(peak, mean(b.feeds[max(len(b.feeds)-perSecond, 0):]))
		b.meter.Add(b.now, at, metered)
		if b.server != nil && at%b.readers[0].Sample == 0 {
			b.server.Scrape(b.now)
		}
		for i, r := range b.readers {
			if !r.dead && (len(b.draws)+2*i)%int(meter.Turn/tick) == 0 {
				b.serve(i, r)
			}
		}
	}
	return lowest, highest, peak
}

func (b *building) serve(number int, r *reader) {
	values := b.meter.Poll(b.now)
	if b.server != nil {
		values = b.server.Poll(b.now)
	}
	if values != nil && !r.blind {
		r.Read(b.now, b.now, values)
	} else {
		r.Failed(errors.New("no answer"))
	}
	draw := api.Draw{GrossW: int64(limit), FeedW: int64(limit), LoweringMS: lowering.Milliseconds(), ShortestTTLS: 12, Loads: []api.LoadTerms{b.load}}
	const perSecond, offset = int(time.Second / tick), 7 // the roots' seconds are not the meter's
	for first := max(len(b.draws)/perSecond-8, 0)*perSecond + offset; first+2*perSecond <= len(b.draws); first += perSecond {
		draw.Seconds = append(draw.Seconds, api.DrawnSecond{
			AgeMS: int64(len(b.draws)-first) * tick.Milliseconds(), MeasuredW: int64(mean(b.draws[first:first+perSecond]) - b.silent), UnmeasuredW: int64(b.silent + b.dark),
		})
	}
	draw.Catches, draw.TakesLosses = b.catches.at(b.now), b.catches != nil
	r.cluster.Hear(b.now, draw)
	if load, due := r.Next(b.now); due {
		b.catches.save(b.now, load, b.load.Revision+1)
		b.load = api.LoadTerms{Name: load.Name, LoadW: load.LoadW, TTLS: *load.TTLS, FallbackW: *load.FallbackW, Revision: b.load.Revision + 1}
		b.setAt, b.setters = b.now, append(b.setters, number)
		r.Saved(b.load.Revision)
	}
}

// expect runs for a time in which the feed must hold, and the load must stay in a range.
func (b *building) expect(length time.Duration, least, greatest power.Watts) {
	b.t.Helper()
	if lowest, highest, peak := b.run(length); lowest < least || highest > greatest || peak > limit {
		b.t.Errorf("up to %v the load was %v to %v, and the feed up to %v; want %v to %v, and %v", time.Duration(b.now), lowest, highest, peak, least, greatest, limit)
	}
}

// usual is the most that is kept for 30 kW: one rise, and the meter's error both ways.
const usual = 30*kW + rise + limit/50

// climb has the other loads rise as fast as they may, from some time on.
func (b *building) climb(after time.Duration) {
	for at, watts := time.Duration(b.now)+after, 30*kW+rise; watts <= most; at, watts = at+meter.RiseWithin, watts+rise {
		b.sheet.Other = append(b.sheet.Other, scenario.Step{At: at, Power: watts})
	}
}

func TestTheLoadIsTheOtherLoadsAndAMargin(t *testing.T) {
	b := newBuilding(t)
	b.expect(40*time.Second, 30*kW+rise, most)
	b.expect(time.Hour, 30*kW+rise, usual)
	if sent := len(b.setters); sent > 2*3640 {
		t.Errorf("%d loads were sent in an hour", sent)
	}
}

func TestASwingingJobDoesNotSwingTheCeiling(t *testing.T) {
	for _, dip := range []time.Duration{500 * time.Millisecond, time.Second, 3 * time.Second, 7 * time.Second} {
		for _, period := range []time.Duration{9100 * time.Millisecond, 23300 * time.Millisecond} {
			t.Run(fmt.Sprint(dip, " in ", period), func(t *testing.T) {
				b := newBuilding(t)
				b.demand = func(at time.Duration) power.Watts {
					if at%period < dip {
						return limit / 2
					}
					return limit
				}
				b.expect(time.Minute, 30*kW, most)
				b.expect(10*time.Minute, 30*kW+rise/2, usual+rise)
			})
		}
	}
}

func TestTheFeedHoldsWhileTheOtherLoadsRiseAsFastAsTheyMay(t *testing.T) {
	for after := range 20 {
		b := newBuilding(t)
		b.run(time.Minute)
		b.climb(time.Duration(after) * 330 * time.Millisecond)
		b.expect(3*time.Minute, 30*kW, most)
	}
}

func TestEveryFaultEndsAtTheFallbackWithTheFeedHeld(t *testing.T) {
	for kind, cause := range map[scenario.MeterFaultKind]string{
		scenario.MeterSilent: "no answer", scenario.MeterFrozen: "stopped changing", scenario.MeterZero: "reads 0 W", scenario.MeterGarbage: "it reads", "dead reader": "",
	} {
		for after := range 16 {
			t.Run(fmt.Sprint(kind, after), func(t *testing.T) {
				b := newBuilding(t)
				b.demand = func(at time.Duration) power.Watts { return power.Watts(at/time.Second) * 4 * kW } // it rises under a frozen reading
				b.run(time.Minute)
				b.climb(time.Duration(after) * time.Second)
				b.run(8 * time.Second)
				lift := b.meter.Fail(kind)
				b.readers[0].dead = cause == ""
				b.expect(15*time.Second, 30*kW, most)
				b.expect(20*time.Minute, most, most)
				if doubt := b.readers[0].Doubt(b.now); doubt == nil || !strings.Contains(doubt.Error(), cause) {
					t.Errorf("the doubt is %v", doubt)
				}
				lift()
				b.readers[0].dead, b.sheet.Other = false, b.sheet.Other[:1]
				b.expect(30*time.Second, 30*kW, most)
				b.expect(time.Minute, 30*kW+rise, usual)
			})
		}
	}
}

func TestAMeterThatReadsUnderItsOwnNodesIsWrong(t *testing.T) {
	b := newBuilding(t)
	b.losses = -0.4 // as with one phase missing
	b.expect(time.Minute, most, most)
	if doubt := fmt.Sprint(b.readers[0].Doubt(b.now)); !strings.Contains(doubt, "while the nodes behind it draw 240kW") {
		t.Error(doubt)
	}
}

func TestAMeterThatReadsOnlyATwentiethUnderItsNodesIsWrongToo(t *testing.T) {
	b := newBuilding(t)
	b.losses, b.demand = -0.2, func(time.Duration) power.Watts { return 200 * kW } // it reads 190 kW
	b.run(time.Minute)
	if doubt := fmt.Sprint(b.readers[0].Doubt(b.now)); !strings.Contains(doubt, "while the nodes behind it draw 200kW") {
		t.Error(doubt)
	}
}

func TestAReadingOutranksWrongTerms(t *testing.T) {
	for _, other := range []power.Watts{50 * kW, 100 * kW} {
		b := newBuilding(t)
		b.run(time.Minute)
		b.sheet.Other = append(b.sheet.Other, scenario.Step{At: time.Minute, Power: other})
		b.run(8*time.Second + lowering)
		b.run(10 * time.Second)
		b.expect(time.Minute, other, other+2*rise+limit/50)
	}
}

func TestTheSuppliesLossesFollowTheCeilingAndNotTheDraw(t *testing.T) {
	b := newBuilding(t, func(terms *meter.Terms) { terms.Overhead = 0.08 })
	b.losses, b.demand = 0.08, func(at time.Duration) power.Watts { return limit / power.Watts(3-2*(at/time.Minute%2)) }
	b.now, b.load = 0, api.LoadTerms{Name: "m", LoadW: int64(80 * kW), TTLS: 100}
	b.run(40 * time.Second)
	b.expect(5*time.Minute, 50*kW, usual+rise+20*kW)
}

func TestSilentNodesCountAsOtherLoads(t *testing.T) {
	b := newBuilding(t)
	b.silent = 10 * kW
	b.run(time.Minute)
	b.expect(time.Minute, 40*kW+rise, usual+10*kW)
}

func TestOneOfTwoReadersSendsAndTheOtherTakesOver(t *testing.T) {
	for name, fail := range map[string]func(*reader){"dies": func(r *reader) { r.dead = true }, "loses the meter": func(r *reader) { r.blind = true }} {
		t.Run(name, func(t *testing.T) {
			b := newBuilding(t)
			b.addReader()
			b.run(time.Minute)
			b.setters = nil
			b.expect(time.Minute, 30*kW+rise, usual)
			first := b.setters[0]
			if strings.Contains(fmt.Sprint(b.setters), fmt.Sprint(1-first)) || !b.readers[1-first].StandsBy(b.now) {
				t.Errorf("the loads came from readers %v", b.setters)
			}
			fail(b.readers[first])
			b.expect(time.Minute, 30*kW+rise, usual+rise)
			if last := b.setters[len(b.setters)-1]; last == first {
				t.Error("the second reader has not taken over")
			}
		})
	}
}

// follow gives a meter that has no nodes behind it a reading each second, and returns the last load that it sent.
func follow(terms meter.Terms, values func(second int) []meter.Value) (load power.Watts, doubt error) {
	doubt = followEach(terms, values, func(_ int, sent power.Watts) { load = sent })
	return load, doubt
}

// followEach is told of every load. A second that has no values has no answer.
func followEach(terms meter.Terms, values func(second int) []meter.Value, each func(second int, load power.Watts)) (doubt error) {
	terms.Name, terms.OtherMost, terms.OtherRise = "m", most, rise
	cluster := meter.Cluster{Draw: api.Draw{FeedW: int64(limit), LoweringMS: 6000, ShortestTTLS: 12}}
	m := meter.New(0, terms, &cluster)
	var now clock.Time
	for second := range 120 {
		now = now.Add(time.Second)
		if answer := values(second); answer != nil {
			m.Read(now, now, answer)
		}
		if sent, due := m.Next(now); due {
			each(second, power.Watts(sent.LoadW))
			cluster.Loads = []api.LoadTerms{{Name: "m", LoadW: sent.LoadW, TTLS: *sent.TTLS, FallbackW: *sent.FallbackW}}
		}
	}
	return m.Doubt(now)
}

// scrapedAt returns a sample of some second, from a server whose clock was then so many seconds ahead of its first setting.
func scrapedAt(watts float64, second, ahead int) meter.Value {
	taken := clock.Time(time.Duration(second) * time.Second)
	return meter.Value{Watts: watts, Scrape: meter.Scrape{Stamp: 1e12 + 1000*int64(second+ahead), From: taken, To: taken}}
}

func TestWhichValuesCountAsNew(t *testing.T) {
	moving := func(second int) meter.Value { return meter.Value{Watts: 10_000 + float64(second%2)} }
	scraped := func(second int) meter.Value {
		return scrapedAt(10_000, second/5*5, 0)
	}
	stuck := func(int) meter.Value {
		return scrapedAt(10_000, 0, 0)
	}
	for name, c := range map[string]struct {
		steady, believed bool
		values           func(second int) []meter.Value
	}{
		"a moving one":            {false, true, func(s int) []meter.Value { return []meter.Value{moving(s)} }},
		"a still one":             {false, false, func(int) []meter.Value { return []meter.Value{moving(0)} }},
		"a still one, if steady":  {true, true, func(int) []meter.Value { return []meter.Value{moving(0)} }},
		"zero, if steady":         {true, true, func(int) []meter.Value { return []meter.Value{{}} }},
		"one still of two":        {false, false, func(s int) []meter.Value { return []meter.Value{moving(s), moving(0)} }},
		"one zero of two":         {false, false, func(s int) []meter.Value { return []meter.Value{moving(s), {}} }},
		"equal new samples":       {true, true, func(s int) []meter.Value { return []meter.Value{scraped(s)} }},
		"an old sample":           {true, false, func(s int) []meter.Value { return []meter.Value{stuck(s)} }},
		"an old sample among new": {true, false, func(s int) []meter.Value { return []meter.Value{scraped(s), stuck(s)} }},
	} {
		load, doubt := follow(meter.Terms{Sample: 5 * time.Second, Steady: c.steady}, c.values)
		if (doubt == nil) != c.believed || c.believed && load > 10*kW+1+2*rise+rise/16 {
			t.Errorf("%s: the load is %v, and the doubt %v", name, load, doubt)
		}
	}
}

func TestNoiseSeldomLowersTheCeiling(t *testing.T) {
	b := newBuilding(t)
	b.run(time.Minute)
	first, cuts := len(b.ceilings), 0
	b.run(time.Hour)
	for i, ceiling := range b.ceilings[first:] {
		if ceiling < b.ceilings[first+i-1] {
			cuts++
		}
	}
	if t.Logf("%d cuts in an hour", cuts); cuts > 120 {
		t.Fail()
	}
}

func TestASlowMeterIsCaughtUnderNodesThatDipInEachOfItsReadings(t *testing.T) {
	for gain, isWrong := range map[float64]bool{1: false, 0.75: true} {
		b := newBuilding(t)
		b.sheet.Sample, b.readers = 15*time.Second, nil
		b.meter = feed.New(&b.sheet, 1, 0)
		r := b.addReader(func(terms *meter.Terms) { terms.Sample = 15 * time.Second })
		b.demand = func(at time.Duration) power.Watts {
			if at%(7*time.Second) < 2*time.Second {
				return 140 * kW
			}
			return 220 * kW
		}
		b.run(2 * time.Minute)
		b.meter.Gain = gain
		b.run(55 * time.Second)
		if _, caught := r.Caught(); caught != isWrong {
			t.Errorf("at a gain of %v it is caught: %v", gain, caught)
		}
	}
}
