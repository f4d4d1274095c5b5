package main

import (
	"github.com/willabides/kongplete"

	"wattlease/internal/cli"
)

func init() {
	operate := &cli.Commands{}
	operate.Node.Plugins = append(operate.Node.Plugins, &nodeRun{})
	commands = append(commands, operate, &struct {
		Completion kongplete.InstallCompletions `cmd:"" help:"Print the lines that turn on completion in bash, zsh or fish."`
	}{})
}
