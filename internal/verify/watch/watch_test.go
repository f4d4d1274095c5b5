package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware"
	"wattlease/internal/operator/api"
	"wattlease/internal/verify/audit"
)

func device(node string, setting power.Watts, serial uint64) hardware.State {
	return hardware.State{Node: node, Setting: setting, Bound: setting, Cap: setting, Floor: 1200, LeftUS: 2_000_000, Serial: serial}
}

func TestWatch(t *testing.T) {
	type pass = []hardware.State
	steady := func(a hardware.State) [2]pass { return [2]pass{{a, device("b", 2000, 1)}, {a, device("b", 2000, 1)}} }
	long := device("a", 2000, 1)
	long.LeftUS = 3_000_001
	settling := func(bound power.Watts, leftUS int64) [2]pass {
		a := device("a", 1500, 1)
		a.Bound, a.BoundLeftUS = bound, leftUS
		return steady(a)
	}
	enforced, lowering := api.Cap{CapW: 4000, EnforcedW: 4000}, api.Cap{CapW: 3999, EnforcedW: 4000}
	for name, c := range map[string]struct {
		passes  [2]pass
		cap     api.Cap
		seconds int
		exit    int
	}{
		"at the cap":                        {steady(device("a", 2000, 1)), enforced, 1, 0},
		"a node that is off":                {steady(device("off", 1200, 1)), api.Cap{CapW: 2000}, 1, 0},
		"an off node with a lease":          {steady(device("off", 2001, 1)), enforced, 1, 1},
		"a watt over":                       {steady(device("a", 2001, 1)), enforced, 1, 1},
		"under the floor":                   {steady(device("a", 1199, 1)), enforced, 1, 1},
		"a long lease":                      {steady(long), enforced, 1, 1},
		"over a cap that may be fresh":      {steady(device("a", 2000, 1)), lowering, 5, 2},
		"a late lowering":                   {steady(device("a", 2000, 1)), lowering, 6, 1},
		"bounds at the cap":                 {settling(2000, 1000), enforced, 1, 0},
		"bounds a watt over":                {settling(2001, 1000), enforced, 1, 1},
		"a bound that may have just fallen": {settling(2001, 0), enforced, 1, 0},
		"bounds after a lowering":           {settling(2000, 1000), lowering, 7, 2},
		"bounds late after a lowering":      {settling(2000, 1000), lowering, 8, 1},
		"silent roots":                      {steady(device("a", 2000, 1)), api.Cap{}, 1, 2},
		"watts seen twice":                  {[2]pass{{device("a", 2800, 1), device("b", 2800, 2)}, {device("a", 1200, 2), device("b", 2800, 2)}}, enforced, 1, 0},
	} {
		// Each case is played with its limit as the cap, and as that of a circuit beside a greedy node.
		for _, wired := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				w := watcherOf(c.passes, c.cap, wired)
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(c.seconds)*Period+Period/2)
				defer cancel()
				var last Look
				err := w.Run(ctx, func(l Look) error { last = l; return nil })
				exit := 0
				if _, broken := errors.AsType[*audit.BrokenError](err); broken {
					exit = 1
				} else if err != nil {
					exit = 2
				}
				if exit != c.exit {
					t.Errorf("%s, wired: %t: got %v after %q, want exit code %d", name, wired, err, last, c.exit)
				}
			})
		}
	}
}

