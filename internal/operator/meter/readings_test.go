package meter_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/meter"
	"wattlease/internal/verify/feed"
	"wattlease/internal/verify/scenario"
)

// chillers returns what other loads draw that climb as fast as they may.
func chillers(second int) float64 { return float64(10*kW + rise*power.Watts(second/20)) }

// expectCover follows a meter of those, and wants each load to cover them until its cut has settled.
func expectCover(t *testing.T, terms meter.Terms, values func(second int) []meter.Value) {
	t.Helper()
	believed := false
	_ = followEach(terms, values, func(second int, load power.Watts) {
		if believed = believed || load < most; float64(load) < chillers(second+12) {
			t.Errorf("at %d s the load is %v, and the chillers reach %v W", second, load, chillers(second+12))
		}
	}) // it may end in doubt
	if !believed {
		t.Error("the meter never counted")
	}
}

func TestAValueThatChangedInASilenceMayBeAsOldAsThat(t *testing.T) {
	const hangs, wakes = 15, 75
	for name, value := range map[string]func(watts float64, second int) meter.Value{
		"polled":  func(watts float64, _ int) meter.Value { return meter.Value{Watts: watts} },
		"scraped": func(watts float64, second int) meter.Value { return scrapedAt(watts, second, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			expectCover(t, meter.Terms{Sample: time.Second}, func(second int) []meter.Value {
				if hangs <= second && second < wakes {
					return nil
				}
				last := min(second, hangs)
				return []meter.Value{value(chillers(last)+float64(last), second+1)}
			})
		})
	}
}

func TestASteadyMetersRepeatIsAsOldAsItsSample(t *testing.T) {
	const sample = 30
	expectCover(t, meter.Terms{Sample: sample * time.Second, Steady: true}, func(second int) []meter.Value {
		if second%(sample/2) != 0 {
			return nil
		}
		var watts float64
		for back := range sample {
			watts += chillers(max((second+1)/sample*sample-1-back, 0)) / sample
		}
		return []meter.Value{{Watts: watts}}
	})
}

func TestAScrapeMayFindAReadingThatIsASampleOld(t *testing.T) {
	const sample = 15
	expectCover(t, meter.Terms{Sample: sample * time.Second}, func(second int) []meter.Value {
		scraped := second / sample * sample // just before the meter's next reading
		var watts float64
		for back := range sample {
			watts += chillers(max(scraped-sample-back, 0)) / sample
		}
		return []meter.Value{scrapedAt(watts+float64(scraped), scraped+1, 0)}
	})
}

func TestAServerThatIsSetBackGivesNoNews(t *testing.T) {
	const at, by = 70, 60
	expectCover(t, meter.Terms{Sample: time.Second}, func(second int) []meter.Value {
		ahead := 0
		if second >= at {
			ahead = -by
		}
		return []meter.Value{scrapedAt(chillers(second+ahead)+float64(second), second+1, ahead)}
	})
}

func TestAJobInStepWithTheScrapesIsNotTakenForLowerLoads(t *testing.T) {
	for _, dip := range []time.Duration{200 * time.Millisecond, time.Second, 2500 * time.Millisecond} {
		const every = 5 * time.Second
		b := newBuilding(t, func(terms *meter.Terms) { terms.Sample = every })
		b.meter.Mean, b.server = 200*time.Millisecond, &feed.Server{Meter: b.meter, Ahead: time.Hour}
		b.run(time.Minute)
		b.expect(time.Minute, 30*kW+rise, usual+2*rise) // its readings are older
		b.demand = func(at time.Duration) power.Watts {
			if (at+b.sheet.Late+dip-1)%every < dip {
				return limit - 62*kW
			}
			return limit
		}
		b.expect(3*time.Minute, 30*kW+rise, most)
	}
}

// Each rise of the load is a ramp of the nodes. If that cost a margin, the load would go on rising.
func TestARampCostsAScrapedMeterLittle(t *testing.T) {
	b := newBuilding(t)
	b.server = &feed.Server{Meter: b.meter, Ahead: time.Hour}
	b.demand = func(at time.Duration) power.Watts { return 100*kW + kW*power.Watts(at)/power.Watts(time.Second) }
	b.run(time.Minute)
	b.expect(time.Minute, 30*kW+rise, usual+rise)
}

