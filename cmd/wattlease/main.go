// Command wattlease holds a supercomputer under a power cap.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"
)

// exitBadInput is the exit code for a command line or a file that cannot be used.
const exitBadInput = 2

// commands collects the command groups that this package's files add.
var commands kong.Plugins

// negative matches a negative amount of power.
var negative = regexp.MustCompile(`(?i)^-[0-9.]+ ?[kMG]?W$`)

func main() { os.Exit(run()) }

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	labGrammar.Lab.Plugins = labCommands
	grammar := struct{ kong.Plugins }{commands}
	parser := kong.Must(&grammar,
		kong.Name("wattlease"),
		kong.Description("Holds a supercomputer under a power cap, and gives busy jobs the watts that idle ones do not need."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)))
	kongplete.Complete(parser)
	args := os.Args[1:]
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	if err == nil {
		err = command.Run()
	}
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "wattlease:", err)
	if _, usage := errors.AsType[*kong.ParseError](err); usage {
		if i := slices.IndexFunc(args, negative.MatchString); i >= 0 {
			fmt.Fprintf(os.Stderr, "%q was taken for a flag; a cap or a floor must be above zero. To take an amount off the cap, use `wattlease cap lower`\n", args[i])
		}
	} else if coded, ok := errors.AsType[exitError](err); ok {
		return coded.ExitCode()
	}
	return exitBadInput
}

// newLog returns the log of a role that keeps running.
func newLog() *slog.Logger { return slog.New(slog.NewTextHandler(os.Stderr, nil)) }

// exitError is an error that chooses the process's exit code.
type exitError interface {
	error
	ExitCode() int
}
