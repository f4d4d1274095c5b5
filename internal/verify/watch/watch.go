// Package watch checks a running cluster's devices from outside. It samples, so
// unlike an audit of a record it can miss a short excess; but what it reports
// did happen.
package watch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware"
	"wattlease/internal/operator/api"
	"wattlease/internal/verify/audit"
)

// Watcher takes one look after another at a set of devices.
type Watcher struct {
	Devices  func() ([]hardware.State, error)
	Label    func(node string) []string // as in package hardware; it is asked only in a hall
	Cap      func(context.Context) (api.Cap, error)
	Circuits func(ctx context.Context, name string) (api.Circuits, error)
	// Nodes and Status may be nil, and then every device counts.
	Status func(context.Context) (api.Status, error)
	Nodes  func(ctx context.Context, nodes, state string) ([]api.Node, error)
	Now    func() time.Time
	// Addresses are the roots' in this machine's cluster file. Behind NAT, the roots list others.
	Addresses []string

	cap      limit
	circuits []circuit
	wiredAt  *version        // of the circuits; nil until they have been heard
	powered  map[string]bool // of each node that the roots have listed: it still is, and is not off or waiting to be switched on
	keeping  map[string]bool // the nodes whose settings need no deadline
	isHall   bool
	roots    []string            // every address that they are known by
	served   map[string][]string // in a hall, each device's label when its node was first listed as answering
	listedAt *version            // of the nodes; nil until they have been heard
}

// Look is what one look showed.
type Look struct {
	Time     time.Time   `json:"time"`
	Nodes    int         `json:"nodes"`
	AtFloor  int         `json:"at_floor"`
	Settings power.Watts `json:"settings_w"`
	Bounds   power.Watts `json:"bounds_w"`
	Cap      power.Watts `json:"cap_w"` // as last heard
	Circuits int         `json:"circuits"`
	// Unjudged says why the settings could not be compared with the cap.
	Unjudged   string      `json:"unjudged,omitempty"`
	Violations []Violation `json:"violations,omitempty"`

	// inDoubt keeps the watch from passing. A look that only met a change is a missed sample instead.
	inDoubt bool
}

func (l *Look) cannotJudge(why string) { l.Unjudged, l.inDoubt = why, true }

// Violation is a promise that a look found broken.
type Violation struct {
	Promise audit.Key `json:"promise"`
	What    string    `json:"what"`
}

// Look reads every device twice, between two readings of the cap. The circuits are read
// after the first: the second shows by its revision that they have not changed.
func (w *Watcher) Look(ctx context.Context) (Look, error) {
	before, errRoots := w.hearCap(ctx)
	limit := w.cap
	if errRoots == nil {
		errRoots = w.hearCircuits(ctx, before)
	}
	start := w.Now()
	first, err := w.Devices()
	if err != nil {
		return Look{}, err
	}
	second, err := w.Devices()
	if err != nil {
		return Look{}, err
	}
	took := w.Now().Sub(start)
	after := before
	if errRoots == nil {
		after, errRoots = w.hearCap(ctx)
	}
	if errRoots == nil {
		errRoots = w.hearNodes(ctx, after)
	}
	second = slices.DeleteFunc(slices.Clone(second), w.isOfAnotherHall)
	look := Look{Time: start, Nodes: len(second), Circuits: len(w.circuits)}
	look.checkDevices(second, w.mayKeep)
	if slices.ContainsFunc(second, func(s hardware.State) bool { return s.Setting > s.Floor && w.mayKeep(s) && !w.keeping[s.Node] }) {
		look.cannotJudge("a device keeps its setting, and no root has said whether it may")
	}
	// A node that is off, and perhaps removed since, leaves its device behind, but its floor has gone to the others.
	isOff := func(s hardware.State) bool { return w.Nodes != nil && !w.powered[s.Node] && s.Setting <= s.Floor }
	least, total := leastSums(first, slices.DeleteFunc(second, isOff), took)
	look.Cap = w.cap.saved
	switch {
	case errRoots != nil:
		look.cannotJudge("the cap and the circuits are not known: " + errRoots.Error())
	case look.Nodes == 0 && w.isHall:
		look.cannotJudge("none of the devices is of this hall")
	case after.revision != before.revision:
		look.Unjudged = "a change was saved during the look"
	case limit.saved == 0:
		look.cannotJudge("no cap has been named since the roots were restored")
	default:
		look.judge(&limit, "the cap", total)
		look.judgeCircuits(w.circuits, least)
	}
	return look, nil
}

// isOfAnotherHall goes by the device's label, unless the hall has its node powered. With no label, it goes by whether the node was ever listed.
func (w *Watcher) isOfAnotherHall(s hardware.State) bool {
	powered, listed := w.powered[s.Node]
	if !w.isHall || powered {
		return false
	}
	label := w.Label(s.Node)
	if len(label) == 0 {
		return !listed
	}
	namesOurRoot := slices.ContainsFunc(label, func(address string) bool { return slices.Contains(w.roots, address) })
	return !namesOurRoot && !slices.Equal(label, w.served[s.Node])
}

