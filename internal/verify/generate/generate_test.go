package generate

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/verify/scenario"
)

func options(seed uint64) Options {
	return Options{Seed: seed, Nodes: 960, Duration: 30 * time.Second, Workload: Mixed, Operators: 3, Moves: 3, Faults: 8, Case: NoCase}
}

// draw returns a scenario as the lab would read it, and its file.
func draw(t *testing.T, o Options) (*scenario.Scenario, []byte) {
	t.Helper()
	s, err := Scenario(o)
	return asRead(t, s, err)
}

func asRead(t *testing.T, s *scenario.Scenario, err error) (*scenario.Scenario, []byte) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	file, err := scenario.Marshal(s)
	if err != nil {
		t.Fatal(err)
	}
	read, err := scenario.Parse(file)
	if err != nil {
		t.Fatalf("%s: %v", s.Name, err)
	}
	return read, file
}

func TestEveryScenarioIsValidAndWithinTheAssumptions(t *testing.T) {
	kinds := slices.Sorted(maps.Keys(workloads))
	for seed := range uint64(60) {
		o := options(seed)
		o.Nodes, o.Workload = []int{64, 130, 960, 1100, 700}[seed%5], kinds[seed%6]
		o.Case, o.FollowJobs = []Case{NoCase, Blackout, NoCase, ManagersRestart}[seed%4], seed%7 == 0
		o.Device = []string{"", "bmc", MixedDevices, "write=5ms", MixedDevices, "inband", MixedDevices}[seed%7]
		o.Circuits = seed%2 == 1
		o.Faults, o.Duration = int(seed), minFaultyDuration+time.Duration(seed%3)*time.Second
		s, _ := draw(t, o)
		lost := 0
		for _, e := range s.Events {
			if e.Disk == scenario.DiskOld || e.Disk == scenario.DiskEmpty {
				lost += len(e.Target)
			}
			if e.For > 0 && e.At+e.For > s.Duration-calm {
				t.Errorf("seed %d: a %s lasts into the calm", seed, e.Do)
			}
		}
		if lost > s.Machine.Roots/2 {
			t.Errorf("seed %d loses %d of %d disks", seed, lost, s.Machine.Roots)
		}
	}
}

func TestASeedAlwaysGivesTheSameFile(t *testing.T) {
	_, first := draw(t, options(1))
	_, again := draw(t, options(1))
	_, other := draw(t, options(2))
	if !bytes.Equal(first, again) || bytes.Equal(first, other) {
		t.Error("the file does not follow the seed")
	}
}

func TestTwentySeedsUseEveryEventAndOption(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(20) {
		s, _ := draw(t, options(seed+1))
		for _, e := range s.Events {
			seen[fmt.Sprint(e.Do, " ", e.Expect)] = true
			for _, target := range e.Target {
				role, _, _ := strings.Cut(s.Machine.FormatTarget(target), ":")
				if target.Kind == scenario.TargetNodes {
					role = "node"
				}
				seen[fmt.Sprint(e.Do, " on ", target.Kind)] = true
				for option, used := range map[string]bool{
					"forever": e.For == 0, "from": e.From != nil, "one_way": e.OneWay, string(e.Disk): true,
					"fast": e.Rate > 0, "slow": e.Rate == -scenario.MaxDrift, "stopped": e.Rate == scenario.StoppedClock,
				} {
					seen[role+" "+option] = seen[role+" "+option] || used
				}
			}
		}
	}
	want := []string{"root old", "root empty", "root stopped", "manager stopped"}
	for _, do := range []string{"set_cap", "set_floor", "move"} {
		want = append(want, do+" ok", do+" refused")
	}
	for _, option := range []string{"forever", "from", "one_way", "kept", "fast", "slow"} {
		want = append(want, "node "+option, "manager "+option, "root "+option)
	}
	for _, c := range allFaults {
		want = append(want, fmt.Sprint(c.event.Do, " on ", c.kind))
	}
	for _, key := range want {
		if !seen[key] {
			t.Errorf("no seed has %q", key)
		}
	}
}

