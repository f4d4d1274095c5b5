// Command simulate runs the seeded simulator. It is a tool for development, and
// no part of a release.
package main

import (
	"os"

	"github.com/alecthomas/kong"

	"wattlease/internal/verify/profile"
)

type grammar struct {
	Seeds    seedsCommand    `cmd:"" help:"Run a range of seeds in parallel, and list those that fail."`
	Replay   replayCommand   `cmd:"" help:"Run one seed, and print what happens."`
	Score    scoreCommand    `cmd:"" help:"Play scenario files in simulated time, and print the auditor's scores."`
	Compare  compareCommand  `cmd:"" help:"Score many scenario files against an equal split and the best of the pollers."`
	Removals removalsCommand `cmd:"" help:"Remove each safety rule in turn, and show which seeds and scripts notice."`

	Profile string `help:"Write a CPU profile." placeholder:"FILE"`
}

// exit gives a wrong command line, for which kong has a status of its own, that of any other bad input.
func exit(status int) { os.Exit(min(status, exitUnjudged)) }

func main() {
	var g grammar
	command := kong.Parse(&g, kong.Description("Runs the production state machines on simulated time, network, devices and disks."), kong.Exit(exit))
	command.FatalIfErrorf(profile.While(g.Profile, func() error { return command.Run() }))
}
