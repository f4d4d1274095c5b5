package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"wattlease/internal/verify/lab"
	"wattlease/internal/verify/lab/child"
	"wattlease/internal/verify/lab/part"
	"wattlease/internal/verify/scenario"
)

// machinesFlags are the same on every machine of a run that spans several.
type machinesFlags struct {
	Machines  []string `group:"Across machines" placeholder:"HOST" help:"Every machine's name or IPv4 address. The last keeps time and sends the requests."`
	FirstPort int      `group:"Across machines" default:"6100" help:"Ports from this one up to 16383 are used."`
	Cluster   string   `group:"Across machines" placeholder:"DIR" help:"The directory that 'lab prepare' writes, and every machine has a copy of."`
}

func (f machinesFlags) machines() lab.Machines {
	return lab.Machines{Hosts: f.Machines, FirstPort: f.FirstPort, Cluster: f.Cluster}
}

type labRunCommand struct {
	Scenario string `arg:"" help:"The scenario's file."`
	Out      string `required:"" placeholder:"DIR" help:"Directory for the record and its report.html. It must be empty or absent."`
	Data     string `placeholder:"DIR" help:"Directory for the roots' disks. The default on one machine is the temporary directory."`
	Disks    string `placeholder:"DIR" type:"existingdir" help:"On one machine, start the roots' disks as copies of DIR/root-1 and so on, such as with a jobs.db in each."`
	Profile  string `placeholder:"DIR" help:"Have every process leave a CPU profile here."`
	JSON     bool   `help:"Print the audit's report as JSON."`

	machinesFlags
	Place int    `group:"Across machines" placeholder:"N" help:"This machine's place in the list, from 1."`
	Start string `group:"Across machines" placeholder:"TIME" help:"Time zero, in seconds since 1970 or as RFC 3339."`
}

func (c *labRunCommand) Run(ctx context.Context) (err error) {
	config := lab.Config{Out: c.Out, Data: c.Data, Disks: c.Disks, Profiles: c.Profile, Progress: os.Stderr, Every: 5 * time.Second}
	if config.Scenario, err = scenario.Load(c.Scenario); err != nil {
		return err
	}
	if config.Span, err = c.span(); err != nil {
		return err
	}
	config.Ready = func(a lab.Access) error {
		fmt.Fprintf(os.Stderr, "to look on: export WATTLEASE_CLUSTER=%s WATTLEASE_DEVICES=%s\n", a.Cluster.Dir, a.Devices)
		return nil
	}
	return play(ctx, config, c.JSON)
}

func (c *labRunCommand) span() (*lab.Span, error) {
	given := []bool{c.Machines != nil, c.Cluster != "", c.Place != 0, c.Start != ""}
	if !slices.Contains(given, true) {
		return nil, nil
	}
	if slices.Contains(given, false) || c.Data == "" {
		return nil, errors.New("a run that spans machines needs all of --machines, --cluster, --place, --start and --data")
	}
	start, err := part.ParseTime(c.Start)
	if err != nil {
		return nil, fmt.Errorf("--start: %w", err)
	}
	return &lab.Span{Machines: c.machines(), Place: c.Place, Start: start}, nil
}

// play runs a scenario with this binary as the children, and audits its record.
func play(ctx context.Context, config lab.Config, asJSON bool) error {
	config.Child = []string{"lab", "child"}
	err := lab.Run(ctx, config)
	if errors.Is(err, lab.ErrChangedByHand) {
		if verdict := judge(config.Out, asJSON); verdict != nil {
			return fmt.Errorf("%w (%s)", err, verdict.Error()) // with no exit code of its own
		}
		return nil
	}
	if err != nil {
		return err
	}
	if config.Span != nil {
		fmt.Fprintf(os.Stderr, "this machine's part is in %s; gather all parts under one directory, and run `wattlease audit` on it\n", config.Out)
		return nil
	}
	return judge(config.Out, asJSON)
}

type labPrepareCommand struct {
	Scenario string `arg:"" help:"The scenario's file. The directory serves every scenario with the same machine section."`
	machinesFlags
}

func (c *labPrepareCommand) Run(ctx context.Context) error {
	if c.Cluster == "" {
		return errors.New("name the directory to write with --cluster")
	}
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	return lab.Prepare(ctx, s, c.machines(), os.Stdout)
}

type labChildCommand struct {
	Plan string `arg:""`
}

func (c *labChildCommand) Run(ctx context.Context) error { return child.Run(ctx, c.Plan) }
