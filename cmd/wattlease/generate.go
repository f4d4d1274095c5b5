package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"wattlease/internal/verify/generate"
	"wattlease/internal/verify/scenario"
)

type generateCommand struct {
	Seed   uint64 `help:"The same seed and options give the same scenario." default:"1"`
	Day    string `help:"Draw a named scenario, such as small-day, inband-day, bmc-day, mixed-day, lockstep-day, wired-day, big-job-ends or three-failures." placeholder:"NAME" xor:"source"`
	Device string `help:"The nodes' hardware: ideal, inband, bmc, gpu, redfish, fields such as write=20ms,settle=100ms, or mixed for three types of node. Default: the day's own, or ideal." placeholder:"DEVICE" xor:"hardware"`

	Nodes      int           `group:"A drawn schedule" help:"Size of the machine." default:"960"`
	Duration   time.Duration `group:"A drawn schedule" help:"Length of the run. No fault lasts into its final 12s, unless it lasts for good." default:"40s"`
	Workload   string        `group:"A drawn schedule" help:"Kind of jobs: ${enum}." enum:"mixed,hover,swing,tight,unannounced,aperiodic,lockstep,ranged" default:"mixed"`
	FollowJobs bool          `group:"A drawn schedule" help:"Have the root regroup enclaves as jobs start and end."`
	Circuits   bool          `group:"A drawn schedule" help:"Wire the machine with nested circuits, whose limits the operators change too."`
	Operators  int           `group:"A drawn schedule" help:"How many change caps and floors, twice at the same instant and once alone." default:"3"`
	Moves      int           `group:"A drawn schedule" help:"How many moves of nodes are asked for." default:"3"`
	Faults     int           `group:"A drawn schedule" help:"How many faults are drawn." default:"8"`
	Case       string        `group:"A drawn schedule" help:"Add a special case: blackout (every root dies just after a lowering) or managers-restart." enum:"none,blackout,managers-restart" default:"none"`

	From      string        `help:"Start from this scenario and draw nothing. Goes with --kill-every." placeholder:"FILE" xor:"source,hardware"`
	KillEvery time.Duration `help:"With --day or --from: kill a manager and the root leader in turn, this far apart." placeholder:"15s"`
}

func (c *generateCommand) Run(line *kong.Context) error {
	if err := c.check(line); err != nil {
		return err
	}
	s, err := c.scenario()
	if err == nil && c.KillEvery != 0 {
		err = generate.KillEvery(s, c.KillEvery)
	}
	if err != nil {
		return err
	}
	return printScenario(s, "ask for fewer nodes or a shorter run")
}

// check refuses the options that would otherwise be ignored.
func (c *generateCommand) check(line *kong.Context) error {
	drawsSchedule := c.Day == "" && c.From == ""
	for _, given := range line.Path {
		if given.Flag != nil && given.Flag.Group != nil && !drawsSchedule {
			return fmt.Errorf("--%s shapes a drawn schedule, and does not go with --day or --from", given.Flag.Name)
		}
	}
	switch {
	case c.From != "" && c.KillEvery == 0:
		return errors.New("--from goes with --kill-every")
	case drawsSchedule && c.KillEvery != 0:
		return errors.New("--kill-every goes with --day or --from")
	}
	return nil
}

func (c *generateCommand) scenario() (*scenario.Scenario, error) {
	switch {
	case c.From != "":
		return scenario.Load(c.From)
	case c.Day != "":
		return generate.Day(c.Day, c.Seed, c.Device)
	}
	return generate.Scenario(generate.Options{
		Seed: c.Seed, Nodes: c.Nodes, Duration: c.Duration, Workload: generate.Workload(c.Workload), Device: c.Device, FollowJobs: c.FollowJobs,
		Circuits: c.Circuits, Operators: c.Operators, Moves: c.Moves, Faults: c.Faults, Case: generate.Case(c.Case),
	})
}

// printScenario prints nothing that the lab could not read back, and gives the advice instead.
func printScenario(s *scenario.Scenario, advice string) error {
	document, err := scenario.Marshal(s)
	if err != nil {
		return err
	}
	if _, err := scenario.Parse(document); err != nil {
		return fmt.Errorf("the lab could not run the result: %w; %s", err, advice)
	}
	_, err = os.Stdout.Write(document)
	return err
}
