package apiserver_test

import (
	"math"
	"sync"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

const meterGap = 200 * time.Millisecond

// meter is the devices' own record: what the first rack and all nodes drew at each tick.
type meter struct {
	mu            sync.Mutex
	began         time.Time
	rack, machine []float64
}

func (r rig) startMeter(until time.Time) *meter {
	m := &meter{began: time.Now()}
	go func() {
		for ctx := r.t.Context(); ctx.Err() == nil && time.Now().Before(until); time.Sleep(meterGap) {
			rack, others := float64(r.TrueDraw(1)), float64(r.TrueDraw(2)+r.TrueDraw(3)+r.TrueDraw(4))
			m.mu.Lock()
			m.rack, m.machine = append(m.rack, rack), append(m.machine, rack+others)
			m.mu.Unlock()
		}
	}()
	return m
}

// read describes the draw of a circuit, or with "" the machine's, between two times. It also returns the seconds above some watts.
func (m *meter) read(circuit string, from, until time.Time, limit int64) (joules, peak, over float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	draws := map[string][]float64{"": m.machine, "rack1": m.rack}[circuit]
	for _, draw := range draws[from.Sub(m.began)/meterGap : until.Sub(m.began)/meterGap] {
		if joules, peak = joules+draw*meterGap.Seconds(), max(peak, draw); draw > float64(limit) {
			over += meterGap.Seconds()
		}
	}
	return joules, peak, over
}

func wantNear(t *testing.T, what string, got, want, slack float64) {
	t.Helper()
	if t.Logf("%s is %.1f, and by the devices %.1f", what, got, want); math.Abs(got-want) > slack {
		t.Errorf("%s is off by more than %.1f", what, slack)
	}
}

func TestTheDrawsPastAgreesWithTheDevicesThroughAnElectionAndAnOutage(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		r.StartNodes()
		must(r.Admin.AddCircuit(ctx, api.AddCircuit{ListedCircuit: api.ListedCircuit{Name: "rack1", Nodes: "n[001-064]", LimitW: 200_000}}))
		minute := time.Now().Truncate(time.Minute).Add(time.Minute)
		m := r.startMeter(minute.Add(61 * time.Second))
		must(r.Admin.AddLimit(ctx, api.AddLimit{Name: "dr", LimitTerms: api.LimitTerms{LimitW: 450_000, From: minute.Add(15 * time.Second), ForS: 15}}))
		time.Sleep(time.Until(minute.Add(20 * time.Second)))
		leader := r.leader()
		r.StopRoot(leader)
		r.Roots[leader].DataDir = t.TempDir()
		r.StartRoot(leader)
		// The limit begins with this second, all of which has the old draw. So the devices' highest draw is also the highest mean of a second.
		time.Sleep(time.Until(minute.Add(45*time.Second - time.Millisecond)))
		must(r.Admin.AddLimit(ctx, api.AddLimit{Name: "cdu", Circuit: "rack1", LimitTerms: api.LimitTerms{LimitW: 100_000, ForS: 10}}))
		time.Sleep(time.Until(minute.Add(61 * time.Second)))

		periods := must(r.Admin.LimitPeriods(ctx, api.LimitQuery{})).Periods
		if len(periods) != 2 || !periods[1].Met.Equal(periods[1].From) || periods[1].OverS+periods[0].UnmeasuredS != 0 || periods[1].State != api.LimitEnded {
			t.Fatalf("the periods are %+v", periods)
		}
		for _, p := range periods {
			joules, peak, over := m.read(p.Circuit, p.From, p.Until, p.LimitW)
			mean := joules / p.Until.Sub(p.From).Seconds()
			lag := 1.5 * (peak - float64(*p.PeakSinceMetW)) / p.Until.Sub(p.From).Seconds() // a circuit's draw is up to 1.5 s old
			wantNear(t, p.Name+"'s mean", float64(*p.MeanW), mean, mean/100+max(lag, 0))
			wantNear(t, p.Name+"'s peak", float64(*p.PeakW), peak, peak/100)
			wantNear(t, p.Name+"'s time over", p.OverS, over, 1.5)
			wantNear(t, p.Name+"'s time until it was met", p.Met.Sub(p.From).Seconds(), over, 1.5)
			wantNear(t, p.Name+"'s time unmeasured", p.UnmeasuredS, 0, 2.5)
		}
		before, _, _ := m.read("", minute, minute.Add(time.Second), 0)
		wantNear(t, "the draw before dr", float64(*periods[1].BeforeW), before, before/100)
		step := must(r.Admin.Power(ctx, api.PowerQuery{Since: minute, Until: minute.Add(time.Minute)})).Steps[0]
		joules, peak, _ := m.read("", step.From, step.Until, 0)
		wantNear(t, "the minute's mean", float64(*step.MeanW), joules/60, joules/60/100)
		wantNear(t, "the minute's peak", float64(*step.PeakW), peak, peak/100)
		if *step.LowestCeilingW != 450_000 || *step.HighestCeilingW != 600_000 {
			t.Errorf("the ceiling went from %d to %d W", *step.LowestCeilingW, *step.HighestCeilingW)
		}

		must(r.Admin.AddLimit(ctx, api.AddLimit{Name: "dark", LimitTerms: api.LimitTerms{LimitW: 580_000}}))
		time.Sleep(2 * time.Second)
		for id := range r.Roots {
			r.StopRoot(id)
		}
		time.Sleep(10 * time.Second)
		for id := range r.Roots {
			r.StartRoot(id)
		}
		time.Sleep(8 * time.Second)
		dark := must(r.Admin.LimitPeriods(ctx, api.LimitQuery{Name: "dark"})).Periods[0]
		after := must(r.Admin.Power(ctx, api.PowerQuery{Since: minute})).Steps
		for _, unmeasured := range []float64{dark.UnmeasuredS, after[1].UnmeasuredS} {
			if unmeasured < 10 || unmeasured > 15 {
				t.Errorf("an outage of 10 s has left %v s unmeasured", unmeasured)
			}
		}
		if *after[0].EnergyJ != *step.EnergyJ {
			t.Errorf("the minute before it had %d J, and now has %d", *step.EnergyJ, *after[0].EnergyJ)
		}
	})
}

