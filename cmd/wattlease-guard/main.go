// Command wattlease-guard does all reading and writing of a real node's power hardware,
// so that the agent needs no privilege.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"wattlease/internal/base/flags"
	"wattlease/internal/base/version"
	"wattlease/internal/node/guard/link"
)

type commands struct {
	Check   checkCommand     `cmd:"" help:"Find the parts of this node, and print its type for the cluster file. It only reads."`
	Watch   watchCommand     `cmd:"" help:"Give this node's agent its readings, and what its leases would withhold. It only reads."`
	Enforce enforceCommand   `cmd:"" help:"Put this node at its floor, and keep it there but for the leases that its agent brings."`
	Restore restoreCommand   `cmd:"" help:"Give a retired node the limits that it had before the first guard ran."`
	Version kong.VersionFlag `help:"Print the version."`
}

const exitFailed, exitBadInput = 1, 2

func main() { os.Exit(run()) }

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command, err := flags.Parse(newParser(ctx, &commands{}), os.Args[1:])
	if err != nil {
		fmt.Fprintf(os.Stderr, "wattlease-guard: %v; see --help\n", err)
		return exitBadInput
	}
	if err := command.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "wattlease-guard:", err)
		return exitFailed
	}
	return 0
}

func newParser(ctx context.Context, line *commands) *kong.Kong {
	return kong.Must(line,
		kong.Name("wattlease-guard"),
		kong.Description("Drives a real node's power hardware."),
		kong.Vars{"version": version.String(), "socket": link.Socket},
		kong.BindTo(ctx, (*context.Context)(nil)))
}