func TestAMeterThatLosesAnInputIsDoubtedUntilItIsMended(t *testing.T) {
	for gain := 0.6; gain < 0.87; gain += 0.02 { // after the cut to the fallback, the last ones read above their nodes
		for after := range 4 {
			t.Run(fmt.Sprintf("%.2f, %d", gain, after), func(t *testing.T) {
				b := newBuilding(t, func(terms *meter.Terms) { terms.OtherRise = kW })
				b.run(time.Minute + time.Duration(after)*250*time.Millisecond)
				b.meter.Gain = gain
				b.expect(20*time.Second, 29*kW, most)
				for step := range power.Watts(20) { // which is no repair
					b.sheet.Other = append(b.sheet.Other, scenario.Step{At: time.Duration(5+step) * meter.RiseWithin, Power: (31 + step) * kW})
				}
				b.demand = func(at time.Duration) power.Watts { return limit / power.Watts(1+4*(at/time.Minute%2)) }
				b.expect(10*time.Minute, most, most)
				if doubt := fmt.Sprint(b.readers[0].Doubt(b.now)); !strings.Contains(doubt, "while the nodes behind it dr") {
					t.Error(doubt)
				}
				b.meter.Gain, b.demand = 1, func(time.Duration) power.Watts { return limit }
				b.expect(2*time.Minute, 30*kW, most)
				b.expect(time.Minute, 50*kW, usual+15*kW)
			})
		}
	}
}

func TestTheNextReaderGoesOnDoubtingAMeterThatWasCaught(t *testing.T) {
	b := newBuilding(t, func(terms *meter.Terms) { terms.OtherRise = kW })
	b.run(time.Minute)
	b.meter.Gain = 0.86
	b.run(time.Minute)
	catch, caught := b.readers[0].Caught()
	if b.readers[0].dead = true; !caught {
		t.Fatal("it was not caught")
	}
	next := b.addReader(func(terms *meter.Terms) { terms.OtherRise = kW })
	next.Resume(catch, b.now)
	b.expect(5*time.Minute, most, most)
	b.meter.Gain = 1
	b.run(2 * time.Minute)
	b.expect(time.Minute, 30*kW, usual)
}

// At the fallback, such a meter reads as a wrong one would beside other loads of other_most.
func TestAMeterThatWasALittleLowIsBelievedAgain(t *testing.T) {
	for _, lasts := range []time.Duration{6 * time.Second, 20 * time.Minute} {
		b := newBuilding(t, func(terms *meter.Terms) { terms.OtherMost, terms.OtherRise = 100*kW, 2*kW })
		b.sheet.Other[0].Power = 5 * kW
		b.run(time.Minute)
		b.meter.Gain = 0.92
		b.run(lasts)
		b.meter.Gain = 1
		b.run(2 * time.Minute)
		b.expect(time.Minute, 5*kW, 20*kW)
	}
}

func TestACheckIsNotFooledByASecondOfSilence(t *testing.T) {
	b := newBuilding(t)
	b.demand = func(time.Duration) power.Watts { return 200 * kW }
	b.run(time.Minute)
	b.silent = 200 * kW
	b.run(time.Second)
	b.silent = 0
	b.run(2 * time.Second)
	if _, err := b.readers[0].Judge(b.now, []meter.Value{{Watts: 20e3}}); err == nil {
		t.Error("a tenth of the nodes' draw passes")
	}
}

func TestACheckRefusesAMeterJustUnderItsNodes(t *testing.T) {
	b := newBuilding(t)
	b.demand = func(time.Duration) power.Watts { return 200 * kW }
	b.run(time.Minute)
	for watts, sound := range map[float64]bool{199e3: true, 196e3: false} {
		if _, err := b.readers[0].Judge(b.now, []meter.Value{{Watts: watts}}); (err == nil) != sound {
			t.Errorf("%v W gives %v", watts, err)
		}
	}
}

func TestAScrapedFeedIsReadAsOfItsSample(t *testing.T) {
	for name, last := range map[string]func(second int) meter.Value{
		"its series ends":        func(second int) meter.Value { return scrapedAt(230, min(second, 100), 0) },
		"its server is set back": func(second int) meter.Value { return scrapedAt(230, second, -60*min(second/101, 1)) },
	} {
		feeds := meter.Feeds{LostUnder: 180}
		for second := 1; second < 130; second++ {
			now := clock.Time(time.Duration(second) * time.Second)
			feeds.Read(now, now, 0, []meter.Value{{Watts: 230}}, nil)
			feeds.Read(now, now, 1, []meter.Value{last(second)}, nil)
			if loss := feeds.Loss(now); (loss != nil) != (second > 102) {
				t.Errorf("%s: at %d s the loss is %v", name, second, loss)
			}
		}
	}
	if new(meter.Feeds).Check(0, []meter.Value{{Scrape: meter.Scrape{Stamp: 1, Every: 15 * time.Second}}}) == nil {
		t.Error("a check passes a feed that is scraped too seldom")
	}
}
