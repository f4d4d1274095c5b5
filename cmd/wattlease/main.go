// Command wattlease holds a supercomputer under a power cap.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"

	"wattlease/internal/operator/cli"
)

// exitBadInput is the exit code for a command line or a file that cannot be used.
const exitBadInput = 2

func main() { os.Exit(run()) }

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser := kong.Must(newCommands(),
		kong.Name("wattlease"),
		kong.Description(description),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)))
	kongplete.Complete(parser)
	args := expandShorthand(os.Args[1:])
	command, err := parser.Parse(args)
	if usage, ok := errors.AsType[*kong.ParseError](err); ok {
		err = cli.Report(advise(usage, args), slices.Contains(args, "--json"))
	} else if err == nil {
		err = command.Run()
	}
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "wattlease:", err)
	if coded, ok := errors.AsType[exitError](err); ok {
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
