package lab

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"wattlease/internal/protocol/seal"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/lab/child"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/lab/process"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

const (
	// profileGrace is how long a child gets to finish its profile.
	profileGrace = 5 * time.Second

	// mostProcesses is well under Go's limit on threads, of which each takes one in the lab.
	mostProcesses = 5000

	// spareFiles is what a process opens besides the files of its nodes or its children.
	spareFiles = 256
)

// checkLimits refuses a scenario that would only exhaust this machine.
func (r *run) checkLimits() error {
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	l := r.layout
	processes, nodeFiles := len(r.localProcesses()), min(l.NodesPerProcess, l.Nodes)
	if l.OwnAddresses { // a socket beside each device
		nodeFiles *= 2
	}
	need, room := max(processes, nodeFiles)+spareFiles, process.Room(os.DirFS("/proc"))
	switch {
	case l.Nodes > state.MaxNodes && len(l.Halls) == 0:
		return fmt.Errorf("a cluster takes at most %d nodes, not %d", state.MaxNodes, l.Nodes)
	case processes > mostProcesses:
		return fmt.Errorf("this machine would run %d processes, and the most is %d; raise nodes_per_process", processes, mostProcesses)
	case processes > room:
		return fmt.Errorf("this machine would run %d processes, and has ids left for the threads of %d; raise nodes_per_process, or the sysctl kernel.pid_max", processes, room)
	case uint64(need) > files.Max:
		return fmt.Errorf("a process would need %d open files, and the limit is %d; raise `ulimit -n`, or change nodes_per_process", need, files.Max)
	}
	return nil
}

// localProcesses returns the first endpoint of each process on this machine.
func (r *run) localProcesses() []layout.Endpoint {
	return slices.Collect(r.layout.Where(func(e layout.Endpoint) bool {
		first, _ := r.layout.Process(e)
		return first == e && r.local(e)
	}).All())
}

func (r *run) devices() string { return filepath.Join(r.scratch, "devices") }

// program leads to the running binary under its usual name. A restarted child must
// be that, even if its file has been replaced.
func (r *run) program() string { return filepath.Join(r.scratch, "wattlease") }

// prepare begins the record, and makes this machine's processes.
func (r *run) prepare() (err error) {
	if err := record.Create(r.record, r.Scenario); err != nil {
		return err
	}
	if r.Profiles != "" {
		if err := os.MkdirAll(r.Profiles, 0o750); err != nil {
			return err
		}
	}
	var drifting layout.Set
	for _, e := range r.Scenario.Events {
		for node := range r.driftedNodes(&e).All() {
			drifting.Add(node)
		}
	}
	r.processes = map[layout.Endpoint]*process.Process{}
	for _, e := range r.localProcesses() {
		if r.processes[e], err = r.newProcess(e, drifting); err != nil {
			return err
		}
	}
	return os.Symlink(fmt.Sprintf("/proc/%d/exe", os.Getpid()), r.program())
}

// newProcess writes the plan of the process that starts with endpoint first.
func (r *run) newProcess(first layout.Endpoint, drifting layout.Set) (*process.Process, error) {
	m := &r.Scenario.Machine
	role, n := r.layout.Role(first)
	number, own := r.layout.ClusterOf(first)
	g := r.groups[number]
	plan := child.Plan{Layout: r.layout, First: first, Board: r.scratch}
	// An agent or a manager is one loop, and idle threads of Go's runtime would only add wake-ups.
	spec := process.Spec{Name: fmt.Sprintf("%s-%d", role, own), Env: []string{"GOMAXPROCS=1"}}
	if number != scenario.Top {
		spec.Name = m.Halls[number-1].Name + "-" + spec.Name
	}
	switch role {
	case layout.Root:
		spec.Env, spec.Cores = nil, rootsCores(r.layout.Roots/len(r.layout.Machines), runtime.NumCPU())
		plan.Cluster, plan.Disk, plan.Visitors = g.config.Dir, r.disk(n), r.visitorsFile(n)
		plan.Unrecorded, plan.EnclavesBefore, plan.SiteRoundTrip = r.unrecordedFile(), g.own.Machine.EnclavesBefore(), m.SiteRoundTrip
		plan.Metered = m.Meter != nil && number == scenario.Top
		plan.Record = filepath.Join(r.record, record.LedgerDirOf(m, number), fmt.Sprintf("root-%d.jsonl", own))
	case layout.Manager:
		plan.Keys = []seal.Key{g.secret}
	case layout.Node:
		spec.Name = m.NodeName(n)
		_, end := r.layout.Process(first)
		last := n + int(end-first)
		plan.Share, plan.Devices, plan.Paced = r.Scenario.Share(n, last), r.devices(), r.paced()
		plan.Record = filepath.Join(r.record, record.SettingsDir, spec.Name+".csv")
		for node := n; node <= last; node++ {
			plan.Keys = append(plan.Keys, g.secret.Node(m.NodeName(node)))
			plan.Drifting = append(plan.Drifting, drifting.Has(r.layout.Endpoint(layout.Node, node)))
		}
	}
	if r.Profiles != "" {
		plan.Profile = filepath.Join(r.Profiles, spec.Name+".pprof")
	}
	path := filepath.Join(r.scratch, spec.Name+".json")
	spec.Args, spec.Log = slices.Concat([]string{r.program()}, r.Child, []string{path}), filepath.Join(r.record, logsDir, spec.Name+".log")
	if role == layout.Node { // one log, not a thousand files of one line
		spec.Log = filepath.Join(r.record, logsDir, "nodes.log")
	}
	data, err := json.Marshal(plan)
	if err != nil {
		return nil, err
	}
	return process.New(spec, r.fail), os.WriteFile(path, data, 0o600)
}

// rootsCores returns how many of a machine's cores its roots are kept to, or 0 for all. Real roots have machines of their own.
// Dozens on one wake so often, and weigh so much, that Linux leaves a sixth of its cores idle while managers and agents starve.
func rootsCores(roots, cores int) int {
	const fewestToDivide, rootsPart = 16, 4
	if roots <= cores || cores < fewestToDivide {
		return 0
	}
	return cores / rootsPart
}

// each acts on the local processes of a set, several at once.
func (r *run) each(set layout.Set, act func(*process.Process) error) error {
	var group errgroup.Group
	group.SetLimit(max(64, runtime.GOMAXPROCS(0)))
	for e := range set.All() {
		if p := r.processes[e]; p != nil {
			group.Go(func() error { return act(p) })
		}
	}
	return group.Wait()
}

func (r *run) start(roles ...layout.Role) error {
	return r.each(r.layout.Where(func(e layout.Endpoint) bool {
		role, _ := r.layout.Role(e)
		return slices.Contains(roles, role)
	}), (*process.Process).Revive)
}

// stop ends every child for good.
func (r *run) stop() {
	var grace time.Duration
	if r.Profiles != "" {
		grace = profileGrace
	}
	_ = r.each(r.layout.Where(r.local), func(p *process.Process) error { p.Quit(grace); return nil })
	for _, g := range r.groups {
		g.client.Close()
	}
}
