package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"wattlease/internal/node/hardware"
	"wattlease/internal/testutil/punctual"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// smallMachine has 2 enclaves, 9 processes, and less power than its job wants.
const smallMachine = `
machine: {nodes: 128, cap: 320kW, enclave_size: 64, roots: 3, managers: 2, nodes_per_process: 32}
jobs:
  - {id: busy, nodes: "n[0001-0120]", power: 3kW}
`

func writeScenario(t *testing.T, duration string, events ...string) string {
	return saveScenario(t, fmt.Sprintf("name: test\nduration: %s%sevents: [%s]\n", duration, smallMachine, strings.Join(events, ",\n")))
}

func saveScenario(t *testing.T, document string) string {
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte(document), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func startLab(t *testing.T, duration string, events ...string) (lab *program, out string) {
	out = filepath.Join(t.TempDir(), "out")
	return start(t, "lab", "run", writeScenario(t, duration, events...), "--out", out), out
}

// children returns the ids of a lab's processes, by the names of their plans.
func children(lab *program) map[string]int {
	found := map[string]int{}
	for _, proc := range must(procfs.AllProcs()) {
		stat, _ := proc.Stat()
		if args, _ := proc.CmdLine(); stat.PPID == lab.cmd.Process.Pid && len(args) > 0 {
			found[strings.TrimSuffix(filepath.Base(args[len(args)-1]), ".json")] = proc.PID
		}
	}
	return found
}

// stateOf returns a process's state letter, and "" if it has ended.
func stateOf(pid int) string {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return ""
	}
	stat, _ := proc.Stat()
	return strings.Trim(stat.State, "ZX")
}

const ownAddresses = `
machine: {nodes: 128, cap: 320kW, enclave_size: 64, roots: 3, managers: 2, nodes_per_process: 32, own_addresses: true}
jobs: [{id: busy, nodes: "n[0001-0128]", power: 3kW}]
`

func TestACutHitsOnlyItsNodes(t *testing.T) {
	t.Parallel()
	for name, machine := range map[string]string{"own addresses": ownAddresses, "shared addresses": smallMachine} {
		t.Run(name, func(t *testing.T) {
			day := saveScenario(t, machine+"duration: 1h\nevents: [{at: 0s, do: cut, target: 'n[0040-0042]'}]")
			devices := start(t, "lab", "run", "--out", filepath.Join(t.TempDir(), "out"), day).await(`WATTLEASE_DEVICES=(\S+)\n`)[1]
			eventually(t, "those nodes alone have no lease", func() bool {
				lapsed := slices.DeleteFunc(readDevices(devices), func(d hardware.State) bool { return d.LeftUS > 0 })
				return len(lapsed) == 3 && lapsed[0].Node == "n0040" && lapsed[2].Node == "n0042"
			})
		})
	}
}

func TestTheLeasesThatACutEndsAreCounted(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "out")
	lab := start(t, "lab", "run", "--out", out, saveScenario(t, ownAddresses+`duration: 4s
events: [{at: 0.5s, do: cut, target: "n[0040-0042]", for: 3.4s}]`))
	lab.finish(0)
	_, report, err := auditDir(out)
	if err != nil {
		t.Fatal(err)
	}
	if report.Scores.FloorDrops != 3 {
		punctual.Errorf(t, "%d leases ran out, and 3 nodes were cut off", report.Scores.FloorDrops)
	}
}

func TestACircuitIsHeldThroughAMoveAndATakeover(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "out")
	lab := start(t, "lab", "run", "--out", out, saveScenario(t, `
duration: 4s
machine:
  {nodes: 192, cap: 480kW, enclave_size: 96, roots: 3, managers: 2, nodes_per_process: 32, circuits: [{name: rack, nodes: "n[0081-0112]", limit: 90kW}]}
jobs: [{id: busy, nodes: "n[0001-0192]", power: 3kW}]
events:
  - {at: 1s, do: set_limit, circuit: rack, limit: 50kW, expect: ok}
  - {at: 1s, do: move, nodes: "n[0081-0090]", to: e002, expect: ok}
  - {at: 1s, do: kill, target: "manager:e001", for: 1s}
  - {at: 2s, do: set_limit, circuit: rack, limit: 38399, expect: refused}
`))
	lab.finish(0)
	r, report, err := auditDir(out)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(r.Ledger, func(line record.Ledger) bool { return line.Limits["rack"] == 50_000 }) {
		t.Error("the ledger lacks the lowering")
	}
	if report.Scores.LimitMS.N != 1 {
		punctual.Errorf(t, "limit_ms is %v", report.Scores.LimitMS)
	}
}

