package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/part"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// awaitBeat waits until a lab that writes a part under dir has noted that it still lives.
func awaitBeat(t *testing.T, dir string) {
	now := fault.True.Now()
	eventually(t, "the lab beats", func() bool {
		return slices.ContainsFunc(must(filepath.Glob(filepath.Join(dir, "*", part.PulseFile))), func(file string) bool {
			pulses, _ := record.ReadLog[part.Pulse](file) // a line may be half written
			return len(pulses) > 0 && pulses[len(pulses)-1].At > now
		})
	})
}

// TestRunAcrossMachines has three loopback addresses stand for machines. The first
// loses power, and comes back as a new one.
func TestRunAcrossMachines(t *testing.T) {
	t.Parallel()
	network := fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	path := writeScenario(t, "14s",
		`{at: 0.1s, do: cut, target: "n[0060-0070]", for: 0.2s}`,
		`{at: 0.4s, do: set_cap, cap: 300kW, expect: ok}`)
	parts := t.TempDir()
	prepared := filepath.Join(t.TempDir(), "cluster")
	shared := []string{path, "--machines", network + "1," + network + "2," + network + "3", "--cluster", prepared}
	start(t, append([]string{"lab", "prepare"}, shared...)...).finish(0)
	zero := time.Now().Add(30 * time.Second).Format(time.RFC3339Nano) // by when the cluster must be up
	startMachine := func(place string) *program {
		return start(t, slices.Concat([]string{"lab", "run"}, shared,
			[]string{"--place", place, "--start", zero, "--data", t.TempDir(), "--out", filepath.Join(parts, place)})...)
	}
	first, second, last := startMachine("1"), startMachine("2"), startMachine("3")
	last.await("set the cap")
	for _, pid := range children(first) { // the loss is dated by the lab's last beat, so none may run on while it stalls
		must(0, syscall.Kill(pid, syscall.SIGSTOP))
	}
	awaitBeat(t, filepath.Join(parts, "1"))
	first.signal(os.Kill)
	first.finish(-1)
	again := startMachine("1")
	last.finish(0)
	awaitBeat(t, filepath.Join(parts, "1")) // past the end; they would go on for as long as a request can take
	awaitBeat(t, filepath.Join(parts, "2"))
	for _, lab := range []*program{again, second} {
		lab.signal(os.Interrupt)
		lab.finish(2)
	}
	if must(cluster.Load(prepared)).Created() {
		t.Error("the prepared directory would not serve another run")
	}

	outside := filepath.Join(parts, "outside.yaml")
	if err := os.WriteFile(outside, []byte("\ufeff- {do: degrade, machines: [2], begin: 1s, end: 2s}\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	start(t, "audit", parts).finish(0)
	r := must(record.Read(filepath.Join(parts, "merged")))
	var faults []string
	for _, f := range r.Faults {
		faults = append(faults, fmt.Sprint(f.Do, f.Target))
		if rows := r.Settings.Rows[0]; f.Do == scenario.Kill && rows[len(rows)-1].TimeUS < f.ToUS {
			t.Error("the first machine's nodes did not rejoin")
		}
	}
	slices.Sort(faults)
	want := []string{"cut[n[0060-0064]]", "cut[n[0065-0070]]", "degrade[root:2 manager:2 n[0033-0064]]", "kill[root:1 manager:1 n[0001-0032]]"}
	if !slices.Equal(faults, want) || r.Run.ClockErrorUS == 0 {
		t.Errorf("the merged record has a clock error of %d µs, and these faults: %q", r.Run.ClockErrorUS, faults)
	}

	if err := os.RemoveAll(filepath.Join(parts, "2")); err != nil {
		t.Fatal(err)
	}
	if output := start(t, "audit", parts).finish(2); !strings.Contains(output, "machine 2") {
		t.Errorf("a missing part went unnamed:\n%s", output)
	}
}
