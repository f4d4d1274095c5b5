package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"text/tabwriter"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/config/cluster"
	"wattlease/internal/node/hardware"
	"wattlease/internal/verify/lab"
)

// devicesFlag is embedded by the commands that open devices.
type devicesFlag struct {
	Devices string `help:"Directory of this machine's device files." default:"/run/wattlease" env:"WATTLEASE_DEVICES" placeholder:"DIR"`
}

type deviceShowCommand struct {
	devicesFlag
	Nodes string `arg:"" optional:"" help:"A hostlist. The default is every device in the directory."`
	JSON  bool   `help:"Print a JSON array."`
}

func (c *deviceShowCommand) Run() error {
	states, err := c.read(c.Nodes)
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(states)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSETTING\tBOUND\tFLOOR\tLEASE LEFT\tENCLAVE\tMANAGER\tSERIAL")
	for _, s := range states {
		left := (time.Duration(s.LeftUS) * time.Microsecond).Round(time.Millisecond)
		setting := s.Setting.String()
		if s.Hold != 0 {
			setting += " (held)"
		}
		fmt.Fprintf(table, "%s\t%s\t%v\t%v\t%v\t%s\t%d\t%d\n",
			text.Printable(s.Node), setting, s.Bound, s.Floor, left, text.Printable(s.Enclave), s.Manager, s.Serial)
	}
	return table.Flush()
}

type deviceHoldCommand struct {
	devicesFlag
	Nodes string      `arg:"" help:"A hostlist."`
	Limit power.Watts `arg:"" help:"Such as 3.1kW."`
}

func (c *deviceHoldCommand) Run() error {
	if c.Nodes == "" {
		return errors.New("name the nodes to hold")
	}
	if c.Limit <= 0 {
		return errors.New("the limit must be above 0 W; to end a hold, use `wattlease device release`")
	}
	if err := lab.NoteHold(c.Devices); err != nil {
		return err
	}
	return c.hold(c.Nodes, c.Limit)
}

type deviceReleaseCommand struct {
	devicesFlag
	Nodes string `arg:"" optional:"" help:"A hostlist. The default is every device in the directory."`
}

func (c *deviceReleaseCommand) Run() error { return c.hold(c.Nodes, 0) }

func (c devicesFlag) hold(nodes string, limit power.Watts) error {
	states, err := c.read(nodes) // so that a mistyped name changes nothing
	if err != nil {
		return err
	}
	for _, s := range states {
		if err := hardware.Hold(c.Devices, s.Node, limit); err != nil {
			return err
		}
	}
	return nil
}

// read returns the devices of a hostlist, or all if it is empty.
func (c devicesFlag) read(nodes string) (_ []hardware.State, err error) {
	defer func() {
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w; give the --devices directory that `wattlease node` was started with", err)
		}
	}()
	names, err := hardware.Nodes(c.Devices)
	if err == nil && nodes != "" {
		names, err = cluster.ExpandNodes(nodes)
	}
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("a device in %s: %w", c.Devices, fs.ErrNotExist)
	}
	states := make([]hardware.State, 0, len(names))
	for _, name := range names {
		state, err := hardware.Inspect(c.Devices, name)
		switch {
		case err == nil:
			states = append(states, state)
		case nodes != "" || !errors.Is(err, hardware.ErrBeingMade): // one that is being made has no lease yet
			return nil, err
		}
	}
	return states, nil
}

// deviceCheckCommand hands over to the guard, which alone has the drivers for a node's own parts.
type deviceCheckCommand struct {
	Args []string `arg:"" optional:"" help:"The flags of wattlease-guard check, which --help lists."`
}

func (c *deviceCheckCommand) Run(ctx context.Context) error {
	if checksBMCs(c.Args) {
		return checkBMCs(ctx, c.Args)
	}
	const guard = "wattlease-guard"
	self, _ := os.Executable()
	path, err := exec.LookPath(filepath.Join(filepath.Dir(self), guard))
	if err != nil {
		if path, err = exec.LookPath(guard); err != nil {
			return fmt.Errorf("%s is neither beside this program nor on PATH; install it on this node", guard)
		}
	}
	return syscall.Exec(path, append([]string{guard, "check"}, c.Args...), os.Environ())
}
