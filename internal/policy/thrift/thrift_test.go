package thrift

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/wire"
	_ "wattlease/internal/testutil/fixedseed"
)

func TestANodeThatWritesWheneverItMayKeepsItsBudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const start = clock.Time(time.Hour)
		perMinute := rapid.IntRange(1, 60).Draw(t, "budget")
		b, now := NewBudget(uint32(perMinute), start), start
		var writes []clock.Time
		for range 400 {
			now = now.Add(rapid.SampledFrom([]time.Duration{0, 0, time.Second, 3 * time.Second, 5 * time.Minute}).Draw(t, "gap"))
			if !b.WorthRaise(now, 1) {
				continue
			}
			b.Pay(now)
			writes = append(writes, now)
			if run := max(now.Sub(start), time.Minute); time.Duration(len(writes))*time.Minute > time.Duration(perMinute)*run {
				t.Fatalf("%d writes in %v", len(writes), run)
			}
			if first := len(writes) - 1 - 2*perMinute; first >= 0 && now.Sub(writes[first]) < time.Minute {
				t.Fatalf("%d writes in %v", 2*perMinute+1, now.Sub(writes[first]))
			}
		}
	})
}

func TestAnyBudgetSavesUpForACut(t *testing.T) {
	for perMinute := uint32(1); perMinute < 10; perMinute++ {
		if b := NewBudget(perMinute, 1); !b.WorthCut(clock.Time(time.Hour), 0.1) {
			t.Errorf("%d writes a minute never allow one", perMinute)
		}
	}
}

// rig is one job of four nodes, whose settings follow their wants at once.
type rig struct {
	Enclave
	nodes [4]Node
	now   clock.Time
}

func newRig() *rig {
	device, _ := datasheet.Named("redfish")
	r := &rig{now: clock.Time(time.Hour)}
	m := wire.Member{Job: 7, Range: datasheet.Range{Min: 1200, Max: 3100}, Timing: device.Timing, WritesPerMin: 6}
	r.Regroup(r.now, func(yield func(*Node, Member) bool) {
		for i := range r.nodes {
			yield(&r.nodes[i], Member{&m, 2000})
		}
	})
	return r
}

// draw has all nodes demand some watts for a time, and returns the first one's want.
func (r *rig) draw(demand power.Watts, length time.Duration) power.Watts {
	for range length / (2 * time.Second) {
		r.now = r.now.Add(2 * time.Second)
		for i := range r.nodes {
			n := &r.nodes[i]
			n.Hear(r.now, &wire.Report{Clock: r.now, Sensed: wire.Sensed{Draw: min(demand, n.Want), Bound: n.Want, Error: 30, AtBound: demand > n.Want-30}})
		}
		r.Update(r.now, 0)
	}
	return r.nodes[0].Want
}

func TestAWantFindsTheDemandAndOutlastsItsDips(t *testing.T) {
	r := newRig()
	if want := r.draw(2800, time.Minute); want < 2800 || want > 2950 {
		t.Errorf("a job that began at 2 kW and demands 2.8 wants %v", want)
	}
	if want := r.draw(1500, 4*time.Second); want < 2700 {
		t.Errorf("in a dip it wants %v", want)
	}
	if want := r.draw(1500, 30*time.Second); want > 1600 {
		t.Errorf("after a lasting fall it wants %v", want)
	}
}

func TestAPartIsLiftedToItsWholeJobForAsLongAsItHearsOfThat(t *testing.T) {
	r := newRig()
	r.draw(1500, time.Minute)
	r.now = r.now.Add(2 * time.Second)
	r.Hear(r.now, 7, estimate.Part{Nodes: 100, Want: 0.5})
	if r.Update(r.now, 0); r.nodes[0].Want < 2140 {
		t.Errorf("beside parts that want 2,150 W it wants %v", r.nodes[0].Want)
	}
	if want := r.draw(1500, 2*time.Second); want > 1600 {
		t.Errorf("once those are silent it wants %v", want)
	}
}
