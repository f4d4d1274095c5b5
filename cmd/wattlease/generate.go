package main

import (
	"os"
	"time"

	"wattlease/internal/verify/generate"
	"wattlease/internal/verify/scenario"
)

func init() {
	labCommands = append(labCommands, &struct {
		Generate generateCommand `cmd:"" help:"Print a scenario drawn from a seed: jobs, operators' requests and faults."`
	}{})
}

type generateCommand struct {
	Seed       uint64        `help:"The same seed and options give the same scenario." default:"1"`
	Nodes      int           `help:"Size of the machine." default:"960"`
	Duration   time.Duration `help:"Length of the run. No fault lasts into its final 12s, unless it lasts for good." default:"40s"`
	Workload   string        `help:"Kind of jobs: ${enum}." enum:"mixed,hover,swing,tight,unannounced,aperiodic" default:"mixed"`
	FollowJobs bool          `help:"Have the root regroup enclaves as jobs start and end."`
	Operators  int           `help:"How many change caps and floors, twice at the same instant and once alone." default:"3"`
	Moves      int           `help:"How many moves of nodes are asked for." default:"3"`
	Faults     int           `help:"How many faults are drawn." default:"8"`
	Case       string        `help:"Add a special case: blackout (every root dies just after a lowering) or managers-restart." enum:"none,blackout,managers-restart" default:"none"`

	From      string        `help:"Start from this scenario and draw nothing. Goes with --kill-every." placeholder:"FILE" and:"from"`
	KillEvery time.Duration `help:"With --from: kill a manager and the root leader in turn, this far apart." placeholder:"15s" and:"from"`
}

func (c *generateCommand) Run() error {
	s, err := c.scenario()
	if err != nil {
		return err
	}
	file, err := scenario.Marshal(s)
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(file)
	return err
}

func (c *generateCommand) scenario() (*scenario.Scenario, error) {
	if c.From == "" {
		return generate.Scenario(generate.Options{
			Seed: c.Seed, Nodes: c.Nodes, Duration: c.Duration, Workload: generate.Workload(c.Workload), FollowJobs: c.FollowJobs,
			Operators: c.Operators, Moves: c.Moves, Faults: c.Faults, Case: generate.Case(c.Case),
		})
	}
	s, err := scenario.Load(c.From)
	if err != nil {
		return nil, err
	}
	return s, generate.KillEvery(s, c.KillEvery)
}
