package main

import "wattlease/internal/operator/cli"

func init() {
	operate := &cli.Commands{}
	operate.Node.Plugins = append(operate.Node.Plugins, &nodeRun{})
	commands = append(commands, operate)
}
