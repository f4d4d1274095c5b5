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
	"time"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"

	"wattlease/internal/base/flags"
	"wattlease/internal/base/logqueue"
	"wattlease/internal/config/cluster"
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
		flags.Lengths,
		kong.Description(description),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)))
	kongplete.Complete(parser)
	args := expandShorthand(os.Args[1:])
	command, err := flags.Parse(parser, args)
	if usage, ok := errors.AsType[*kong.ParseError](err); ok {
		err = advise(usage, args)
	}
	if err != nil {
		err = cli.Report(err, slices.Contains(args, "--json"))
	} else {
		err = command.Run()
		logLines.Flush(5 * time.Second)
	}
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "wattlease:", cluster.HideTokens(err.Error())) // a unit's or a scheduler's log may keep it
	if coded, ok := errors.AsType[exitError](err); ok {
		return coded.ExitCode()
	}
	return exitBadInput
}

// logLines is standard error for a role that keeps running, which must not stop when its log's reader does.
var logLines = logqueue.New(os.Stderr)

// newLog returns the log of such a role.
func newLog() *slog.Logger { return slog.New(slog.NewTextHandler(logLines, nil)) }

// exitError is an error that chooses the process's exit code.
type exitError interface {
	error
	ExitCode() int
}
