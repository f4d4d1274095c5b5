package pace

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/verify/lockstep"
	"wattlease/internal/verify/scenario"
)

func TestOneProcessSlowsTheJobInAnother(t *testing.T) {
	s, err := scenario.Parse([]byte("duration: 4s\nmachine: {nodes: 64, cap: 1MW}\njobs: [{id: a, nodes: 'n[0001-0002]', power: 2800, sync: 500ms, wait: 1500}]"))
	if err != nil {
		t.Fatal(err)
	}
	dir, zero := t.TempDir(), clock.Time(time.Minute)
	open := func() Table {
		table, err := Open(dir, s.Machine.Nodes)
		if err != nil {
			t.Fatal(err)
		}
		return table
	}
	slow, free, keeper := open(), open(), NewKeeper(open(), s)
	slow.Landed(0, Setting{At: zero, Expires: zero.Add(1200 * time.Millisecond), Cap: 2000, Floor: 1200})
	free.Landed(1, Setting{At: zero, Expires: zero.Add(time.Hour), Cap: 3100, Floor: 1200})
	for keeper.Due() < 2500*time.Millisecond {
		keeper.Step(zero)
	}
	// The slow node reaches the first barrier after a second. Its lease runs out before it reaches the next.
	for at, want := range map[int]power.Watts{400: 2800, 900: 1500, 1100: 2800, 2400: 1500, 3000: 1500} {
		if got, _ := free.Demand(1, time.Duration(at)*time.Millisecond); got != want {
			t.Errorf("at %d ms the free node demands %v, want %v", at, got, want)
		}
	}
}

// The keeper skips most nodes in most ticks, and must come to what a look at each would.
func TestTheKeeperMissesNoChangeOfABoundOrADemand(t *testing.T) {
	s, err := scenario.Parse([]byte(`duration: 30s
machine: {nodes: 64, cap: 1MW, device: gpu}
jobs:
  - {id: a, nodes: 'n[0001-0020]', start: 0.503s, end: 12.007s, power: 2800, spread: 0.05, noise: 0.02, sync: 50ms, wait: 1500}
  - {id: b, nodes: 'n[0001-0030]', start: 12.007s, power: [[0s, 3000], [3s, 1700]], period: 5s, noise: 0.02, sync: 1.3s, wait: 1500}
  - {id: c, nodes: 'n[0031-0050]', start: 2.001s, end: 20s, power: [[0s, 3000], [1.234s, 1700]], period: 2s, noise: 0.02}`))
	if err != nil {
		t.Fatal(err)
	}
	table, err := Open(t.TempDir(), s.Machine.Nodes)
	if err != nil {
		t.Fatal(err)
	}
	keeper, run, random, zero := NewKeeper(table, s), lockstep.New(s), rand.New(rand.NewPCG(1, 1)), clock.Time(time.Minute)
	devices := make([]model.Device, s.Machine.Nodes)
	for i := range devices {
		devices[i] = model.New(model.Config{Device: s.Machine.Sheet(i + 1).Device, Dial: model.Exact{}}, model.Write{Setting: device.Setting{Cap: 1200, Floor: 1200}})
	}
	for run.Now() < s.Duration {
		at, now := run.Now(), zero.Add(run.Now())
		node, set := random.IntN(len(devices)), Setting{now, now.Add(time.Duration(random.IntN(3000)) * time.Millisecond), 1200 + power.Watts(random.IntN(1900)), 1200}
		table.Landed(node, set)
		devices[node].Put(now, model.Write{Setting: device.Setting{Cap: set.Cap, Floor: set.Floor, Until: set.Expires}})
		var want power.Watts
		for i := range devices {
			want += min(run.Span(i, at).Demand, devices[i].Bound(now))
		}
		if got := keeper.Step(zero); got != want {
			t.Fatalf("at %v the nodes draw %v, want %v", at, got, want)
		}
		run.Step(func(i int) float64 { return float64(devices[i].Bound(now)) })
		past := max(at-time.Duration(random.IntN(400))*lockstep.Tick, 0) // as far back as a BMC's sensor asks
		got, until := table.Demand(node, past)
		for ; past < until; past += lockstep.Tick {
			if want := run.Span(node, past).Demand; got != want {
				t.Fatalf("at %v node %d has demanded %v at %v, want %v", at, node, got, past, want)
			}
		}
	}
}

// campus has 20,736 nodes, in jobs of 64 that wait for each other nine times a second.
func campus(t testing.TB) *scenario.Scenario {
	text := "duration: 1h\nmachine: {nodes: 20736, cap: 60MW, device: gpu}\njobs:\n"
	for first := 1; first < 20736; first += 64 {
		text += fmt.Sprintf("  - {id: j%d, nodes: 'n[%05d-%05d]', power: 2800, spread: 0.03, noise: 0.02, sync: 110ms, wait: 1500}\n", first, first, first+63)
	}
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// BenchmarkATickOfACampus must take well under lockstep.Tick, or the lab falls behind.
func BenchmarkATickOfACampus(b *testing.B) {
	s, zero := campus(b), clock.Time(time.Minute)
	table, err := Open(b.TempDir(), s.Machine.Nodes)
	if err != nil {
		b.Fatal(err)
	}
	keeper := NewKeeper(table, s)
	for tick := 0; b.Loop(); tick++ {
		now := zero.Add(keeper.Now())
		for node := tick % 40; node < s.Machine.Nodes; node += 40 {
			table.Landed(node, Setting{At: now, Expires: now.Add(3 * time.Second), Cap: power.Watts(2400 + tick/200%2*100), Floor: 1200})
		}
		keeper.Step(zero)
	}
}