func TestStoppedNodeFallsToItsFloor(t *testing.T) {
	t.Parallel()
	lab, _ := startLab(t, "1h")
	devices := lab.await(`WATTLEASE_DEVICES=(\S+)\n`)[1]
	read := func() hardware.State { return showDevice(t, devices, "n0001") }
	lab.await(`nodes throttled`) // until its job draws, a node's first grant may be taken back
	eventually(t, "the node is above its floor", func() bool { return read().Setting > 2000 })
	agent := children(lab)["n0001"]
	if err := must(os.FindProcess(agent)).Signal(syscall.SIGSTOP); agent == 0 || err != nil {
		t.Fatalf("cannot stop process %d: %v", agent, err)
	}
	time.Sleep(3 * time.Second)
	if state := read(); state.Setting != 1200 || state.Cap <= 1200 {
		t.Errorf("3 s after SIGSTOP its device is %+v", state)
	}
	// Nothing stops it again, so it was stopped throughout. A tracer that holds it shows another state meanwhile.
	eventually(t, "the process is seen to be stopped still", func() bool { return stateOf(agent) == "T" })
}

func TestNoProcessIsLeftBehind(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(lab *program, pids map[string]int)
		code int
		says string
	}{
		"Ctrl-C":  {func(lab *program, _ map[string]int) { lab.signal(os.Interrupt) }, 2, "interrupted"},
		"SIGKILL": {func(lab *program, _ map[string]int) { lab.signal(os.Kill) }, -1, ""},
		"a child's death": {func(_ *program, pids map[string]int) { _ = must(os.FindProcess(pids["manager-2"])).Kill() },
			2, "manager-2 ended unasked"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab, out := startLab(t, "1h", `{at: 0s, do: pause, target: [n0001, "root:3"]}`)
			lab.await("pause root:3 n")
			pids := children(lab)
			if len(pids) != 9 {
				t.Fatalf("the lab runs %v", pids)
			}
			eventually(t, "the agent has stopped", func() bool { return stateOf(pids["n0001"]) == "T" })
			c.end(lab, pids)
			if output := lab.finish(c.code); !strings.Contains(output, c.says) {
				t.Errorf("no %q in:\n%s", c.says, output)
			}
			for child, pid := range pids {
				eventually(t, child+" is gone", func() bool { return stateOf(pid) == "" })
			}
			start(t, "audit", out).finish(2)
		})
	}
}

