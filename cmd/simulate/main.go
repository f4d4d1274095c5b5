// Command simulate runs the seeded simulator. It is a tool for development, and
// no part of a release.
package main

import (
	"os"
	"runtime/pprof"

	"github.com/alecthomas/kong"
)

type grammar struct {
	Seeds    seedsCommand    `cmd:"" help:"Run a range of seeds in parallel, and list those that fail."`
	Replay   replayCommand   `cmd:"" help:"Run one seed, and print what happens."`
	Score    scoreCommand    `cmd:"" help:"Play scenario files in simulated time, and print the auditor's scores."`
	Removals removalsCommand `cmd:"" help:"Remove each safety rule in turn, and show which seeds and scripts notice."`

	Profile string `help:"Write a CPU profile." placeholder:"FILE"`
}

func main() {
	var g grammar
	command := kong.Parse(&g, kong.Description("Runs the production state machines on simulated time, network, devices and disks."))
	command.FatalIfErrorf(g.run(command))
}

func (g *grammar) run(command *kong.Context) error {
	if g.Profile != "" {
		file, err := os.Create(g.Profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return command.Run()
}
