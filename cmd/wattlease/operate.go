package main

import (
	"github.com/willabides/kongplete"

	"wattlease/internal/cli"
)

func init() {
	commands = append(commands, &cli.Commands{}, &struct {
		Completion kongplete.InstallCompletions `cmd:"" help:"Print the lines that turn on completion in bash, zsh or fish."`
	}{})
}