// learnLabels notes the labels that lead to this hall.
func (w *Watcher) learnLabels(roots []api.Root, nodes []api.Node) {
	w.roots = slices.Clone(w.Addresses)
	for _, r := range roots {
		w.roots = append(w.roots, r.Address)
	}
	if w.served == nil {
		w.served = map[string][]string{}
	}
	answering := []string{api.NodeOK, api.NodeThrottled, api.NodeDeparting}
	for _, n := range nodes {
		if len(w.served[n.Name]) == 0 && slices.Contains(answering, n.State) {
			w.served[n.Name] = w.Label(n.Name)
		}
	}
}

// mayKeep reports whether a device's setting has no deadline, and the roots are not known to forbid that.
func (w *Watcher) mayKeep(s hardware.State) bool {
	_, listed := w.powered[s.Node]
	return s.LeftUS > datasheet.MaxReclaimAfter.Microseconds() && (!listed || w.keeping[s.Node])
}

// version changes whenever an operator changes anything, or floors are found.
type version struct {
	revision uint64
	floorsW  int64
}

func (w *Watcher) hearCap(ctx context.Context) (version, error) {
	heard, err := w.Cap(ctx)
	if err == nil {
		w.cap.hear(heard.CapW, heard.EnforcedW, heard.Revision, w.Now())
	}
	return version{heard.Revision, heard.LowestW}, err
}

// hearNodes asks which nodes are powered, if that may have changed.
func (w *Watcher) hearNodes(ctx context.Context, now version) error {
	if w.Nodes == nil || w.listedAt != nil && *w.listedAt == now {
		return nil
	}
	nodes, errNodes := w.Nodes(ctx, "", "")
	status, errStatus := w.Status(ctx)
	if err := cmp.Or(errNodes, errStatus); err != nil {
		return err
	}
	before := w.powered
	w.powered, w.keeping, w.isHall, w.listedAt = map[string]bool{}, map[string]bool{}, status.Site != nil, &now
	if w.isHall {
		w.learnLabels(status.Roots, nodes)
	}
	for name := range before {
		w.powered[name] = false
	}
	for _, n := range nodes {
		w.powered[n.Name], w.keeping[n.Name] = n.State != api.NodeOff, n.WhenCutOff == "keep"
	}
	// A machine is powered up, or stops keeping its setting, only once that is enforced, so ask again until it is.
	for _, change := range status.Pending {
		waiting, _ := hostlist.Expand(change.WaitingFor) // an empty one names no node
		for _, name := range waiting {
			switch change.Action {
			case "nodes_on", "add_nodes":
				w.powered[name], w.listedAt = false, nil
			case "set_hardware":
				w.keeping[name], w.listedAt = true, nil
			}
		}
	}
	return nil
}

// sums are of some nodes' settings, and of their bounds.
type sums struct{ settings, bounds power.Watts }

func (s *sums) add(more sums) { s.settings, s.bounds = s.settings+more.settings, s.bounds+more.bounds }

// leastSums returns what the nodes are sure to have had, all at once, between two passes. One
// pass could count the same watts on a node before they left it and on another after they arrived.
func leastSums(first, second []hardware.State, took time.Duration) (byNode map[string]sums, total sums) {
	earlier := make(map[string]hardware.State, len(first))
	for _, s := range first {
		earlier[s.Node] = s
	}
	byNode = make(map[string]sums, len(second))
	for _, now := range second {
		was := earlier[now.Node]
		setting := min(was.Floor, now.Floor) // unseen, it may have been at its floor
		if now.Serial-was.Serial <= 1 && was.LeftUS > took.Microseconds() {
			setting = min(was.Setting, now.Setting)
		}
		least := sums{setting, setting}
		if was.BoundLeftUS > took.Microseconds() {
			least.bounds = max(setting, was.Bound)
		}
		byNode[now.Node] = least
		total.add(least)
	}
	return byNode, total
}

func (l *Look) checkDevices(states []hardware.State, mayKeep func(hardware.State) bool) {
	for _, s := range states {
		l.Settings, l.Bounds = l.Settings+s.Setting, l.Bounds+s.Bound
		switch left := time.Duration(s.LeftUS) * time.Microsecond; {
		case s.Setting == s.Floor:
			l.AtFloor++
		case s.Setting < s.Floor:
			l.broke(audit.CapChange, "%s is set to %v, under its floor of %v", s.Node, s.Setting, s.Floor)
		case left > audit.FloorWithin && !mayKeep(s):
			l.broke(audit.FloorOnCutoff, "%s would stay above its floor for %v", s.Node, left)
		}
	}
}

func (l *Look) broke(promise audit.Key, format string, args ...any) {
	l.Violations = append(l.Violations, Violation{promise, fmt.Sprintf(format, args...)})
}