func TestTheLowestCeilingHasALimitThatNoLeaderSaw(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		must(r.Admin.AddCircuit(ctx, api.AddCircuit{ListedCircuit: api.ListedCircuit{Name: "rack1", Nodes: "n[001-064]", LimitW: 200_000}}))
		minute := time.Now().Truncate(time.Minute).Add(time.Minute)
		from := minute.Add(30 * time.Second)
		must(r.Admin.AddLimit(ctx, api.AddLimit{Name: "dr", LimitTerms: api.LimitTerms{LimitW: 450_000, From: from, ForS: 5}}))
		must(r.Admin.AddLimit(ctx, api.AddLimit{Name: "cdu", Circuit: "rack1", LimitTerms: api.LimitTerms{LimitW: 100_000, From: from, ForS: 5}}))
		time.Sleep(time.Until(minute.Add(15 * time.Second)))
		for id := range r.Roots {
			r.StopRoot(id)
		}
		time.Sleep(30 * time.Second)
		for id := range r.Roots {
			r.StartRoot(id)
		}
		time.Sleep(30 * time.Second)
		report := must(r.Admin.Power(ctx, api.PowerQuery{Since: minute}))
		for i, step := range append(report.Steps, *report.Total) {
			if want := []int64{450_000, 600_000, 450_000}[i]; *step.LowestCeilingW != want || *step.HighestCeilingW != 600_000 {
				t.Errorf("in row %d the ceiling went from %d to %d W", i, *step.LowestCeilingW, *step.HighestCeilingW)
			}
		}
	})
}

func TestARowHasEveryCeilingAroundAnOutage(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		must(r.Admin.SetCap(ctx, api.SetCap{CapW: 500_000}))
		minute := time.Now().Truncate(time.Minute).Add(time.Minute)
		time.Sleep(time.Until(minute.Add(15 * time.Second)))
		for _, watts := range []int64{450_000, 550_000, 500_000} {
			must(r.Admin.SetCap(ctx, api.SetCap{CapW: watts}))
		}
		for id := range r.Roots {
			r.StopRoot(id)
		}
		time.Sleep(2 * time.Minute)
		for id := range r.Roots {
			r.StartRoot(id)
		}
		time.Sleep(15 * time.Second)
		steps := must(r.Admin.Power(ctx, api.PowerQuery{Since: minute})).Steps
		for i, want := range [][2]int64{{450_000, 550_000}, {500_000, 500_000}, {500_000, 500_000}} {
			if got := [2]int64{*steps[i].LowestCeilingW, *steps[i].HighestCeilingW}; got != want {
				t.Fatalf("row %d has the ceilings %v, want %v", i, got, want)
			}
		}
	})
}

func TestAPeakCountsMovingWattsOnceThroughAnElection(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		const limit, seconds, look = 450_000, 12, 10 * time.Millisecond
		r, ctx := start(t), t.Context()
		r.Demands = map[int]model.Demand{1: func(at clock.Time) (power.Watts, clock.Time) {
			const phase = clock.Time(730 * time.Millisecond)
			return [...]power.Watts{clustertest.Max, clustertest.Min}[at/phase%2], (at/phase + 1) * phase
		}}
		r.StartNodes()
		must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: "swings", Nodes: "n[001-064]", Priority: "high"}}))
		must(r.Admin.AddCircuit(ctx, api.AddCircuit{ListedCircuit: api.ListedCircuit{Name: "row", Nodes: "n[001-256]", LimitW: 600_000}}))
		from := time.Now().Truncate(time.Minute).Add(time.Minute)
		for name, circuit := range map[string]string{"dr": "", "cdu": "row"} {
			must(r.Admin.AddLimit(ctx, api.AddLimit{Name: name, Circuit: circuit, LimitTerms: api.LimitTerms{LimitW: limit, From: from, ForS: seconds}}))
		}
		time.Sleep(time.Until(from.Add(look / 2)))
		leader := r.leader()
		var means [seconds]float64
		for i := range int(seconds * time.Second / look) {
			if time.Duration(i)*look == 4*time.Second {
				r.StopRoot(leader)
			}
			means[time.Duration(i)*look/time.Second] += float64(r.TrueDraw(1)+r.TrueDraw(2)+2*64*clustertest.Min) * look.Seconds()
			time.Sleep(time.Until(from.Add(time.Duration(i+1)*look + look/2)))
		}
		var joules, peak float64
		for _, mean := range means {
			joules, peak = joules+mean, max(peak, mean)
		}
		time.Sleep(3 * time.Second)
		for _, p := range must(r.Admin.LimitPeriods(ctx, api.LimitQuery{})).Periods {
			wantNear(t, p.Name+"'s peak", float64(*p.PeakW), peak, peak/200)
			wantNear(t, p.Name+"'s energy", float64(*p.EnergyJ), joules, joules/500)
			wantNear(t, p.Name+"'s time over or unmeasured", p.OverS+p.UnmeasuredS, 0, 0)
		}
	})
}
