package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/text"
	"wattlease/internal/config/cluster"
	"wattlease/internal/node/redfish"
)

// redfishFlag is embedded by the commands that work on BMCs.
type redfishFlag struct {
	Redfish string `required:"" help:"The file of BMCs." placeholder:"FILE"`
}

// loadTargets returns the nodes of a hostlist, or all in the file if that is empty.
func loadTargets(path, nodes string) (file *redfish.File, targets []*redfish.Target, err error) {
	var names []string
	if nodes != "" {
		names, err = cluster.ExpandNodes(nodes)
	}
	if err == nil {
		file, err = redfish.Load(path)
	}
	if err == nil {
		targets, err = file.Select(names)
	}
	return file, targets, err
}

// bmcThreads keeps the lease loop running while thousands of BMCs shake hands or are cut at once.
const bmcThreads = 4

// serveBMCs runs the agents of nodes that are capped through their BMCs.
func (c *nodeAgentCommand) serveBMCs(ctx context.Context, config *cluster.Config) error {
	if c.describesSimulation() || c.Guard != "" {
		return errors.New("BMCs describe their nodes' hardware; leave out --guard, --device, --min, --max, --demand, --trace and --simulate")
	}
	file, targets, err := loadTargets(c.Redfish, c.Name)
	if err != nil {
		return err
	}
	if targets = slices.DeleteFunc(targets, func(t *redfish.Target) bool { return t.Retired }); len(targets) == 0 {
		return fmt.Errorf("all these nodes are retired in %s", c.Redfish)
	}
	runtime.GOMAXPROCS(min(runtime.NumCPU(), bmcThreads))
	err = c.driveBMCs(ctx, config, targets, redfish.Config{State: file.State})
	if errors.Is(err, redfish.ErrServed) {
		err = fmt.Errorf("%w already; give each agent other nodes with --name", err)
	}
	return err
}

func (c *nodeAgentCommand) driveBMCs(ctx context.Context, config *cluster.Config, targets []*redfish.Target, bmcs redfish.Config) error {
	var names []string
	byMode := map[datasheet.Mode][]string{}
	for _, t := range targets {
		sheet := config.Sheet(t.Name)
		if sheet.HasTimer() || sheet.Mode == datasheet.Simulate {
			return fmt.Errorf("%s needs a type in %s with a mode of watch or enforce, and a device that has no timer, such as redfish; "+
				"`wattlease device check --redfish` prints one", t.Name, config.File())
		}
		if bmcs.Retired != nil {
			sheet.Mode = datasheet.Watch
		} else if t.Enforce {
			sheet.Mode = datasheet.Enforce
		}
		names, byMode[sheet.Mode], bmcs.Nodes = append(names, t.Name), append(byMode[sheet.Mode], t.Name), append(bmcs.Nodes, redfish.Node{Target: t, Sheet: sheet})
	}
	agents, err := c.agents(config, names)
	if err != nil {
		return err
	}
	bmcs.Log = agents.Log
	bmcs.Host, _, _ = net.SplitHostPort(c.Listen) // agents has checked it
	rack, err := redfish.Open(bmcs)
	if err != nil {
		return err
	}
	defer rack.Close()
	agents.Log.Info("serving nodes through their BMCs", "watched", hostlist.Compress(byMode[datasheet.Watch]), "enforced", hostlist.Compress(byMode[datasheet.Enforce]))
	agents.Rack, c.Devices = rack, bmcs.State
	return c.serve(ctx, agents)
}

type deviceAdoptCommand struct {
	clusterFlag
	redfishFlag
	Nodes string `arg:"" help:"A hostlist."`
}

func (c *deviceAdoptCommand) Run() error {
	file, targets, err := loadTargets(c.Redfish, c.Nodes)
	if err != nil {
		return err
	}
	config, unknown := cluster.LoadForNodes(c.Cluster) // Without the types, any node may have been enforced.
	noOriginals, err := redfish.Adopt(file.State, targets, func(t *redfish.Target) bool {
		return unknown == nil && config.Sheet(t.Name).Mode == datasheet.Watch && !t.Enforce && !t.Retired
	})
	if errors.Is(err, redfish.ErrServed) {
		return fmt.Errorf("%w; stop that agent first, which changes no limit", err)
	} else if err != nil {
		return err
	}
	fmt.Printf("the next agent on this machine takes over %s, unless the old one still answers\n", text.Count(len(targets), "node", "nodes"))
	if noOriginals != nil {
		fmt.Printf("`device restore` will leave %s with no limit, unless you copy the old machine's *.original files to %s\n", hostlist.Brief(noOriginals), file.State)
	}
	return nil
}

