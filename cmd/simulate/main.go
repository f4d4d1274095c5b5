// Command simulate runs the seeded simulator. It is a tool for development, and
// no part of a release.
package main

import (
	"github.com/alecthomas/kong"

	"wattlease/internal/verify/profile"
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
	command.FatalIfErrorf(profile.While(g.Profile, func() error { return command.Run() }))
}
