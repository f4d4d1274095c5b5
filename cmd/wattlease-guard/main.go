// Command wattlease-guard holds a real node within its lease, or watches it in shadow. It does all reading
// and writing of the node's hardware, so that the agent needs no privilege.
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
)

type commands struct {
	Check   checkCommand     `cmd:"" help:"Find the parts of this node, and print its type for the cluster file. It only reads, unless given --measure."`
	Shadow  shadowCommand    `cmd:"" help:"Only read the hardware. Settings are kept in memory, and no watchdog is armed."`
	Enforce enforceCommand   `cmd:"" help:"Write the node's power limits, behind a hardware watchdog that resets the node if the guard hangs."`
	Version kong.VersionFlag `help:"Print the version."`
}

func main() { os.Exit(run()) }

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// A guard that died of a closed terminal or log would take its node down.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	command := kong.Parse(&commands{},
		kong.Name("wattlease-guard"),
		kong.Description("Stands between a real node's hardware and its agent, `wattlease node --guard`."),
		kong.Vars{"version": version.String()},
		flags.Once(),
		kong.BindTo(ctx, (*context.Context)(nil)))
	if err := command.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "wattlease-guard:", err)
		return 1
	}
	return 0
}