func TestOutcomesAreExpectedOnlyWhenCertain(t *testing.T) {
	g := &generator{}
	g.Machine = scenario.NewMachine(128, 200_000) // the floors take 153,600 W
	g.Machine.EnclaveSize = 64
	g.Machine.Feed = 200_000
	g.Events = []scenario.Event{
		{Do: scenario.SetCap, Cap: 153_599},
		{Do: scenario.SetCap, Cap: 154_000},
		{Do: scenario.SetCap, Cap: 154_600},
		{Do: scenario.SetFloor, Nodes: numbers(1, 10), Floor: 1300},
		{Do: scenario.SetFloor, Nodes: numbers(1, 128), Floor: 3100},
		{Do: scenario.Move, Nodes: numbers(1, 1), To: "e002"},
		{At: 3 * time.Second, Do: scenario.Move, Nodes: numbers(1, 64), To: "e002"},
		{At: 20 * time.Second, Do: scenario.Kill, Target: []scenario.Target{leader}, For: time.Second},
		{At: 21 * time.Second, Do: scenario.SetCap, Cap: 200_000},
		{At: 21 * time.Second, Do: scenario.Move, Nodes: numbers(1, 64), To: "e001"},
		{At: 40 * time.Second, Do: scenario.Move, Nodes: numbers(1, 1), To: "e001"},
		{At: 40 * time.Second, Do: scenario.SetCap, Cap: 200_001},
		{At: 40 * time.Second, Do: scenario.SetFloor, Nodes: numbers(1, 1), Floor: 1199},
	}
	g.expectLimits()
	g.expectMoves()
	for i, want := range []scenario.Outcome{"refused", "", "ok", "", "refused", "refused", "ok", "", "", "", "", "refused", "refused"} {
		if got := g.Events[i].Expect; got != want {
			t.Errorf("event %d expects %q, want %q", i, got, want)
		}
	}
}

func TestOutcomesUnderCircuitsAreExpectedOnlyWhenCertain(t *testing.T) {
	g := &generator{}
	g.Machine = scenario.NewMachine(128, 300_000)
	g.addCircuit("rack", numbers(1, 10), 2000) // its floors take 12,000 W
	rack := g.Machine.Circuits[0]
	g.Events = []scenario.Event{
		setLimit(0, rack, 11_999, ""), setLimit(0, rack, 12_099, ""), setLimit(0, rack, 12_100, ""), setLimit(0, rack, 900_000, ""),
		{Do: scenario.SetFloor, Nodes: numbers(10, 2), Floor: 1300},
		{Do: scenario.SetFloor, Nodes: numbers(11, 2), Floor: 1300},
	}
	g.expectLimits()
	for i, want := range []scenario.Outcome{"refused", "", "ok", "ok", "", "ok"} {
		if got := g.Events[i].Expect; got != want {
			t.Errorf("event %d expects %q, want %q", i, got, want)
		}
	}
}

func TestKillEveryAlternates(t *testing.T) {
	s := &scenario.Scenario{Duration: time.Minute, Machine: scenario.NewMachine(64, 200_000)}
	if err := KillEvery(s, 15*time.Second); err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, e := range s.Events {
		got = append(got, fmt.Sprint(e.At, " ", s.Machine.FormatTarget(e.Target[0])))
	}
	if want := []string{"15s manager:1", "30s root:leader", "45s manager:2"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if KillEvery(s, time.Minute) == nil {
		t.Error("a period that adds no kill was taken")
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	for cause, spoil := range map[string]func(*Options){
		"nodes":     func(o *Options) { o.Nodes = 63 },
		"duration":  func(o *Options) { o.Duration = 2 * time.Hour },
		"too large": func(o *Options) { o.Nodes, o.Duration = 9600, time.Hour },
		"recovery":  func(o *Options) { o.Duration = 10 * time.Second },
		"faults":    func(o *Options) { o.Faults = -1 },
		"workload":  func(o *Options) { o.Workload = "x" },
		"mixed":     func(o *Options) { o.Device = "x" },
		"case":      func(o *Options) { o.Case = "x" },
	} {
		o := options(1)
		spoil(&o)
		if _, err := Scenario(o); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want an error about %s", err, cause)
		}
	}
}
