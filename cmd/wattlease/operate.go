package main

import "wattlease/internal/cli"

func init() {
	operate := &cli.Commands{}
	operate.Node.Plugins = append(operate.Node.Plugins, &nodeRun{})
	commands = append(commands, operate)
}