type deviceRestoreCommand struct {
	clusterFlag
	redfishFlag
	Nodes    string `arg:"" help:"A hostlist."`
	NoNotice bool   `help:"Do not tell the cluster first. It must already count the nodes as uncapped, or be gone."`
}

// roomWait covers an agent's start, an election, a lowering, and the usual devices' settling.
const roomWait = 90 * time.Second

// failedNodes is the exit of a command that has said what went wrong with each.
type failedNodes string

func (f failedNodes) Error() string { return string(f) }
func (failedNodes) ExitCode() int   { return 1 }

func (c *deviceRestoreCommand) Run(ctx context.Context) error {
	file, all, err := loadTargets(c.Redfish, c.Nodes)
	if err != nil {
		return err
	}
	targets := slices.DeleteFunc(all, func(t *redfish.Target) bool { return !redfish.HasWritten(file.State, t.Name) })
	if len(targets) == 0 {
		fmt.Printf("nothing to restore: no limits of these nodes are saved in %s\n", file.State)
		return nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	ended := map[string]error{}
	done := func(node string, err error) {
		mu.Lock()
		defer mu.Unlock()
		if ended[node] = err; len(ended) == len(targets) {
			stop()
		}
	}
	if c.NoNotice {
		redfish.RestoreNow(ctx, file.State, targets, done)
	} else if err := c.giveNotice(ctx, file, targets, done); err != nil {
		return err
	}
	mu.Lock()
	defer mu.Unlock()
	return reportRestored(targets, ended)
}

// giveNotice watches the nodes, so that the cluster counts them at their highest settings and says when it has room.
func (c *deviceRestoreCommand) giveNotice(ctx context.Context, file *redfish.File, targets []*redfish.Target, done func(string, error)) error {
	config, err := cluster.LoadForNodes(c.Cluster)
	if err != nil {
		return fmt.Errorf("%w; if the cluster is gone, give --no-notice", err)
	}
	wait := roomWait
	for _, t := range targets { // The agent waits for `settle` as it starts, and the other nodes' cuts take as long again.
		sheet := config.Sheet(t.Name)
		wait = max(wait, roomWait/3+max(t.Late, 2*(sheet.Write+sheet.Settle+sheet.Sample)))
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	fmt.Println("watching until the cluster has made room for all that these nodes can draw")
	listen := net.JoinHostPort(redfish.LastHost(file.State, targets[0].Name), "0")
	err = (&nodeAgentCommand{Listen: listen}).driveBMCs(ctx, config, targets, redfish.Config{State: file.State, Retired: done})
	if errors.Is(err, redfish.ErrServed) {
		err = fmt.Errorf("%w; add `retired: %q` to %s, and restart that agent", err, c.Nodes, c.Redfish)
	}
	return err
}

func reportRestored(targets []*redfish.Target, ended map[string]error) error {
	var restored, unanswered, failures []string
	for _, t := range targets {
		switch err, over := ended[t.Name]; {
		case !over:
			unanswered = append(unanswered, t.Name)
		case err != nil:
			failures = append(failures, fmt.Sprintf("%s was not restored: %v", t.Name, err))
		default:
			restored = append(restored, t.Name)
		}
	}
	if restored != nil {
		fmt.Println("restored", hostlist.Compress(restored))
	}
	if unanswered != nil {
		failures = append(failures, fmt.Sprintf("not restored, since the BMC is out of reach or the cluster has not said that it has room: %s. "+
			"See `wattlease status`, and serve the nodes again to free their watts", hostlist.Compress(unanswered)))
	}
	if failures != nil {
		return failedNodes(strings.Join(failures, "\n"))
	}
	return nil
}
