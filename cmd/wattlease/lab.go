package main

import "github.com/alecthomas/kong"

// labCommands collects the subcommands of `lab`.
var labCommands kong.Plugins

// labCommand is filled in by main, once every file has added its subcommands.
type labCommand struct{ kong.Plugins }

var labGrammar struct {
	Lab labCommand `cmd:"" group:"Trying and testing" help:"Run scenarios on real processes, and make new ones."`
}

func init() { commands = append(commands, &labGrammar) }