func TestWatchOverTime(t *testing.T) {
	for name, c := range map[string]struct {
		seconds int
		cap     func(second int64) (api.Cap, error)
		want    string // in the verdict
	}{
		"a lowering that was seen":                 {5, func(s int64) (api.Cap, error) { return api.Cap{CapW: 4000 - min(s, 1), EnforcedW: 4000}, nil }, "<nil>"},
		"an excess that grows":                     {7, func(s int64) (api.Cap, error) { return api.Cap{CapW: 3999, EnforcedW: 4000 + s}, nil }, "broke cap"},
		"an excess under a cap that keeps falling": {7, func(s int64) (api.Cap, error) { return api.Cap{CapW: 4000 - s, EnforcedW: 4000}, nil }, "broke cap"},
		"a late step that still has time":          {7, func(s int64) (api.Cap, error) { return api.Cap{CapW: 4002 - s/2, EnforcedW: 4002}, nil }, "<nil>"},
		"no cap after a restore":                   {7, func(int64) (api.Cap, error) { return api.Cap{}, nil }, "never compared"},
		"roots that fall silent": {3, func(s int64) (api.Cap, error) {
			if s > 0 {
				return api.Cap{}, errors.New("no answer")
			}
			return api.Cap{CapW: 4000}, nil
		}, "could not be judged"},
	} {
		synctest.Test(t, func(t *testing.T) {
			devices, start := []hardware.State{device("a", 2000, 1), device("b", 2000, 1)}, time.Now()
			w := watcherOf([2][]hardware.State{devices, devices}, api.Cap{}, false)
			w.Cap = func(context.Context) (api.Cap, error) { return c.cap(int64(time.Since(start) / time.Second)) }
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(c.seconds)*Period+Period/2)
			defer cancel()
			if err := w.Run(ctx, func(Look) error { return nil }); !strings.Contains(fmt.Sprint(err), c.want) {
				t.Errorf("%s: got %v, want %q", name, err, c.want)
			}
		})
	}
}

func watcherOf(passes [2][]hardware.State, limit api.Cap, wired bool) *Watcher {
	var circuits api.Circuits
	var outside []hardware.State
	var silence error
	if limit.CapW == 0 {
		silence = errors.New("no answer")
	}
	if wired {
		circuits.Circuits = []api.Circuit{{Name: "rack", Members: "a,b,off,elsewhere", LimitW: limit.CapW, EnforcedW: limit.EnforcedW}}
		outside, limit = []hardware.State{device("c", 3000, 1)}, api.Cap{CapW: 9000}
	}
	reads := 0
	return &Watcher{
		Now:    time.Now,
		Status: func(context.Context) (api.Status, error) { return api.Status{}, nil },
		Nodes: func(context.Context, string, string) ([]api.Node, error) {
			return []api.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "off", State: api.NodeOff}}, nil
		},
		Devices:  func() ([]hardware.State, error) { reads++; return slices.Concat(passes[(reads-1)%2], outside), nil },
		Cap:      func(context.Context) (api.Cap, error) { return limit, silence },
		Circuits: func(context.Context, string) (api.Circuits, error) { return circuits, nil },
	}
}

func TestARemovedNodeCountsOnlyWhileItHasALease(t *testing.T) {
	for setting, broken := range map[power.Watts]bool{1200: false, 1201: true} {
		devices := []hardware.State{device("b", 2000, 1), device("removed", setting, 1)}
		look, err := watcherOf([2][]hardware.State{devices, devices}, api.Cap{CapW: 2000}, false).Look(t.Context())
		if err != nil || len(look.Violations) > 0 != broken {
			t.Errorf("at %v: got %v, %v", setting, look, err)
		}
	}
}

func TestANodeThatIsSwitchedOnCountsOnceThatIsEnforced(t *testing.T) {
	devices := []hardware.State{device("a", 1200, 1), device("b", 2000, 1)}
	w := watcherOf([2][]hardware.State{devices, devices}, api.Cap{CapW: 2000}, false)
	for _, waiting := range []string{"a", ""} {
		w.Status = func(context.Context) (api.Status, error) {
			return api.Status{Pending: []api.Pending{{Entry: api.Entry{Action: "nodes_on"}, WaitingFor: waiting}}}, nil
		}
		if look, err := w.Look(t.Context()); err != nil || len(look.Violations) > 0 != (waiting == "") {
			t.Errorf("waiting for %q: got %v, %v", waiting, look, err)
		}
	}
}

