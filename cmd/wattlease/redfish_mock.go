package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/config/cluster"
	"wattlease/internal/node/redfish/mock"
)

type mockCommands struct {
	Run  mockCommand     `cmd:"" default:"withargs" help:"Serve mock BMCs and their building's meter on 127.0.0.1. The word 'run' may be left out."`
	Set  mockSetCommand  `cmd:"" help:"Give mock nodes a demand or a fault, or change their limits behind the agent's back."`
	Show mockShowCommand `cmd:"" help:"Print what mock nodes are limited to, and what they draw."`
}

type mockDirFlag struct {
	Dir string `default:"mock" env:"WATTLEASE_MOCK" placeholder:"DIR" help:"The mock's directory, in which it writes redfish.yaml, meters.yaml and draw.csv (default: mock)."`
}

type mockCommand struct {
	mockDirFlag
	Nodes   string        `default:"n[01-16]" placeholder:"HOSTLIST" help:"The nodes' names (default: n[01-16])."`
	PerBMC  int           `name:"per-bmc" default:"1" help:"How many nodes share a BMC."`
	Style   string        `default:"controls" enum:"controls,power,metrics,gpus" help:"Where the limits are: controls, power, metrics, or gpus for one on each of four GPUs."`
	Port    uint16        `default:"18400" help:"The meter's port. The BMCs have those after it."`
	Min     power.Watts   `default:"1.2kW" help:"A node's lowest setting."`
	Max     power.Watts   `default:"3.1kW" help:"Its highest."`
	Demand  power.Watts   `placeholder:"POWER" help:"What it would draw if nothing limited it. The default is the highest setting."`
	Other   power.Watts   `placeholder:"POWER" help:"What else the meter sees. The default is 200 W for each node."`
	Settle  time.Duration `default:"4s" help:"How late a node's draw follows a cut."`
	Latency time.Duration `default:"40ms" help:"How long each request takes."`
	Late    time.Duration `default:"15s" help:"How late a write lands under the fault delay."`
	Session time.Duration `default:"10m" help:"How long a session lasts."`
}

// mockBoot is far shorter than a real BMC's, which takes minutes.
const mockBoot = 10 * time.Second

func (c *mockCommand) Run(ctx context.Context) error {
	names, err := cluster.ExpandNodes(c.Nodes)
	if err != nil {
		return err
	}
	if _, err := mock.Ask(c.Dir, mock.Change{}); err == nil {
		return fmt.Errorf("a mock already runs in %s; name another --dir and --port", c.Dir)
	} else if c.Port == 0 {
		return errors.New("--port cannot be 0, since the files name the ports")
	}
	hall, err := mock.Start(mock.Config{
		Dir: c.Dir, Nodes: names, PerBMC: c.PerBMC, Port: int(c.Port) + 1, Style: mock.Style(c.Style), Min: c.Min, Max: c.Max, Demand: cmp.Or(c.Demand, c.Max),
		Settle: c.Settle, Latency: c.Latency, Late: c.Late, Session: c.Session, Boot: mockBoot,
	})
	if err != nil {
		return err
	}
	defer hall.Close()
	control, err := hall.Control()
	if err != nil {
		return err
	}
	defer control.Close()
	return hall.Measure(ctx, int(c.Port), cmp.Or(c.Other, 200*power.Watts(len(names))), func() {
		fmt.Printf("serving %s; see %s\n", text.Count(len(names)/c.PerBMC, "mock BMC", "mock BMCs"), hall.File())
	})
}

type mockSetCommand struct {
	mockDirFlag
	Nodes  string       `arg:"" help:"A hostlist."`
	Demand *power.Watts `placeholder:"POWER" help:"What each would draw if nothing limited it."`
	Limit  string       `placeholder:"POWER" help:"Set its limit as another controller would, or to none."`
	Fault  string       `help:"none, silent, ignore, drop, lose, delay, blind, off, power-off or reboot."`
}

func (c *mockSetCommand) Run() error {
	names, err := cluster.ExpandNodes(c.Nodes)
	if err != nil {
		return err
	}
	if c.Demand == nil && c.Limit == "" && c.Fault == "" {
		return errors.New("give --demand, --limit or --fault")
	}
	change := mock.Change{Nodes: names, Demand: c.Demand, Fault: mock.Fault(c.Fault)}
	if c.Limit != "" {
		limit, err := power.ParseReading(strings.Replace(c.Limit, "none", "0W", 1))
		if err != nil {
			return fmt.Errorf("--limit: %w", err)
		}
		change.Limit = &limit
	}
	_, err = mock.Ask(c.Dir, change)
	return err
}

type mockShowCommand struct {
	mockDirFlag
	Nodes string `arg:"" optional:"" help:"A hostlist. The default is every node."`
	JSON  bool   `help:"Print a JSON array."`
}

func (c *mockShowCommand) Run() (err error) {
	var names []string
	if c.Nodes != "" {
		if names, err = cluster.ExpandNodes(c.Nodes); err != nil {
			return err
		}
	}
	states, err := mock.Ask(c.Dir, mock.Change{Nodes: names})
	if err != nil {
		return err
	}
	states = slices.DeleteFunc(states, func(s mock.State) bool { return names != nil && !slices.Contains(names, s.Node) })
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(states)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tLIMIT\tBOUND\tDEMAND\tDRAW\tWRITES\tFAULT")
	for _, s := range states {
		fmt.Fprintf(table, "%s\t%s\t%v\t%v\t%v\t%d\t%s\n", s.Node, wattsOrDash(s.Limit), s.Bound, s.Demand, s.Draw, s.Writes, s.Fault)
	}
	bound, draw := mock.Sum(states)
	fmt.Fprintf(table, "total\t\t%v\t\t%v\n", bound, draw)
	return table.Flush()
}
