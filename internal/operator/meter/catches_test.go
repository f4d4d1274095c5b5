package meter_test

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/meter"
)

// keptCatches is what the roots have, by circuit. Each age is as of time 0. A nil one keeps nothing.
type keptCatches map[string]api.Catch

func (k keptCatches) save(now clock.Time, load api.SetLoad, revision uint64) {
	for _, c := range load.Catches {
		if c.Load, c.Revision, c.AgeMS = load.Name, revision, c.AgeMS-time.Duration(now).Milliseconds(); k != nil {
			k[c.Circuit] = c
		}
	}
}

func (k keptCatches) at(now clock.Time) (all []api.Catch) {
	for _, c := range k {
		c.AgeMS += time.Duration(now).Milliseconds()
		all = append(all, c)
	}
	return all
}

func slowlyRising(terms *meter.Terms) { terms.OtherRise = kW }

func newCaughtBuilding(t *testing.T) *building {
	b := newBuilding(t, slowlyRising)
	b.catches = keptCatches{}
	b.run(time.Minute)
	b.meter.Gain = 0.86
	b.run(time.Minute)
	return b
}

func TestAReaderOnANewMachineDoubtsAMeterThatAnotherCaught(t *testing.T) {
	b := newCaughtBuilding(t)
	b.readers[0].dead = true
	b.addReader(slowlyRising)
	b.expect(5*time.Minute, most, most)
	b.meter.Gain = 1
	b.run(2 * time.Minute)
	if b.expect(time.Minute, 30*kW, usual); !b.catches[""].Mended {
		t.Errorf("the roots have %+v", b.catches)
	}
}

func TestOneReadersPardonHoldsForTheOthersAndForOneThatWasDown(t *testing.T) {
	b := newCaughtBuilding(t)
	standby, down := b.addReader(slowlyRising), b.addReader(slowlyRising)
	b.run(10 * time.Second)
	down.dead, b.demand = true, func(time.Duration) power.Watts { return 100 * kW }
	b.run(time.Minute)
	b.readers[0].Pardon()
	b.run(time.Minute)
	down.dead = false
	b.run(time.Minute)
	for _, r := range []*reader{b.readers[0], standby, down} {
		if _, caught := r.Caught(); caught {
			t.Errorf("a reader still doubts it, and the roots have %+v", b.catches)
		}
	}
}

func TestRootsThatHaveLostACatchAreToldAgain(t *testing.T) {
	b := newCaughtBuilding(t)
	clear(b.catches)
	if b.run(time.Second); b.catches[""].NodesW == 0 {
		t.Errorf("the roots have %+v", b.catches)
	}
}

func TestACircuitsCatchReachesOtherReadersAndItsNewName(t *testing.T) {
	h := newHall(t, 3, 2)
	h.catches = keptCatches{}
	for _, r := range h.readers {
		for i, source := range []uint32{7, 7, 8} {
			r.Circuits[i].Meter.Source = source
		}
	}
	h.run(10 * time.Second)
	h.readers[1-h.setter].Circuits[0].Meter.Resume(meter.Catch{MeterW: 85e3, NodesW: 95e3, OtherW: 5e3}, h.now)
	h.run(5 * time.Second)
	for _, r := range h.readers {
		for i, c := range r.Circuits {
			if _, caught := c.Meter.Caught(); caught != (i < 2) {
				t.Errorf("%s is caught: %v", c.Name, caught)
			}
		}
	}
}

func TestARestoreBringsBackNoCatchThatWasMended(t *testing.T) {
	b := newCaughtBuilding(t)
	backup := b.catches[""]
	b.meter.Gain = 1
	b.run(2 * time.Minute)
	b.catches[""] = backup
	if b.expect(time.Minute, 30*kW, usual); !b.catches[""].Mended {
		t.Errorf("the roots have %+v", b.catches)
	}
}

func TestACaughtMeterGainsNothingOnNodesThatFallSilent(t *testing.T) {
	b := newCaughtBuilding(t)
	for _, b.silent = range []power.Watts{200 * kW, 0} {
		for range 60 {
			if b.run(time.Second); b.catches[""].Mended {
				t.Fatalf("it passes for mended with %v unmeasured", b.silent)
			}
		}
	}
}