func TestEveryEventIsPlayedAndRecorded(t *testing.T) {
	t.Parallel()
	events := []string{
		`{at: 0s, do: drift, target: ["n[0001-0010]", "manager:1"], rate: -0.05, for: 5s}`,
		`{at: 0.2s, do: cut, target: "n[0011-0012]", for: 4s}`,
		`{at: 0.3s, do: pause, target: n0040, for: 1s}`,
		`{at: 0.5s, do: kill, target: n0041, for: 0.5s}`,
		`{at: 0.6s, do: set_floor, nodes: "n[0100-0110]", floor: 1.5kW, expect: ok}`,
		`{at: 0.7s, do: move, nodes: "n[0001-0064]", to: e002, expect: ok}`,
		`{at: 1s, do: kill, target: "root:follower", disk: old, for: 0.3s}`,
		`{at: 1.5s, do: degrade, target: "manager:e002", loss: 0.1, duplicate: 0.2, delay: 5ms, jitter: 20ms, for: 1s}`,
		`{at: 2s, do: set_cap, cap: 100kW, expect: refused}`,
		`{at: 3s, do: cut, target: "root:leader", from: "root:all", one_way: true, for: 0.7s}`,
		`{at: 3.5s, do: drift, target: "manager:all", rate: -1, for: 0.5s}`,
		`{at: 5s, do: kill, target: "root:1", disk: empty, for: 0.2s}`,
		`{at: 5.5s, do: kill, target: "manager:2"}`,
		`{at: 6s, do: set_cap, cap: 300kW, expect: ok}`,
	}
	// Two roots lose their disks, and the first may still be starting when the second does. Five roots outlive that.
	machine := strings.Replace(smallMachine, "roots: 3", "roots: 5", 1)
	out := filepath.Join(t.TempDir(), "out")
	lab := start(t, "lab", "run", "--out", out, saveScenario(t, fmt.Sprintf("duration: 6s%sevents: [%s]\n", machine, strings.Join(events, ",\n"))))
	token := must(os.ReadFile(filepath.Join(lab.await(`WATTLEASE_CLUSTER=(\S+) `)[1], "admin.token")))
	lab.finish(0)
	r := must(record.Read(out))
	if len(r.Faults) != 11 || len(r.Requests) != 4 {
		t.Fatalf("the record has %d faults and %d requests:\n%s", len(r.Faults), len(r.Requests), lab)
	}
	if last := r.Requests[3]; *last.SavedUS > r.Run.EndUS {
		t.Errorf("the run ended at %d, before its last request was saved at %d", r.Run.EndUS, *last.SavedUS)
	}
	checkFaults(t, r)
	err := fs.WalkDir(os.DirFS(out), ".", func(name string, _ fs.DirEntry, err error) error {
		if data, _ := os.ReadFile(filepath.Join(out, name)); strings.Contains(string(data), strings.TrimSpace(string(token))) {
			t.Errorf("%s holds the token", name)
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
}

// checkFaults looks for the marks that the faults of the test above must have left.
func checkFaults(t *testing.T, r *record.Record) {
	find := func(do scenario.Action, target string) record.Fault {
		i := slices.IndexFunc(r.Faults, func(f record.Fault) bool { return f.Do == do && slices.Equal(f.Target, []string{target}) })
		if i < 0 {
			t.Fatalf("no %s of %s in %+v", do, target, r.Faults)
		}
		return r.Faults[i]
	}
	writes := func(node int, from, to int64) (n int) {
		for _, row := range r.Settings.Rows[node-1] {
			if from < row.TimeUS && row.TimeUS < to {
				n++
			}
		}
		return n
	}
	const inFlight = 500_000
	if cut := find(scenario.Cut, "n[0011-0012]"); writes(11, cut.FromUS+inFlight, cut.ToUS) > 0 || writes(13, cut.FromUS+inFlight, cut.ToUS) == 0 {
		punctual.Errorf(t, "the cut must stop the writes of n0011, and not those of its neighbour")
	}
	pause, kill := find(scenario.Pause, "n[0033-0064]"), find(scenario.Kill, "n[0033-0064]")
	if writes(33, pause.FromUS, pause.ToUS)+writes(33, kill.FromUS, kill.ToUS) > 0 {
		t.Error("n0033 must write nothing while it is paused or dead")
	}
	if back := max(pause.ToUS, kill.ToUS); writes(33, pause.FromUS, back) > 0 || writes(33, back, r.Run.EndUS) == 0 {
		punctual.Errorf(t, "n0033 must write nothing until both its pause and its kill are over, and then go on")
	}
	drift := find(scenario.Drift, "n[0001-0010]")
	if !slices.ContainsFunc(r.Settings.Rows[0], func(row record.Row) bool { return row.UntilUS-row.TimeUS > 2_800_000 }) || drift.FromUS != r.Run.ZeroUS {
		t.Error("the slow clock of n0001 must stretch its leases from time zero on")
	}
	old := r.Faults[slices.IndexFunc(r.Faults, func(f record.Fault) bool { return f.Disk == scenario.DiskOld })]
	caughtUp := func(l record.Ledger) bool { return fmt.Sprint("root:", l.Root) == old.Target[0] && l.Cap == 300_000 }
	if wipedSince := old.Target[0] == "root:1"; !wipedSince && !slices.ContainsFunc(r.Ledger, caughtUp) {
		punctual.Errorf(t, "%s came back with an old disk, and must have caught up with the last request", old.Target[0])
	}
	if find(scenario.Kill, "manager:2").ToUS != r.Run.EndUS {
		t.Error("a kill without `for` must last to the end")
	}
}

func TestUnexpectedOutcomeFailsTheRun(t *testing.T) {
	t.Parallel()
	lab, _ := startLab(t, "1s", `{at: 0.5s, do: set_cap, cap: 1kW, expect: ok}`)
	if output := lab.finish(1); !strings.Contains(output, "expected ok, got refused") {
		t.Error(output)
	}
}

func TestTheClusterHasTheScenariosFeedAndTypes(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "out")
	start(t, "lab", "run", "--out", out, saveScenario(t, `
duration: 3s
machine:
  {nodes: 128, cap: 150kW, feed: 200kW, enclave_size: 64, nodes_per_process: 32, device: inband,
   types: [{name: "small ones", nodes: "n[0061-0128]", min: 300W, max: 900W, idle: 300W, device: bmc}]}
jobs: [{id: busy, nodes: "n[0001-0128]", power: 3kW}]
events:
  - {at: 1s, do: set_cap, cap: 200kW, expect: ok}
  - {at: 1s, do: set_cap, cap: 200001, expect: refused}
  - {at: 1s, do: set_floor, nodes: n0128, floor: 400W, expect: ok}
  - {at: 1s, do: set_floor, nodes: n0127, floor: 1.2kW, expect: refused}`)).finish(0)
	r := must(record.Read(out))
	if floors := r.Ledger[len(r.Ledger)-1].Floors; floors != 60*1200+68*300+100 {
		t.Errorf("the ledger ends with floors of %v", floors)
	}
	for i, rows := range r.Settings.Rows {
		if len(rows) == 0 || rows[0].TimeUS > r.Run.ZeroUS {
			punctual.Errorf(t, "node %d has no grant at time zero", i+1)
			break
		}
	}
}

// The roots say at once that a change was replaced, long before slow nodes have obeyed either.
func TestAReplacedRequestIsNotDoneEarly(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "out")
	start(t, "lab", "run", "--out", out, saveScenario(t, `
duration: 8s
machine: {nodes: 128, cap: 320kW, enclave_size: 64, nodes_per_process: 32, device: {write: 500ms, settle: 2s}}
jobs: [{id: busy, nodes: "n[0001-0128]", power: 3kW}]
events:
  - {at: 3s, do: set_cap, cap: 200kW, expect: ok}
  - {at: 3s, do: set_floor, nodes: "n[0001-0010]", floor: 1.5kW, expect: ok}
  - {at: 3.4s, do: set_cap, cap: 210kW, expect: ok}
  - {at: 3.4s, do: set_floor, nodes: n0001, floor: 1.4kW, expect: ok}`)).finish(0)
	for _, request := range must(record.Read(out)).Requests {
		if request.Do == scenario.SetCap && request.DoneUS == nil {
			t.Errorf("the cap of %v is never done", *request.Cap)
		}
	}
}

func TestBadInputStartsNothing(t *testing.T) {
	lab, out := startLab(t, "1s", `{at: 0s, do: kill, target: "root:4"}`)
	if output := lab.finish(2); !strings.Contains(output, "line 6") || listing(out) != "absent" {
		t.Errorf("%s is %s after:\n%s", out, listing(out), output)
	}
	path := writeScenario(t, "1s")
	output := start(t, "lab", "run", path, "--out", filepath.Dir(path)).finish(2)
	if !strings.Contains(output, "not empty") || listing(filepath.Dir(path)) != "scenario.yaml" {
		t.Errorf("the directory holds %s after:\n%s", listing(filepath.Dir(path)), output)
	}
}

func listing(dir string) string {
	if _, err := os.Stat(dir); err != nil {
		return "absent"
	}
	return strings.Join(must(fs.Glob(os.DirFS(dir), "*")), " ")
}
