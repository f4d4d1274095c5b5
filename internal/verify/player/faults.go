package player

import (
	"errors"
	"sync"

	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// Layout returns a machine's processes, not yet placed anywhere.
func Layout(m *scenario.Machine) layout.Layout {
	l := layout.Layout{
		Roots: m.Roots * m.Clusters(), Managers: m.Managers * max(len(m.Halls), 1), Nodes: m.Nodes,
		NodesPerProcess: m.NodesPerProcess, OwnAddresses: m.OwnAddresses,
	}
	for _, h := range m.Halls {
		l.Halls = append(l.Halls, h.Nodes[len(h.Nodes)-1])
	}
	return l
}

// Targets turns events' targets into endpoints, by what was last seen of the cluster.
// Any goroutine may use it.
type Targets struct {
	machine *scenario.Machine
	layout  layout.Layout

	mu       sync.Mutex
	leaders  map[int]int // by cluster; these and the others are numbered as in the layout
	managers map[enclave]int
	faults   map[int]int // how many each root is under
}

type enclave struct {
	cluster int
	name    string
}

// NewTargets has seen no leader and no manager.
func NewTargets(m *scenario.Machine) *Targets {
	return &Targets{machine: m, layout: Layout(m), leaders: map[int]int{}, managers: map[enclave]int{}, faults: map[int]int{}}
}

// SawLeader notes which of a cluster's roots leads, counted from 1.
func (t *Targets) SawLeader(cluster, root int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.leaders[cluster] = t.layout.Number(cluster, layout.Root, root)
}

// Leader returns the last root that was seen to lead the top cluster, or 0.
func (t *Targets) Leader() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.leaders[scenario.Top]
}

// SawManager notes who serves an enclave. While nobody does, which is 0, the last one stands.
func (t *Targets) SawManager(cluster int, name string, manager int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if manager != 0 {
		t.managers[enclave{cluster, name}] = t.layout.Number(cluster, layout.Manager, manager)
	}
}

// Fault is an event whose sides have been resolved.
type Fault struct {
	*scenario.Event
	Hit    layout.Set
	Others layout.Set // the other side of a cut
}

// Aim resolves a fault as it fires, and counts it until Lifted. An error says why it is skipped.
func (t *Targets) Aim(e *scenario.Event) (Fault, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f := Fault{Event: e, Hit: t.resolve(e.Target, nil)}
	switch {
	case len(f.Hit) == 0:
		return f, errors.New("its target has never been seen")
	case e.Do == scenario.Kill || e.Do == scenario.Pause:
		f.Hit = t.wholeProcesses(f.Hit)
	case e.Do == scenario.Cut && len(e.From) == 0:
		f.Others = t.layout.Where(func(e layout.Endpoint) bool { return !f.Hit.Has(e) })
	case e.Do == scenario.Cut:
		f.Others = t.resolve(e.From, f.Hit)
		if len(f.Others) == 0 {
			return f, errors.New("its other side has never been seen")
		}
	}
	t.count(f, 1)
	return f, nil
}

// Lifted notes that a fault has ended.
func (t *Targets) Lifted(f Fault) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.count(f, -1)
}

// Line returns the record's line for a fault, without its times.
func (t *Targets) Line(f Fault) record.Fault {
	line := record.Fault{Do: f.Do, Target: t.layout.Targets(t.machine, f.Hit), From: t.layout.Targets(t.machine, f.Others), OneWay: f.OneWay}
	switch f.Do {
	case scenario.Drift:
		line.Rate = &f.Rate
	case scenario.Kill:
		line.Disk = f.Disk
	}
	return line
}

// Nodes returns the nodes that targets name. That never changes during a run.
func (t *Targets) Nodes(targets []scenario.Target) (set layout.Set) {
	for _, target := range targets {
		for _, n := range target.Nodes {
			set.Add(t.layout.Endpoint(layout.Node, n))
		}
	}
	return set
}

// resolve takes no follower from others.
func (t *Targets) resolve(targets []scenario.Target, others layout.Set) layout.Set {
	set := t.Nodes(targets)
	for _, target := range targets {
		for cluster := range t.layout.Clusters() {
			if target.Concerns(cluster) {
				t.addServers(&set, target, cluster, others)
			}
		}
	}
	return set
}

// addServers adds the roots and managers that a target picks in one cluster.
func (t *Targets) addServers(set *layout.Set, target scenario.Target, cluster int, others layout.Set) {
	add := func(role layout.Role, n int) {
		if n != 0 {
			set.Add(t.layout.Endpoint(role, n))
		}
	}
	addAll := func(role layout.Role) {
		for n, last := t.layout.Members(cluster, role); n <= last; n++ {
			add(role, n)
		}
	}
	switch target.Kind {
	case scenario.TargetRoot:
		add(layout.Root, t.layout.Number(cluster, layout.Root, target.N))
	case scenario.TargetLeader:
		add(layout.Root, t.leaders[cluster])
	case scenario.TargetFollower:
		add(layout.Root, t.follower(cluster, func(e layout.Endpoint) bool { return set.Has(e) || others.Has(e) }))
	case scenario.TargetAllRoots:
		addAll(layout.Root)
	case scenario.TargetManager:
		add(layout.Manager, t.layout.Number(cluster, layout.Manager, target.N))
	case scenario.TargetEnclaveManager:
		add(layout.Manager, t.managers[enclave{cluster, target.Enclave}])
	case scenario.TargetAllManagers:
		addAll(layout.Manager)
	case scenario.TargetHall:
		addAll(layout.Root)
		addAll(layout.Manager)
	}
}

// follower picks the cluster's root under the fewest faults that neither leads nor is taken,
// or 0. It draws nothing, so that all machines of a run pick the same.
func (t *Targets) follower(cluster int, taken func(layout.Endpoint) bool) (best int) {
	for n, last := t.layout.Members(cluster, layout.Root); n <= last; n++ {
		free := n != t.leaders[cluster] && !taken(t.layout.Endpoint(layout.Root, n))
		if free && (best == 0 || t.faults[n] < t.faults[best]) {
			best = n
		}
	}
	return best
}

func (t *Targets) count(f Fault, change int) {
	for n := 1; n <= t.layout.Roots; n++ {
		if f.Hit.Has(t.layout.Endpoint(layout.Root, n)) {
			t.faults[n] += change
		}
	}
}

// wholeProcesses adds the nodes that share a process with one in set.
func (t *Targets) wholeProcesses(set layout.Set) (whole layout.Set) {
	for e := range set.All() {
		if whole.Has(e) {
			continue
		}
		for first, last := t.layout.Process(e); first <= last; first++ {
			whole.Add(first)
		}
	}
	return whole
}