func TestOnlyANodeThatKeepsNeedsNoDeadline(t *testing.T) {
	kept := device("a", 2000, 1)
	kept.LeftUS = (100_000 * time.Hour).Microseconds()
	for whenCutOff, broken := range map[string]bool{"keep": false, "floor": true} {
		w := watcherOf([2][]hardware.State{{kept}, {kept}}, api.Cap{CapW: 2000}, false)
		w.Nodes = func(context.Context, string, string) ([]api.Node, error) {
			return []api.Node{{Name: "a", Hardware: api.Hardware{WhenCutOff: whenCutOff}}}, nil
		}
		if look, err := w.Look(t.Context()); err != nil || len(look.Violations) > 0 != broken {
			t.Errorf("with %s: got %v, %v", whenCutOff, look, err)
		}
	}
}

func TestAHallIsJudgedByItsOwnDevices(t *testing.T) {
	for own, broken := range map[power.Watts]bool{2000: false, 2001: true} {
		devices := []hardware.State{device("a", own, 1), device("of-another-hall", 3000, 1)}
		w := watcherOf([2][]hardware.State{devices, devices}, api.Cap{CapW: 2000}, false)
		w.Status = func(context.Context) (api.Status, error) { return api.Status{Site: &api.Site{}}, nil }
		w.Label = func(string) []string { return nil }
		if look, err := w.Look(t.Context()); err != nil || len(look.Violations) > 0 != broken || look.Nodes != 1 {
			t.Errorf("at %v: got %v, %v", own, look, err)
		}
	}
}

func TestAHallCountsAnUnpoweredNodesDeviceByItsLabel(t *testing.T) {
	for _, node := range []string{"off", "never-listed"} {
		dir := t.TempDir()
		for root, broken := range map[string]bool{"own:7400": true, "other:7400": false} {
			if err := hardware.SetLabel(dir, node, []string{"", root}); err != nil {
				t.Fatal(err)
			}
			devices := []hardware.State{device("a", 2000, 1), device(node, 3000, 1)}
			w := watcherOf([2][]hardware.State{devices, devices}, api.Cap{CapW: 2000}, false)
			w.Label = func(node string) []string { return hardware.Label(dir, node) }
			w.Status = func(context.Context) (api.Status, error) {
				return api.Status{Site: &api.Site{}, Roots: []api.Root{{Address: "own:7400"}}}, nil
			}
			if look, err := w.Look(t.Context()); err != nil || len(look.Violations) > 0 != broken {
				t.Errorf("%s under %s: got %v, %v", node, root, look, err)
			}
		}
	}
}

func TestAHallBehindNATCountsTheLeaseOfANodeThatIsOff(t *testing.T) {
	for name, c := range map[string]struct {
		before, label string
		addresses     []string
		broken        bool
	}{
		"the watch uses the same address": {api.NodeOff, "nat:7400", []string{"nat:7400"}, true},
		"it answered under that label":    {api.NodeThrottled, "nat:7400", nil, true},
		"it has since moved":              {api.NodeThrottled, "other:7400", []string{"nat:7400"}, false},
		"it had moved before":             {api.NodeSilent, "nat:7400", nil, false},
	} {
		devices, state, label := []hardware.State{device("a", 2000, 1), device("b", 3000, 1)}, c.before, "nat:7400"
		w := watcherOf([2][]hardware.State{devices, devices}, api.Cap{CapW: 2000}, false)
		w.Addresses, w.Label = c.addresses, func(string) []string { return []string{label} }
		w.Nodes = func(context.Context, string, string) ([]api.Node, error) {
			return []api.Node{{Name: "a"}, {Name: "b", State: state}}, nil
		}
		w.Status = func(context.Context) (api.Status, error) {
			return api.Status{Site: &api.Site{}, Roots: []api.Root{{Address: "own:7400"}}}, nil
		}
		if _, err := w.Look(t.Context()); err != nil {
			t.Fatal(err)
		}
		state, label, w.listedAt = api.NodeOff, c.label, nil
		if look, err := w.Look(t.Context()); err != nil || len(look.Violations) > 0 != c.broken {
			t.Errorf("%s: got %v, %v", name, look, err)
		}
	}
}
